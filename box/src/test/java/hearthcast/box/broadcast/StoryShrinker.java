package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes from a story all that its failure does not need. */
final class StoryShrinker {
    private static final int LEAST_MOMENTS = 4;

    private StoryShrinker() {}

    /** Goes round the stories that are one step smaller, until none of them fails. */
    static Story shrink(Story failing, Predicate<Story> fails) {
        Story story = failing;
        List<Story> candidates = smaller(story);
        for (int at = 0, inVain = 0; inVain < candidates.size(); ) {
            at %= candidates.size();
            if (fails.test(candidates.get(at))) {
                story = candidates.get(at);
                candidates = smaller(story);
                inVain = 0;
            } else {
                at++;
                inVain++;
            }
        }
        return story;
    }

    /** Those that save the most time come first. */
    private static List<Story> smaller(Story story) {
        List<Incident> incidents = story.incidents();
        List<Story> all = new ArrayList<>();
        shortened(story, story.of(Trait.MOMENTS) / 2).limit(1).forEach(all::add);
        for (Kind kind : Kind.values()) {
            if (kind != Kind.START && story.all(kind).count() > 1) {
                all.add(story.with(incidents.stream().filter(one -> one.kind() != kind)));
            }
        }
        story.traits().keySet().stream()
                .filter(trait -> trait != Trait.MOMENTS)
                .forEach(trait -> all.add(story.with(trait, 0)));
        for (int at = incidents.size() - 1; at >= 0; at--) {
            all.add(replaced(story, at, Stream.empty()));
        }
        IntStream.of(16, 4, 1).forEach(less -> shortened(story, less).forEach(all::add));
        story.traits().forEach((trait, value) -> {
            if (trait != Trait.WINDOW && (value == 2 || value == 3)) {
                all.add(story.with(trait, 1));
            }
        });
        for (int at = 0; at < incidents.size(); at++) {
            for (Incident plainer : plainer(incidents.get(at))) {
                all.add(replaced(story, at, Stream.of(plainer)));
            }
        }
        return all;
    }

    /** With so many moments less: at its end, or before one of its incidents. */
    private static Stream<Story> shortened(Story story, int less) {
        if (story.of(Trait.MOMENTS) - less < LEAST_MOMENTS) {
            return Stream.empty();
        }
        Story shorter = story.with(Trait.MOMENTS, story.of(Trait.MOMENTS) - less);
        List<Incident> incidents = story.incidents();
        int lessMs = less * Story.SEGMENT_MS;
        return Stream.concat(
                Stream.of(shorter),
                IntStream.range(0, incidents.size())
                        .filter(kept -> incidents.get(kept).atMs() - lessMs
                                >= (kept == 0 ? 0 : incidents.get(kept - 1).atMs()))
                        .mapToObj(kept -> shorter.with(Stream.concat(
                                incidents.stream().limit(kept),
                                incidents.stream().skip(kept).map(one -> one.timed(one.atMs() - lessMs, one.ms()))))));
    }

    private static List<Incident> plainer(Incident one) {
        List<Incident> all = new ArrayList<>();
        for (How how : one.how()) {
            Set<How> rest = new HashSet<>(one.how());
            rest.remove(how);
            all.add(new Incident(one.kind(), one.atMs(), one.ms(), rest, one.count()));
        }
        if (one.count() != 0) {
            all.add(new Incident(one.kind(), one.atMs(), one.ms(), one.how(), 0));
        }
        if (one.ms() != 0) {
            all.add(one.timed(one.atMs(), 0));
            all.add(one.timed(one.atMs(), one.ms() / 2 / Strands.TICK_MS * Strands.TICK_MS));
        }
        return all;
    }

    private static Story replaced(Story story, int at, Stream<Incident> others) {
        List<Incident> changed = new ArrayList<>(story.incidents());
        changed.remove(at);
        changed.addAll(at, others.toList());
        return story.with(changed.stream());
    }
}
