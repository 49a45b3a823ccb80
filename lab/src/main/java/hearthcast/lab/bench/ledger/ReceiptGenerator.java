package hearthcast.lab.bench.ledger;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Hosts;
import hearthcast.core.ledger.Balance;
import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Keyring;
import hearthcast.server.ledger.LedgerClient;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A synthetic fleet that submits receipts to a running ledger, near or far, and audits the balances. */
final class ReceiptGenerator implements AutoCloseable {
    private static final int SOURCES = 1_024;
    private static final int FIRST_LOOPBACK_SOURCE = 127 << 24 | 77 << 16 | 1;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(1);

    /** Long enough for all the replicas to be restarted by hand. */
    private static final Duration SILENCE_LIMIT = Duration.ofMinutes(5);

    private record Part(Loop loop, Earnings earnings, LedgerDriver driver) {}

    private final List<Part> parts = new ArrayList<>();
    private final LedgerClient ledger;
    private final int firstBox;
    private final int boxes;

    ReceiptGenerator(ClusterDir cluster, LedgerClient ledger, int boxes, int threads) throws IOException {
        this(cluster, ledger, 0, boxes, threads);
    }

    ReceiptGenerator(ClusterDir cluster, LedgerClient ledger, int firstBox, int endBox, int threads)
            throws IOException {
        this.ledger = ledger;
        this.firstBox = firstBox;
        boxes = endBox - firstBox;
        Keyring keys = cluster.initialKeyring();
        List<List<Long>> groups = IntStream.range(0, cluster.spec().ledgerGroups())
                .mapToObj(group -> cluster.spec().ledgerGroup(group).stream()
                        .map(replica -> Addresses.of(Hosts.resolve(replica.host(), replica.port())))
                        .toList())
                .toList();
        boolean isLoopback = Address.ipv4(groups.getFirst().getFirst()) >>> 24 == 127;
        for (int thread = 0; thread < threads; thread++) {
            int first = firstBox + (int) ((long) boxes * thread / threads);
            int end = firstBox + (int) ((long) boxes * (thread + 1) / threads);
            Earnings earnings = new Earnings(keys, groups.size(), first, end - first, new SplittableRandom());
            int[] sources = IntStream.range(SOURCES * thread / threads, SOURCES * (thread + 1) / threads)
                    .map(source -> isLoopback ? FIRST_LOOPBACK_SOURCE + source : 0)
                    .toArray();
            Loop loop = new Loop("load-" + thread);
            parts.add(
                    new Part(loop, earnings, loop.call(() -> new LedgerDriver(loop, earnings, keys, groups, sources))));
        }
        export(Earnings::startFrom);
    }

    void fill() {
        each(LedgerDriver::fill);
    }

    void offer(double receiptsPerS, Duration length) {
        long fromUs = Loop.nowUs();
        double batchesPerS = receiptsPerS / Earnings.MEAN_BATCH / parts.size();
        each(driver -> driver.offer(batchesPerS, fromUs, fromUs + length.toNanos() / 1_000));
    }

    void stopOffering() {
        each(LedgerDriver::stopOffering);
    }

    /** Waits until everything due has been answered, showing the tally so far to {@code watcher} now and then. */
    LedgerTally await(Consumer<String> progress, Consumer<LedgerTally> watcher) throws IOException {
        LedgerTally total = new LedgerTally();
        LedgerTally recent = new LedgerTally();
        long progressNs = System.nanoTime();
        long reportedNs = progressNs;
        while (true) {
            boolean isIdle = parts.stream().allMatch(part -> part.loop().call(part.driver()::isIdle));
            long before = total.receipts();
            for (Part part : parts) {
                LedgerTally more = part.loop().call(part.driver()::takeTally);
                total.add(more);
                recent.add(more);
            }
            long sinceNs = System.nanoTime() - reportedNs;
            if (sinceNs > REPORT_EVERY.toNanos()) {
                progress.accept("  %tT %,.0f receipts/s: %s"
                        .formatted(System.currentTimeMillis(), recent.receipts() * 1e9 / sinceNs, recent));
                recent = new LedgerTally();
                reportedNs = System.nanoTime();
            }
            if (isIdle) {
                return total;
            }
            if (total.receipts() > before) {
                progressNs = System.nanoTime();
            } else if (System.nanoTime() - progressNs > SILENCE_LIMIT.toNanos()) {
                throw new IOException("the ledger has answered nothing for " + SILENCE_LIMIT.toSeconds() + " s");
            }
            watcher.accept(total);
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Counts the boxes whose exported balance is off, missing or listed twice. Call it when all is answered. */
    long audit() throws IOException {
        BitSet listed = new BitSet(boxes);
        AtomicLong wrong = new AtomicLong();
        export((earnings, balance) -> {
            int place = (int) Earnings.place(balance.box());
            if (listed.get(place - firstBox) || !earnings.owed(place).equals(balance)) {
                wrong.incrementAndGet();
            }
            listed.set(place - firstBox);
        });
        return wrong.get() + boxes - listed.cardinality();
    }

    @Override
    public void close() {
        parts.forEach(part -> part.loop().close());
    }

    private void export(BiConsumer<Earnings, Balance> rows) throws IOException {
        ledger.export(balance -> {
            for (Part part : parts) {
                if (part.earnings().covers(Earnings.place(balance.box()))) {
                    rows.accept(part.earnings(), balance);
                }
            }
        });
    }

    private void each(Consumer<LedgerDriver> action) {
        parts.forEach(part -> part.loop().run(() -> action.accept(part.driver())));
    }
}
