package hearthcast.origin.host;

import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys of files that failed their check, each also as an empty file, since rereading a store to find them again takes
 * days. A disk that cannot take a mark leaves it in memory. Thread-safe, if one thread at a time changes a key.
 */
final class DamageMarks {
    private static final Logger LOG = LoggerFactory.getLogger(DamageMarks.class);

    private final Path folder;
    private final NavigableSet<Long> keys = new ConcurrentSkipListSet<>();

    DamageMarks(Path folder) throws IOException {
        this.folder = folder;
        if (Files.isDirectory(folder)) {
            try (DirectoryStream<Path> marks = Files.newDirectoryStream(folder)) {
                for (Path mark : marks) {
                    String name = String.valueOf(mark.getFileName());
                    if (name.matches("[0-9]{1,19}")) {
                        keys.add(Long.parseUnsignedLong(name));
                    }
                }
            }
        }
    }

    boolean contains(long key) {
        return keys.contains(key);
    }

    List<Long> all() {
        return List.copyOf(keys);
    }

    /** A view. */
    NavigableSet<Long> of(int title) {
        long last = SegmentKey.of(title, SegmentKey.MAX_TRACKS - 1, Integer.MAX_VALUE);
        return Collections.unmodifiableNavigableSet(keys.subSet(SegmentKey.of(title, 0, 0), true, last, true));
    }

    void add(long key) {
        try {
            if (keys.add(key)) {
                DurableFiles.write(folder.resolve(Long.toString(key)));
            }
        } catch (IOException e) {
            LOG.warn("cannot note that {} is damaged: {}", SegmentKey.format(key), e.toString());
        }
    }

    /** A mark that stays on the disk is cleared when its file is read after the next start. */
    void remove(long key) {
        try {
            if (keys.remove(key)) {
                Files.deleteIfExists(folder.resolve(Long.toString(key)));
            }
        } catch (IOException e) {
            LOG.warn("cannot note that {} is mended: {}", SegmentKey.format(key), e.toString());
        }
    }
}
