package hearthcast.lab.bench.ledger;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.server.ledger.LedgerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** One host's share of a fleet's receipts, for a benchmark of something else that the ledger runs beside. */
public final class ReceiptLoad implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int THREADS = 2;

    private final LedgerClient ledger;
    private final ReceiptGenerator generator;
    private long wrong;

    /** For the boxes from {@code first} up to {@code end}. */
    public ReceiptLoad(ClusterDir cluster, int first, int end) throws IOException {
        ledger = new LedgerClient(cluster, PATIENCE);
        generator = new ReceiptGenerator(cluster, ledger, first, end, THREADS);
    }

    public void openAccounts(Consumer<String> progress) throws IOException {
        generator.fill();
        wrong += generator.await(progress, _ -> {}).wrong;
    }

    /** Returns how long each receipt took, in microseconds, once all are answered. */
    public Histogram offer(double perS, Duration length, Consumer<String> progress) throws IOException {
        generator.offer(perS, length);
        LedgerTally tally = generator.await(progress, _ -> {});
        wrong += tally.wrong;
        return tally.latencyUs;
    }

    /** Counts the wrong verdicts and balances. */
    public long audit() throws IOException {
        return wrong + generator.audit();
    }

    @Override
    public void close() {
        generator.close();
        ledger.close();
    }
}
