package hearthcast.harness.bench.placement;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.harness.bench.placement.Tally.Time;
import java.util.ArrayList;
import java.util.List;

/**
 * One thread's viewers. Each asks for the next segment of its title once in every period, whatever came back, and
 * their phases are spread evenly. In a trial's first period only some ask, so that cold code is not swamped.
 */
final class Viewers {
    private static final double TITLE_CHANGES_PER_REQUEST = 4.0 / 1_200;
    private static final int FIRST_PERIOD_ONE_IN = 4;

    final Requests requests;
    private final Fleet fleet;
    private final Wire wire;
    private final Asks asks;
    private final int shards;
    private final List<Viewer> viewers = new ArrayList<>();

    /** Bursts of viewers: how many there are, how far apart, and how many have had their turn. */
    private int bursts = 1;

    private double gapUs = 1;
    private long turns;

    private int introduced;
    private double introductionGapUs;
    private double nextIntroductionUs = Double.MAX_VALUE;

    Viewers(Fleet fleet, Wire wire, Handover handover) {
        this.fleet = fleet;
        this.wire = wire;
        shards = fleet.shards().size();
        asks = new Asks(fleet, wire);
        requests = new Requests(fleet, wire, asks, handover, viewers);
    }

    /** Makes enough viewers for this thread's rate, if each asks about this often. Call between trials. */
    void build(double perS, long periodUs) {
        wire.window = Window.NONE;
        gapUs = 1e6 * Asks.BURST / perS;
        bursts = (int) Math.ceil((double) periodUs / gapUs);
        viewers.forEach(Viewer::reset);
        while (viewers.size() < bursts * Asks.BURST) {
            viewers.add(new Viewer(viewers.size(), wire, fleet.library().draw(wire.random())));
        }
        requests.expect((long) (bursts * gapUs));
    }

    /**
     * Makes each new viewer known to every shard, evenly over this time. Playing would take minutes to do so, and until
     * then the shards' tables of viewers are smaller than in real life, and growing.
     */
    void introduce(long overUs) {
        introductionGapUs = (double) overUs / Math.max(1, viewers.size() - introduced);
        nextIntroductionUs = (double) wire.nowUs();
    }

    void offer(Window window) {
        wire.window = window;
        wire.tally = new Tally();
        turns = 0;
    }

    /** Ends the trial. A request that was due counts, even if this thread never got round to it. */
    Tally finish() {
        Window window = wire.window;
        Tally tally = wire.tally;
        tally.expect(Time.DECISION, dueWithin(window.fromUs(), window.toUs()));
        tally.expect(Time.DECISION_AFTER_KILL, dueWithin(window.killUs(), window.toUs()));
        tally.expect(Time.DECISION_AT_KILL, dueWithin(window.killUs(), window.killUs() + Window.AT_KILL_US));
        offer(Window.NONE);
        return tally;
    }

    /** Does a batch of each kind of work, and returns whether more is due. */
    boolean turn() {
        long nowUs = wire.nowUs();
        for (int left = Driver.BATCH;
                left > 0 && introduced < viewers.size() && nextIntroductionUs <= (double) nowUs;
                left -= shards) {
            nextIntroductionUs += introductionGapUs;
            for (int shard = 0; shard < shards; shard++) {
                asks.introduce(viewers.get(introduced), shard);
            }
            introduced++;
        }
        for (int left = Driver.BATCH; left > 0 && isDue(nowUs); left -= Asks.BURST, turns++) {
            if (turns >= bursts || turns % FIRST_PERIOD_ONE_IN == 0) {
                wire.tick();
                for (int member = 0; member < Asks.BURST; member++) {
                    play(viewers.get((int) (turns % bursts) * Asks.BURST + member), dueUs(turns));
                }
            }
        }
        return isDue(nowUs);
    }

    private boolean isDue(long nowUs) {
        return dueUs(turns) <= Math.min(nowUs, wire.window.toUs() - 1);
    }

    /** Lanes are staggered, so that their bursts do not reach a shard together. */
    private long dueUs(long turn) {
        return wire.window.startUs() + (long) (((double) turn + (double) wire.lane / fleet.lanes()) * gapUs);
    }

    private long dueWithin(long fromUs, long toUs) {
        return turnsBefore(Math.min(toUs, wire.window.toUs())) * Asks.BURST
                - turnsBefore(Math.min(fromUs, wire.window.toUs())) * Asks.BURST;
    }

    private long turnsBefore(long atUs) {
        long turn = Math.max(0, (long) ((double) (atUs - wire.window.startUs()) / gapUs) - 2);
        while (dueUs(turn) < atUs) {
            turn++;
        }
        return turn;
    }

    /** A viewer of the bare mix skips to a segment of its own shard's, since each ask gives up that shard's last lease. */
    private void play(Viewer viewer, long dueUs) {
        int shard = (viewer.own / Asks.BURST + viewer.own + wire.lane) % shards;
        viewer.startup = false;
        do {
            int sequence = SegmentKey.sequence(viewer.segment) + 1;
            if (sequence == Library.SEGMENTS || wire.random().nextDouble() < TITLE_CHANGES_PER_REQUEST) {
                viewer.startup = fleet.mix() == Mix.FULL;
                viewer.segment = fleet.library().draw(wire.random());
            } else {
                viewer.segment = SegmentKey.withSequence(viewer.segment, sequence);
            }
        } while (fleet.mix() == Mix.BARE && !Shelf.livesOn(Shelf.of(viewer.segment), shard, shards));
        requests.start(viewer, dueUs, shard);
    }
}
