package hearthcast.lab.bench.placement;

import com.sun.management.ThreadMXBean;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Address;
import hearthcast.protocol.Batch;
import hearthcast.protocol.Env;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.CapacityEncoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.PollDecoder;
import hearthcast.protocol.wire.Inbound;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Formatter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * One shard under the placement benchmark's `homes` mix, on one thread and in virtual time. Only the shard's own calls are timed. The
 * generator checks every grant, and a seed gives the same datagrams in every run.
 */
public final class ShardBench implements Env, Batch, Runnable {
    private static final int READ_EVERY_US = 5_000;
    private static final long ORIGIN = Address.of(127 << 24 | 1, 2);
    private static final Keyring KEYS = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of());
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final RandomGenerator random;
    private final RegionHomes fleet;
    private final Wire wire;
    private final Boxes boxes;
    private final Handover handover;
    private final Needs needs;
    private final Errands errands;
    private final Viewers viewers;
    private final Shard shard;
    private final Mailbag replies = new Mailbag();
    private final Inbound inbound = new Inbound();
    private final Mac mac = new Mac();
    private final long[] received = new long[256];
    private final long[] sent = new long[256];
    private final long[] ticksNs = new long[1 << 16];
    private final int perS;
    private final double[] costs;
    private int seconds;
    private double joinUs;
    private long grants;
    private long shorts;
    private int ticks;
    private int first;
    private long wakeUs;
    private long busyNs;
    private long longestReadNs;
    private long allocatedBytes;
    private long digest;

    /** Returns once the shard is in its steady state. */
    public ShardBench(int perS, int seconds, long seed) {
        this.perS = perS;
        costs = new double[seconds];
        random = new SplittableRandom(seed);
        Region region = new Region("region", List.of(Address.of(127 << 24 | 1, 1)), Region.UNLIMITED);
        Topology topology = new Topology(List.of(region), List.of(ORIGIN), List.of(), true);
        fleet = new RegionHomes(new BenchCatalog(20_000, seed), KEYS, topology, 0, Mix.HOMES, seed, List.of(), 0, 1);
        wire = new Wire(fleet);
        boxes = new Boxes(fleet, wire);
        handover = new Handover(fleet, wire, 0, Handover.queues(1), boxes::check);
        needs = new Needs(fleet, wire, new Asks(fleet, wire), handover);
        errands = new Errands(fleet, wire, boxes, needs);
        viewers = new Viewers(fleet, wire, needs, errands);
        shard = new Shard(this, 0, 0, fleet, () -> KEYS, Tuning.DEFAULT);
        warmUp();
    }

    private void warmUp() {
        int count = (int) (perS * BenchSettings.BOXES_PER_REQUEST_S);
        while (!boxes.build(count)) {}
        viewers.build(perS, BenchCatalog.SEGMENT_US, false);
        boxes.run(count, Tuning.DEFAULT.beatUs(), false);
        pass(27);
        joinUs = busyNs / 1e3 / count;
        long startUs = wire.nowUs;
        long fromUs = startUs + 65_000_000;
        long never = TrialWindow.NEVER;
        viewers.offer(new TrialWindow(
                startUs, fromUs, fromUs + costs.length * 1_000_000L, BenchCatalog.SEGMENT_US, never, never, 1));
        pass(65);
        Arrays.fill(received, 0);
        Arrays.fill(sent, 0);
        ticks = 0;
        longestReadNs = 0;
        allocatedBytes = 0;
        grants = wire.counts.get(Count.GRANTS);
        shorts = wire.counts.get(Count.SHORT_ANSWERS);
    }

    /** Scores one second. */
    @Override
    public void run() {
        busyNs = 0;
        pass(1);
        costs[seconds++] = (double) busyNs / perS;
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        Formatter out = new Formatter(text);
        double requests = (double) perS * seconds;
        Arrays.sort(costs);
        long[] sorted = Arrays.stream(ticksNs, 0, ticks).sorted().toArray();
        out.format(
                "ns a request: mean %.0f, median second %.0f, of which ticks %.0f; %.0f bytes allocated%n",
                Arrays.stream(costs).average().orElseThrow(),
                costs[seconds / 2],
                Arrays.stream(sorted).sum() / requests,
                allocatedBytes / requests);
        out.format(
                "ms: p99 tick %.2f, longest tick %.2f, longest read %.2f%n",
                sorted[ticks * 99 / 100] / 1e6, sorted[ticks - 1] / 1e6, longestReadNs / 1e6);
        out.format(
                "a request: in %s, out %s, grants %.3f, short answers %.5f%n",
                shares(received, requests),
                shares(sent, requests),
                (wire.counts.get(Count.GRANTS) - grants) / requests,
                (wire.counts.get(Count.SHORT_ANSWERS) - shorts) / requests);
        out.format(
                "a join %.0f us, wrong %d, unordered %d, relays %d, digest %016x%n",
                joinUs,
                Arrays.stream(Count.values()).filter(Count::isWrong).mapToLong(wire.counts::get).sum(),
                wire.counts.get(Count.UNORDERED),
                shard.counters().get(ShardCounter.NOW_RELAYS),
                digest);
        return text.toString();
    }

    /** By the messages' ids in the schema. */
    private static Map<Integer, String> shares(long[] counts, double requests) {
        Map<Integer, String> shares = new TreeMap<>();
        for (int type = 0; type < counts.length; type++) {
            if (counts[type] > requests / 2_000) {
                shares.put(type, "%.3f".formatted(counts[type] / requests));
            }
        }
        return shares;
    }

    private void pass(int seconds) {
        for (int left = seconds * (1_000_000 / READ_EVERY_US); left > 0; left--) {
            wire.nowUs += READ_EVERY_US;
            while (viewers.turn() | needs.turn(wire.nowUs) | handover.turn() | errands.turn() | boxes.turn()) {}
            for (int at = 0; at < wire.sent.size; at++) {
                received[Inbound.claimedType(wire.sent.datagram(at), Integer.MAX_VALUE)]++;
            }
            long bytes = THREADS.getCurrentThreadAllocatedBytes();
            serve();
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - bytes;
            wire.sent.size = 0;
            for (int at = 0; at < replies.size; at++) {
                onReply(replies.datagram(at));
            }
            replies.size = 0;
        }
    }

    private void serve() {
        long startNs = System.nanoTime();
        for (first = 0; first < wire.sent.size; first += CAPACITY) {
            shard.expect(this);
            for (int at = 0; at < size(); at++) {
                DirectBuffer datagram = datagram(at);
                shard.onDatagram(datagram, datagram.capacity(), wire.sent.address(first + at));
            }
        }
        long readNs = System.nanoTime();
        longestReadNs = Math.max(longestReadNs, readNs - startNs);
        if (wire.nowUs >= wakeUs) {
            shard.onWake();
            ticksNs[ticks++] = System.nanoTime() - readNs;
        }
        busyNs += System.nanoTime() - startNs;
    }

    private void onReply(DirectBuffer datagram) {
        if (!inbound.open(datagram, datagram.capacity(), KEYS, mac)) {
            wire.counts.increment(Count.WRONG_SEAL);
            return;
        }
        sent[inbound.type()]++;
        digest = 31 * digest + datagram.getLong(datagram.capacity() - Long.BYTES);
        if (inbound.type() == AnswerDecoder.TEMPLATE_ID) {
            needs.onAnswer(inbound, 0);
        } else if (inbound.type() == OrderDecoder.TEMPLATE_ID) {
            OrderDecoder order = inbound.read(new OrderDecoder());
            if (boxes.onOrder(inbound.home(), order)) {
                errands.onOrder(inbound.home(), order);
            }
        } else if (inbound.type() == PollDecoder.TEMPLATE_ID) {
            CapacityEncoder capacity = wire.outbound.begin(new CapacityEncoder());
            capacity.stampUs(inbound.read(new PollDecoder()).stampUs()).origin((short) 0).wallMs(wire.wallMs());
            capacity.bytesPerS(BenchSettings.CAP_PER_REGION).spareBytesPerS(BenchSettings.CAP_PER_REGION);
            wire.sendAs(HomeId.SERVER, 0, capacity.shards(1).down(0).reserves((short) 1).bidsPerS(20_000), 0);
        } else if (fleet.isBox(inbound.home())) {
            boxes.onMessage(inbound);
        }
    }

    @Override
    public int size() {
        return Math.min(CAPACITY, wire.sent.size - first);
    }

    @Override
    public long waitedMs() {
        return 0;
    }

    @Override
    public DirectBuffer datagram(int index) {
        return wire.sent.datagram(first + index);
    }

    @Override
    public long nowUs() {
        return wire.nowUs;
    }

    @Override
    public long wallMs() {
        return wire.wallMs();
    }

    @Override
    public void send(long address, DirectBuffer datagram, int length) {
        replies.add(address, datagram, length);
    }

    @Override
    public void wakeAt(long atUs) {
        wakeUs = atUs;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
