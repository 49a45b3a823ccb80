package hearthcast.publisher.dash;

import hearthcast.publisher.dash.LiveLane.Read;
import hearthcast.publisher.dash.LivePeriod.Series;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.parts.LiveParts;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Slot;
import org.jspecify.annotations.Nullable;

/**
 * How far a players' period runs on into the source's next. A source may announce a period only after its first segments, which
 * players then have in the one before: by the clock, or while they grew. If the media just go on, those stay there, and the new period
 * begins after them. See journal/late-periods.md.
 *
 * @param untilMs on the players' timeline
 */
record Overrun(LivePeriod period, long untilMs) {
    /** Null unless players have had some of what was read in this period, whole or growing. */
    static @Nullable Overrun of(LivePeriod period, LiveLane lane, Read read, long startMs, LiveParts parts) {
        Series series = continued(period, lane, read, startMs);
        if (series == null) {
            return null;
        }
        int growingMs =
                isGrowing(series, parts) ? read.ready().getFirst().segment().durationMs() : 0;
        long untilMs = period.startMs + series.endMs() + growingMs;
        return untilMs > startMs + Ladder.ALIGNMENT_MS ? new Overrun(period, untilMs) : null;
    }

    /** Whether a gateway may have listed the segment after its last. */
    static boolean isGrowing(Series series, LiveParts parts) {

        return series.goesOn && parts.mayHaveHadParts(series.track, series.lastSequence() + 1);
    }

    /**
     * The lane's series, if what was read has its initialisation and its media times.
     *
     * @param startMs of the first segment that was read, on the players' timeline
     */
    static @Nullable Series continued(LivePeriod period, LiveLane lane, Read read, long startMs) {
        Representation one = read.part().one();
        Slot first = read.part().slots().getFirst();
        return period.series.values().stream()
                .filter(series -> series.lane == lane
                        && series.timescale == one.timescale()
                        && Math.abs(period.startMs + series.millis(first.time()) - startMs) <= Ladder.ALIGNMENT_MS
                        && isSame(series.initialization, read.initialization()))
                .findFirst()
                .orElse(null);
    }

    private static boolean isSame(@Nullable Placed known, @Nullable Content read) {
        return known == null ? read == null : read != null && !known.differsFrom(read.bytes());
    }
}
