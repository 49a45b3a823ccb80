package hearthcast.harness.baseline;

import hearthcast.core.Env;
import hearthcast.core.Home;
import hearthcast.core.Node;
import hearthcast.core.Witness;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transfer;
import hearthcast.core.transfer.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A box: announces what it holds, uploads to whoever comes while it has a free slot, and caches live segments. */
final class Seeder implements Node, Source {
    static final int ANNOUNCE_EVERY_US = 5_000_000;
    static final int LONGEST_COPY_US = 3_000_000;
    private static final int LONGEST_UPLOAD_US = 6_000_000;
    private static final int SHELVES_PER_PAGE = Message.MAX_WORDS - 3;
    private static final int MAX_LIVE_SEGMENTS = 64;

    private final Surroundings around;
    private final Env env;
    private final long id;
    private final Transport transport;
    private final Witness witness;
    private final Home.Box box;
    private final long[] shelves;
    private final List<Timed> uploads = new ArrayList<>();
    private final List<Timed> copies = new ArrayList<>();
    private final ArrayDeque<Long> liveSegments = new ArrayDeque<>();
    private long announceAtUs;

    private record Timed(long untilUs, Runnable abort) {}

    Seeder(Surroundings around, long id, Transport transport, Witness witness, Home.Box box) {
        this.around = around;
        this.env = around.env();
        this.id = id;
        this.transport = transport;
        this.witness = witness;
        this.box = box;
        this.shelves = box.cache().shelves().entrySet().stream()
                .mapToLong(Seeder::pack)
                .sorted()
                .toArray();
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        if (uploads.size() >= box.offer().slots() || !holds(ticket.segment())) {
            return null;
        }
        Timed upload = new Timed(env.nowUs() + LONGEST_UPLOAD_US, cutOff);
        uploads.add(upload);
        return (_, _) -> uploads.remove(upload);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        Message message = Message.read(datagram, length);
        if (message.type() == Message.Type.FETCH) {
            new Copy(from, message.words()[0], message.words()[1]).start();
        }
    }

    @Override
    public void onWake() {
        if (env.nowUs() >= announceAtUs) {
            announceAtUs = env.nowUs() + ANNOUNCE_EVERY_US;
            announce();
        }
        abortOverdue(uploads);
        abortOverdue(copies);
        env.wakeAt(
                copies.isEmpty()
                        ? announceAtUs
                        : Math.min(announceAtUs, copies.getFirst().untilUs()));
    }

    private void abortOverdue(List<Timed> oldestFirst) {
        while (!oldestFirst.isEmpty() && oldestFirst.getFirst().untilUs() <= env.nowUs()) {
            oldestFirst.removeFirst().abort().run();
        }
    }

    /** Each shelf is tracked by two neighbours in the ring, and a box's shelves all have its home among them. */
    private void announce() {
        List<Long> trackers = around.trackers(HomeId.region(id));
        int home = around.region(HomeId.region(id)).choice(id, 0);
        IntStream.of(home - 1, home, home + 1)
                .map(index -> Math.floorMod(index, trackers.size()))
                .distinct()
                .forEach(index -> {
                    for (int page = 0; page == 0 || page * SHELVES_PER_PAGE < shelves.length; page++) {
                        LongStream head = LongStream.of(box.offer().uplinkBytesPerS(), index == home ? 1 : 0, page);
                        LongStream body = Arrays.stream(
                                shelves,
                                page * SHELVES_PER_PAGE,
                                Math.min(shelves.length, (page + 1) * SHELVES_PER_PAGE));
                        Message.send(
                                env,
                                trackers.get(index),
                                Message.Type.ANNOUNCE,
                                LongStream.concat(head, body).toArray());
                    }
                });
    }

    private boolean holds(long segment) {
        if (around.isLive(segment)) {
            return liveSegments.contains(segment);
        }
        int found = Arrays.binarySearch(shelves, (long) Shelf.of(segment) << Integer.SIZE);
        int place = found >= 0 ? found : -found - 1;
        return place < shelves.length
                && shelves[place] >>> Integer.SIZE == Shelf.of(segment)
                && ((int) shelves[place] & around.cell(segment)) != 0;
    }

    private static long pack(Map.Entry<Integer, Integer> shelf) {
        return (long) shelf.getKey() << Integer.SIZE | Integer.toUnsignedLong(shelf.getValue());
    }

    /** One live segment on its way into the cache. */
    private final class Copy implements Transfer.Listener {
        private final long tracker;
        private final long segment;
        private final long source;
        private final Assembly assembly;
        private final Timed timer = new Timed(env.nowUs() + LONGEST_COPY_US, () -> onEnd(Transfer.End.BROKEN));
        private @Nullable Transfer transfer;

        Copy(long tracker, long segment, long source) {
            this.tracker = tracker;
            this.segment = segment;
            this.source = source;
            this.assembly = transport.assemble(segment);
        }

        void start() {
            transfer = around.fetch(Surroundings.BOX, assembly, source, segment, 0, this);
            copies.add(timer);
            env.wakeAt(timer.untilUs());
        }

        @Override
        public void onEnd(Transfer.End end) {
            copies.remove(timer);
            if (transfer != null) {
                transfer.close(0, 0);
            }
            boolean whole = end == Transfer.End.COMPLETE;
            if (whole && !liveSegments.contains(segment)) {
                Segment content = assembly.segment();
                box.cache().put(segment, content);
                witness.copyStored(segment, content.content().length);
                liveSegments.add(segment);
                if (liveSegments.size() > MAX_LIVE_SEGMENTS) {
                    box.cache().remove(liveSegments.removeFirst());
                }
            }
            Message.send(env, tracker, Message.Type.FETCHED, segment, source, whole ? 1 : 0);
        }
    }
}
