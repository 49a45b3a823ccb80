package hearthcast.box;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.common.io.DurableFiles;
import hearthcast.daemon.DiskThreads;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a cache drop what a retired manifest key signed, so that schedulers stop counting on those copies and order new ones.
 * A file says how many retirements it has been through, since a pass may take minutes and be cut short.
 */
final class RetiredCopies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RetiredCopies.class);

    private final DiskCache cache;
    private final Verifier verifier;
    private final Path file;
    private final DiskThreads thread = new DiskThreads("cache-signatures", 1, 1);
    private volatile int retired;
    private volatile int checked;
    private volatile boolean closed;

    RetiredCopies(DiskCache cache, Verifier verifier, Path file) {
        this.cache = cache;
        this.verifier = verifier;
        this.file = file;
        checked = read(file);
    }

    /**
     * Never blocks, and tells whether a pass is due. The verifier must know of these retirements already. One that knows of
     * fewer than the cache has been through is out of date, and would turn sound copies down.
     */
    boolean onRetired(int keys) {
        retired = keys;
        boolean isDue = keys > checked;
        if (isDue) {
            thread.offer(this::check);
        }
        return isDue;
    }

    @Override
    public void close() {
        closed = true;
        thread.close();
    }

    private void check() {
        int keys = retired;
        if (keys <= checked) {
            return;
        }
        for (long segment : cache.keys()) {
            if (closed) {
                return;
            }
            cache.loseUnlessAccepted(segment, verifier);
        }
        checked = keys;
        try {
            DurableFiles.write(file, Integer.toString(keys).getBytes(UTF_8));
        } catch (IOException e) {
            LOG.warn("cannot write {}, so the next start checks the cache again: {}", file, e.toString());
        }
    }

    private static int read(Path file) {
        try {
            return Integer.parseInt(Files.readString(file));
        } catch (IOException | NumberFormatException missingOrDamaged) {
            return 0;
        }
    }
}
