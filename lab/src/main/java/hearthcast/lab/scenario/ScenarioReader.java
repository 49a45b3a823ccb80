package hearthcast.lab.scenario;

import hearthcast.client.index.TrackLayout;
import hearthcast.common.toml.Table;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.lab.scenario.Scenario.Area;
import hearthcast.lab.scenario.Scenario.Audience;
import hearthcast.lab.scenario.Scenario.BoxClass;
import hearthcast.lab.scenario.Scenario.Library;
import hearthcast.lab.scenario.Scenario.Network;
import hearthcast.lab.scenario.Scenario.OriginLink;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Turns TOML into a {@link Scenario}. */
final class ScenarioReader {
    static final int MOST_HOMES = 500_000_000;

    private static final int MOST_REGIONS = 256;
    private static final int MOST_ORIGINS = 32;
    private static final int MOST_SCHEDULERS = 256;
    private static final int MOST_SEGMENT_BYTES = 1 << 30;
    private static final double LONGEST_RUN_S = 7 * 86_400;
    private static final double LONGEST_READ_AHEAD_S = 1_800;
    private static final String ROUTER_KINDS = "cone restricted port_restricted symmetric";
    private static final double LEAST_MBPS = 0.001;
    private static final double SHARE_TOLERANCE = 1e-3;

    private ScenarioReader() {}

    static Scenario read(Path file) {
        return parse(Table.load(file), file.toString());
    }

    static Scenario parse(String toml, String source) {
        Table root = Table.parse(toml, source)
                .allowing("name seed duration_s warmup_s central catalog viewers network region box_class event");
        String name = root.text("name");
        long durationUs = root.seconds("duration_s", 0.001, LONGEST_RUN_S);
        long warmupUs = root.seconds("warmup_s");
        if (warmupUs >= durationUs) {
            throw root.mustBe("warmup_s", "less than duration_s");
        }
        Library library = library(root.table("catalog"));
        List<Area> regions = regions(root);
        List<BoxClass> classes = classes(root);
        Table central = root.table("central").allowing("cap_mbps origins write_ms packets_per_s queue_ms");
        int origins = central.has("origins") ? central.whole("origins", 1, MOST_ORIGINS) : 1;
        EventReader eventReader = new EventReader(library, regions, classes, origins);
        List<Event> events =
                root.tables("event").stream().map(eventReader::read).toList();
        long homes = regions.stream()
                        .mapToLong(area -> (long) area.boxes() + area.viewers())
                        .sum()
                + events.stream()
                        .mapToLong(event -> event instanceof Event.Crowd crowd ? crowd.joins() : 0)
                        .sum();
        if (homes > MOST_HOMES) {
            throw root.problem("region", "boxes, viewers and joins come to " + homes + ", over " + MOST_HOMES);
        }
        return new Scenario(
                name,
                root.whole("seed"),
                durationUs,
                warmupUs,
                central.mbps("cap_mbps", 0),
                origins,
                delayUs(central, "write_ms"),
                originLink(central),
                library,
                audience(root.table("viewers")),
                network(root.table("network")),
                regions,
                classes,
                events);
    }

    private static OriginLink originLink(Table central) {
        return new OriginLink(
                central.has("packets_per_s") ? central.number("packets_per_s", 1, 1e9) : OriginLink.USUAL.packetsPerS(),
                central.has("queue_ms") ? delayUs(central, "queue_ms") : OriginLink.USUAL.queueUs());
    }

    private static Library library(Table table) {
        table.allowing("titles segments_per_title segment_s ladder_kbps zipf popularity_drift cache new_titles");
        int segmentUs = (int) table.seconds("segment_s", 0.01, 600);
        List<Integer> ladder = table.wholes("ladder_kbps", 1, 1_000_000);
        for (int rung = 1; rung < ladder.size(); rung++) {
            if (ladder.get(rung) >= ladder.get(rung - 1)) {
                throw table.mustBe("ladder_kbps", "in falling order, top rung first");
            }
        }
        if (ladder.size() > TrackLayout.MAX_MEDIA_TRACKS) {
            throw table.problem("ladder_kbps", "has more than " + TrackLayout.MAX_MEDIA_TRACKS + " rungs");
        }
        if ((long) ladder.getFirst() * segmentUs / 8_000 > MOST_SEGMENT_BYTES) {
            throw table.problem("ladder_kbps", "and segment_s make a segment of over 1 GiB");
        }
        int titles = table.whole("titles", 1, SegmentKey.MAX_TITLES / 2);
        int newTitles = table.has("new_titles") ? table.whole("new_titles", 0, titles) : 0;
        if (newTitles > Math.max(0, titles - Library.ESTABLISHED_RANKS)) {
            throw table.mustBe(
                    "new_titles", "at most the number of titles outside the top " + Library.ESTABLISHED_RANKS);
        }
        return new Library(
                titles,
                table.whole("segments_per_title", 1, 10_000_000),
                segmentUs,
                ladder,
                table.number("zipf", 0, 100),
                table.shareOrZero("popularity_drift"),
                table.choice("cache", List.of("warm", "cold")) == 0,
                newTitles);
    }

    private static Audience audience(Table table) {
        table.allowing("deadline_ms mean_watch_s downlink_mbps read_ahead_s player");
        return new Audience(
                (int) Math.round(table.number("deadline_ms", 1, 600_000) * 1e3),
                table.seconds("mean_watch_s", 0.001, 1e9),
                table.has("downlink_mbps") ? table.mbpsList("downlink_mbps", LEAST_MBPS) : List.of(50 * 125_000L),
                table.has("read_ahead_s") ? (int) table.seconds("read_ahead_s", 0, LONGEST_READ_AHEAD_S) : 0,
                table.has("player") ? table.choice("player", Scenario.Player.class) : Scenario.Player.LIBRARY);
    }

    private static Network network(Table table) {
        table.allowing("peer_rtt_ms scheduler_rtt_ms cross_region_rtt_ms cross_region_mbps loss unreachable_share"
                + " goodput jitter_ms clock_drift_ppm nat ipv6_share isp_shares isp_never_lends isp_never_crosses");
        return new Network(
                delayUs(table, "peer_rtt_ms"),
                delayUs(table, "scheduler_rtt_ms"),
                delayUs(table, "cross_region_rtt_ms"),
                delayUs(table, "jitter_ms"),
                table.has("cross_region_mbps") ? table.mbps("cross_region_mbps", 0) : Long.MAX_VALUE,
                table.shareOrZero("loss"),
                table.number("goodput", 0.02, 1, 0),
                table.shareOrZero("unreachable_share"),
                table.number("clock_drift_ppm", 0, 500_000, 0),
                routers(table),
                isps(table));
    }

    private static Scenario.Isps isps(Table network) {
        if (Stream.of("isp_shares", "isp_never_lends", "isp_never_crosses").noneMatch(network::has)) {
            return Scenario.Isps.NONE;
        }
        List<Double> shares = network.shares("isp_shares");
        double total = shares.stream().mapToDouble(Double::doubleValue).sum();
        if (Math.abs(total - 1) > SHARE_TOLERANCE + 1e-9) {
            throw network.problem("isp_shares", "add up to " + (float) total + ", not 1");
        }
        Function<String, List<Integer>> marked =
                key -> network.has(key) ? network.wholes(key, 0, shares.size() - 1) : List.of();
        return new Scenario.Isps(shares, marked.apply("isp_never_lends"), marked.apply("isp_never_crosses"));
    }

    private static Scenario.Routers routers(Table network) {
        Table nat = network.table("nat").allowing(ROUTER_KINDS + " timeout_s mean_rebind_s");
        List<Double> shares =
                Stream.of(ROUTER_KINDS.split(" ")).map(nat::shareOrZero).toList();
        double total = shares.stream().mapToDouble(Double::doubleValue).sum();
        if (total > 1 + 1e-9) {
            throw network.problem("nat", "shares add up to " + (float) total + ", over 1");
        }
        return new Scenario.Routers(
                shares,
                nat.has("timeout_s") ? nat.seconds("timeout_s", 0.1, 1e6) : Scenario.Routers.NONE.timeoutUs(),
                nat.has("mean_rebind_s") ? nat.seconds("mean_rebind_s", 0.1, 1e11) : Event.NEVER,
                network.shareOrZero("ipv6_share"));
    }

    static int delayUs(Table table, String key) {
        return (int) Math.round(table.number(key, 0, 60_000, 0) * 1e3);
    }

    private static List<Area> regions(Table root) {
        List<Area> regions = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (Table table : root.tables("region")) {
            table.allowing("name boxes viewers schedulers scheduler_datagrams_per_s");
            regions.add(new Area(
                    uniqueName(table, names),
                    table.whole("boxes", 0, MOST_HOMES),
                    table.whole("viewers", 0, MOST_HOMES),
                    table.whole("schedulers", 1, MOST_SCHEDULERS),
                    table.number("scheduler_datagrams_per_s", 1, 1e12, Double.POSITIVE_INFINITY)));
        }
        if (regions.isEmpty() || regions.size() > MOST_REGIONS) {
            throw root.problem("region", "must appear from 1 to " + MOST_REGIONS + " times, as [[region]]");
        }
        return regions;
    }

    private static List<BoxClass> classes(Table root) {
        Set<String> names = new HashSet<>();
        List<BoxClass> classes = root.tables("box_class").stream()
                .map(table -> boxClass(table, names))
                .toList();
        if (classes.isEmpty()) {
            throw root.problem("box_class", "must appear at least once, as [[box_class]]");
        }
        double total = classes.stream().mapToDouble(BoxClass::share).sum();
        if (Math.abs(total - 1) > SHARE_TOLERANCE + 1e-9) {
            throw root.problem("box_class", "share values add up to " + (float) total + ", not 1");
        }
        return classes;
    }

    private static BoxClass boxClass(Table table, Set<String> names) {
        table.allowing("name share uplink_mbps slots cache_gb mean_online_s online_shape mean_offline_s"
                + " real_uplink_share stall_rate truncate_rate corrupt_rate replay_rate busy_share mean_busy_s");
        BoxClass read = new BoxClass(
                uniqueName(table, names),
                table.share("share"),
                table.mbps("uplink_mbps", LEAST_MBPS),
                table.whole("slots", 0, Offer.MAX_SLOTS),
                Math.round(table.number("cache_gb", 0, 1e6) * 1e9),
                table.number("mean_online_s", 1, 1e12),
                table.number("online_shape", 0.1, 100, 1),
                table.number("mean_offline_s", 0, 1e12),
                table.number("real_uplink_share", 0, 1_000, 1),
                table.shareOrZero("stall_rate"),
                table.shareOrZero("truncate_rate"),
                table.shareOrZero("corrupt_rate"),
                table.shareOrZero("replay_rate"),
                table.shareOrZero("busy_share"),
                table.number("mean_busy_s", 0, 1e9, 0));
        if (read.busyShare() > 0 && read.meanBusyS() < 0.1) {
            throw table.problem("mean_busy_s", "must be at least 0.1 where busy_share is above 0");
        }
        if (read.stallRate() + read.truncateRate() + read.corruptRate() > 1 + 1e-9) {
            throw table.problem("stall_rate", "plus truncate_rate plus corrupt_rate is over 1");
        }
        return read;
    }

    private static String uniqueName(Table table, Set<String> taken) {
        String name = table.text("name");
        if (name.chars().anyMatch(letter -> letter == ',' || Character.isISOControl(letter))) {
            throw table.mustBe("name", "free of commas and line breaks");
        }
        if (!taken.add(name)) {
            throw table.problem("name", "repeats \"" + name + "\"");
        }
        return name;
    }
}
