package hearthcast.harness.bench.placement;

import hearthcast.core.auth.Grant;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReportEncoder;
import java.util.Arrays;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Writes what one thread's homes send about runs, and remembers their latest asks until they are answered. */
final class Asks {
    /** What a first segment has left of its 4 s, after the viewer's margins. */
    private static final int SLACK_US = 3_280_000;

    private static final int REMEMBERED = 1 << 17;

    /** One ask that was sent. It is overwritten in its turn. */
    static final class Open {
        Viewer viewer = new Viewer(0, 0);
        long number;
        long sentUs;
        long dueUs;
        long segment;
        int shard;
        boolean first;
    }

    private final Fleet fleet;
    private final Wire wire;
    private final Open[] open = new Open[REMEMBERED];
    private final AskEncoder ask = new AskEncoder();
    private final ReportEncoder report = new ReportEncoder();

    /** The thread's homes share one count, so each one's numbers rise and a number finds its ask. */
    private long number;

    Asks(Fleet fleet, Wire wire) {
        this.fleet = fleet;
        this.wire = wire;
        Arrays.setAll(open, _ -> new Open());
    }

    /** Asks for the viewer's need, with praise for its last run if this shard granted that. Returns the number. */
    long ask(Viewer viewer, int shard) {
        Open sent = open[(int) (++number % REMEMBERED)];
        sent.viewer = viewer;
        sent.number = number;
        sent.sentUs = wire.nowUs();
        sent.dueUs = viewer.dueUs;
        sent.segment = viewer.segment;
        sent.shard = shard;
        sent.first = viewer.asks++ == 0;

        boolean plays = viewer.purpose == Purpose.PLAY || viewer.purpose == Purpose.STARTUP;
        wire.outbound
                .begin(ask)
                .number(number)
                .segment(viewer.segment)
                .whole(viewer.whole)
                .unbooked(viewer.unbooked)
                .missing(viewer.urgent ? viewer.unbooked : 0)
                .slackUs(SLACK_US)
                .purpose(viewer.purpose)
                .spares((short) 0)
                .lineBytesPerS(0)
                .flags()
                .clear()
                .first(sent.first)
                .central(viewer.purpose == Purpose.RELAY)
                .flexible(plays)
                .urgent(viewer.urgent)
                .crowd(true)
                .buffered(plays && fleet.mix() == Mix.HOMES);
        Line.of(fleet.mix(), viewer.id).write(ask.candidates());
        if (viewer.avoid == 0) {
            ask.avoidCount(0);
        } else {
            ask.avoidCount(1).next().source(viewer.avoid);
        }
        int praised = shard == viewer.grantedBy ? viewer.grants : 0;
        AskEncoder.ReviewsEncoder reviews = ask.reviewsCount(praised);
        for (int grant = 0; grant < praised; grant++) {
            viewer.review(grant, Outcome.DELIVERED, reviews.next().review());
        }
        viewer.grants -= praised;
        wire.counts.increment(Count.ASKS);
        send(viewer, shard, ask, Sizes.ASK_BYTES);
        return number;
    }

    /** The ask of this number, unless it has been closed or forgotten. Valid until the next ask. */
    @Nullable
    Open find(long asked) {
        Open sent = open[Math.floorMod(asked, REMEMBERED)];
        return sent.number == asked && asked != 0 ? sent : null;
    }

    /** Gives up one of the run's grants. */
    void report(Viewer viewer, int grant, Outcome outcome) {
        viewer.review(grant, outcome, wire.outbound.begin(report).review());
        send(viewer, viewer.grantedBy, report, 0);
    }

    void reportUnused(Open answered, Grant grant) {
        wire.outbound
                .begin(report)
                .review()
                .box(grant.box())
                .grant(grant.number())
                .mint(grant.mint())
                .outcome(Outcome.UNUSED)
                .bytesPerS(0);
        send(answered.viewer, answered.shard, report, 0);
    }

    private void send(Viewer viewer, int shard, MessageEncoderFlyweight message, int leastBytes) {
        wire.from(viewer.socket).sendAs(viewer.id, fleet.shards().get(shard), message, leastBytes);
    }
}
