package hearthcast.server.directory;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges what a replica sends homes outside any share, for enrolment or receipts, to the origins' {@link Dues}, each by its share.
 * Holding that back instead would only bring the homes again, at a greater cost.
 */
public final class ReplicaEgress implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaEgress.class);
    private static final Duration EVERY = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** An origin is told once it owes this part of a second's share. Its limiter has more to spare. */
    private static final double LEAST_PART = 0.0005;

    private final AdminClient client;
    private final Supplier<@Nullable Listing> listing;
    private final LongSupplier sentBytes;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<Integer, Double> untoldBytes = new HashMap<>();
    private final Set<Integer> beingTold = ConcurrentHashMap.newKeySet();
    private long dividedBytes;

    private ReplicaEgress(AdminClient client, Supplier<@Nullable Listing> listing, LongSupplier sentBytes) {
        this.client = client.withTimeout(PATIENCE);
        this.listing = listing;
        this.sentBytes = sentBytes;
    }

    /** {@code sentBytes} is the total so far, with headers. */
    public static ReplicaEgress start(AdminClient client, Supplier<@Nullable Listing> listing, LongSupplier sentBytes) {
        ReplicaEgress egress = new ReplicaEgress(client, listing, sentBytes);
        var _ = egress.threads.submit(egress::keepDividing);
        return egress;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private Void keepDividing() throws InterruptedException {
        while (true) {
            Thread.sleep(EVERY);
            Listing now = listing.get();
            if (now != null) {
                divide(now.settings());
            }
        }
    }

    private void divide(ServerSettings settings) {
        long bytes = sentBytes.getAsLong() - dividedBytes;
        dividedBytes += bytes;
        long all = settings.cap().shares().stream()
                .mapToLong(CapSplit.Share::granted)
                .sum();
        for (Server origin : settings.spec().origins()) {
            double share = (double) settings.cap().shareOf(origin).granted();
            double owed =
                    untoldBytes.merge(origin.index(), (double) bytes * share / (double) Math.max(1, all), Double::sum);
            if (owed > share * LEAST_PART && beingTold.add(origin.index())) {
                untoldBytes.remove(origin.index());
                threads.execute(() -> tell(origin, (long) Math.ceil(owed)));
            }
        }
    }

    private void tell(Server origin, long bytes) {
        try {
            client.send(origin, "POST", Dues.ROUTE + "?bytes=" + bytes, new byte[0]);
        } catch (IOException | BadInput e) {
            LOG.trace("Cannot charge {}: {}", origin.name(), e.getMessage());
        } finally {
            beingTold.remove(origin.index());
        }
    }
}
