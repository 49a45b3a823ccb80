package hearthcast.lab.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;

/** A checked scenario file. */
public record Scenario(
        String name,
        long seed,
        long durationUs,
        long warmupUs,
        long capBytesPerS,
        int origins,
        int originWriteUs,
        OriginLink originLink,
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

    /** What each origin's link carries besides content: the packets of its connections, and its datagrams. */
    public record OriginLink(double packetsPerS, int queueUs) {
        /** About what one machine's kernel handles. */
        public static final OriginLink USUAL = new OriginLink(1_000_000, 100_000);
    }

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

    /** No request's deadline is later. */
    public long lastDeadlineUs() {
        return durationUs + Math.max(viewers.deadlineUs(), hasParts() ? Event.Live.LEAD_US + catalog.segmentUs() : 0);
    }

    /** Whether any of its channels comes in parts. */
    public boolean hasParts() {
        return events.stream().anyMatch(event -> event instanceof Event.Live show && show.partUs() > 0);
    }

    public Scenario withSeed(long other) {
        return new Scenario(
                name,
                other,
                durationUs,
                warmupUs,
                capBytesPerS,
                origins,
                originWriteUs,
                originLink,
                catalog,
                viewers,
                network,
                regions,
                classes,
                events);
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
            boolean warm,
            int newTitles) {
        /** No new title is among so many of the most popular. */
        public static final int ESTABLISHED_RANKS = 100;

        public int segmentBytes(int track) {
            return Math.toIntExact((long) ladderKbps.get(track) * segmentUs / 8_000);
        }
    }

    /** The {@code [viewers]} table. */
    public record Audience(
            int deadlineUs, long meanWatchUs, List<Long> downlinksBytesPerS, int readAheadUs, Player player) {}

    public enum Player {
        /** Asks at the top rung, and may be given a lower one in mid-request. */
        LIBRARY,
        /** A player on one of the gateway's automatic streams, whose rung is chosen as each segment is handed over. */
        GATEWAY,
        /** Asks at the rung that was advised, and is played at that rung or refused. */
        HLS
    }

    /** A kind of router. */
    public enum Nat {
        CONE,
        RESTRICTED,
        PORT_RESTRICTED,
        SYMMETRIC,
        OPEN
    }

    /**
     * The {@code [network.nat]} table, and {@code ipv6_share}.
     *
     * @param shares in the order of {@link Nat}, but for open homes, which are the rest
     * @param meanRebindUs may be {@link Event#NEVER}
     */
    public record Routers(List<Double> shares, long timeoutUs, long meanRebindUs, double ipv6Share) {
        public static final Routers NONE = new Routers(List.of(0.0, 0.0, 0.0, 0.0), 30_000_000, Event.NEVER, 0);

        public boolean exist() {
            return ipv6Share > 0 || shares.stream().anyMatch(share -> share > 0);
        }
    }

    /**
     * The keys of {@code [network]} that begin with {@code isp_}.
     *
     * @param neverLend with {@code neverCross}, the places in {@code shares} of the ISPs that the operator has marked
     */
    public record Isps(List<Double> shares, List<Integer> neverLend, List<Integer> neverCross) {
        /** The operator loads no table. */
        public static final Isps NONE = new Isps(List.of(), List.of(), List.of());
    }

    /**
     * The {@code [network]} table.
     *
     * @param crossRegionBytesPerS {@link Long#MAX_VALUE} if unlimited
     * @param goodput the share of a line that transfers turn into content, or 0 if it follows from the loss
     */
    public record Network(
            int peerRttUs,
            int schedulerRttUs,
            int crossRegionRttUs,
            int jitterUs,
            long crossRegionBytesPerS,
            double loss,
            double goodput,
            double unreachableShare,
            double clockDriftPpm,
            Routers routers,
            Isps isps) {
        /** Draws the further delay of one datagram, or of one transfer's start. */
        public long drawJitterUs(RandomGenerator random) {
            return jitterUs == 0 ? 0 : (long) (-jitterUs * StrictMath.log1p(-random.nextDouble()));
        }
    }

    /**
     * One {@code [[region]]}.
     *
     * @param schedulerDatagramsPerS infinite if unlimited
     */
    public record Area(String name, int boxes, int viewers, int schedulers, double schedulerDatagramsPerS) {
        public boolean limitsDatagrams() {
            return Double.isFinite(schedulerDatagramsPerS);
        }
    }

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
            double replayRate,
            double busyShare,
            double meanBusyS) {}
}
