package hearthcast.server.control;

import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import hearthcast.protocol.Scatter;
import java.util.HashMap;
import java.util.Map;

/**
 * Where stamps go on after a restore. An era is a second of the calendar, or the one after the last era that control knows of, if
 * that is later. So the calendar orders only two restores of which neither knew the other.
 */
final class Eras {
    /** A second has room for a billion commands, after a random start that keeps two eras of one second apart. */
    private static final int BITS_OF_SECOND = 31;

    /** The year 2100, which leaves room for 192 million more restores. */
    private static final long LAST_SECOND = 4_102_444_800L;

    /**
     * Begins an era above that of another copy. Only one control runs at a time, so the commands of one that was restored are later
     * than any in that copy, and their stamps move up too.
     */
    record Rise(long ours, long theirs, long era) {
        long moved(long stamp) {
            return ours > 0 && theirs > ours && stamp > ours ? stamp - ours + era : stamp;
        }

        ServerSettings apply(ServerSettings settings, long version, CatalogEditor catalog) {
            catalog.changeEveryStamp(this::moved);
            catalog.flush();
            DirectoryStamps stamps = settings.stamps().orElseThrow();
            Map<String, Mark> marks = new HashMap<>(stamps.marks());
            marks.replaceAll((_, mark) -> new Mark(moved(mark.stamp()), mark.value()));
            return settings.with(stamps.inEra(era, version).withMarks(marks));
        }
    }

    private Eras() {}

    static long after(long known, long nowMs, long salt) {
        long second = Math.max(Math.clamp(nowMs / 1_000, 0, LAST_SECOND), (known >> BITS_OF_SECOND) + 1);
        return (second << BITS_OF_SECOND) + Scatter.arc(salt, 1 << (BITS_OF_SECOND - 1));
    }

    /** Below all others for a copy without stamps. */
    static long of(ServerSettings settings) {
        return settings.stamps().map(DirectoryStamps::era).orElse(-1L);
    }

    /** Whether this copy is in the era of its founding, and knows of no other. Foundings up to 0.7.0 had none of their own. */
    static boolean isAsFounded(ServerSettings settings) {
        return of(settings) > 0 && settings.stamps().orElseThrow().heard().isEmpty();
    }

    /** Versions follow the calendar, so any below this one is of an earlier founding. 0 once control knows of other eras. */
    static long leastVersion(ServerSettings settings) {
        return isAsFounded(settings) ? (of(settings) >> BITS_OF_SECOND) * 1_000 : 0;
    }

    /** An era's first, which is that of a cap that the operator states to resume. */
    static long stampOfResume(ServerSettings settings) {
        return of(settings) + 1;
    }
}
