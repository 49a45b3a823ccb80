package hearthcast.hls.publish;

import hearthcast.core.catalog.Track;
import hearthcast.hls.Layout;
import hearthcast.hls.Line;
import hearthcast.hls.publish.HlsPackage.Variant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which track may stand in for which: the same programme and codecs, cut at the same instants. */
final class Ladder {
    /** Rungs of different frame rates round their cuts differently, by up to a frame or two. */
    private static final int ALIGNMENT_MS = 100;

    private Ladder() {}

    /**
     * The next rung below {@code track}, or {@link Track#NONE}.
     *
     * @param numbered the tracks whose nth segment is their playlist's nth
     */
    static int lower(HlsPackage source, int track, Set<Integer> numbered) {
        List<Variant> variants = source.variants();
        Variant upper = first(variants, track);
        int lower = Track.NONE;
        for (Variant candidate : variants) {
            if (upper != null
                    && isBelow(candidate, upper)
                    && numbered.containsAll(List.of(track, candidate.track()))
                    && isAligned(playlist(source, track), playlist(source, candidate.track()))) {
                lower = candidate.track();
            }
        }
        return lower;
    }

    /** Whether a player that is on {@code upper} could step down to {@code lower}. */
    static boolean isBelow(Variant lower, Variant upper) {
        return lower.kbps() < upper.kbps() && lower.track() != upper.track() && isSameLadder(lower.tag(), upper.tag());
    }

    private static @Nullable Variant first(List<Variant> variants, int track) {
        return variants.stream()
                .filter(variant -> variant.track() == track)
                .findFirst()
                .orElse(null);
    }

    private static Playlist playlist(HlsPackage source, int track) {
        return source.media().get(track - Layout.FIRST_MEDIA_TRACK);
    }

    private static boolean isSameLadder(Line a, Line b) {
        return codecFamilies(a).equals(codecFamilies(b))
                && Objects.equals(a.attribute("VIDEO-RANGE"), b.attribute("VIDEO-RANGE"))
                && (a.attribute("RESOLUTION") == null) == (b.attribute("RESOLUTION") == null);
    }

    private static Set<String> codecFamilies(Line variant) {
        return Arrays.stream(Objects.requireNonNullElse(variant.attribute("CODECS"), "")
                        .split(",", -1))
                .map(codec -> codec.strip().split("\\.", 2)[0])
                .collect(Collectors.toSet());
    }

    private static boolean isAligned(Playlist a, Playlist b) {
        List<Playlist.Item> these = a.segments();
        List<Playlist.Item> those = b.segments();
        if (these.size() != those.size()) {
            return false;
        }
        long driftMs = 0;
        for (int i = 0; i < these.size() && Math.abs(driftMs) <= ALIGNMENT_MS; i++) {
            driftMs += these.get(i).durationMs() - those.get(i).durationMs();
        }
        return Math.abs(driftMs) <= ALIGNMENT_MS;
    }
}
