package hearthcast.lab.collusion;

import hearthcast.core.Home;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Asker;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.GrantNumbers;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** A changed program: the real home, which also looks for grants on its accomplices, and submits the receipts that they forge. */
final class Cheat implements Node {
    /** Once it knows where accomplices are found, this share of its asks still looks elsewhere. */
    private static final double EXPLORING = 0.25;

    private record Spot(long segment, long shard) {}

    private final Incarnation process;
    private final Home home;
    private final HomeLink link;
    private final Counterfeiter forger;
    private final double asksPerS;
    private final Inbound inbound = new Inbound();
    private final List<Spot> spots = new ArrayList<>();
    private double asksDue;

    Cheat(Incarnation process, Home home, Counterfeiter forger, double asksPerS) {
        this.process = process;
        this.home = home;
        this.link = home.insides().link();
        this.forger = forger;
        this.asksPerS = asksPerS;
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        if (inbound.open(datagram, length, link.me(), link.mac()) && inbound.type() == AnswerDecoder.TEMPLATE_ID) {
            forger.onAnswer(inbound.read(new AnswerDecoder()), process.trueUs(process.nowUs()));
        }
        home.onDatagram(datagram, length, from);
    }

    @Override
    public void onWake() {
        home.onWake();
    }

    /** Call it while every lane stands still. */
    void onSecond(long nowUs, boolean isOver, LongFunction<Cheat> boxes) {
        forger.openGrants().forEach(grant -> boxes.apply(grant.box()).expect(grant));
        forger.sign(nowUs, isOver).forEach(receipt -> boxes.apply(receipt.box()).submit(receipt));
        for (asksDue += nowUs < 0 || isOver ? 0 : asksPerS; asksDue >= 1; asksDue--) {
            process.call(this::fish);
        }
    }

    private void fish() {
        RandomGenerator random = process.random();
        Spot spot = spots.isEmpty() || random.nextDouble() < EXPLORING
                ? anySpot(random)
                : spots.get(random.nextInt(spots.size()));
        Asker asker = home.insides().asker();
        AskEncoder ask = asker.begin(spot.segment)
                .chunks(Reel.stripe(random.nextInt(Reel.STRIPES)))
                .count((short) Sizes.MAX_GRANTS);
        ask.flags().forCopy(home.insides().outbox() != null);
        asker.send(spot.shard, ask, spot.segment, Sizes.MAX_GRANTS, List.of(), (_, answer) -> {
            for (AnswerDecoder.GrantsDecoder grant : answer.grants()) {
                if (forger.isAccomplice(grant.box()) && !spots.contains(spot)) {
                    spots.add(spot);
                }
            }
        });
    }

    private Spot anySpot(RandomGenerator random) {
        List<Title> titles = List.copyOf(link.directory().catalog().titles());
        Title title = titles.get(random.nextInt(titles.size()));
        int runs = title.live() ? 1 : Math.ceilDiv(title.tracks().getFirst().segments(), Shelf.RUN);
        long segment = SegmentKey.of(title.id(), title.top(0), Shelf.RUN * random.nextInt(runs));
        return new Spot(
                segment, title.live() ? link.shard(~title.id(), 0) : link.shard(Shelf.of(segment), random.nextInt(2)));
    }

    /** It has to be repeated, since the real box gives up on a holder that never greets it. */
    private void expect(Grant grant) {
        process.call(() -> outbox().mayLease(grant.term(), grant.number(), grant.endUs()));
    }

    /** The record is the homes' own word, so it gets a lease that was spent as it began. */
    private void submit(Receipt receipt) {
        process.call(() -> {
            Ticket lease = new Ticket(
                    receipt.box(),
                    receipt.term(),
                    receipt.number(),
                    receipt.holder(),
                    0,
                    0,
                    Ticket.CHUNKS,
                    receipt.epoch(),
                    receipt.mint(),
                    0);
            if (outbox().mayLease(receipt.term(), GrantNumbers.grant(receipt.number()), process.nowUs())) {
                link.witness().leaseArrived(lease, process.nowUs() + 1_000);
                link.witness().leaseSpent(lease);
                outbox().add(receipt);
            }
        });
    }

    private Outbox outbox() {
        return Objects.requireNonNull(home.insides().outbox());
    }
}
