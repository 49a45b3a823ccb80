package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.HomeHost;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches segments as a viewer does, so that boxes, shards and signatures need no rule for it. It enrols one in a region when it
 * first has to ask there. Thread-safe.
 */
final class BoxCopies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BoxCopies.class);
    private static final Duration DEADLINE = Duration.ofSeconds(6);

    private final ClusterDir cluster;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    // Guarded by this.
    private final Map<String, CompletableFuture<HomeHost>> viewers = new HashMap<>();
    private final Resources resources = new Resources();

    /** The region that last had a segment, and is asked first. */
    private volatile int lucky;

    BoxCopies(ClusterDir cluster) {
        this.cluster = cluster;
    }

    /** See {@link EditionStore#recall}. */
    CompletableFuture<Optional<byte[]>> fetch(long key, long newest) {
        return CompletableFuture.supplyAsync(() -> fromAnyRegion(key, newest), threads)
                .exceptionally(_ -> Optional.empty());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        synchronized (this) {
            resources.close();
        }
    }

    private Optional<byte[]> fromAnyRegion(long key, long newest) {
        List<String> regions = cluster.spec().regionNames();
        int first = lucky;
        for (int nth = 0; nth < regions.size(); nth++) {
            int region = (first + nth) % regions.size();
            try {
                HomeHost viewer = viewer(regions.get(region)).get(DEADLINE.toMillis(), TimeUnit.MILLISECONDS);
                viewer.onPublished(newest);
                byte[] content = viewer.fetch(key, DEADLINE, false, false).get().content();
                lucky = region;
                return Optional.of(content);
            } catch (ExecutionException | TimeoutException _) {
                // The next region may have it.
            } catch (InterruptedException closing) {
                break;
            }
        }
        return Optional.empty();
    }

    private synchronized CompletableFuture<HomeHost> viewer(String region) {
        return viewers.computeIfAbsent(region, _ -> {
            CompletableFuture<HomeHost> viewer = new CompletableFuture<>();
            threads.execute(() -> {
                try {
                    viewer.complete(Resources.opening(own -> join(region, own)));
                } catch (IOException | BadInput e) {
                    LOG.warn("Cannot ask the boxes of {} for lost segments: {}", region, e.getMessage());
                    viewer.completeExceptionally(e);
                }
            });
            return viewer;
        });
    }

    /** Waits for as long as control is away. */
    private HomeHost join(String region, Resources own) throws IOException {
        Path folder = Files.createTempDirectory("hearthcast-viewer");
        own.add(() -> DurableFiles.deleteTree(folder));
        Loop loop = own.add(new Loop("recall-" + region, problem -> LOG.warn("Cannot ask boxes any more", problem)));
        HomeHost viewer =
                own.add(new HomeHost(loop, DatagramSocket.bind(loop, Addresses.ANY), cluster.join(), region, folder));
        viewer.start(HomeHost.Extras.NONE);
        synchronized (this) {
            if (threads.isShutdown()) {
                throw new IOException("the publisher has stopped");
            }
            resources.add(own);
        }
        return viewer;
    }
}
