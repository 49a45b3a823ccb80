package hearthcast.harness.bench.placement;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReportEncoder;
import java.util.Arrays;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Writes what one thread's viewers send, and remembers their latest asks until they are answered. */
final class Asks {
    /** So many neighbours share a socket and a phase, which is the burst that the baselines' generator sends. */
    static final int BURST = 4;

    /** A request's 4 s, less the margin that a viewer keeps for its timer. */
    static final int REQUEST_US = 3_680_000;

    /** The shares of the time left that a first transfer and a rescue may take. */
    private static final double FIRST_BUDGET = 0.75;

    private static final double RESCUE_BUDGET = 0.6;

    private static final int REMEMBERED = 1 << 16;
    private static final int MOST_OPEN_PER_VIEWER = 16;
    private static final long NO_SUCH_SEGMENT = SegmentKey.of(SegmentKey.MAX_TITLES - 1, 0, 0);

    /** One ask that was sent. It is overwritten in its turn. */
    static final class Open {
        long number;
        long sentUs;
        long dueUs;
        long segment;
        int shard;
        int chunks;
        boolean first;
        private int viewer = -1;
        private int earlier;
    }

    private final Fleet fleet;
    private final Wire wire;
    private final long[] ring;
    private final Open[] open = new Open[REMEMBERED];
    private final AskEncoder ask = new AskEncoder();
    private final ReportEncoder report = new ReportEncoder();
    private int next;

    Asks(Fleet fleet, Wire wire) {
        this.fleet = fleet;
        this.wire = wire;
        ring = fleet.shards().stream().mapToLong(Long::longValue).toArray();
        Arrays.setAll(open, _ -> new Open());
    }

    /** Asks for what the viewer's request is missing. Once that was decided, this is a rescue. */
    void ask(Viewer viewer, int shard, boolean first) {
        Open sent = open[next];
        sent.viewer = viewer.own;
        sent.number = viewer.nextNumber;
        sent.sentUs = wire.nowUs();
        sent.dueUs = viewer.dueUs;
        sent.segment = viewer.segment;
        sent.shard = shard;
        sent.first = first;
        sent.chunks = viewer.missingChunks;
        sent.earlier = viewer.lastAsk;
        viewer.lastAsk = next;
        next = (next + 1) % REMEMBERED;

        boolean rescue = viewer.decided;
        int leftUs = (int) Math.max(1, viewer.dueUs + REQUEST_US - wire.nowUs());
        begin(viewer, viewer.segment, viewer.missingChunks)
                .budgetUs((int) (leftUs * (rescue ? RESCUE_BUDGET : FIRST_BUDGET)))
                .leaseUs(leftUs)
                .flags()
                .first(first)
                .flexible(viewer.missingChunks == Chunks.COUNT && !rescue)
                .rescue(rescue);
        if (rescue) {
            ask.avoidCount(1).next().box(viewer.failedBox());
        } else {
            ask.avoidCount(0);
        }
        // Reviews are noted when a lease arrives, so only a later request may carry them.
        viewer.writeReviews(first ? shard : Viewer.NO_SHARD, ask);
        send(viewer, shard, ask, Sizes.ASK_BYTES);
    }

    /** Makes the viewer known to the shard with an ask that no lease can come of. */
    void introduce(Viewer viewer, int shard) {
        begin(viewer, NO_SUCH_SEGMENT, Chunks.COUNT).budgetUs(REQUEST_US).leaseUs(REQUEST_US);
        ask.avoidCount(0);
        ask.reviewsCount(0);
        send(viewer, shard, ask, Sizes.ASK_BYTES);
    }

    /** The ask that this number answers, once. Valid until the next ask. */
    @Nullable
    Open close(Viewer viewer, long number) {
        Open sent = open[viewer.lastAsk];
        for (int left = MOST_OPEN_PER_VIEWER; left > 0 && sent.viewer == viewer.own; left--) {
            if (sent.number == number) {
                sent.number = 0;
                return sent;
            }
            sent = open[sent.earlier];
        }
        return null;
    }

    void reportUnused(Viewer viewer, int shard, AnswerDecoder.GrantsDecoder grant) {
        wire.outbound
                .begin(report)
                .review()
                .box(grant.box())
                .number(grant.number())
                .mint(grant.mint())
                .outcome(Outcome.UNUSED)
                .bytesPerS(0);
        send(viewer, shard, report, 0);
    }

    void reportFailed(Viewer viewer) {
        send(viewer, viewer.writeFailed(wire.outbound.begin(report).review()), report, 0);
    }

    private AskEncoder begin(Viewer viewer, long segment, int chunks) {
        wire.outbound
                .begin(ask)
                .number(viewer.nextNumber++)
                .segment(segment)
                .chunks((short) chunks)
                .purpose(viewer.startup ? Purpose.STARTUP : Purpose.PLAY)
                .flags()
                .clear();
        return ask;
    }

    private void send(Viewer viewer, int shard, MessageEncoderFlyweight message, int leastBytes) {
        wire.from(viewer.own / BURST).sendAs(fleet.viewerId(wire.lane, viewer.own), ring[shard], message, leastBytes);
    }
}
