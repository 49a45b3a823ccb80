package hearthcast.publisher.live;

import hearthcast.BadInput;
import hearthcast.origin.format.Aes128;
import hearthcast.origin.format.Containers;
import hearthcast.origin.format.Format;
import hearthcast.origin.format.Framing;
import hearthcast.publisher.read.Locks.Lock;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.Seams;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Reads when a live playlist's segments start, for which it keeps the keys and maps that were used last. Thread-safe. */
public final class LiveTimestamps {
    /** A key and a map for each of a title's renditions. */
    private static final int FILES_KEPT = 512;

    private final SequencedMap<String, byte[]> files = new LinkedHashMap<>(FILES_KEPT, 1, true);

    private final PackageFiles source;

    LiveTimestamps(PackageFiles source) {
        this.source = source;
    }

    public synchronized void onPlaced(Reference file, byte @Nullable [] content) {
        if (content != null) {
            files.put(nameOf(file), Arrays.copyOf(content, Math.min(content.length, Format.MAX_HEAD_BYTES)));
        }
        if (files.size() > FILES_KEPT) {
            files.pollFirstEntry();
        }
    }

    /** Empty if its format is unknown, or its key stays at a key server. */
    OptionalLong startMs(Segment segment, byte[] content) {
        Reference map = segment.initialization();
        Lock lock = segment.reference() == null ? null : segment.reference().lock();
        return Containers.startMs(
                lock == null ? content : Aes128.head(contentOf(lock.key()), lock.iv(), content, Format.MAX_HEAD_BYTES),
                map == null ? new byte[0] : contentOf(map));
    }

    Optional<Framing> framing(Segment segment, byte[] content) {
        return Seams.framing(segment, content, this::contentOf);
    }

    /** A map or key, but no bytes for a key that would take a request. */
    byte[] atHand(Reference file) {
        return file.url() == null || file.kind() != Reference.Kind.KEY
                ? contentOf(file)
                : Objects.requireNonNullElse(kept(file), new byte[0]);
    }

    /** A large map has to be read here, and so has a key that an earlier publisher placed. */
    private byte[] contentOf(Reference file) {
        byte[] content = kept(file);
        if (content == null) {
            try {
                content = source.readBeside(file);
                onPlaced(file, content);
            } catch (BadInput | UncheckedIOException _) {
                return new byte[0];
            }
        }
        return content;
    }

    private synchronized byte @Nullable [] kept(Reference file) {
        return files.get(nameOf(file));
    }

    private static String nameOf(Reference file) {
        return file.offset() + " " + file.path();
    }
}
