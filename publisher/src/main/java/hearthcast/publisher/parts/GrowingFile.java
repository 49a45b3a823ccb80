package hearthcast.publisher.parts;

import hearthcast.BadInput;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A local segment, read while its packager writes it. Nothing in the file marks its end. ffmpeg writes under another name and
 * renames it when it is whole, and Shaka Packager writes in place and then begins the next.
 */
final class GrowingFile extends FilterInputStream {
    private static final String DRAFT = ".tmp";

    private final BooleanSupplier isFinished;
    private final Lull lull;

    private GrowingFile(InputStream file, BooleanSupplier isFinished, Lull lull) {
        super(file);
        this.isFinished = isFinished;
        this.lull = lull;
    }

    /**
     * Waits for the file to be begun. One that is older than the segment before it is left from an earlier run.
     *
     * @param next the file that would follow it if it ended now
     */
    static InputStream await(PackageFiles files, Reference file, Reference before, Supplier<Reference> next, Lull lull)
            throws IOException, InterruptedException {
        long sinceMs = files.stat(before).modifiedMs();
        Reference draft = draftOf(file);
        while (true) {
            if (isWritten(files, draft, sinceMs)) {
                return new GrowingFile(
                        Objects.requireNonNull(files.asItComes(draft)),
                        () -> stat(files, draft) == null && isWritten(files, file, sinceMs),
                        lull);
            } else if (isWritten(files, file, sinceMs)) {
                return new GrowingFile(
                        Objects.requireNonNull(files.asItComes(file)), () -> isBegun(files, next.get(), sinceMs), lull);
            }
            lull.pause(false);
        }
    }

    /** Whether the packager has written to this file since then. */
    private static boolean isBegun(PackageFiles files, Reference file, long sinceMs) {
        return isWritten(files, draftOf(file), sinceMs) || isWritten(files, file, sinceMs);
    }

    /** Waits for more, unless the file is finished. */
    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        try {
            int count = in.read(into, offset, length);
            for (boolean wasFinished = false; count < 0 && !wasFinished; count = in.read(into, offset, length)) {
                wasFinished = isFinished.getAsBoolean();
                if (!wasFinished) {
                    lull.pause(false);
                }
            }
            lull.onNews();
            return count;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static Reference draftOf(Reference file) {
        return Reference.whole(file.kind(), file.path() + DRAFT, null, file.where());
    }

    private static boolean isWritten(PackageFiles files, Reference file, long sinceMs) {
        Stat stat = stat(files, file);
        return stat != null && stat.modifiedMs() >= sinceMs;
    }

    private static @Nullable Stat stat(PackageFiles files, Reference file) {
        try {
            return files.exists(file) ? files.stat(file) : null;
        } catch (BadInput _) {
            return null;
        }
    }
}
