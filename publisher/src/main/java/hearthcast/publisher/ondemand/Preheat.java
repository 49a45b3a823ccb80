package hearthcast.publisher.ondemand;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.TitleReport;
import hearthcast.server.control.ControlClient;
import hearthcast.server.scheduler.SchedulerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Waits for boxes to hold a new title. Schedulers direct the copies, and put these first for as long as it keeps asking. */
public final class Preheat {
    /** So that losing any one box sends nobody to the origin. */
    private static final int COPIES = 2;

    private static final Duration POLL = Duration.ofMillis(200);

    /** A scheduler that has restarted has no boxes until they have found it again. */
    private static final Duration REJOINING = Duration.ofSeconds(30);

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

    /** Returns once every shard that has boxes has its part of each title on them, and no part is left to others. */
    public static void await(ClusterDir cluster, List<Integer> titles, Duration limit, Consumer<String> progress)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        Listing listing;
        try (ControlClient control = new ControlClient(cluster)) {
            listing = control.listing();
        }
        try (SchedulerClient schedulers =
                new SchedulerClient(cluster, listing.settings().spec())) {
            Map<String, Long> mayHaveBoxesNs = new HashMap<>();
            for (int warm = 0; warm < titles.size(); ) {
                int title = titles.get(warm);
                Map<Server, TitleReport[]> answers = schedulers.preheat(title);
                List<TitleReport> reports =
                        answers.values().stream().flatMap(Arrays::stream).toList();
                boolean isAllKept = true;
                for (Region region : listing.topology().regions()) {
                    Long lastNs = mayHaveBoxesNs.get(region.name());
                    if (hasNoBoxes(region, answers)) {
                        isAllKept &= lastNs == null || System.nanoTime() - lastNs > REJOINING.toNanos();
                    } else {
                        mayHaveBoxesNs.put(region.name(), System.nanoTime());
                    }
                    isAllKept &= isAllKept(region, listing.catalog(), title, answers);
                }
                List<TitleReport> shards =
                        reports.stream().filter(shard -> shard.boxes() > 0).toList();
                if (!shards.isEmpty() && isAllKept && shards.stream().allMatch(Preheat::isWarm)) {
                    warm++;
                    continue;
                }
                String state = reports.isEmpty()
                        ? "no scheduler answers"
                        : shards.isEmpty()
                                ? "no box is lending its slots yet"
                                : isAllKept
                                        ? "boxes hold " + percentHeld(shards) + "% of it"
                                        : "part of it belongs to shards that have no box, or do not answer";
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

    /** Two shards keep each shelf, and one of them must have boxes. A region is left out if all its shards say that they have none. */
    static boolean isAllKept(Region region, Catalog catalog, int title, Map<Server, TitleReport[]> answers) {
        List<Integer> withBoxes = new ArrayList<>();
        answers.forEach((scheduler, shards) -> {
            // Places cannot be told from an answer that leaves a shard out.
            boolean counts = scheduler.region().equals(region.name())
                    && shards.length * region.schedulers() == region.shards().size();
            for (int local = 0; counts && local < shards.length; local++) {
                if (shards[local].boxes() > 0) {
                    withBoxes.add(local * region.schedulers() + scheduler.index());
                }
            }
        });
        return hasNoBoxes(region, answers)
                || IntStream.range(Shelf.firstOf(title), Shelf.firstOf(title) + Shelf.STRIPES)
                        .filter(shelf -> (Shelf.cells(shelf, catalog) & Shelf.titleCells(title)) != 0)
                        .allMatch(shelf -> withBoxes.stream().anyMatch(place -> region.keeps(shelf, place)));
    }

    private static boolean hasNoBoxes(Region region, Map<Server, TitleReport[]> answers) {
        return answers.entrySet().stream()
                        .filter(answer -> answer.getKey().region().equals(region.name()))
                        .flatMap(answer -> Arrays.stream(answer.getValue()))
                        .filter(shard -> shard.boxes() == 0)
                        .count()
                >= region.shards().size();
    }

    private static int percentHeld(List<TitleReport> shards) {
        int shelves = shards.stream().mapToInt(TitleReport::shelves).sum();
        return 100 * shards.stream().mapToInt(TitleReport::heldShelves).sum() / Math.max(1, shelves);
    }

    private static boolean isWarm(TitleReport shard) {
        return shard.published() && shard.leastCopies() >= Math.min(COPIES, shard.boxes());
    }
}
