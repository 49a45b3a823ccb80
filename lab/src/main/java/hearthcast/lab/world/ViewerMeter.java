package hearthcast.lab.world;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Stands between a viewer and its transport. It holds the viewer to what it may read ahead, and counts waste.
 *
 * <p>Bytes that were read ahead count when their segment is asked for or left behind, so that they fall on the same side
 * of the warm-up's end as their playing does.
 */
final class ViewerMeter {
    private static final long NONE = -1;
    private static final long LINGER_US = 60_000_000;

    private final Recorder recorder;
    private final ViewerDriver.Stage stage;
    private final int region;
    private final Programme programme;
    private final int segmentsAhead;
    /** The last request, on the top track. */
    private long asked = NONE;

    private long askedUs;
    /** The last request before the latest change of title, whose requests may stay open for a while. */
    private long left = NONE;

    private long leftUs;
    /** Bytes received for each of the segments that follow the last request, by sequence number. */
    private final long[] ahead;

    /** Requests whose deadlines may not have passed. Several seeks can fall within one. */
    private final ArrayDeque<Request> recent = new ArrayDeque<>(2);

    private boolean finished;

    private record Request(long segment, long untilUs) {}

    ViewerMeter(World world, int region, Recorder recorder, ViewerDriver.Stage stage) {
        this.recorder = recorder;
        this.stage = stage;
        this.region = region;
        programme = world.programme();
        segmentsAhead = world.scenario().viewers().readAheadUs()
                / world.scenario().catalog().segmentUs();
        ahead = new long[segmentsAhead];
    }

    Transport watch(Transport real) {
        return segment -> SegmentKey.track(segment) == programme.indexTrack()
                ? real.assemble(segment)
                : new Watched(real.assemble(segment), programme.whole(segment));
    }

    /** Call it before the viewer hears of the request. */
    void onAsk(long segment, long dueUs, int allowedUs) {
        askedUs = dueUs;
        recent.removeIf(request -> request.untilUs < stage.nowUs());
        recent.add(new Request(segment, stage.nowUs() + allowedUs));
        if (segment == asked + 1 && asked != NONE && segmentsAhead > 0) {
            waste(ahead[place(segment)]);
            ahead[place(segment)] = 0;
        } else if (segment != asked + 1) {
            left = asked;
            leftUs = stage.nowUs();
            waste(takeAllAhead());
        }
        asked = segment;
    }

    void onPlayed(int bytes, long dueUs) {
        recorder.count(Measure.WASTED_BYTES, region, dueUs, -bytes);
    }

    /** The last request is over, and the viewer says that it still holds so much. */
    void finish(long heldBytes) {
        waste(Math.max(0, takeAllAhead() - heldBytes));
        finished = true;
    }

    /** A viewer is not told that it has changed title, so it may go on in those that it has left, as waste. */
    private boolean mayFetch(long segment) {
        return isWithinReach(segment, asked)
                || isWithinReach(segment, left)
                || (left != NONE && isOfNeither(segment) && stage.nowUs() - leftUs <= LINGER_US)
                || recent.stream().anyMatch(request -> isOpenFor(segment, request));
    }

    private boolean isOpenFor(long segment, Request request) {
        return stage.nowUs() <= request.untilUs
                && SegmentKey.title(segment) == SegmentKey.title(request.segment)
                && SegmentKey.sequence(segment) == SegmentKey.sequence(request.segment);
    }

    private boolean isOfNeither(long segment) {
        return SegmentKey.title(segment) != SegmentKey.title(asked)
                && SegmentKey.title(segment) != SegmentKey.title(left);
    }

    private boolean isWithinReach(long segment, long request) {
        return request != NONE
                && SegmentKey.title(segment) == SegmentKey.title(request)
                && SegmentKey.sequence(segment) - SegmentKey.sequence(request) <= segmentsAhead;
    }

    private void onReceived(long segment, int bytes) {
        if (isWithinReach(segment, asked) && SegmentKey.sequence(segment) > SegmentKey.sequence(asked)) {
            ahead[place(segment)] += bytes;
        } else {
            waste(bytes);
        }
    }

    private int place(long segment) {
        return SegmentKey.sequence(segment) % segmentsAhead;
    }

    private long takeAllAhead() {
        long bytes = Arrays.stream(ahead).sum();
        Arrays.fill(ahead, 0);
        return bytes;
    }

    private void waste(long bytes) {
        if (bytes > 0 && !finished) {
            recorder.count(Measure.WASTED_BYTES, region, askedUs, bytes);
        }
    }

    private final class Watched implements Assembly {
        private final Assembly real;
        private final long segment;

        Watched(Assembly real, long segment) {
            this.real = real;
            this.segment = segment;
        }

        @Override
        public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
            if (!mayFetch(segment)) {
                recorder.count(Measure.FETCHES_NOT_ALLOWED, region, stage.nowUs(), 1);
                return new Unanswered();
            }
            return new Counted(real.fetch(address, ticket, first, end, listener), segment);
        }

        @Override
        public Segment segment() {
            return real.segment();
        }

        @Override
        public Segment part(int first, int end) {
            return real.part(first, end);
        }
    }

    private final class Counted implements Transfer {
        private final Transfer real;
        private final long segment;
        private boolean closed;

        Counted(Transfer real, long segment) {
            this.real = real;
            this.segment = segment;
        }

        @Override
        public int verifiedChunks() {
            return real.verifiedChunks();
        }

        @Override
        public int verifiedBytes() {
            return real.verifiedBytes();
        }

        @Override
        public int receivedBytes() {
            return real.receivedBytes();
        }

        @Override
        public void shorten(int end) {
            real.shorten(end);
        }

        @Override
        public void close(Proof proof) {
            if (!closed) {
                closed = true;
                onReceived(segment, real.receivedBytes());
            }
            real.close(proof);
        }
    }
}
