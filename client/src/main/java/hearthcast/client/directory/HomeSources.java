package hearthcast.client.directory;

import hearthcast.client.cluster.JoinFile;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Whom a home asks for the directory. It keeps to one scheduler of its region for as long as that one hears control. With
 * control down, every home would go on to ask everybody, so each further step is rationed. Not thread-safe.
 */
final class HomeSources {
    private static final int OWN_TRIED = 3;
    private static final long SEARCHES_APART_MS = 10_000;

    /** Schedulers space polls by the size of the fleet, so this holds control's load to about 2% of theirs. */
    private static final int MOST_POLLS_BETWEEN_CONTROLS = 100;

    private final JoinFile join;
    private final int region;
    private final RandomGenerator random;
    private @Nullable URI best;
    private long pollAfterMs = DirectoryOffer.MIN_POLL_MS;
    private long searchAtMs = Long.MIN_VALUE;
    private long controlAtMs = Long.MIN_VALUE;

    /** A home that has just started, and has heard nobody, asks control so many times without waiting. */
    private int promptRounds = 8;

    HomeSources(JoinFile join, int region, RandomGenerator random) {
        this.join = join;
        this.region = region;
        this.random = random;
    }

    /** Asks until an answer is good enough, and returns the freshest. {@code ask} gives null for no answer. */
    @Nullable
    DirectoryOffer poll(@Nullable Head known, long nowMs, Function<URI, @Nullable DirectoryOffer> ask) {
        boolean maySearch = nowMs >= searchAtMs;
        List<URI> schedulers = schedulers(known);
        List<URI> sources = new ArrayList<>(schedulers);
        if (known == null || nowMs >= controlAtMs) {
            List<URI> controls = controls(known);
            sources.addAll(sample(controls, controls.size()));
        }
        DirectoryOffer freshest = null;
        boolean hasAskedControl = false;
        for (URI source : sources) {
            hasAskedControl = !schedulers.contains(source);
            DirectoryOffer offer = ask.apply(source);
            if (offer == null) {
                continue;
            }
            if (!hasAskedControl && (freshest == null || offer.uncheckedMs() < freshest.uncheckedMs())) {
                best = source;
                pollAfterMs = offer.pollAfterMs();
            }
            freshest = freshest == null || offer.uncheckedMs() < freshest.uncheckedMs() ? offer : freshest;
            if (!offer.mayBeOld() || !maySearch) {
                break;
            }
            searchAtMs = nowMs + SEARCHES_APART_MS;
        }
        // The wait runs from the start of the trouble, so that homes do not all turn to control together.
        promptRounds = freshest == null ? Math.max(0, promptRounds - 1) : 0;
        if (promptRounds == 0 && (hasAskedControl || (freshest != null && !freshest.mayBeOld()))) {
            controlAtMs = nowMs + random.nextLong(MOST_POLLS_BETWEEN_CONTROLS * pollAfterMs);
        }
        return freshest;
    }

    /** They are asked last. */
    List<URI> controls(@Nullable Head known) {
        return join.controlsAnd(known == null ? List.of() : known.controls());
    }

    /** A few of the region's, one from elsewhere, and a few that only the join file has, which may be the newer. */
    private List<URI> schedulers(@Nullable Head known) {
        List<List<URI>> regions = known == null ? join.regions() : known.sources();
        List<URI> own = ofRegion(regions);
        List<URI> all = regions.stream().flatMap(List::stream).toList();
        Set<URI> sources = new LinkedHashSet<>();
        if (best != null && own.contains(best)) {
            sources.add(best);
        }
        sources.addAll(sample(own, OWN_TRIED));
        sources.addAll(sample(without(all, own), 1));
        sources.addAll(sample(without(ofRegion(join.regions()), all), OWN_TRIED));
        return List.copyOf(sources);
    }

    private List<URI> ofRegion(List<List<URI>> regions) {
        return region < regions.size() ? regions.get(region) : List.of();
    }

    private static List<URI> without(List<URI> these, List<URI> those) {
        return these.stream().filter(uri -> !those.contains(uri)).toList();
    }

    private List<URI> sample(List<URI> all, int most) {
        List<URI> shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(most, shuffled.size()));
    }
}
