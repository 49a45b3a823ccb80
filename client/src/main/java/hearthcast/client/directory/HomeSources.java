package hearthcast.client.directory;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.DirectoryRoot.Whereabouts;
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
 * control down, every home would go on to ask everybody, so each further step is rationed. One thread polls at a time.
 */
final class HomeSources {
    private static final int OWN_TRIED = 3;
    private static final long SEARCHES_APART_MS = 10_000;

    /** A search asks three more schedulers, so this holds them to 15% more polls while some are cut off. */
    private static final int POLLS_BETWEEN_SEARCHES = 20;

    /** Schedulers space polls by the size of the fleet, so this holds control's load to about 2% of theirs. */
    private static final int MOST_POLLS_BETWEEN_CONTROLS = 100;

    private final JoinFile join;
    private final int region;
    private final RandomGenerator random;
    private volatile @Nullable URI best;
    private volatile long pollAfterMs = DirectoryOffer.MIN_POLL_MS;
    private long searchAtMs = Long.MIN_VALUE;
    private long controlAtMs = Long.MIN_VALUE;

    /** A home that has just started, and has heard nobody, asks control so many times without waiting. */
    private int promptRounds = 8;

    HomeSources(JoinFile join, int region, RandomGenerator random) {
        this.join = join;
        this.region = region;
        this.random = random;
    }

    /**
     * Asks until an answer is good enough, and returns the freshest. {@code ask} gives null for no answer.
     *
     * @param lacksTitle whether something waits for a title. Unless the fleet is large, control then stands in for silent
     *     schedulers at once, since even a title's fallback is in the directory.
     */
    @Nullable
    ExcerptReply poll(
            @Nullable Whereabouts known, long nowMs, boolean lacksTitle, Function<URI, @Nullable ExcerptReply> ask) {
        boolean maySearch = nowMs >= searchAtMs;
        ExcerptReply freshest = null;
        for (URI scheduler : schedulers(known)) {
            ExcerptReply reply = ask.apply(scheduler);
            if (reply == null) {
                continue;
            }
            if (isFresher(reply, freshest)) {
                freshest = reply;
                best = scheduler;
                pollAfterMs = reply.offer().pollAfterMs();
            }
            if (!reply.offer().mayBeOld()) {
                searchAtMs = Math.min(searchAtMs, nowMs + SEARCHES_APART_MS);
                break;
            }
            if (!maySearch || reply.hearsAllSchedulers()) {
                break;
            }
            searchAtMs = nowMs + Math.max(SEARCHES_APART_MS, POLLS_BETWEEN_SEARCHES * pollAfterMs);
        }
        boolean isFresh = freshest != null && !freshest.offer().mayBeOld();
        boolean standsIn = freshest == null && lacksTitle && mayControlStandIn();
        boolean asksControl = !isFresh && (known == null || nowMs >= controlAtMs || standsIn);
        for (URI control : asksControl ? sample(controls(known), Integer.MAX_VALUE) : List.<URI>of()) {
            ExcerptReply reply = ask.apply(control);
            if (reply != null) {
                freshest = reply;
                break;
            }
        }
        // The wait runs from the start of the trouble, so that homes do not all turn to control together.
        promptRounds = freshest == null ? Math.max(0, promptRounds - 1) : 0;
        if (promptRounds == 0 && (asksControl || isFresh)) {
            controlAtMs = nowMs + random.nextLong(MOST_POLLS_BETWEEN_CONTROLS * pollAfterMs);
        }
        return freshest;
    }

    private static boolean isFresher(ExcerptReply reply, @Nullable ExcerptReply other) {
        return other == null || reply.offer().uncheckedMs() < other.offer().uncheckedMs();
    }

    /** Whom to ask for a title while the usual scheduler is silent: another of the region's, one from elsewhere, and control. */
    List<URI> others(Whereabouts known) {
        List<URI> own = ofRegion(known.sources());
        List<URI> others = new ArrayList<>(
                sample(own.stream().filter(uri -> !uri.equals(best)).toList(), 1));
        others.addAll(
                sample(without(known.sources().stream().flatMap(List::stream).toList(), own), 1));
        others.addAll(sample(controls(known), mayControlStandIn() ? 1 : 0));
        return others;
    }

    private boolean mayControlStandIn() {
        return pollAfterMs < DirectoryOffer.MAX_POLL_MS / 2;
    }

    /** They are asked last. */
    List<URI> controls(@Nullable Whereabouts known) {
        return join.controlsAnd(known == null ? List.of() : known.controls());
    }

    /** A few of the region's, one from elsewhere, and a few that only the join file has, which may be the newer. For any thread. */
    List<URI> schedulers(@Nullable Whereabouts known) {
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
