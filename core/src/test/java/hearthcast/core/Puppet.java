package hearthcast.core;

import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Fields;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.Progress;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReportEncoder;
import hearthcast.wire.RequestEncoder;
import hearthcast.wire.Router;
import hearthcast.wire.StatusDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** An enrolled home that asks, requests and reviews only what a test tells it to. */
final class Puppet implements Node {
    record Run(Grant grant, Key key, long address) {
        Run with(Grant altered) {
            return new Run(altered, key, address);
        }
    }

    record Leased(long box, int request, int number, long expiresUs, long seal) {}

    final List<Run> runs = new ArrayList<>();
    final List<Leased> leases = new ArrayList<>();
    final HomeLink link;

    private final Stage stage;
    private long asks;
    private int requests;

    Puppet(Stage stage, int serial) {
        this.stage = stage;
        stage.start(Stage.address(serial), _ -> this);
        this.link = stage.link(serial);
    }

    void ask(long segment, Purpose purpose, Consumer<AskEncoder> change) {
        AskEncoder ask = link.begin(new AskEncoder())
                .number(++asks)
                .segment(segment)
                .whole(-1)
                .unbooked(-1)
                .missing(-1)
                .slackUs(3_000_000)
                .purpose(purpose)
                .spares((short) 0)
                .lineBytesPerS(0);
        ask.flags().clear().first(true);
        Fields.write(0, ask.candidates().router(Router.OPEN).lan());
        Fields.write(0, ask.candidates().ipv6());
        change.accept(ask);
        ask.avoidCount(0);
        ask.reviewsCount(0);
        link.sendPadded(Stage.SHARD_A, ask, Sizes.ASK_BYTES);
    }

    /** Asks for a run from this segment on, and waits for it. */
    Run run(long segment) {
        int before = runs.size();
        ask(segment, Purpose.PLAY, _ -> {});
        stage.runMs(10);
        return runs.get(before);
    }

    void request(Run run, long segment, int first, int end) {
        RequestEncoder request = link.begin(new RequestEncoder())
                .holder(run.grant.holder())
                .number(++requests)
                .stampUs(link.nowUs())
                .segment(segment)
                .first((short) first)
                .end((short) end)
                .dueUs(0);
        Fields.write(run.grant, request.permit());
        link.sendToPeer(run.address, run.grant.box(), run.key, request, false);
    }

    /** Requests a whole segment and waits for the answer. Null unless that is a lease. */
    Ticket lease(Run run, long segment) {
        request(run, segment, 0, Chunks.COUNT);
        stage.runMs(10);
        Leased last = leases.isEmpty() ? null : leases.getLast();
        return last == null || last.request != requests
                ? null
                : run.grant.ticket(last.number, segment, last.expiresUs, Chunks.COUNT, last.seal);
    }

    void review(Run run, Outcome outcome, float bytesPerS) {
        ReportEncoder report = link.begin(new ReportEncoder());
        report.review()
                .box(run.grant.box())
                .grant(run.grant.number())
                .mint(run.grant.mint())
                .outcome(outcome)
                .bytesPerS(bytesPerS);
        link.send(Stage.SHARD_A, report);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        Inbound inbound = new Inbound();
        inbound.frame(datagram, length);
        if (inbound.type() == AnswerDecoder.TEMPLATE_ID) {
            for (AnswerDecoder.GrantsDecoder field :
                    inbound.read(new AnswerDecoder()).grants()) {
                Grant grant = Fields.grant(field.box(), link.me().id(), field.permit());
                Key wrapped = new Key(field.key0(), field.key1());
                Key key = link.mac().wrap(wrapped, grant.term(), grant.number(), grant.mint());
                runs.add(new Run(grant, key, Fields.address(field.address())));
            }
        } else if (inbound.type() == StatusDecoder.TEMPLATE_ID) {
            StatusDecoder status = inbound.read(new StatusDecoder());
            Leased leased =
                    new Leased(status.box(), status.number(), status.lease(), status.expiresUs(), status.seal());
            if (status.progress() == Progress.LEASED && !leases.contains(leased)) {
                leases.add(leased);
            }
        }
    }

    @Override
    public void onWake() {}
}
