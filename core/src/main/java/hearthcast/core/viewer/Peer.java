package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.Tuning;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Run;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.reach.Punching;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Fields;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Outcome;
import hearthcast.wire.Progress;
import hearthcast.wire.RequestEncoder;
import hearthcast.wire.StatusDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A box that a stream has a grant on: the way to it, and the one request that it has open there.
 *
 * <p>It connects at once, so that a box that is gone or cannot be reached is found out before it is needed. A request is
 * repeated until it is answered, and now and then while it is queued.
 */
final class Peer {
    private static final int TRIES = 4;
    private static final long POLL_US = 900_000;
    private static final long NEVER = Long.MAX_VALUE;

    final Grant grant;

    /** The chunks of each segment that it is counted on for. */
    int booked;

    /** The speed that it was last seen to give, or that the shard expects. */
    double bytesPerS;

    /** When its queue is expected to have room for the latest request. */
    long queuedUntilUs;

    @Nullable
    RangeTransfer transfer;

    /** The segments on which it was relieved. None is given back, or late fetches would swap their boxes without end. */
    final List<Long> relievedOf = new ArrayList<>(0);

    private final Surroundings home;
    private final HomeLink link;
    private final Answer.Introduction introduction;
    private final Consumer<Boolean> onConnection;
    private final long endUs;
    private final long idleUs;
    private long address;
    private long segment;
    private boolean connected;
    private boolean failed;
    private boolean timedOut;
    private boolean reviewed;
    private int request;
    private int leases;
    private int unanswered;
    private long sentUs;
    private long sendUs;
    private long echoedUs;
    private float measuredBytesPerS;

    Peer(
            Surroundings home,
            Answer.Introduction introduction,
            long segment,
            int segmentMs,
            Consumer<Boolean> onConnection) {
        this.onConnection = onConnection;
        this.home = home;
        this.link = home.link();
        this.introduction = introduction;
        this.grant = introduction.grant();
        this.booked = introduction.booked();
        this.bytesPerS = introduction.bytesPerS();
        this.address = introduction.address();
        this.segment = segment;
        this.endUs = link.nowUs() + grant.lifeUs();
        this.idleUs = Sizes.runIdleUs(segmentMs) - Sizes.REQUEST_VALID_US;
        this.sentUs = link.nowUs() - 1;
        this.echoedUs = sentUs;
        this.sendUs = link.nowUs();
        if (!introduction.open()) {
            transmit(true);
            sendUs += Punching.OPENING_US;
        }
    }

    boolean isConnected() {
        return connected;
    }

    /** Whether it has been neither blamed nor given up. */
    boolean isInGoodStanding() {
        return !reviewed;
    }

    boolean isOver(long nowUs) {
        return transfer == null && (nowUs >= endUs || nowUs - sentUs >= idleUs || leases >= Run.leases(grant.mint()));
    }

    float expectedBytesPerS() {
        return introduction.bytesPerS();
    }

    boolean serves(Title title, int sequence, int track) {
        int top = SegmentKey.track(grant.segment());
        return !failed && grant.spans(sequence) && (grant.isRelayed() ? track == top : title.isWithin(track, top));
    }

    void request(RangeTransfer wanted) {
        transfer = wanted;
        segment = wanted.fetch.segment();
        request++;
        sendUs = connected || unanswered > 0 || sendUs == NEVER ? link.nowUs() : sendUs;
        unanswered = 0;
        queuedUntilUs = 0;
    }

    /** Its transfer is over. Unless bytes came, the box may still have the request queued or a slot kept for it. */
    void release(boolean withdraw) {
        transfer = null;
        request++;
        if (connected) {
            unanswered = 0;
            sendUs = NEVER;
            if (withdraw) {
                transmit(false);
            }
        }
    }

    void onMeasured(double speed) {
        bytesPerS = speed;
        measuredBytesPerS = (float) speed;
    }

    /** Repeats a request that is waiting, so that a relay hears of its urgency. */
    void nudge() {
        sendUs = transfer != null && !transfer.isLeased() && unanswered == 0 && connected ? link.nowUs() : sendUs;
    }

    /** Stops counting on it, and tells the shard why. It may still be used as a spare, unless it has failed. */
    void retire(Outcome outcome) {
        failed |= outcome != Outcome.UNUSED && outcome != Outcome.SLOW && outcome != Outcome.DELIVERED;
        boolean hasNews = outcome != Outcome.UNUSED || introduction.booked() != 0;
        if (hasNews && (!reviewed || outcome == Outcome.CORRUPT)) {
            boolean excused = (outcome == Outcome.SILENT || outcome == Outcome.SLOW || outcome == Outcome.UNREACHABLE)
                    && (home.downlink().restraint().isOn() || home.asker().queueUs() > 0);
            home.asker().review(introduction, excused ? Outcome.UNUSED : outcome, measuredBytesPerS);
        }
        reviewed = true;
        booked = 0;
    }

    /** Stops counting on it, without blame. */
    void giveUp(boolean keepAsSpare) {
        retire(Outcome.UNUSED);
        failed |= !keepAsSpare;
    }

    /** The run has been played to its end, when its booking ends by itself. */
    void finish() {
        if (measuredBytesPerS > 0) {
            retire(Outcome.DELIVERED);
        }
    }

    /** Sends what is due, and returns when it next has to. */
    long onWake(long nowUs) {
        if (nowUs >= sendUs && unanswered >= TRIES) {
            sendUs = NEVER;
            timedOut = !failed;
            home.count(connected ? HomeCounter.SOURCES_SILENT : HomeCounter.SOURCES_UNREACHABLE);
            if (!connected) {
                onConnection.accept(false);
            }
            fail(connected ? Outcome.SILENT : Outcome.UNREACHABLE);
        } else if (nowUs >= sendUs) {
            transmit(false);
            unanswered++;
            boolean hurried = home.hedges() && transfer != null && transfer.fetch.isUrgent();
            long queueUs = Math.min(home.asker().queueUs(), home.downlink().silenceUs());
            long waitUs =
                    home.downlink().silenceUs() / TRIES + queueUs + home.alarm().lateUs(nowUs);
            sendUs = nowUs + (hurried ? waitUs : waitUs * unanswered);
        }
        return sendUs;
    }

    /** Takes a framed status for this grant, and returns whether it was genuine. */
    boolean onStatus(Inbound inbound, StatusDecoder status, long from) {
        long now = link.nowUs();
        boolean isEcho = status.number() >= 0;
        if (!inbound.isSealed(link.mac(introduction.key())) || (isEcho && status.stampUs() > now)) {
            return false;
        }
        if (!connected) {
            connected = true;
            address = from;
            home.count(HomeCounter.SOURCES_CONNECTED);
            onConnection.accept(true);
            // A punch shows the way, which from a symmetric router is not the one that the shard saw.
            sendUs = isEcho || (from == introduction.address() && unanswered > 0 && !failed) ? sendUs : now;
            unanswered = 0;
        }
        if (isEcho && status.stampUs() > echoedUs) {
            echoedUs = status.stampUs();
            home.downlink().onRoundTrip(Math.max(0, now - echoedUs - Math.max(0, status.heldUs())));
        }
        failed &= !timedOut;
        timedOut = false;
        if (status.number() == request) {
            onProgress(status, now);
        } else if (status.progressRaw() == Progress.LEASED.value()
                && transfer == null
                && now - sentUs >= home.downlink().silenceUs() / 2) {
            transmit(false);
        }
        return true;
    }

    private void onProgress(StatusDecoder status, long nowUs) {
        RangeTransfer waiting = transfer;
        if (waiting != null && waiting.isLeased()) {
            return;
        }
        unanswered = 0;
        sendUs = NEVER;
        if (waiting == null) {
            return;
        } else if (status.progressRaw() == Progress.QUEUED.value()) {
            queuedUntilUs = nowUs + status.waitUs();
            sendUs = nowUs
                    + Math.min(
                            POLL_US,
                            Math.max(0, status.waitUs()) + home.downlink().silenceUs());
        } else if (status.progressRaw() == Progress.LEASED.value()) {
            leases++;
            queuedUntilUs = 0;
            int chunks = Integer.bitCount(waiting.requested);
            Ticket ticket = grant.ticket(status.lease(), segment, status.expiresUs(), chunks, status.seal())
                    .withSecret(link.mac(introduction.key()).secret(status.seal()));
            long expiresUs = status.stampUs() + Tuning.discountDrift((long) status.heldUs() + status.waitUs());
            waiting.start(
                    address, ticket, Math.min(expiresUs, nowUs + link.tuning().maxLeaseUs()));
        } else {
            home.count(HomeCounter.SOURCES_TURNED_AWAY);
            fail(Outcome.TURNED_AWAY);
        }
    }

    private void fail(Outcome outcome) {
        if (transfer == null) {
            retire(outcome);
        } else {
            transfer.fetch.close(transfer, outcome);
        }
    }

    private void transmit(boolean near) {
        sentUs = Math.max(sentUs + 1, link.nowUs());
        transmit(address, near);
        if (!connected && introduction.alternate() != 0) {
            transmit(introduction.alternate(), near);
        }
    }

    private void transmit(long to, boolean near) {
        RangeTransfer wanted = transfer;
        RequestEncoder message = link.begin(new RequestEncoder())
                .holder(link.me().id())
                .number(request)
                .stampUs(Math.min(sentUs, link.nowUs()))
                .segment(segment)
                .first((short) (wanted == null ? 0 : Chunks.first(wanted.requested)))
                .end((short) (wanted == null ? 0 : Chunks.rangeEnd(wanted.requested)))
                .dueUs(wanted == null ? 0 : Math.clamp(wanted.fetch.dueUs() - link.nowUs(), 0, Integer.MAX_VALUE));
        Fields.write(grant, message.permit());
        link.sendToPeer(to, grant.box(), introduction.key(), message, near);
    }
}
