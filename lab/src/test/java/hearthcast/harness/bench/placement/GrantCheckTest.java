package hearthcast.harness.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Env;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Topology;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Outbound;
import hearthcast.net.Addresses;
import hearthcast.net.PolledSockets;
import hearthcast.wire.AckEncoder;
import hearthcast.wire.AnswerEncoder;
import hearthcast.wire.HelloDecoder;
import hearthcast.wire.LendDecoder;
import hearthcast.wire.Standing;
import hearthcast.wire.StockDecoder;
import hearthcast.wire.WelcomeEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Plays a scheduler that grants what it likes to one box's viewers, to see that the generator notices. */
@Timeout(60)
class GrantCheckTest {
    private static final int EPOCH = 1;
    private static final int LONG_US = 600_000_000;

    private final Keyring keys = new Keyring(Map.of(EPOCH, new Key(2, 3)), EPOCH, Set.of());
    private final PolledSockets shard = new PolledSockets(Addresses.LOOPBACK);
    private final Topology topology =
            new Topology(List.of(new Region("r", List.of(shard.address(0)), 0)), List.of(), List.of(), true);
    private final Fleet fleet = new Fleet(new Library(64, 1), keys, topology, 0, Mix.FULL, 1, List.of(), 0, 256);
    private final Wire wire = new Wire(fleet, 0);
    private final Boxes boxes = new Boxes(fleet, wire);
    private final Handover handover = new Handover(fleet, wire, 0, Handover.queues(1), boxes);
    private final List<Viewer> viewers = new ArrayList<>();
    private final Requests requests = new Requests(fleet, wire, new Asks(fleet, wire), handover, viewers);
    private final long box = fleet.boxId(0, 0);

    private final Mac mac = new Mac();
    private final Inbound heard = new Inbound();
    private final Outbound outbound = new Outbound();
    private final BitSet shelves = new BitSet();
    private long address;
    private long term;
    private int slots;
    private int number;

    @BeforeEach
    void boxJoins() {
        requests.expect(LONG_US);
        boxes.build(1);
        boxes.run(1, 0, false);
        runUntil(() -> !shelves.isEmpty());
    }

    @AfterEach
    void close() {
        shard.close();
        wire.sockets.close();
    }

    @Test
    void leaseBeyondTheSlotsIsWrong() {
        for (int slot = 0; slot < slots; slot++) {
            grant(segment(true), segment(true), address, term);
        }
        assertThat(wrong()).isEmpty();

        grant(segment(true), segment(true), address, term);
        assertThat(wrong()).containsExactly(Count.WRONG_SLOT);
    }

    @Test
    void slotIsFreeOnceItsViewersNextAskIsDue() {
        requests.expect(1_000);
        for (int slot = 0; slot < slots; slot++) {
            grant(segment(true), segment(true), address, term);
        }
        long dueUs = wire.nowUs() + 1_000;
        runUntil(() -> wire.nowUs() >= dueUs);
        grant(segment(true), segment(true), address, term);

        assertThat(wire.counts.get(Count.LEASES_CHECKED)).isEqualTo(slots + 1);
        assertThat(wrong()).isEmpty();
    }

    @Test
    void leaseOnABoxWithoutTheSegmentIsWrong() {
        grant(segment(false), segment(false), address, term);
        assertThat(wrong()).containsExactly(Count.WRONG_SEGMENT);
    }

    @Test
    void leaseSealedForAnotherSegmentIsWrong() {
        grant(segment(true), segment(true) + Shelf.STRIPES, address, term);
        assertThat(wrong()).containsExactly(Count.WRONG_SEAL);
    }

    @Test
    void leaseAtAnotherAddressOrInAnotherTermIsWrong() {
        grant(segment(true), segment(true), address + 1, term);
        grant(segment(true), segment(true), address, term + 1);
        assertThat(wire.counts.get(Count.WRONG_BOX)).isEqualTo(2);
    }

    private List<Count> wrong() {
        return Arrays.stream(Count.values())
                .filter(count -> count.isWrong() && wire.counts.get(count) > 0)
                .toList();
    }

    private long segment(boolean held) {
        return LongStream.range(0, 2 * Shelf.STRIPES)
                .map(n -> SegmentKey.of((int) n / Shelf.STRIPES * Shelf.TITLES, 0, (int) n % Shelf.STRIPES))
                .filter(segment -> shelves.get(Shelf.of(segment)) == held)
                .findFirst()
                .orElseThrow();
    }

    /** A new viewer asks, and gets a lease that is slow enough to hold its slot throughout. */
    private void grant(long segment, long sealedSegment, long at, long inTerm) {
        Viewer viewer = new Viewer(viewers.size(), wire, segment);
        viewers.add(viewer);
        long holder = fleet.viewerId(0, viewer.own);
        long askNumber = viewer.nextNumber;
        requests.start(viewer, wire.nowUs(), 0);

        long expiresUs = wire.nowUs() + LONG_US;
        mac.useMasterKey(keys, EPOCH);
        long mint = mac.mint(box, inTerm, ++number, holder, 1);
        mac.useHomeKey(keys, EPOCH, box);
        long seal = mac.seal(inTerm, number, holder, sealedSegment, expiresUs, Ticket.terms(Chunks.COUNT, EPOCH), mint);
        AnswerEncoder answer = outbound.begin(new AnswerEncoder());
        answer.number(askNumber)
                .track((short) 0)
                .retryUs(0)
                .liveEdge(-1)
                .flags()
                .clear();
        answer.grantsCount(1)
                .next()
                .box(box)
                .address(at)
                .term(inTerm)
                .number(number)
                .expiresUs(expiresUs)
                .durationUs(LONG_US)
                .chunks((short) Chunks.COUNT)
                .bytesPerS(10_000)
                .mint(mint)
                .seal(seal);
        deliver(holder, answer);
        handover.turn();
    }

    private void runUntil(BooleanSupplier done) {
        while (!done.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            wire.tick();
            boxes.turn();
            wire.sockets.flush();
            shard.read(this::onDatagram);
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void onDatagram(DirectBuffer datagram, int length, long from) {
        assertThat(heard.open(datagram, length, keys, mac)).isTrue();
        address = from;
        switch (heard.type()) {
            case HelloDecoder.TEMPLATE_ID ->
                deliver(
                        box,
                        outbound.begin(new WelcomeEncoder())
                                .boxClockUs(heard.read(new HelloDecoder()).boxClockUs())
                                .stampUs(1)
                                .cookie(0)
                                .wallMs(wire.wallMs()));
            case LendDecoder.TEMPLATE_ID -> {
                LendDecoder lend = heard.read(new LendDecoder());
                term = lend.pledge().term();
                slots = lend.slots();
                AckEncoder ack = outbound.begin(new AckEncoder());
                deliver(box, ack.term(term).stampUs(2).digest(0).patienceUs(0).standing(Standing.GOOD));
            }
            case StockDecoder.TEMPLATE_ID ->
                heard.read(new StockDecoder()).shelves().forEach(holding -> shelves.set(holding.shelf()));
            default -> {}
        }
    }

    /** Hands the message over as the driver would. */
    private void deliver(long home, MessageEncoderFlyweight message) {
        mac.useHomeKey(keys, EPOCH, home);
        outbound.send(new Delivery(), 0, message, home, EPOCH, mac);
    }

    private final class Delivery implements Env {
        @Override
        public void send(long to, DirectBuffer datagram, int length) {
            Inbound inbound = new Inbound();
            assertThat(inbound.open(datagram, length, keys, mac)).isTrue();
            if (inbound.home() == box) {
                boxes.onMessage(inbound);
            } else {
                requests.onAnswer(inbound, 0);
            }
        }

        @Override
        public long nowUs() {
            return wire.nowUs();
        }

        @Override
        public long wallMs() {
            return wire.wallMs();
        }

        @Override
        public void wakeAt(long atUs) {}

        @Override
        public RandomGenerator random() {
            return wire.random();
        }
    }
}
