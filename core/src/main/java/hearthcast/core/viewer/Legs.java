package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transfer;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Outcome;
import java.util.ArrayList;
import java.util.List;

/** The transfers that fill one assembly: which chunks are in, which are promised, and which sources have failed. */
final class Legs {
    private static final long READING_US = 150_000;
    private static final long LEAST_SILENCE_US = 240_000;

    /** The origin serves transfers in turn, so one may rightly hear nothing for a while. */
    private static final long CENTRAL_SILENCE_US = 1_000_000;

    /** Long enough for TCP to repeat a lost handshake, which costs less than another source would. */
    private static final long RESTRAINED_SILENCE_US = 1_300_000;

    /** Two, and as much again for queues that grow meanwhile. */
    private static final int CONNECTING_ROUND_TRIPS = 4;

    /** Below this share of the expected speed, the shard is told at once. */
    private static final float SLOW_SHARE = 0.4f;

    private final HomeLink link;
    private final Asker asker;
    private final Downlink downlink;
    private final Congestion congestion;
    private final Assembly assembly;
    private final int segmentBytes;
    private final Runnable onChange;
    private final List<Leg> open = new ArrayList<>(2);
    private final List<Long> failed = new ArrayList<>(0);
    private boolean saturated;
    private int verified;
    private int centralBytes;

    Legs(
            HomeLink link,
            Asker asker,
            Downlink downlink,
            Congestion congestion,
            Assembly assembly,
            int segmentBytes,
            Runnable onChange) {
        this.link = link;
        this.asker = asker;
        this.downlink = downlink;
        this.congestion = congestion;
        this.assembly = assembly;
        this.segmentBytes = segmentBytes;
        this.onChange = onChange;
    }

    boolean isComplete() {
        return verified == -1;
    }

    /** Whether the home's own link is what holds the transfers back, so that another source would not help. */
    boolean isSaturated() {
        return saturated;
    }

    /** How many sources were dropped, or were far slower than expected. */
    int failures() {
        return failed.size();
    }

    int unverified() {
        return ~verified;
    }

    Segment segment() {
        return assembly.segment();
    }

    int centralBytes() {
        return centralBytes;
    }

    /** Reads every transfer's progress and drops the sources that have gone silent or whose lease is over. */
    void observe(long nowUs) {
        for (int i = open.size() - 1; i >= 0; i--) {
            Leg leg = open.get(i);
            leg.observe(nowUs);
            verified |= Chunks.mask(leg.first, leg.reached());
            if (nowUs >= leg.grant.expiresUs()) {
                close(leg, Outcome.SLOW);
            } else if (link.tuning().hedging() && leg.silentUs(nowUs) >= silenceUs(leg, nowUs)) {
                link.counters().increment(HomeCounter.SOURCES_SILENT);
                downlink.onSilence();
                close(leg, Outcome.SILENT);
            }
        }
        double bytesPerS = 0;
        double expected = 0;
        int measured = 0;
        for (Leg leg : open) {
            if (leg.bytesPerS() > 0 && !congestion.isEvident(nowUs)) {
                bytesPerS += leg.bytesPerS();
                expected += leg.grant.bytesPerS();
                measured++;
            }
        }
        saturated = measured > 0 ? downlink.onSpeed(bytesPerS, expected, measured) : saturated;
    }

    /** When the next reading is due: after a usual pause, or just as a source's silence has lasted too long. */
    long nextReadingUs(long nowUs) {
        long pauseUs = Long.MAX_VALUE / 2;
        for (Leg leg : open) {
            long patienceUs = link.tuning().hedging() ? silenceUs(leg, nowUs) - leg.silentUs(nowUs) : READING_US;
            pauseUs = Math.min(pauseUs, Math.clamp(patienceUs, 1, READING_US));
        }
        return nowUs + pauseUs;
    }

    /** The chunks that are neither in nor projected to be by then. */
    int missing(long byUs, long nowUs) {
        int covered = verified;
        for (Leg leg : open) {
            covered |= Chunks.mask(leg.first, link.tuning().hedging() ? leg.projected(byUs, nowUs) : leg.end());
        }
        return ~covered;
    }

    /** The chunks that are not in and that no transfer is working towards. */
    int unassigned() {
        int covered = verified;
        for (Leg leg : open) {
            covered |= Chunks.mask(leg.first, leg.end());
        }
        return ~covered;
    }

    /** Sources that a new lease should not be on: the latest to fail, and those at work. */
    List<Long> avoid() {
        if (failed.isEmpty() && open.isEmpty()) {
            return List.of();
        }
        List<Long> boxes = new ArrayList<>(failed);
        open.forEach(leg -> boxes.add(leg.grant.ticket().box()));
        return boxes.subList(Math.max(0, boxes.size() - Sizes.MAX_AVOIDED), boxes.size());
    }

    /** Starts a transfer, and relieves any late one of the chunks that this one takes from its tail. */
    void open(Grant grant, int first, int end, long nowUs) {
        for (int i = open.size() - 1; i >= 0; i--) {
            Leg late = open.get(i);
            if (first < late.end() && end >= late.end()) {
                link.counters().increment(HomeCounter.HEDGES);
                if (first <= late.reached()) {
                    close(late, Outcome.SLOW);
                } else {
                    late.shorten(first);
                }
            }
        }
        congestion.addTransfers(1);
        open.add(new Leg(grant, assembly, first, end, segmentBytes, nowUs, this::onEnd));
    }

    /** Ends every transfer, blaming nobody. */
    void closeAll() {
        while (!open.isEmpty()) {
            close(open.getLast(), Outcome.UNUSED);
        }
    }

    private long silenceUs(Leg leg, long nowUs) {
        long connectingUs = leg.hasStarted() ? 0 : downlink.setUpUs() * 5 / 4;
        long usualUs = leg.grant.ticket().isCentral()
                ? CENTRAL_SILENCE_US + connectingUs
                : (long) (downlink.patience()
                        * (double) Math.max(LEAST_SILENCE_US, connectingUs + LEAST_SILENCE_US / 4));
        long graceUs = congestion.graceUs(nowUs) * (leg.hasStarted() ? 1 : CONNECTING_ROUND_TRIPS);
        return Math.max(usualUs + graceUs, congestion.isRestrained() ? RESTRAINED_SILENCE_US : 0);
    }

    private void onEnd(Leg leg, Transfer.End how) {
        long now = link.nowUs();
        close(
                leg,
                switch (how) {
                    case COMPLETE -> {
                        float speed = speed(leg, now);
                        downlink.onDelivery(leg.setUpUs());
                        downlink.onSpeed(leg.overallBytesPerS(now), 0, 1);
                        yield speed > 0 && speed < SLOW_SHARE * leg.grant.bytesPerS()
                                ? Outcome.SLOW
                                : Outcome.DELIVERED;
                    }
                    case TURNED_AWAY -> count(HomeCounter.SOURCES_TURNED_AWAY, Outcome.TURNED_AWAY);
                    case BROKEN -> count(HomeCounter.SOURCES_BROKEN, Outcome.BROKEN);
                    case CORRUPT -> count(HomeCounter.SOURCES_CORRUPT, Outcome.CORRUPT);
                });
        onChange.run();
    }

    /** 0 if the transfer says nothing about its source. */
    private float speed(Leg leg, long nowUs) {
        return saturated || congestion.isEvident(nowUs) ? 0 : leg.meanBytesPerS(nowUs);
    }

    private Outcome count(HomeCounter counter, Outcome outcome) {
        link.counters().increment(counter);
        return outcome;
    }

    /** Keeps the chunks that were verified, and proves them, whatever became of the rest. */
    private void close(Leg leg, Outcome outcome) {
        open.remove(leg);
        congestion.addTransfers(-1);
        Ticket ticket = leg.grant.ticket();
        verified |= Chunks.mask(leg.first, leg.reached());
        int bytes = leg.transfer.verifiedBytes();
        centralBytes += ticket.isCentral() ? bytes : 0;
        if (outcome != Outcome.DELIVERED && outcome != Outcome.UNUSED) {
            failed.add(ticket.box());
        }
        float speed = speed(leg, link.nowUs());
        leg.transfer.close(bytes, link.mac().proof(ticket.mint(), bytes));
        boolean excused = (outcome == Outcome.SILENT || outcome == Outcome.SLOW) && congestion.isEvident(link.nowUs());
        asker.review(leg.grant, excused ? Outcome.UNUSED : outcome, speed);
    }
}
