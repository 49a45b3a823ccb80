package hearthcast.client.index;

import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.core.catalog.Title;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The tracks that have an automatic stream. An MPD's players settle on its representations, so a track that has had one in a
 * programme keeps it: each index passes those on in a note, from publisher to publisher.
 */
public final class MixedTracks {
    private static final String NOTE = "mixed";

    private MixedTracks() {}

    /** Whether it has a lower rung now, in a ladder that its publisher has found fit to be mixed. */
    public static boolean hasChoice(Title title, List<Rung> rungs, int track) {
        int top = title.top(track);
        return title.rungsBelow(track) > 0
                && title.hasProvenRungs(top)
                && rungs.stream().anyMatch(rung -> rung.track() == top && rung.isSeamless());
    }

    /** Those that have a choice now, and those that these notes say have had one. */
    public static Set<Integer> of(Title title, List<Rung> rungs, Map<String, String> notes) {
        Set<Integer> tracks = new TreeSet<>();
        notes.getOrDefault(NOTE, "").lines().map(Integer::valueOf).forEach(tracks::add);
        IntStream.range(0, title.tracks().size())
                .filter(track -> hasChoice(title, rungs, track))
                .forEach(tracks::add);
        return tracks;
    }

    /** The same, as the note for a later index. */
    public static Map<String, String> note(Title title, List<Rung> rungs, Map<String, String> notes) {
        Set<Integer> tracks = of(title, rungs, notes);
        return tracks.isEmpty()
                ? Map.of()
                : Map.of(NOTE, tracks.stream().map(String::valueOf).collect(Collectors.joining("\n")));
    }
}
