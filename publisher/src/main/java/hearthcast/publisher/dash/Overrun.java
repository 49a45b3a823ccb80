package hearthcast.publisher.dash;

import hearthcast.BadInput;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.dash.LivePeriod.Series;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Address;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a players' period runs on into the source's next. A source may announce a period only after its first segments, which
 * players then have in the one before: by the clock, or while they grew. If all its media just go on, those stay there, and the new
 * period begins after them. See journal/late-periods.md.
 *
 * @param untilMs on the players' timeline
 * @param series by the key of each representation of the source's period, the one that it goes on from
 */
record Overrun(LivePeriod period, long untilMs, Map<String, Series> series) {
    /**
     * Null unless players have had a segment of the source's period in this one, whole or growing, and this one can hold them all.
     *
     * @param startMs of the source's period, on the players' timeline
     */
    static @Nullable Overrun of(
            LivePeriod period, SourcePeriod source, List<Representation> all, long startMs, LiveTitle title) {
        List<Representation> timed =
                all.stream().filter(one -> !one.isOneFile()).toList();
        Map<String, Series> continued = new HashMap<>();
        long untilMs = startMs;
        for (Representation one : timed) {
            Series series = period.series.values().stream()
                    .filter(earlier -> earlier.lane == source.lanes.get(one.key())
                            && earlier.timescale == one.timescale()
                            && Math.abs(period.startMs + earlier.millis(one.timeOffset()) - startMs)
                                    <= Ladder.ALIGNMENT_MS)
                    .findFirst()
                    .orElse(null);
            if (series == null) {
                return null;
            }
            continued.put(one.key(), series);
            long lastMs = series.cuts.getLast().duration() * 1000 / series.timescale;
            boolean isGrowing = series.goesOn && title.parts.mayHaveHadParts(series.track, series.lastSequence() + 1);
            long hadMs = period.startMs + series.endMs() + (isGrowing ? lastMs : 0);
            // Sound is cut at its own frames, and so may end a little after its period.
            untilMs = one.isPlayed() && hadMs > startMs + lastMs / 2 ? Math.max(untilMs, hadMs) : untilMs;
        }
        return untilMs > startMs
                        && timed.stream().allMatch(one -> isInitializedAs(one, continued.get(one.key()), title))
                ? new Overrun(period, untilMs, continued)
                : null;
    }

    private static boolean isInitializedAs(Representation one, @Nullable Series series, LiveTitle title) {
        Address file = one.initialization();
        Placed known = series == null ? null : series.initialization;
        try {
            return file == null || known == null
                    ? file == null && known == null
                    : !known.differsFrom(title.source
                            .readAsset(one.reference(file, Kind.ASSET).as(FileRole.INITIALIZATION))
                            .bytes());
        } catch (BadInput | UncheckedIOException _) {
            return false;
        }
    }
}
