package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A broadcast as data. Its text, such as {@code moments=5 subs=2 start@0 restart@2800}, is all that a replay needs. */
record Story(Map<Trait, Integer> traits, List<Incident> incidents) {
    static final int SEGMENT_MS = 2000;

    private static final int USUAL_WINDOW = 6;

    Story {
        Map<Trait, Integer> stated = new EnumMap<>(Trait.class);
        stated.putAll(traits);
        stated.values().removeIf(value -> value == 0);
        traits = stated;
        incidents = incidents.stream()
                .sorted(Comparator.comparingInt(Incident::atMs))
                .toList();
    }

    /** A number stands for the story that this seed draws. */
    static Story parse(String text) {
        if (text.matches("[0-9]+")) {
            return StoryDice.draw(Long.parseLong(text));
        }
        Map<Trait, Integer> traits = new EnumMap<>(Trait.class);
        List<Incident> incidents = new ArrayList<>();
        for (String word : text.strip().split(" +", -1)) {
            String[] sides = word.split("=", -1);
            if (sides.length == 2) {
                traits.put(Incident.constant(Trait.class, sides[0]), Integer.parseInt(sides[1]));
            } else {
                incidents.add(Incident.parse(word));
            }
        }
        return new Story(traits, incidents);
    }

    int of(Trait trait) {
        return traits.getOrDefault(trait, 0);
    }

    boolean has(Trait trait) {
        return of(trait) != 0;
    }

    /** For a trait that says how often: whether this is the turn. */
    boolean recurs(Trait trait, int count) {
        return has(trait) && count % of(trait) == of(trait) - 1;
    }

    Stream<Incident> all(Kind... kinds) {
        return incidents.stream().filter(one -> List.of(kinds).contains(one.kind()));
    }

    boolean has(Kind... kinds) {
        return all(kinds).findAny().isPresent();
    }

    Stream<Incident> during(Kind kind, long nowMs) {
        return incidents.stream().filter(one -> one.kind() == kind && one.covers(nowMs));
    }

    List<String> renditions() {
        List<String> names = new ArrayList<>(List.of("v0", "v1", "v2").subList(0, 1 + of(Trait.RUNGS)));
        names.addAll(has(Trait.SOUND) ? List.of("au") : List.of());
        names.addAll(has(Trait.SUBS) ? List.of("su") : List.of());
        return names;
    }

    /** How many segments a manifest lists at most. */
    int window() {
        return has(Trait.EVENT) ? Integer.MAX_VALUE : has(Trait.WINDOW) ? of(Trait.WINDOW) : USUAL_WINDOW;
    }

    boolean hasPlaylists() {
        return of(Trait.DASH) != 1;
    }

    boolean hasBoxes() {
        return has(Trait.BOXES) || has(Trait.PARTS);
    }

    /** An MPD that offers segments before it lists them has to announce a new map in time, which one that is held up cannot. */
    boolean changesMaps() {
        boolean offersAhead = has(Trait.DASH) && (has(Trait.NO_TIMELINE) || has(Trait.PARTS));
        return of(Trait.MAPS) == 2 && !(offersAhead && has(Kind.LAG));
    }

    /** For a trait that an MPD could not state. */
    int inHls(Trait trait) {
        return has(Trait.DASH) ? 0 : of(trait);
    }

    int endMs() {
        return of(Trait.MOMENTS) * SEGMENT_MS;
    }

    /** When the encoders are done, and every fault is over. */
    int calmMs() {
        return incidents.stream().mapToInt(Incident::untilMs).reduce(endMs() + SEGMENT_MS, Math::max);
    }

    Story with(Trait trait, int value) {
        Map<Trait, Integer> changed = new EnumMap<>(Trait.class);
        changed.putAll(traits);
        changed.put(trait, value);
        return new Story(changed, incidents);
    }

    Story with(Stream<Incident> others) {
        return new Story(traits, others.toList());
    }

    @Override
    public String toString() {
        return Stream.concat(
                        traits.entrySet().stream().map(one -> Incident.word(one.getKey()) + "=" + one.getValue()),
                        incidents.stream().map(Incident::toString))
                .collect(Collectors.joining(" "));
    }
}
