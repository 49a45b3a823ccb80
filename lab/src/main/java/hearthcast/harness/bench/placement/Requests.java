package hearthcast.harness.bench.placement;

import hearthcast.core.Tuning;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.viewer.Route;
import hearthcast.core.wire.Inbound;
import hearthcast.harness.bench.placement.Tally.Time;
import hearthcast.wire.AnswerDecoder;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Sees each request through to its sources. In the full mix it walks the product's route, at the product's pace, past
 * shards that are overdue or have too little. It never turns to the origin or another region, lowers its rung or gives
 * up early, so the load stays what was offered.
 */
final class Requests {
    /** Shares on an ordinary evening: of asks that are hedged because a datagram was lost, and of sources that fail. */
    private static final double HEDGED_ASKS = 0.002;

    private static final double FAILURES = 0.005;

    private static final int SILENCE_US = 1_000_000;
    private static final int PAUSE_US = 50_000;
    private static final int TIMER_STEP_US = 256;
    private static final int USUAL_SAMPLES = 10_000;

    private final Fleet fleet;
    private final Wire wire;
    private final Asks asks;
    private final Handover handover;
    private final List<Viewer> viewers;
    private final Wheel timers;
    private final long[] due = new long[2 * Driver.BATCH];
    private final Mac mac = new Mac();
    private final AnswerDecoder answer = new AnswerDecoder();
    private final Lease lease = new Lease();
    private final Suspects suspects;
    private final int[] places;
    private long periodUs;
    private double usualUs;
    private long samples;

    Requests(Fleet fleet, Wire wire, Asks asks, Handover handover, List<Viewer> viewers) {
        this.fleet = fleet;
        this.wire = wire;
        this.asks = asks;
        this.handover = handover;
        this.viewers = viewers;
        timers = new Wheel(TIMER_STEP_US, wire.nowUs());
        suspects = new Suspects();
        places = new int[fleet.shards().size()];
    }

    /** Says how often each viewer asks. */
    void expect(long everyUs) {
        periodUs = everyUs;
        timers.reserve(viewers.size() / 8);
    }

    /** Opens a request for the viewer's segment. In the bare mix it goes to this shard and no other. */
    void start(Viewer viewer, long dueUs, int bareShard) {
        // Nothing is fetched here, so a request ends as the next one starts.
        viewer.congestion.onEnd(viewer.decided, false, viewer.pace.overdue(), 0, dueUs);
        viewer.congestion.forgetIfOld(dueUs);
        viewer.pace.restart();
        viewer.dueUs = dueUs;
        viewer.missingChunks = Chunks.COUNT;
        viewer.decided = false;
        viewer.failsUs = Viewer.NEVER;
        if (fleet.mix() == Mix.BARE) {
            asks.ask(viewer, bareShard, true);
            return;
        }
        plan(viewer);
        askNext(viewer, true);
        if (wire.random().nextDouble() < HEDGED_ASKS) {
            if (viewer.route == 0) {
                plan(viewer);
            }
            askNext(viewer, false);
        }
    }

    /** Acts on timers up to the time until which all answers have been read, and returns whether more are due. */
    boolean turn(long readUntilUs) {
        int count = timers.drain(readUntilUs, due);
        for (int at = 0; at < count; at++) {
            advance(viewers.get((int) due[at]));
        }
        return count == due.length;
    }

    /** {@code waitedUs} is the longest that the answer can have lain in its socket. */
    void onAnswer(Inbound inbound, long waitedUs) {
        Viewer viewer = viewers.get(fleet.ownOf(inbound.home()));
        Asks.Open ask = asks.close(viewer, inbound.read(answer).number());
        if (ask == null) {
            return;
        }
        viewer.clear(ask.shard);
        if (ask.dueUs >= wire.window.startUs() + periodUs) {
            learn(viewer, wire.nowUs() - ask.sentUs);
        }
        boolean isOpen = ask.dueUs == viewer.dueUs && viewer.missingChunks > 0;
        boolean wasMissing = isOpen && !viewer.decided;
        long segment = SegmentKey.onTrack(ask.segment, answer.track());
        int chunks = 0;
        for (AnswerDecoder.GrantsDecoder grant : answer.grants()) {
            wire.counts.increment(Count.LEASES);
            if (!fleet.isBox(grant.box()) || !isSigned(grant, inbound, segment)) {
                wire.counts.increment(Count.WRONG_SEAL);
            } else if (ask.sentUs + Tuning.discountDrift(grant.durationUs()) > wire.nowUs()) {
                take(viewer, ask, grant, segment, isOpen && viewer.missingChunks > 0);
                chunks += grant.chunks();
            }
        }
        if (chunks < ask.chunks || segment != ask.segment) {
            wire.counts.increment(Count.SHORT_ANSWERS);
        }
        if (wasMissing && viewer.missingChunks == 0) {
            viewer.decided = true;
            if (segment == ask.segment) {
                score(viewer.dueUs);
            }
        }
        if (ask.first) {
            wire.tally.record(Time.GENERATOR_DELAY, ask.sentUs - ask.dueUs + waitedUs, wire.window.scored(ask.dueUs));
        }
        if (isOpen && fleet.mix() == Mix.FULL) {
            onReply(viewer, chunks > 0, ask.shard);
        }
    }

    /**
     * A real viewer's timer has a long history. One that began with a single answer, from the first period's cold code
     * above all, would be ruled by it throughout a trial. So each starts from what is usual on this thread.
     */
    private void learn(Viewer viewer, long tookUs) {
        usualUs += ((double) tookUs - usualUs) / (double) Math.min(++samples, USUAL_SAMPLES);
        if (!viewer.hasHistory) {
            viewer.hasHistory = true;
            viewer.roundTrip.sample((long) usualUs);
        }
        viewer.roundTrip.sample(tookUs);
        viewer.congestion.onAnswer(tookUs, false, wire.nowUs());
    }

    private void onReply(Viewer viewer, boolean granted, int shard) {
        boolean settles = granted || shard == viewer.awaitedShard;
        viewer.pace.onAnswer(settles, wire.nowUs());
        if (settles) {
            viewer.awaitedShard = Viewer.NO_SHARD;
            if (granted) {
                viewer.route = 0;
            } else if (viewer.route == 0) {
                viewer.pace.rest(Math.max(1_000, answer.retryUs()), wire.nowUs());
            }
        }
        if (viewer.missingChunks > 0) {
            setTimer(viewer);
        }
    }

    private boolean isSigned(AnswerDecoder.GrantsDecoder grant, Inbound inbound, long segment) {
        long holder = inbound.home();
        int terms = Ticket.terms(grant.chunks(), inbound.epoch());
        return mac.useHomeKey(fleet.keys(), inbound.epoch(), grant.box())
                && mac.seal(grant.term(), grant.number(), holder, segment, grant.expiresUs(), terms, grant.mint())
                        == grant.seal()
                && mac.useMasterKey(fleet.keys(), inbound.epoch())
                && mac.mintedBytes(grant.box(), grant.term(), grant.number(), holder, grant.mint()) >= 0;
    }

    /** Shows the lease to its box, and settles what becomes of it. */
    private void take(Viewer viewer, Asks.Open ask, AnswerDecoder.GrantsDecoder grant, long segment, boolean needed) {
        boolean fails = needed
                && fleet.mix() == Mix.FULL
                && !viewer.decided
                && viewer.failsUs == Viewer.NEVER
                && wire.random().nextDouble() < FAILURES;
        lease.box = grant.box();
        lease.address = grant.address();
        lease.term = grant.term();
        // The viewer's next ask gives the lease up. On the box's clock that is no sooner than this, however long the
        // answer and the handover took.
        long keptUs = ask.dueUs + periodUs - wire.nowUs();
        lease.expiresUs = grant.expiresUs() - Math.max(0, grant.durationUs() - keptUs);
        lease.number = grant.number();
        lease.shelf = Shelf.of(segment);
        lease.use = Lease.Use.HOLD;
        if (!needed || fails) {
            lease.holdUs = needed ? SILENCE_US : 0;
        } else if (fleet.mix() == Mix.BARE) {
            lease.holdUs = (int) keptUs;
        } else {
            lease.use = Lease.Use.UPLOAD;
            lease.holdUs = (int) (1e6 * Library.SEGMENT_BYTES * grant.chunks() / Chunks.COUNT / grant.bytesPerS());
        }
        handover.show(lease);
        if (!needed) {
            if (fleet.mix() == Mix.FULL) {
                asks.reportUnused(viewer, ask.shard, grant);
            }
            return;
        }
        viewer.missingChunks = Math.max(0, viewer.missingChunks - grant.chunks());
        if (fails) {
            viewer.noteFailed(ask.shard, grant.box(), grant.number(), grant.mint());
            viewer.failedChunks = grant.chunks();
            viewer.failsUs = wire.nowUs() + SILENCE_US;
            timers.add(viewer.failsUs, viewer.own);
        } else {
            viewer.praise(ask.shard, grant.box(), grant.number(), grant.mint(), grant.bytesPerS());
        }
    }

    private void score(long dueUs) {
        Window window = wire.window;
        long tookUs = wire.nowUs() - dueUs;
        wire.tally.record(Time.DECISION, tookUs, window.scored(dueUs));
        wire.tally.record(Time.DECISION_AFTER_KILL, tookUs, window.afterKill(dueUs));
        wire.tally.record(Time.DECISION_AT_KILL, tookUs, window.atKill(dueUs));
    }

    private void advance(Viewer viewer) {
        long nowUs = wire.nowUs();
        if (nowUs >= viewer.failsUs) {
            viewer.failsUs = Viewer.NEVER;
            asks.reportFailed(viewer);
            viewer.missingChunks = Math.min(Chunks.COUNT, viewer.missingChunks + viewer.failedChunks);
            viewer.awaitedShard = Viewer.NO_SHARD;
            plan(viewer);
            askNext(viewer, false);
        }
        if (viewer.missingChunks == 0
                || nowUs < viewer.askDueUs(nowUs)
                || nowUs >= Math.min(viewer.dueUs + Asks.REQUEST_US, wire.window.endUs())) {
            return;
        }
        if (viewer.awaitedShard != Viewer.NO_SHARD) {
            viewer.pace.onOverdue();
            viewer.suspect(viewer.awaitedShard, nowUs);
            viewer.awaitedShard = Viewer.NO_SHARD;
            if (viewer.route == 0) {
                viewer.pace.rest(PAUSE_US, nowUs);
                setTimer(viewer);
                return;
            }
        } else if (viewer.route == 0) {
            plan(viewer);
        }
        wire.counts.increment(Count.REPEATED_ASKS);
        askNext(viewer, false);
    }

    private void plan(Viewer viewer) {
        suspects.viewer = viewer;
        int first = Shelf.firstShard(Shelf.of(viewer.segment), places.length);
        int length = Route.walk(first, places.length > 1 && wire.random().nextBoolean(), suspects, places);
        viewer.route = 0;
        for (int step = length - 1; step >= 0; step--) {
            viewer.route = viewer.route << 8 | places[step] + 1;
        }
    }

    private void askNext(Viewer viewer, boolean first) {
        viewer.awaitedShard = (int) (viewer.route & 0xff) - 1;
        viewer.route >>>= 8;
        asks.ask(viewer, viewer.awaitedShard, first);
        viewer.pace.onAsk(viewer.roundTrip.overdueUs(), wire.nowUs());
        setTimer(viewer);
    }

    private void setTimer(Viewer viewer) {
        timers.add(viewer.askDueUs(wire.nowUs()), viewer.own);
    }

    /** Reused, where a lambda would be made for each request. */
    private final class Suspects implements IntPredicate {
        private Viewer viewer = new Viewer(0, wire, 0);

        @Override
        public boolean test(int shard) {
            return viewer.isSuspect(shard, wire.nowUs());
        }
    }
}
