package hearthcast.server.publish.parts;

import hearthcast.server.publish.read.PackageFiles;
import hearthcast.server.publish.read.Reference;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks for what a playlist hints at before it lists it, which saves each part a round trip. For one thread. */
final class Preloads implements AutoCloseable {
    private record Asked<T>(Reference file, CompletableFuture<T> answer) {
        Asked(Reference file, Supplier<T> request) {
            this(file, CompletableFuture.supplyAsync(request, Thread::startVirtualThread));
        }
    }

    private final PackageFiles files;
    private final int patienceUs;
    private @Nullable Asked<byte[]> part;
    /** A segment whose parts are ranges, which its server sends as each is made. */
    private @Nullable Asked<InputStream> segment;
    /** How much of that has been read, or -1 once it has failed. */
    private long position;

    Preloads(PackageFiles files, int patienceUs) {
        this.files = files;
        this.patienceUs = patienceUs;
    }

    void askForPart(Reference file) {
        if (part == null || !isSame(part.file, file)) {
            part = new Asked<>(
                    file, () -> files.read(file, PartSource.MOST_BYTES).bytes());
        }
    }

    void askForSegment(Reference file) {
        if (segment == null) {
            segment = new Asked<>(file, () -> files.asItComes(file));
        }
    }

    /** A part that is now listed. Empty unless it was hinted at, and has come. */
    byte[] take(Reference listed) throws InterruptedException {
        Asked<byte[]> own = part;
        part = null;
        try {
            if (own != null && isSame(own.file, listed)) {
                return own.answer.get(patienceUs, TimeUnit.MICROSECONDS);
            }
            return segment != null && Objects.equals(segment.file.url(), listed.url())
                    ? range(segment, listed)
                    : new byte[0];
        } catch (ExecutionException | TimeoutException | IOException _) {
            return new byte[0];
        }
    }

    @Override
    public void close() {
        if (segment != null) {
            var _ = segment.answer.thenAcceptAsync(Preloads::finish, Thread::startVirtualThread);
        }
    }

    private byte[] range(Asked<InputStream> of, Reference listed)
            throws ExecutionException, InterruptedException, TimeoutException, IOException {
        if (listed.offset() != position || listed.isWhole() || listed.length() > PartSource.MOST_BYTES) {
            return new byte[0];
        }
        position = -1;
        byte[] media = of.answer.get(patienceUs, TimeUnit.MICROSECONDS).readNBytes((int) listed.length());
        position = media.length == listed.length() ? listed.offset() + media.length : -1;
        return position < 0 ? new byte[0] : media;
    }

    /** Once its end has been seen, the connection can be used again. */
    private static void finish(InputStream answer) {
        try (answer) {
            var _ = answer.read(new byte[1]);
        } catch (IOException _) {
            // Nothing more was wanted of it.
        }
    }

    private static boolean isSame(Reference one, Reference other) {
        return Objects.equals(one.url(), other.url())
                && one.offset() == other.offset()
                && one.length() == other.length();
    }
}
