package hearthcast.harness.bench.placement;

import hearthcast.core.Scatter;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Key;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Fields;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.harness.bench.placement.Tally.Time;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.Purpose;

/**
 * Sees each need for a run through to its sources. It picks shards and repeats overdue asks as the product's viewer does.
 * It never turns to the origin or another region, lowers its rung or pauses, so the load stays what was offered.
 */
final class Needs {
    private static final double TITLE_CHANGES = 4.0 / 1_200;

    /** After so many asks the product pauses for most of a segment, and here the next request starts afresh. */
    private static final int PROMPT_ASKS = 3;

    /** How much longer the product waits for a repeated ask that is not urgent. */
    private static final int PATIENCE_US = 200_000;

    private static final int TIMER_STEP_US = 256;

    /** A shard rounds the end of a booking down by less than this. */
    private static final int ROUNDING_US = 100_000;

    private final Fleet fleet;
    private final Wire wire;
    private final Asks asks;
    private final Handover handover;
    private final Grants grants;
    private final Wheel timers;
    private final long[] due = new long[2 * Driver.BATCH];
    private final AnswerDecoder answer = new AnswerDecoder();
    private final Booking booking = new Booking();

    Needs(Fleet fleet, Wire wire, Asks asks, Handover handover) {
        this.fleet = fleet;
        this.wire = wire;
        this.asks = asks;
        this.handover = handover;
        grants = new Grants(fleet);
        timers = new Wheel(TIMER_STEP_US, wire.nowUs());
    }

    /** Looks for sources of these chunks, from the viewer's segment on. */
    void open(Viewer viewer, int chunks, boolean urgent, long dueUs) {
        viewer.dueUs = dueUs;
        viewer.unbooked = chunks;
        viewer.urgent = urgent;
        viewer.asks = 0;
        viewer.left = 0;
        viewer.served = false;
        viewer.ending = Viewer.Ending.PLAYED;
        ask(viewer, -1);
    }

    /** Acts on timers up to the time until which all answers have been read, and returns whether more are due. */
    boolean turn(long readUntilUs) {
        int count = timers.drain(readUntilUs, due);
        for (int at = 0; at < count; at++) {
            Asks.Open ask = asks.find(due[at]);
            if (ask != null && ask.viewer.awaited == ask.number) {
                ask.viewer.onOverdue(ask.shard, wire.nowUs());
                askAgain(ask.viewer, -1);
            }
        }
        return count == due.length;
    }

    /** {@code waitedUs} is the longest that the answer can have lain in its socket. */
    void onAnswer(Inbound inbound, long waitedUs) {
        Asks.Open ask = asks.find(inbound.read(answer).number());
        if (ask == null || ask.viewer.id != inbound.home()) {
            return;
        }
        Viewer viewer = ask.viewer;
        boolean awaited = viewer.awaited == ask.number;
        ask.number = 0;
        viewer.roundTrip.sample(wire.nowUs() - ask.sentUs);
        viewer.onAnswer(ask.shard, answer.down(), wire.nowUs());
        boolean isOpen = ask.dueUs == viewer.dueUs && viewer.unbooked != 0;
        boolean taken = isOpen && answer.flags().covered() && answer.track() == SegmentKey.track(ask.segment);
        take(ask, inbound, taken);
        if (!fleet.isBox(viewer.id)) {
            wire.counts.add(Count.SHORT_ANSWERS, answer.flags().covered() ? 0 : 1);
            wire.tally.record(
                    Time.GENERATOR_DELAY,
                    ask.sentUs - ask.dueUs + waitedUs,
                    ask.first ? wire.window.within(Time.DECISION, ask.dueUs) : 0);
            if (taken) {
                wire.tally.onAnswered(wire.window, ask.dueUs, wire.nowUs() - ask.dueUs);
            }
        }
        if (taken || (awaited && viewer.purpose == Purpose.RELAY)) {
            viewer.unbooked = 0;
            viewer.awaited = 0;
            viewer.served = taken;
        } else if (awaited && isOpen) {
            askAgain(viewer, ask.shard);
        }
    }

    /** Checks each grant, shows it to its box, and keeps it or gives it up. */
    private void take(Asks.Open ask, Inbound inbound, boolean taken) {
        Viewer viewer = ask.viewer;
        long segment = SegmentKey.onTrack(ask.segment, answer.track());
        int lasts = taken ? drawEnding(viewer) : 0;
        int segments = Integer.MAX_VALUE;
        int booked = 0;
        viewer.grants = taken ? 0 : viewer.grants;
        for (AnswerDecoder.GrantsDecoder field : answer.grants()) {
            Grant grant = Fields.grant(field.box(), viewer.id, field.permit());
            Count fault = grants.fault(grant, new Key(field.key0(), field.key1()), field.open() != 0, segment);
            wire.counts.increment(Count.GRANTS);
            booked |= field.booked();
            if (fault != null) {
                wire.counts.increment(fault);
                continue;
            }
            segments = Math.min(segments, grant.endSequence() - SegmentKey.sequence(segment));
            show(grant, field, ask, Math.min(lasts, segments));
            if (taken && field.booked() != 0) {
                viewer.note(grant, field.booked(), field.bytesPerS());
            } else if (field.booked() != 0 && fleet.mix() != Mix.BARE) {
                asks.reportUnused(ask, grant);
            }
        }
        for (AnswerDecoder.CentralDecoder lease : answer.central()) {
            wire.counts.add(Count.WRONG_SEAL, grants.isSealed(lease, inbound, segment) ? 0 : 1);
        }
        if (taken) {
            wire.counts.add(Count.WRONG_SEGMENT, (viewer.unbooked & ~booked) == 0 ? 0 : 1);
            viewer.grantedBy = ask.shard;
            viewer.left = Math.min(lasts, segments) - 1;
            viewer.ending = lasts < segments ? viewer.ending : Viewer.Ending.PLAYED;
        }
    }

    /** Returns how many requests a new run answers before something cuts it short. */
    private int drawEnding(Viewer viewer) {
        if (fleet.isBox(viewer.id) || fleet.mix() == Mix.BARE) {
            return fleet.mix() == Mix.BARE ? 1 : Shelf.RUN;
        }
        double changes = fleet.library().isLive(viewer.segment) ? 0 : TITLE_CHANGES;
        double either = changes + fleet.mix().failures + fleet.mix().repeats;
        double draw = wire.random().nextDouble(either);
        viewer.ending = draw < changes
                ? Viewer.Ending.TITLE_CHANGED
                : draw < changes + fleet.mix().failures ? Viewer.Ending.SOURCE_FAILED : Viewer.Ending.PLAYED;
        return 1 + (int) Math.min(Shelf.RUN, wire.random().nextExponential() / either);
    }

    private void show(Grant grant, AnswerDecoder.GrantsDecoder field, Asks.Open ask, int segments) {
        long keptUs = wire.window.keptUntilUs(ask.dueUs, segments) - wire.nowUs() - ROUNDING_US;
        booking.box = grant.box();
        booking.address = Fields.address(field.address());
        booking.term = grant.term();
        booking.segment = SegmentKey.onTrack(ask.segment, answer.track());
        booking.untilUs = grant.startByUs() - Sizes.GRANT_START_US + keptUs;
        booking.stripe = grant.stripe();
        // Copies and the feeds of relays may wait their turn on a box that is full.
        booking.bytesPerS = fleet.isBox(grant.holder())
                ? 0
                : (int) (Chunks.bytes(Library.SEGMENT_BYTES, field.booked()) * 1e6 / Library.SEGMENT_US);
        handover.show(booking);
    }

    private void askAgain(Viewer viewer, int except) {
        viewer.awaited = 0;
        if (viewer.asks < PROMPT_ASKS && fleet.mix() != Mix.BARE && wire.nowUs() < wire.window.endUs()) {
            wire.counts.increment(Count.REPEATED_ASKS);
            ask(viewer, except);
        }
    }

    private void ask(Viewer viewer, int except) {
        viewer.awaited = asks.ask(viewer, viewer.ownShard >= 0 ? viewer.ownShard : shardFor(viewer, except));
        long patienceUs = viewer.asks > 1 && !viewer.urgent ? PATIENCE_US : 0;
        timers.add(wire.nowUs() + viewer.roundTrip.overdueUs() + patienceUs, viewer.awaited);
    }

    /** The first shard in the need's order that is not under suspicion. If all are, each in turn. */
    private int shardFor(Viewer viewer, int except) {
        Region region = fleet.ownRegion();
        boolean live = fleet.library().isLive(viewer.segment);
        long key = live ? viewer.id : Shelf.of(viewer.segment);
        int swap = live ? 0 : (int) Scatter.mix(viewer.id + key) & 1;
        for (int rank = 0; rank < region.shards().size(); rank++) {
            int shard = region.choice(key, rank < 2 ? rank ^ swap : rank);
            if (shard != except && !viewer.suspects(shard, wire.nowUs())) {
                return shard;
            }
        }
        return region.choice(key, viewer.asks);
    }
}
