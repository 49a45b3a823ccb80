package hearthcast.server.publish.parts;

import hearthcast.server.publish.read.PackageFiles;
import hearthcast.server.publish.read.Reference;
import hearthcast.server.source.HttpSource.Stat;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a chunked representation's local file is still being written, since it looks whole after every chunk. It is
 * whole once the next is begun, or once it has been left alone for a segment's length. For one thread at a time.
 */
public final class GrowthWatch {
    /** After so many waits in a row for files that never grew, something else puts them here whole, as a WebDAV server does. */
    private static final int MOST_IN_VAIN = 3;

    private final PackageFiles files;
    private final InstantSource calendar;
    /** The last file that was waited for, and how it was at first sight. */
    private String path = "";

    private @Nullable Stat first;
    private int inVain;

    public GrowthWatch(PackageFiles files, InstantSource calendar) {
        this.files = files;
        this.calendar = calendar;
    }

    /** Whether there may be more to the file than it had at that {@code stat}. */
    public boolean isGrowing(Reference file, Stat stat, int durationMs, Supplier<Reference> next) {
        if (file.path().equals(path) && !stat.equals(first)) {
            inVain = 0;
        }
        if (inVain > MOST_IN_VAIN
                || Math.abs(calendar.millis() - stat.modifiedMs()) > durationMs
                || (GrowingFile.isBegun(files, next.get(), stat.modifiedMs())
                        && stat.equals(GrowingFile.stat(files, file)))) {
            return false;
        }
        if (!file.path().equals(path)) {
            path = file.path();
            first = stat;
            inVain++;
        }
        return true;
    }
}
