package hearthcast.server.publish;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.scheduler.TitleReport;
import hearthcast.server.scheduler.SchedulerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Waits for boxes to hold a new title. Schedulers direct the copies by themselves; this only watches. */
public final class Preheat {
    /** So that losing any one box sends nobody to the origin. */
    private static final int COPIES = 2;

    private static final Duration POLL = Duration.ofMillis(200);

    private Preheat() {}

    /** As {@link #await(ClusterDir, List, Duration, Consumer)}, but it fails at once if the settings let no box copy. */
    public static void await(
            ClusterDir cluster,
            ServerSettings settings,
            List<Integer> titles,
            Duration limit,
            Consumer<String> progress)
            throws IOException, InterruptedException {
        boolean drained = settings.spec().regions().stream()
                .flatMap(region -> region.schedulers().stream())
                .allMatch(scheduler -> settings.drained().contains(scheduler.name()));
        if (!settings.peerUpload() || drained) {
            throw new IOException("the title is published, but cannot be preheated: "
                    + (drained ? "every scheduler is drained" : "peer upload is off"));
        }
        await(cluster, titles, limit, progress);
    }

    /** Returns once every shard that has boxes has its part of each title on them. */
    public static void await(ClusterDir cluster, List<Integer> titles, Duration limit, Consumer<String> progress)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        try (SchedulerClient schedulers = new SchedulerClient(cluster)) {
            for (int warm = 0; warm < titles.size(); ) {
                List<TitleReport> reports = schedulers.explainTitle(titles.get(warm));
                List<TitleReport> shards =
                        reports.stream().filter(shard -> shard.boxes() > 0).toList();
                if (!shards.isEmpty() && shards.stream().allMatch(Preheat::isWarm)) {
                    warm++;
                    continue;
                }
                String state = reports.isEmpty()
                        ? "no scheduler answers"
                        : shards.isEmpty()
                                ? "no box is lending its slots yet"
                                : "boxes hold " + percentHeld(shards) + "% of it";
                Duration waited = Duration.ofNanos(System.nanoTime() - startNs);
                if (waited.compareTo(limit) >= 0) {
                    throw new IOException(
                            "the title is published, but not preheated after " + limit.toSeconds() + " s: " + state);
                }
                progress.accept("Preheating for " + waited.toSeconds() + " s: " + state);
                Thread.sleep(POLL);
            }
        }
    }

    private static int percentHeld(List<TitleReport> shards) {
        int shelves = shards.stream().mapToInt(TitleReport::shelves).sum();
        return 100 * shards.stream().mapToInt(TitleReport::heldShelves).sum() / Math.max(1, shelves);
    }

    private static boolean isWarm(TitleReport shard) {
        return shard.published() && shard.leastCopies() >= Math.min(COPIES, shard.boxes());
    }
}
