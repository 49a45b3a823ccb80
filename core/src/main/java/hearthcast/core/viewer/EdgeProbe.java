package hearthcast.core.viewer;

import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Asker;
import hearthcast.core.pool.Origins;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.message.AnswerDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks shards where a live rendition's edge is. It ends with {@code NOT_PUBLISHED} once they have told, {@code NO_SCHEDULER} if
 * none answers, and {@code UNAVAILABLE} if the channel may be going on at origins that nobody here can reach.
 *
 * <p>Only an edge that has lately moved is final. A shard that names an overdue one, or none, may be cut off from the channel
 * together with an origin, so other schedulers are asked, whatever is said of them. If they know no better, and one of
 * them does not hear every origin, origins are asked too, until most of the channel's keepers have had their say.
 */
final class EdgeProbe {
    /** So many of the region's other schedulers are asked, and so many origins at a time. A whole audience does that while a channel stands still. */
    private static final int SECOND_OPINIONS = 4;

    private final HomeLink link;
    private final Asker asker;
    private final long segment;
    private final Deadline deadline;
    private final Consumer<Refusal> outcome;
    /** The overdue edge that each shard has named, or -1. */
    private final Map<Long, Integer> opinions = new TreeMap<>();

    /** The shards whose second opinion has yet to come. */
    private final List<Long> awaited = new ArrayList<>(0);

    private final List<Long> origins;
    private long askUs;
    private long shard;
    private int asks;
    private boolean areAllOriginsHeard;
    private int askedOrigins;
    private boolean done;

    EdgeProbe(HomeLink link, Asker asker, long segment, int timeUs, Consumer<Refusal> outcome) {
        this.link = link;
        this.asker = asker;
        this.segment = segment;
        this.outcome = outcome;
        deadline = new Deadline(timeUs, link.nowUs());
        origins = new ArrayList<>(link.directory().topology().origins());
        Collections.rotate(origins, turn(link.nowUs()));
    }

    /** Returns whether it has ended. */
    boolean onWake() {
        long now = link.nowUs();
        if (now >= askUs && !opinions.isEmpty()) {
            conclude(now);
        }
        if (now >= deadline.endUs()) {
            end(verdict());
        } else if (!done) {
            if (now >= askUs) {
                ask(now);
            }
            link.env().wakeAt(askUs);
            link.env().wakeUrgentlyAt(deadline.endUs());
        }
        return done;
    }

    /** Every shard should know every edge, so each home asks its own first. Once two are silent, it tries other regions' too. */
    private void ask(long nowUs) {
        boolean isUnanswered = asks > 1;
        if (isUnanswered) {
            asker.suspect(shard);
        }
        int rank = asks;
        while (rank < asks + link.ownRegion().shards().size()
                && asker.isSuspect(link.shard(link.me().id(), rank))) {
            rank++;
        }
        shard = link.shard(link.me().id(), rank);
        send(shard);
        if (isUnanswered) {
            abroad(asks).ifPresent(this::send);
        }
        askUs = nowUs + (asker.overdueUs(shard, asks == 0) << Math.min(asks++ / 2, 2));
    }

    private OptionalLong abroad(int turn) {
        List<Region> others = link.directory().topology().regions().stream()
                .filter(region ->
                        !region.equals(link.ownRegion()) && !region.shards().isEmpty())
                .toList();
        if (others.isEmpty() || link.ownRegion().inboundBytesPerS() == 0) {
            return OptionalLong.empty();
        }
        Region region = others.get(Math.floorMod(link.me().id() + turn, others.size()));
        return OptionalLong.of(region.shards().get(region.choice(link.me().id(), turn / others.size())));
    }

    /** Which are asked changes from probe to probe, since any few may share the first one's site. */
    private void askOthersThan(long first, long nowUs) {
        Region region = link.ownRegion();
        int turn = turn(nowUs);
        Set<Integer> schedulers = new HashSet<>(Set.of(region.shards().indexOf(first) % region.schedulers()));
        for (int step = 0; step < region.schedulers() && awaited.size() < SECOND_OPINIONS; step++) {
            int place = (turn + step) % region.shards().size();
            if (schedulers.add(place % region.schedulers())) {
                awaited.add(region.shards().get(place));
            }
        }
        abroad(turn).ifPresent(awaited::add);
        askAwaited(nowUs);
    }

    /** All that were asked have had their say, and none has a current edge. */
    private void conclude(long nowUs) {
        if (done || askedOrigins == origins.size() || isCertain()) {
            end(verdict());
            return;
        }
        awaited.clear();
        while (awaited.size() < SECOND_OPINIONS && askedOrigins < origins.size()) {
            awaited.add(origins.get(askedOrigins++));
        }
        askAwaited(nowUs);
    }

    private Refusal verdict() {
        return opinions.isEmpty() ? Refusal.NO_SCHEDULER : isCertain() ? Refusal.NOT_PUBLISHED : Refusal.UNAVAILABLE;
    }

    /** Only a keeper names an edge. */
    private boolean isCertain() {
        long keepers = origins.stream()
                .filter(origin -> opinions.getOrDefault(origin, -1) >= 0)
                .count();
        long silent =
                origins.stream().filter(origin -> !opinions.containsKey(origin)).count();
        return areAllOriginsHeard || !Origins.mayHideAChannel(silent, origins.size()) || keepers > 1;
    }

    private int turn(long nowUs) {
        return (int) (Scatter.mix(link.me().id() + nowUs) >>> 34);
    }

    private void askAwaited(long nowUs) {
        askUs = nowUs;
        for (long other : awaited) {
            send(other);
            askUs = Math.max(askUs, nowUs + asker.overdueUs(other, false));
        }
        link.env().wakeAt(askUs);
    }

    private void send(long to) {
        long now = link.nowUs();
        if (asker.dueUs(to, now) <= now) {
            link.witness().askSent(false);
            asker.send(to, asker.begin(segment), segment, 0, List.of(), this::onAnswer);
        }
    }

    private void onAnswer(long from, AnswerDecoder answer) {
        boolean isFirst = opinions.isEmpty();
        opinions.put(from, answer.liveEdge());
        awaited.remove(Long.valueOf(from));
        areAllOriginsHeard |= !origins.contains(from) && !answer.flags().more();
        if (asker.isCurrent(SegmentKey.rendition(segment), answer)) {
            opinions.remove(from);
            opinions.forEach((other, edge) -> {
                if (edge >= 0 && edge < answer.liveEdge()) {
                    asker.onBehind(other);
                }
            });
            end(Refusal.NOT_PUBLISHED);
            return;
        } else if (isFirst && !done) {
            askOthersThan(from, link.nowUs());
        }
        if (awaited.isEmpty()) {
            conclude(link.nowUs());
        }
    }

    private void end(Refusal reason) {
        if (!done) {
            done = true;
            outcome.accept(reason);
        }
    }
}
