package hearthcast.publisher.read;

import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.read.Rendition.Grade;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which track may stand in for which: the same programme and codecs, cut at the same instants.
 *
 * @param grades by track
 */
public record Ladder(Map<Integer, Grade> grades) {
    /** Rungs of different frame rates round their cuts differently, by up to a frame or two. */
    public static final int ALIGNMENT_MS = 100;

    /** Lowest first. {@code fits} tells whether a lower track's segments can be mixed with an upper one's. */
    public List<Rung> rungs(BiPredicate<Integer, Integer> fits) {
        return grades.entrySet().stream()
                .map(one -> {
                    int track = one.getKey();
                    boolean hasLower = lower(track, _ -> true) != Track.NONE;
                    boolean allFit =
                            lower(track, other -> !covers(track, other) || !fits.test(track, other)) == Track.NONE;
                    return new Rung(track, one.getValue().kbps(), hasLower, hasLower && allFit);
                })
                .sorted(Comparator.comparingInt(Rung::kbps).thenComparingInt(Rung::track))
                .toList();
    }

    private boolean covers(int upper, int lower) {
        return Objects.requireNonNull(grades.get(upper))
                .declared()
                .covers(Objects.requireNonNull(grades.get(lower)).declared());
    }

    /** The next rung below {@code track} among those that are in step with it, or {@link Track#NONE}. */
    public int lower(int track, IntPredicate inStep) {
        Grade upper = grades.get(track);
        return grades.entrySet().stream()
                .filter(other -> upper != null
                        && other.getValue().kbps() < upper.kbps()
                        && other.getValue().ladder().equals(upper.ladder())
                        && inStep.test(other.getKey()))
                .max(Comparator.comparingInt((Map.Entry<Integer, Grade> other) ->
                                other.getValue().kbps())
                        .thenComparingInt(Map.Entry::getKey))
                .map(Map.Entry::getKey)
                .orElse(Track.NONE);
    }

    static String codecFamilies(@Nullable String codecs) {
        return Arrays.stream((codecs == null ? "" : codecs).split(",", -1))
                .map(codec -> codec.strip().split("\\.", 2)[0])
                .distinct()
                .sorted()
                .collect(Collectors.joining(","));
    }

    public static boolean isAligned(List<Segment> these, List<Segment> those) {
        if (these.size() != those.size()) {
            return false;
        }
        long driftMs = these.isEmpty()
                ? 0
                : these.getFirst().startMs() - those.getFirst().startMs();
        for (int i = 0; i < these.size() && Math.abs(driftMs) <= ALIGNMENT_MS; i++) {
            if (Math.abs(these.get(i).startMs() - those.get(i).startMs()) > ALIGNMENT_MS) {
                return false; // They go on in different periods.
            }
            driftMs += these.get(i).durationMs() - those.get(i).durationMs();
        }
        return Math.abs(driftMs) <= ALIGNMENT_MS;
    }
}
