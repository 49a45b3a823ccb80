package hearthcast.lab.bench.ledger;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.common.process.Health;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.server.ledger.BenchAccounts;
import hearthcast.server.ledger.LedgerClient;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens an account for every box, offers load, and audits the balances; on its own cluster, again after a crash. */
public final class LedgerBench {
    private static final double PEAK_PER_S = 2_750_000;
    private static final int MAX_TRIALS = 7;
    private static final double STEP = 1.4;
    private static final double RESOLUTION = 1.1;

    /** Opening accounts meets no old account and no repeat, so both sides compile their code anew once those come. */
    private static final Duration WARM_UP = Duration.ofSeconds(2);

    private static final double WARM_UP_SHARE = 0.25;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String STAY =
            ", and invented accounts would stay in it for good: leave out --cluster, or use a cluster made for the test";

    /** A null {@code ratePerS} asks for a search. */
    public record Settings(
            int boxes,
            Duration length,
            int threads,
            @Nullable Long ratePerS) {}

    private final Settings settings;
    private final Consumer<String> progress;
    private final LedgerClient ledger;
    private final ReceiptGenerator generator;
    private final Supplier<Duration> cpu;
    private long wrong;

    private LedgerBench(
            Settings settings,
            Consumer<String> progress,
            LedgerClient ledger,
            ReceiptGenerator generator,
            Supplier<Duration> cpu) {
        this.settings = settings;
        this.progress = progress;
        this.ledger = ledger;
        this.generator = generator;
        this.cpu = cpu;
    }

    /** Measures a fresh cluster of three replicas, which is deleted afterwards. */
    public static Map<String, Object> onNewCluster(Path under, Settings settings, Consumer<String> progress)
            throws IOException {
        try (BenchCluster local = new BenchCluster(under, 1).start(Role.CONTROL, Role.LEDGER);
                LedgerClient ledger = new LedgerClient(local.cluster(), PATIENCE)) {
            awaitLeader(local, ledger);
            try (ReceiptGenerator generator =
                    new ReceiptGenerator(local.cluster(), ledger, settings.boxes(), settings.threads())) {
                LedgerBench bench =
                        new LedgerBench(settings, progress, ledger, generator, () -> local.cpuTime(Role.LEDGER));
                Map<String, Object> result = bench.measure();
                progress.accept("killing and restarting all three replicas");
                long startNs = System.nanoTime();
                local.crashAndRestart(Role.LEDGER);
                awaitLeader(local, ledger);
                ledger.periods(); // answered only once the whole log is applied
                result.put("restart_s", secondsSince(startNs));
                result.put("wrong", bench.wrong + generator.audit());
                return result;
            }
        }
    }

    static void awaitLeader(BenchCluster local, LedgerClient ledger) throws IOException {
        local.await(
                "the ledger to have a leader", PATIENCE, () -> ledger.leader(0).isPresent());
    }

    /** Loads a cluster that is already running, riding out its outages. */
    public static Map<String, Object> on(ClusterDir cluster, Settings settings, Consumer<String> progress)
            throws IOException {
        try (LedgerClient ledger = new LedgerClient(cluster, PATIENCE)) {
            ledger.export(balance -> {
                if (Earnings.place(balance.box()) < 0) {
                    throw new BadInput("this ledger has credited real boxes, such as " + balance.box() + STAY);
                }
            });
            if (!BenchAccounts.isRegionFree(cluster.spec())) {
                throw new BadInput("this cluster has real boxes in every region" + STAY);
            }
            try (ReceiptGenerator generator =
                    new ReceiptGenerator(cluster, ledger, settings.boxes(), settings.threads())) {
                return new LedgerBench(settings, progress, ledger, generator, () -> Duration.ZERO).measure();
            }
        }
    }

    private Map<String, Object> measure() throws IOException {
        progress.accept("opening %,d accounts".formatted(settings.boxes()));
        long startNs = System.nanoTime();
        generator.fill();
        LedgerTally filling = generator.await(progress, _ -> {});
        wrong += filling.wrong;
        double filledPerS = (double) filling.receipts() / secondsSince(startNs);
        progress.accept("opened at %,.0f receipts/s".formatted(filledPerS));

        Long fixed = settings.ratePerS();
        generator.offer(Math.min(filledPerS, fixed == null ? PEAK_PER_S : (double) fixed) * WARM_UP_SHARE, WARM_UP);
        wrong += generator.await(progress, _ -> {}).wrong;

        LedgerTrial best = fixed == null ? search(Math.min(PEAK_PER_S, filledPerS)) : trial((double) fixed, false);

        progress.accept("auditing every balance");
        startNs = System.nanoTime();
        wrong += generator.audit();
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("receipts_per_s", fixed != null || best.wasHeld() ? best.receiptsPerS() : 0);
        result.put("receipts_per_cpu_s", best.receiptsPerCpuS());
        result.put("p50_ms", best.tally().percentileMs(50));
        result.put("p99_ms", best.tally().percentileMs(99));
        result.put("wrong", wrong);
        result.put("boxes", settings.boxes());
        result.put("held", best.wasHeld());
        result.put("seconds", settings.length().toSeconds());
        result.put("max_ms", best.tally().percentileMs(100));
        result.put("gap_ms", best.tally().gapUs / 1_000);
        result.put("receipts", best.tally().receipts());
        result.put("resent", best.tally().resent);
        result.put("snapshots", best.snapshots());
        result.put("export_s", secondsSince(startNs));
        return result;
    }

    /** Steps up or down until a rate held and a rate that was not are known, then narrows the gap. */
    private LedgerTrial search(double firstPerS) throws IOException {
        LedgerTrial held = null;
        double tooFast = Double.POSITIVE_INFINITY;
        double rate = firstPerS;
        for (int trials = 1; ; trials++) {
            LedgerTrial trial = trial(rate, true);
            if (trial.wasHeld()) {
                held = trial;
            } else {
                tooFast = rate;
            }
            if (trials == MAX_TRIALS || (held != null && tooFast <= held.offeredPerS() * RESOLUTION)) {
                return held == null ? trial : held;
            }
            if (held == null) {
                rate /= STEP;
            } else {
                rate = Math.min(held.offeredPerS() * STEP, Math.sqrt(held.offeredPerS() * tooFast));
            }
        }
    }

    private LedgerTrial trial(double perS, boolean mayGiveUp) throws IOException {
        Duration length = settings.length();
        long[] before = snapshots();
        // The log's own growth may not call for a snapshot in time, and a trial without one does not count.
        CompletableFuture<Void> reminder = CompletableFuture.runAsync(
                () -> {
                    if (snapshotsSince(before) == 0) {
                        ledger.snapshot(0);
                    }
                },
                CompletableFuture.delayedExecutor(length.toMillis() / 2, TimeUnit.MILLISECONDS));
        Duration cpuBefore = cpu.get();
        AtomicBoolean cutShort = new AtomicBoolean();
        progress.accept("offering %,.0f receipts/s".formatted(perS));
        long fromUs = Loop.nowUs();
        generator.offer(perS, length);
        LedgerTally tally = generator.await(progress, soFar -> {
            if (mayGiveUp && (double) soFar.late > 0.01 * perS * (double) length.toSeconds()) {
                cutShort.set(true);
                generator.stopOffering();
            }
        });
        reminder.cancel(false);
        Duration used = cpu.get().minus(cpuBefore);
        Duration took = Duration.ofMillis(Math.max(length.toMillis(), (tally.lastAnswerUs - fromUs) / 1_000));
        LedgerTrial trial = new LedgerTrial(perS, took, tally, snapshotsSince(before), used, cutShort.get());
        wrong += tally.wrong;
        progress.accept(trial.toString());
        return trial;
    }

    private long[] snapshots() {
        return ledger.health(0).stream()
                .mapToLong(health -> health.map(Health::snapshots).orElse(0L))
                .toArray();
    }

    private long snapshotsSince(long[] before) {
        long[] now = snapshots();
        Arrays.setAll(now, replica -> Math.max(0, now[replica] - before[replica]));
        return Arrays.stream(now).min().orElseThrow();
    }

    private static double secondsSince(long startNs) {
        return (double) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) / 1e3;
    }
}
