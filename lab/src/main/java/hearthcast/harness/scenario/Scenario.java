package hearthcast.harness.scenario;

import java.nio.file.Path;
import java.util.List;

/** A checked scenario file. */
public record Scenario(
        String name,
        long seed,
        long durationUs,
        long warmupUs,
        long capBytesPerS,
        Library catalog,
        Audience viewers,
        Network network,
        List<Area> regions,
        List<BoxClass> classes,
        List<Event> events) {
    /** How many replicas the ledger and control each have. */
    public static final int REPLICAS = 3;

    /** How long receipts may drain after {@link #durationUs}. */
    public static final long DRAIN_US = 120_000_000;

    public Scenario {
        regions = List.copyOf(regions);
        classes = List.copyOf(classes);
        events = List.copyOf(events);
    }

    /** Reads a file, or throws {@link hearthcast.BadInput} naming the key at fault. */
    public static Scenario read(Path file) {
        return ScenarioReader.read(file);
    }

    /** The same for text; {@code source} names it in messages. */
    public static Scenario parse(String toml, String source) {
        return ScenarioReader.parse(toml, source);
    }

    public Scenario withSeed(long other) {
        return new Scenario(
                name, other, durationUs, warmupUs, capBytesPerS, catalog, viewers, network, regions, classes, events);
    }

    /**
     * The {@code [catalog]} table.
     *
     * @param ladderKbps top rung first; a rung's place is its track number
     */
    public record Library(
            int titles,
            int segmentsPerTitle,
            int segmentUs,
            List<Integer> ladderKbps,
            double zipf,
            double popularityDrift,
            boolean warm) {
        public int segmentBytes(int track) {
            return Math.toIntExact((long) ladderKbps.get(track) * segmentUs / 8_000);
        }
    }

    /** The {@code [viewers]} table. */
    public record Audience(int deadlineUs, long meanWatchUs, long downlinkBytesPerS) {}

    /**
     * The {@code [network]} table.
     *
     * @param crossRegionBytesPerS {@link Long#MAX_VALUE} if unlimited
     */
    public record Network(
            int peerRttUs,
            int schedulerRttUs,
            int crossRegionRttUs,
            long crossRegionBytesPerS,
            double loss,
            double unreachableShare,
            double clockDriftPpm) {}

    /** One {@code [[region]]}. */
    public record Area(String name, int boxes, int viewers, int schedulers) {}

    /** One {@code [[box_class]]}. */
    public record BoxClass(
            String name,
            double share,
            long uplinkBytesPerS,
            int slots,
            long cacheBytes,
            double meanOnlineS,
            double onlineShape,
            double meanOfflineS,
            double realUplinkShare,
            double stallRate,
            double truncateRate,
            double corruptRate,
            double replayRate) {}
}
