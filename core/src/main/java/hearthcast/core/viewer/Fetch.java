package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transfer;
import hearthcast.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One segment on one rung: which chunks are in, which are on their way, and by when they are wanted. */
final class Fetch {
    private static final long READING_US = 150_000;

    /** The origin serves transfers in turn, so one may rightly hear nothing for a while. */
    private static final long CENTRAL_SILENCE_US = 1_000_000;

    /** A relay finishes a stripe that is so near its end, however late. Starting again elsewhere delays its whole subtree. */
    private static final long LOYAL_US = 1_500_000;

    private static final long LINE_READING_US = 140_000;

    /** With less time left than this, another source could not help. */
    private static final long HOPELESS_US = 150_000;

    private static final int MOST_ORIGIN_REFUSALS = 3;

    final int sequence;
    final Timing timing;

    /** Null while the segment is only being read ahead. */
    @Nullable
    Requester requester;

    /** The highest track that it is wanted on. */
    int wished;

    /** Whether its rung is fixed: the player has been told it, or will take no other. */
    boolean pinned;

    /** How often shards have been asked about it. */
    int asks;

    final long begunUs;

    /** Whether, while being read ahead, it had no source after more than its own playing time. */
    boolean starved;

    private final Surroundings home;
    private final Title title;
    private final int whole;
    private final Runnable onChange;
    private final List<RangeTransfer> open = new ArrayList<>(2);
    private final List<Long> failed = new ArrayList<>(0);
    private int track;
    private Assembly assembly;
    private int verified;
    private int receivedBytes;
    private int centralBytes;
    private int originRefusals;
    private int stalls;
    private boolean granted;
    private boolean saturated;

    // The speed of all sources together is measured between two readings of their sum.
    private long closedBytes;
    private long lineReadBytes;
    private long lineReadUs = -1;

    Fetch(Surroundings home, Title title, int sequence, int track, int whole, Runnable onChange) {
        this.home = home;
        this.begunUs = home.nowUs();
        this.title = title;
        this.sequence = sequence;
        this.track = track;
        this.wished = track;
        this.whole = whole;
        this.onChange = onChange;
        this.timing = new Timing();
        this.assembly = home.transport().assemble(segment());
    }

    long segment() {
        return SegmentKey.of(title.id(), track, sequence);
    }

    int track() {
        return track;
    }

    Assembly assembly() {
        return assembly;
    }

    List<RangeTransfer> transfers() {
        return open;
    }

    double chunkBytes() {
        return Chunks.bytes(Objects.requireNonNull(title.track(track)).segmentBytes(), 1);
    }

    long dueUs() {
        return timing.dueUs();
    }

    boolean isUrgent() {
        return timing.isUrgent();
    }

    boolean isComplete() {
        return unverified() == 0;
    }

    /** Whether the home's own line is what holds the transfers back, so that another source would not help. */
    boolean isSaturated() {
        return saturated;
    }

    boolean wasGranted() {
        return granted;
    }

    /** The sources that were dropped. */
    List<Long> failed() {
        return failed;
    }

    /** Whether origins keep turning it away, so that asking again is of no use. */
    boolean isLacking() {
        return originRefusals >= MOST_ORIGIN_REFUSALS && open.isEmpty();
    }

    /** How many boxes were there, and yet fell silent. */
    int stalls() {
        return stalls;
    }

    int unverified() {
        return whole & ~verified;
    }

    int receivedBytes() {
        return receivedBytes;
    }

    int centralBytes() {
        return centralBytes;
    }

    Segment content() {
        return whole == -1 ? assembly.segment() : assembly.part(Chunks.first(whole), Chunks.rangeEnd(whole));
    }

    /** Starts again on another rung. */
    void switchTo(int other) {
        if (other != track) {
            closeAll();
            track = other;
            verified = 0;
            receivedBytes = 0;
            centralBytes = 0;
            assembly = home.transport().assemble(segment());
        }
    }

    /** Reads every transfer's progress and drops the sources that have gone silent or whose lease is over. */
    void observe(long nowUs) {
        double expected = 0;
        long sources = 0;
        long arrivedBytes = closedBytes;
        boolean steady = !open.isEmpty();
        for (int at = open.size() - 1; at >= 0; at--) {
            RangeTransfer transfer = open.get(at);
            transfer.observe(nowUs);
            verified |= Chunks.mask(transfer.first, transfer.reached());
            if (nowUs >= transfer.expiresUs()) {
                close(transfer, transfer.hasStarted() ? Outcome.DELIVERED : Outcome.SILENT);
                steady = false;
            } else if (home.hedges() && transfer.silentUs(nowUs) >= silenceUs(transfer, nowUs)) {
                home.count(HomeCounter.SOURCES_SILENT);
                home.downlink().onSilence();
                close(transfer, Outcome.SILENT);
                steady = false;
            } else if (transfer.hasStarted()) {
                arrivedBytes += transfer.seenBytes();
                expected += transfer.peer == null ? 0 : transfer.peer.expectedBytesPerS();
                sources += transfer.source;
            }
        }
        if (!steady || sources == 0 || lineReadUs < 0 || arrivedBytes < lineReadBytes) {
            lineReadUs = steady && sources != 0 ? nowUs : -1;
            lineReadBytes = arrivedBytes;
            saturated &= sources != 0;
        } else if (nowUs - lineReadUs >= LINE_READING_US) {
            double bytesPerS = (double) (arrivedBytes - lineReadBytes) * 1e6 / (double) (nowUs - lineReadUs);
            saturated = home.downlink().onSpeed(bytesPerS, expected, sources);
            lineReadUs = nowUs;
            lineReadBytes = arrivedBytes;
        }
    }

    /** When the next reading is due: after a usual pause, or just as a source's silence has lasted too long. */
    long nextReadingUs(long nowUs) {
        long pauseUs = Long.MAX_VALUE / 2;
        for (RangeTransfer transfer : open) {
            long patienceUs = home.hedges() ? silenceUs(transfer, nowUs) - transfer.silentUs(nowUs) : READING_US;
            // A proof that leaves after the lease's end finds the upload cut off.
            patienceUs = Math.min(patienceUs, transfer.expiresUs() - nowUs);
            pauseUs = Math.min(pauseUs, Math.clamp(patienceUs, 1, isUrgent() ? READING_US : 3 * READING_US));
        }
        return nowUs + pauseUs;
    }

    /** The chunks that the transfer is not projected to deliver in good time. */
    int late(RangeTransfer transfer, long nowUs) {
        if (!home.hedges()
                || saturated
                || home.downlink().restraint().forbidsHedging(nowUs)
                || timing.endUs() - nowUs < HOPELESS_US) {
            return 0;
        }
        if (whole != -1 && transfer.isLeased() && transfer.leftUs(nowUs) < LOYAL_US) {
            return 0;
        } else if (whole != -1 && transfer.bytesPerS() < 0) {
            // A relay stays with a parent that is merely late. If all looked elsewhere at once, none would be served.
            return transfer.isOverdue(nowUs) ? Chunks.mask(transfer.reached(), transfer.end()) : 0;
        }
        int end = transfer.end();
        int projected = transfer.projected(timing.aimUs(transfer.createdUs, nowUs), nowUs);
        // Relief in slivers would have to be repeated at every reading.
        int from = transfer.isLeased() ? Math.min(projected, end - (end - transfer.reached()) / 3) : transfer.first;
        return projected >= end ? 0 : Chunks.mask(from, end);
    }

    /** The chunks that are neither in nor projected to be in good time. */
    int missing(long nowUs) {
        int missing = unverified();
        for (RangeTransfer transfer : open) {
            missing &= ~(Chunks.mask(transfer.first, transfer.end()) & ~late(transfer, nowUs));
        }
        return missing;
    }

    /** Whether some chunk is not projected to be in even at the very end. */
    boolean willMiss(long nowUs) {
        int missing = unverified();
        for (RangeTransfer transfer : open) {
            missing &= ~Chunks.mask(transfer.first, transfer.projected(timing.endUs(), nowUs));
        }
        return missing != 0;
    }

    /** Starts a transfer of one range, and relieves any late one of the chunks that this one takes from its tail. */
    RangeTransfer open(@Nullable Peer peer, long source, int chunks) {
        RangeTransfer next = new RangeTransfer(home, this, peer, source, chunks);
        for (int at = open.size() - 1; at >= 0; at--) {
            RangeTransfer late = open.get(at);
            if (next.first < late.end() && next.end() >= late.end()) {
                home.count(HomeCounter.HEDGES);
                if (next.first <= late.reached()) {
                    if (late.peer != null) {
                        late.peer.relievedOf.add(segment());
                    }
                    close(late, Outcome.UNUSED);
                } else {
                    late.shorten(next.first);
                }
            }
        }
        granted = true;
        open.add(next);
        if (peer != null) {
            peer.request(next);
        }
        return next;
    }

    /** Ends every transfer, blaming nobody. */
    void closeAll() {
        while (!open.isEmpty()) {
            close(open.getLast(), Outcome.UNUSED);
        }
    }

    void onEnd(RangeTransfer transfer, Transfer.End how) {
        switch (how) {
            case COMPLETE -> {
                home.downlink().onDelivery();
                close(transfer, Outcome.DELIVERED);
            }
            case TURNED_AWAY -> fail(transfer, HomeCounter.SOURCES_TURNED_AWAY, Outcome.TURNED_AWAY);
            case BROKEN -> fail(transfer, HomeCounter.SOURCES_BROKEN, Outcome.BROKEN);
            case CORRUPT -> fail(transfer, HomeCounter.SOURCES_CORRUPT, Outcome.CORRUPT);
        }
        onChange.run();
    }

    void close(RangeTransfer transfer, Outcome outcome) {
        open.remove(transfer);
        verified |= Chunks.mask(transfer.first, transfer.reached());
        boolean blamed = outcome != Outcome.DELIVERED && outcome != Outcome.UNUSED;
        double speed = blamed ? 0 : transfer.meanBytesPerS(home.nowUs());
        boolean ownLine = speed > 0
                && (home.downlink().onSpeed(speed * 0.9, 0, 0)
                        || home.downlink().isFull(speed));
        if (outcome == Outcome.DELIVERED && transfer.peer != null && transfer.reached() == transfer.end()) {
            home.downlink()
                    .restraint()
                    .onDelivery(speed, home.downlink().through(transfer.peer.expectedBytesPerS()), home.nowUs());
        }
        closedBytes += transfer.arrivedBytes();
        stalls += transfer.hasStalled(outcome, home.nowUs()) ? 1 : 0;
        int bytes = transfer.close();
        receivedBytes += bytes;
        Peer peer = transfer.peer;
        if (blamed) {
            failed.add(transfer.source);
        }
        if (peer == null) {
            centralBytes += bytes;
            originRefusals += blamed && outcome != Outcome.SILENT ? 1 : 0;
        } else if (blamed) {
            peer.retire(outcome);
        } else if (speed > 0 && !saturated && !ownLine) {
            peer.onMeasured(speed);
        }
    }

    private void fail(RangeTransfer transfer, HomeCounter counter, Outcome outcome) {
        home.count(counter);
        close(transfer, outcome);
    }

    private long silenceUs(RangeTransfer transfer, long nowUs) {
        long usualUs = transfer.peer == null || !isUrgent() ? CENTRAL_SILENCE_US : 0;
        return Math.max(usualUs, home.downlink().silenceUs()) + 2 * home.alarm().lateUs(nowUs);
    }
}
