package hearthcast.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.TestSegments;
import hearthcast.transport.media.VerifyingTransport;
import hearthcast.transport.net.Rate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A box behind an uplink with a deep buffer, and its viewers, in virtual time. The box admits every lease. */
final class Street implements Source {
    static final long BOX = Address.of(1, 1);
    static final int MBPS = 125_000;
    static final int SECOND = 1_000_000;
    static final long SEED = 12;

    private static final int HEADER_BYTES = 42;
    private static final int BUFFER_US = 200_000;
    private static final Map<Integer, Segment> BY_SIZE = new HashMap<>();

    record Datagram(long from, long to, byte[] bytes) {}

    private record Event(long atUs, long order, Runnable task) {}

    final SplittableRandom random;
    final Line uplink;
    final Host box = new Host(BOX, 0);
    final List<Proof> proofs = new ArrayList<>();
    final List<Runnable> cutOffs = new ArrayList<>();

    /** The cut-offs of the uploads that have not been ended. */
    final List<Runnable> held = new ArrayList<>();

    Predicate<Datagram> passes = _ -> true;
    double loss;
    int jitterUs;

    /** Added to the way out. */
    int detourUs;

    /** As on Wi-Fi, packets leave together and in order, after gaps of this mean length. */
    int turnsEveryUs;

    boolean admits = true;
    boolean provesAddress = true;
    long nowUs;
    int probes;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
    private final List<Host> viewers = new ArrayList<>();
    private long order;
    private long turnUs;

    Street(int lineBytesPerS, int limitBytesPerS) {
        this(lineBytesPerS, limitBytesPerS, 1);
    }

    Street(int lineBytesPerS, int limitBytesPerS, int shrink) {
        this(lineBytesPerS, limitBytesPerS, shrink, SEED);
    }

    Street(int lineBytesPerS, int limitBytesPerS, int shrink, long seed) {
        random = new SplittableRandom(seed);
        uplink = new Line(lineBytesPerS);
        box.path.serve(new Supply(this, new Disk(), new Rate(limitBytesPerS), shrink), task -> after(0, task));
    }

    /** Its key is its size. The box lacks segment 0. */
    static synchronized Segment segment(int bytes) {
        return BY_SIZE.computeIfAbsent(bytes, _ -> TestSegments.segment(bytes, bytes));
    }

    Host viewer(int roundTripUs) {
        viewers.add(new Host(Address.of(2 + viewers.size(), 1), roundTripUs / 2));
        return viewers.getLast();
    }

    void after(long delayUs, Runnable task) {
        events.add(new Event(nowUs + Math.max(0, delayUs), order++, task));
    }

    void run(long forUs) {
        long endUs = nowUs + forUs;
        while (!events.isEmpty() && events.element().atUs <= endUs) {
            nowUs = events.element().atUs;
            events.remove().task.run();
        }
        nowUs = endUs;
    }

    @Override
    public Secret secret(Ticket presented) {
        Secret secret = TestSegments.secret(presented);
        return secret == null || !provesAddress ? secret : new Secret(secret.key(), presented.holder());
    }

    /** A greeting to a server 20 ms away, and another if that shows a queue. */
    @Override
    public void measureQueue(LongConsumer queueUs) {
        probes++;
        greet(firstUs -> {
            if (firstUs > 30_000) {
                greet(secondUs -> queueUs.accept(Math.min(firstUs, secondUs)));
            } else {
                queueUs.accept(firstUs);
            }
        });
    }

    private void greet(LongConsumer queueUs) {
        long dueUs = nowUs + 20_000;
        if (random.nextDouble() >= 2 * loss) {
            uplink.carry(100, () -> after(20_000 + random.nextInt(jitterUs + 1), () -> queueUs.accept(nowUs - dueUs)));
        }
    }

    @Override
    public Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        if (!admits) {
            return null;
        }
        cutOffs.add(cutOff);
        held.add(cutOff);
        return proof -> {
            assertThat(held.remove(cutOff) || proof.bytes() > 0)
                    .as("only a proof follows the end")
                    .isTrue();
            proofs.add(proof);
        };
    }

    private void carry(Datagram datagram) {
        if (!passes.test(datagram)) {
            return;
        }
        long viewerAt = datagram.from == BOX ? datagram.to : datagram.from;
        viewers.stream().filter(viewer -> viewer.address == viewerAt).forEach(viewer -> {
            int bytes = datagram.bytes.length + HEADER_BYTES;
            if (datagram.from == BOX) {
                long queueUs = uplink.queueUs();
                Runnable arrival = () -> viewer.downlink.carry(bytes, () -> viewer.hear(datagram, queueUs));
                uplink.carry(
                        bytes,
                        () -> after(
                                detourUs + untilTurnUs() + Math.max(0, viewer.padsQueueToUs - Math.max(0, queueUs)),
                                () -> travel(viewer, arrival)));
            } else {
                Runnable back = () -> travel(viewer, () -> box.hear(datagram));
                if (viewer.uplink == null) {
                    back.run();
                } else {
                    viewer.uplink.carry(bytes, back);
                }
            }
        });
    }

    private long untilTurnUs() {
        if (turnUs < nowUs) {
            turnUs = nowUs + (long) (turnsEveryUs == 0 ? 0 : turnsEveryUs * random.nextExponential());
        }
        return turnUs - nowUs;
    }

    private void travel(Host viewer, Runnable arrival) {
        if (random.nextDouble() >= loss) {
            after(viewer.oneWayUs + random.nextInt(jitterUs + 1), arrival);
        }
    }

    /** A bottleneck that drops what its buffer cannot hold. */
    final class Line {
        final int bytesPerS;
        int bufferUs = BUFFER_US;
        CoDel coDel;
        private long freeAtUs;

        Line(int bytesPerS) {
            this.bytesPerS = bytesPerS;
        }

        long queueUs() {
            return Math.max(0, freeAtUs - nowUs);
        }

        boolean carry(int bytes, Runnable through) {
            if (queueUs() > bufferUs || (coDel != null && coDel.drops(queueUs(), nowUs + queueUs()))) {
                return false;
            }
            freeAtUs = nowUs + queueUs() + (long) bytes * SECOND / bytesPerS;
            after(freeAtUs - nowUs, through);
            return true;
        }
    }

    /** Reads a chunk at a time, and wipes what is released, as a store that uses its arrays again would. */
    private static final class Disk implements SegmentStore {
        @Override
        public void read(long key, Consumer<Segment> done) {
            done.accept(key == 0 ? null : segment((int) key));
        }

        @Override
        public Reader reader(long key, int first, int end) {
            return new Reader() {
                private int next = first;

                @Override
                public void next(Consumer<Stretch> done) {
                    read(key, whole -> done.accept(whole == null ? null : copy(Stretch.of(whole, next, ++next))));
                }

                @Override
                public void release(Stretch stretch) {
                    Arrays.fill(stretch.bytes(), (byte) 0);
                }
            };
        }

        private static Stretch copy(Stretch chunk) {
            byte[] bytes = Arrays.copyOfRange(chunk.bytes(), chunk.offset(), chunk.offset() + chunk.length());
            return new Stretch(chunk.manifest(), chunk.segmentBytes(), chunk.end(), bytes, 0, bytes.length);
        }
    }

    /** One lease. */
    static final class Fetch {
        Assembly assembly;
        Transfer transfer;
        Transfer.End end;
        long tookUs;
        final List<Long> startedUs = new ArrayList<>();
    }

    final class Host implements Env {
        final PeerPath path = new PeerPath(this);
        final int oneWayUs;
        Line downlink = new Line(1_000 * MBPS);
        Line uplink;
        long address;
        double clockRate = 1;

        /** Whether it stamps each packet as if that had met no queue at the box. */
        boolean hidesQueue;

        /** It holds each packet back for as much of this time as the box's queue has not. */
        int padsQueueToUs;

        int meanLateUs;
        long playedBytes;

        private final long id;
        private long wakeUs = Long.MAX_VALUE;
        private long hidingUs;

        Host(long address, int oneWayUs) {
            this.id = address;
            this.address = address;
            this.oneWayUs = oneWayUs;
        }

        Ticket ticket(int bytes) {
            return TestSegments.ticket(bytes, id);
        }

        /** Leaves the transfer open. */
        Fetch fetch(Ticket ticket, Consumer<Fetch> ended) {
            Fetch fetch = new Fetch();
            long startUs = nowUs;
            fetch.assembly = new VerifyingTransport(path, TestSegments.VERIFIER).assemble(ticket.segment());
            fetch.transfer = fetch.assembly.fetch(BOX, ticket, 0, 32, new Transfer.Listener() {
                @Override
                public void onStart() {
                    fetch.startedUs.add(nowUs - startUs);
                }

                @Override
                public void onEnd(Transfer.End end) {
                    fetch.end = end;
                    fetch.tookUs = nowUs - startUs;
                    ended.accept(fetch);
                }
            });
            return fetch;
        }

        Fetch fetch(int bytes) {
            return fetch(ticket(bytes), _ -> {});
        }

        /** Takes one lease after another until then. */
        void play(int bytes, long untilUs) {
            fetch(ticket(bytes), fetch -> {
                playedBytes += fetch.transfer.verifiedBytes();
                fetch.transfer.close(new Proof(fetch.transfer.verifiedBytes(), 1));
                if (nowUs < untilUs) {
                    play(bytes, untilUs);
                }
            });
        }

        void hear(Datagram datagram) {
            path.onDatagram(new UnsafeBuffer(datagram.bytes), datagram.bytes.length, datagram.from);
        }

        private void hear(Datagram datagram, long queueUs) {
            hidingUs = hidesQueue ? queueUs : 0;
            hear(datagram);
            hidingUs = 0;
        }

        @Override
        public long nowUs() {
            return oneWayUs * 1_000_000L + (long) (nowUs * clockRate) - hidingUs;
        }

        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public void send(long to, DirectBuffer datagram, int length) {
            byte[] bytes = new byte[length];
            datagram.getBytes(0, bytes);
            carry(new Datagram(address, to, bytes));
        }

        @Override
        public void wakeAt(long atUs) {
            if (atUs < wakeUs) {
                wakeUs = atUs;
                long lateUs = meanLateUs == 0 ? 0 : (long) (meanLateUs * random.nextExponential());
                after(Math.max(0, (long) Math.ceil((atUs - nowUs()) / clockRate)) + lateUs, () -> {
                    if (wakeUs == atUs) {
                        wakeUs = Long.MAX_VALUE;
                        path.onWake();
                    }
                });
            }
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }
}
