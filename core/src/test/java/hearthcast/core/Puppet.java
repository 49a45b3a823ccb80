package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;

import hearthcast.core.Stage.Datagram;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Plea;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.GreetEncoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.Outsiders;
import hearthcast.protocol.message.ReportEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** An enrolled home that asks, greets, bids and reviews only what a test tells it to. */
final class Puppet implements Node {
    /** A grant, and what its box has said under it. */
    static final class Granted {
        final Grant grant;
        final Key key;
        final long address;
        final List<Datagram> haves = new ArrayList<>();
        long token;
        int leases;

        Granted(Grant grant, Key key, long address) {
            this.grant = grant;
            this.key = key;
            this.address = address;
        }
    }

    /** A ticket that has been shown to its source. */
    final class Bid {
        final Ticket ticket;
        final Source.Upload upload;
        boolean cutOff;

        Bid(Ticket ticket, int first) {
            this.ticket = ticket;
            upload = stage.open(ticket, first, first + ticket.chunks(), () -> cutOff = true);
        }

        boolean isLeased() {
            return upload != null && !upload.equals(Source.Upload.MISSING);
        }

        void prove(int bytes) {
            upload.end(new Proof(bytes, link.mac().proof(ticket.mint(), ticket.number(), bytes)));
        }
    }

    final List<Granted> grants = new ArrayList<>();
    final HomeLink link;
    long shard = SHARD_A;
    int askBytes = Sizes.answerBytes(Sizes.MAX_GRANTS);

    /** From the latest answer that had one. */
    Pass pass;

    Key passKey;

    private final Stage stage;
    private int asks;
    private long greetedUs;
    private int serial;

    Puppet(Stage stage, int serial) {
        this.stage = stage;
        stage.start(Stage.address(serial), _ -> this);
        this.link = stage.link(serial);
    }

    /** Asks for as many boxes as an answer can name. */
    void ask(long segment, Consumer<AskEncoder> change) {
        AskEncoder ask = link.begin(new AskEncoder())
                .outsiders(Outsiders.SPARES)
                .tips((short) 0)
                .number(++asks)
                .segment(segment)
                .chunks(-1)
                .count((short) Sizes.MAX_GRANTS)
                .connected((short) 0)
                .neededUs(3_000_000)
                .lineBytesPerS(0);
        ask.flags().clear().first(true).fresh(true);
        Fields.write(
                0, ask.candidates().peerPort(0).routerTag(0).router(Router.OPEN).lan());
        Fields.write(0, ask.candidates().ipv6());
        change.accept(ask);
        ask.avoidCount(0);
        ask.reviewsCount(0);
        link.sendPadded(shard, ask, askBytes);
    }

    /** Asks, and waits for the answer's grants. */
    List<Granted> list(long segment, Consumer<AskEncoder> change) {
        int before = grants.size();
        ask(segment, change);
        stage.runMs(10);
        return List.copyOf(grants.subList(before, grants.size()));
    }

    /** A grant on this segment's reel, which its box has not been shown. */
    Granted grant(long segment) {
        return list(segment, ask -> ask.count((short) 1)).getFirst();
    }

    /** The same, once the box has answered a greeting. */
    Granted meet(long segment) {
        Granted granted = grant(segment);
        greet(granted, _ -> {});
        stage.runMs(10);
        return granted;
    }

    /** Echoes the box's token, if one has come. */
    void greet(Granted granted, Consumer<GreetEncoder> change) {
        greetedUs = Math.max(greetedUs + 1, link.nowUs());
        GreetEncoder greet = link.begin(new GreetEncoder())
                .holder(granted.grant.holder())
                .stampUs(greetedUs)
                .token(granted.token)
                .stage(hearthcast.protocol.message.Stage.PLAYING)
                .rungs(1)
                .sequence(SegmentKey.sequence(granted.grant.segment()))
                .shardIsYoung((short) 0);
        Fields.write(granted.grant, greet.permit());
        change.accept(greet);
        link.sendToPeer(granted.address, granted.grant.box(), granted.key, greet, Sizes.haveBytes(Stage.MOST_RUNGS));
    }

    Ticket ticket(Granted granted, long segment, Rank rank, int dueUs) {
        return sign(granted, granted.grant.ticket(granted.leases, segment, Chunks.COUNT), rank, dueUs, false);
    }

    Ticket sign(Granted granted, Ticket ticket, Rank rank, int dueUs, boolean late) {
        return ticket.signed(new Plea(++serial, rank, dueUs, late), link.mac(granted.key), granted.token);
    }

    /** For a whole segment that can wait. */
    Bid bid(Granted granted, long segment) {
        return bid(granted, segment, Rank.SOON, 4_000_000);
    }

    Bid bid(Granted granted, long segment, Rank rank, int dueUs) {
        Bid bid = show(ticket(granted, segment, rank, dueUs));
        granted.leases += bid.isLeased() ? 1 : 0;
        return bid;
    }

    /** For a whole segment, under the latest pass. */
    Ticket centralTicket(long segment, Rank rank, int dueUs) {
        serial++;
        return pass.ticket(serial, segment, Chunks.COUNT)
                .signed(new Plea(serial, rank, dueUs, false), link.mac(passKey), 0);
    }

    Bid bidAtOrigin(long segment, Rank rank) {
        return show(centralTicket(segment, rank, 2_000_000));
    }

    Bid show(Ticket ticket) {
        return new Bid(ticket, 0);
    }

    void review(Granted granted, Outcome outcome, float bytesPerS) {
        ReportEncoder report = link.begin(new ReportEncoder());
        report.review()
                .box(granted.grant.box())
                .grant(granted.grant.number())
                .mint(granted.grant.mint())
                .outcome(outcome)
                .bytesPerS(bytesPerS);
        link.send(shard, report);
    }

    @Override
    public void onDatagram(DirectBuffer buffer, int length, long from) {
        Datagram datagram = new Datagram(from, 0, buffer.byteArray());
        if (datagram.type() == AnswerDecoder.TEMPLATE_ID) {
            onAnswer(datagram.read(new AnswerDecoder()));
        } else if (datagram.type() == HaveDecoder.TEMPLATE_ID) {
            HaveDecoder have = datagram.read(new HaveDecoder());
            for (Granted granted : grants) {
                if (granted.grant.box() == have.box() && granted.grant.is(have.term(), have.grant())) {
                    granted.token = have.token();
                    granted.haves.add(datagram);
                }
            }
        }
    }

    @Override
    public void onWake() {}

    private void onAnswer(AnswerDecoder answer) {
        long me = link.me().id();
        for (AnswerDecoder.GrantsDecoder field : answer.grants()) {
            Grant grant = new Grant(
                    field.box(),
                    field.term(),
                    field.number(),
                    me,
                    0,
                    answer.segment(),
                    field.startByUs(),
                    answer.lifeUs(),
                    field.mint());
            Key key = link.mac().wrap(new Key(field.key0(), field.key1()), grant.term(), grant.number(), grant.mint());
            grants.add(new Granted(grant, key, Fields.address(field.address())));
        }
        for (AnswerDecoder.PassDecoder field : answer.pass()) {
            pass = new Pass(me, 0, field.standing(), field.expiresUs());
            passKey = link.mac().wrap(new Key(field.key0(), field.key1()), pass.expiresUs(), 0, pass.standing());
        }
    }
}
