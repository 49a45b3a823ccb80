package hearthcast.lab.search;

import hearthcast.lab.scenario.Scenario.Library;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Draws a scenario file from a seed, over everything that a scenario can vary. Audiences, caches and caps are drawn
 * relative to the fleet and the ladder, so that most worlds can be served and few are easy.
 */
public final class WorldGenerator {
    private static final int STORM_S = 100;
    private static final int LEAST_KBPS = 150;

    private final SplittableRandom random;
    private final TomlMapper toml = new TomlMapper();
    private final ObjectNode root = toml.createObjectNode();
    private final List<Integer> ladder = new ArrayList<>();
    private final int segmentS;
    private final boolean warm;
    private final int warmupS;
    private final int boxes;
    private int viewers;
    private int joins;
    private int channels;
    private int titles;

    private WorldGenerator(long seed, int mostBoxes) {
        random = new SplittableRandom(seed).split();
        segmentS = oneOf(1, 2, 2, 3, 4, 4, 4, 6, 8);
        warm = random.nextInt(8) > 0;
        warmupS = warm ? 30 : 120;
        boxes = (int) between(mostBoxes / 3.0, mostBoxes);
        double kbps = oneOf(1500, 2500, 4000, 4000, 6000, 8000, 12_000);
        for (int left = oneOf(1, 2, 3, 4, 4, 5, 6, 8); left > 0 && kbps >= LEAST_KBPS; left--) {
            ladder.add((int) kbps);
            kbps /= random.nextDouble(1.5, 2.7);
        }
        root.put("name", "world-" + seed)
                .put("seed", seed)
                .put("warmup_s", warmupS)
                .put("duration_s", warmupS + STORM_S);
    }

    public static String draw(long seed, int mostBoxes) {
        return new WorldGenerator(seed, mostBoxes).draw();
    }

    private String draw() {
        double fleetKbps = addClasses();
        viewers = Math.clamp((long) (between(0.1, 1.2) * fleetKbps / ladder.getFirst()), 10, boxes);
        addViewers();
        addNetwork();
        addRegions();
        addCatalog();
        root.withArray("event");
        for (int left = oneOf(0, 1, 1, 2, 2, 3); left > 0; left--) {
            addStorm();
        }
        limitSchedulers();
        sizeCachesAndCap();
        if (random.nextInt(4) == 0) {
            root.withObject("network").put("jitter_ms", oneOf(3, 10, 30));
        }
        StringBuilder text = new StringBuilder();
        write(root, "", text);
        return text.toString();
    }

    /** Returns the fleet's advertised uplink. */
    private double addClasses() {
        double[] weights = random.doubles(random.nextInt(1, 5), 0.1, 1).toArray();
        double total = Arrays.stream(weights).sum();
        double kbps = 0;
        for (int type = 0; type < weights.length; type++) {
            double share = weights[type] / total;
            boolean bad = share < 0.3 && random.nextBoolean();
            int mbps = oneOf(2, 4, 6, 10, 16, 20, 20, 50);
            kbps += share * boxes * mbps * 1_000;
            ObjectNode table = root.withArray("box_class")
                    .addObject()
                    .put("name", "class-" + type)
                    .put("share", Math.round(share * 1e4) / 1e4);
            table.put("uplink_mbps", mbps).put("slots", random.nextInt(1, mbps < 10 ? 3 : 5));
            table.put("mean_online_s", (int) (bad ? between(600, 5_000) : between(10_000, 200_000)));
            table.put("online_shape", shareOf(0.5, 0.6, 1.0)).put("mean_offline_s", (int) between(100, 1_500));
            table.put("real_uplink_share", bad ? shareOf(0.25, 0.5, 1.0) : shareOf(0.8, 1.0, 1.0));
            table.put("stall_rate", bad ? shareOf(0.02, 0.1) : shareOf(0.0, 0.002));
            table.put("truncate_rate", bad ? shareOf(0.0, 0.05) : 0)
                    .put("corrupt_rate", bad ? shareOf(0.0, 0.0, 0.25) : 0);
            table.put("replay_rate", bad ? shareOf(0.0, 0.2) : 0);
            table.put("busy_share", shareOf(0.0, 0.05, 0.05, 0.2)).put("mean_busy_s", oneOf(5, 40));
        }
        return kbps;
    }

    private void addViewers() {
        ObjectNode table = root.putObject("viewers");
        table.put("deadline_ms", (int) Math.max(2_000, segmentS * oneOf(750, 1_000, 1_000, 1_500, 2_000)));
        table.put("mean_watch_s", (int) between(60, 3_000)).put("player", wordOf("hls", "hls", "library"));
        table.put("read_ahead_s", oneOf(0, 0, 8, 16, 24, 24, 60));
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            table.withArray("downlink_mbps").add(oneOf(4, 8, 16, 30, 50, 50, 100, 300));
        }
    }

    private void addNetwork() {
        ObjectNode table = root.putObject("network");
        table.put("peer_rtt_ms", (int) between(6, 120)).put("scheduler_rtt_ms", (int) between(4, 60));
        table.put("cross_region_rtt_ms", (int) between(10, 120))
                .put("loss", shareOf(0.0, 0.001, 0.003, 0.003, 0.01, 0.03));
        if (random.nextBoolean()) {
            table.put("cross_region_mbps", (int) (shareOf(0.0, 0.05, 0.3) * viewers * ladder.getFirst() / 1_000));
        }
        table.put("unreachable_share", shareOf(0.0, 0.0, 0.0, 0.1, 0.3, 0.5))
                .put("clock_drift_ppm", oneOf(0, 100, 1_000));
        if (random.nextInt(4) > 0) {
            table.put("ipv6_share", shareOf(0.0, 0.4, 0.4, 0.8));
            ObjectNode nat = table.putObject("nat");
            nat.put("cone", shareOf(0.0, 0.1)).put("restricted", shareOf(0.0, 0.1));
            nat.put("port_restricted", shareOf(0.3, 0.45, 0.5)).put("symmetric", shareOf(0.0, 0.1, 0.2, 0.3));
            nat.put("timeout_s", oneOf(30, 30, 60, 120)).put("mean_rebind_s", oneOf(1_000, 20_000, 20_000));
        }
    }

    private void addRegions() {
        double[] weights = random.doubles(oneOf(1, 1, 2, 2, 3), 0.4, 1).toArray();
        double total = Arrays.stream(weights).sum();
        for (int region = 0; region < weights.length; region++) {
            double share = weights[region] / total;
            root.withArray("region")
                    .addObject()
                    .put("name", "region-" + region)
                    .put("boxes", (int) (share * boxes))
                    .put("viewers", (int) (share * viewers * random.nextDouble(0.8, 1.2)))
                    .put("schedulers", random.nextInt(1, 5));
        }
    }

    private void addCatalog() {
        titles = (int) (warm ? between(5, 600) : between(1, 8));
        ObjectNode table = root.putObject("catalog").put("titles", titles).put("segment_s", segmentS);
        table.put("segments_per_title", (int) (warm ? between(300, 7_200) : between(120, 900)) / segmentS);
        ladder.forEach(table.putArray("ladder_kbps")::add);
        table.put("zipf", shareOf(0.5, 0.9, 0.9, 1.3)).put("popularity_drift", shareOf(0.0, 0.1, 0.1, 0.4));
        table.put("cache", warm ? "warm" : "cold");
        table.put("new_titles", titles > 2 * Library.ESTABLISHED_RANKS ? oneOf(0, 1, 4) : 0);
    }

    private void addStorm() {
        JsonNode region =
                root.get("region").get(random.nextInt(root.get("region").size()));
        String name = region.get("name").asString();
        int forS = (int) between(2, 60);
        switch (random.nextInt(10)) {
            case 0, 1 ->
                event("boxes_offline")
                        .put("region", name)
                        .put("share", shareOf(0.1, 0.3, 0.6, 0.9))
                        .put("over_s", oneOf(0, 2, 30))
                        .put("back_after_s", forS + 10)
                        .put("habit", shareOf(0.0, 0.8));
            case 2 ->
                event("boxes_slow")
                        .put("region", name)
                        .put("share", shareOf(0.3, 1.0))
                        .put("uplink_share", shareOf(0.1, 0.25, 0.5))
                        .put("for_s", forS);
            case 3 ->
                event("boxes_paused")
                        .put("region", name)
                        .put("share", shareOf(0.1, 0.5))
                        .put("for_s", forS);
            case 4, 5 -> addChannels();
            case 6 -> crowd("title_surge", 1).put("rank", (int) between(1, titles + 1));
            default -> addServerFault(region, forS);
        }
    }

    private void addChannels() {
        int count = oneOf(1, 1, 2, 6);
        int behindS = Math.max(2, segmentS * oneOf(1, 2, 3, 5));
        channels += count;
        for (int left = count; left > 0; left--) {
            ObjectNode show = crowd("live_event", count).put("for_s", STORM_S).put("behind_live_s", behindS);
            if (random.nextBoolean()) {
                show.put("announced_s", 20);
            }
        }
    }

    private ObjectNode crowd(String kind, int sharedAmong) {
        int count = (int) Math.ceil(between(0.05, 0.6) * viewers / sharedAmong);
        joins += count;
        return event(kind).put("joins", count).put("over_s", oneOf(5, 20, 60));
    }

    private void addServerFault(JsonNode region, int forS) {
        String kind = wordOf("kill", "kill", "pause", "partition");
        String role = wordOf("scheduler", "scheduler", "scheduler", "scheduler", "origin", "ledger", "control");
        ObjectNode fault = event(kind)
                .put("role", role)
                .put(kind.equals("kill") ? "back_after_s" : "for_s", Math.ceilDiv(forS, 2));
        if (role.equals("scheduler")) {
            fault.set("region", region.get("name"));
        }
        if (role.equals("scheduler") && random.nextInt(4) > 0) {
            fault.put("index", random.nextInt(region.get("schedulers").asInt()));
        } else {
            fault.put("index", "all");
        }
        if (kind.equals("partition")) {
            fault.putArray("from").add(wordOf("boxes", "viewers", "servers"));
        }
    }

    private ObjectNode event(String kind) {
        return root.withArray("event")
                .addObject()
                .put("at_s", warmupS + random.nextInt(STORM_S / 2))
                .put("kind", kind);
    }

    /** An operator would provide for the peak, and for the boxes' own traffic. */
    private void limitSchedulers() {
        double perRequest = oneOf(0, 8, 10, 20);
        for (ObjectNode region :
                root.get("region").valueStream().map(ObjectNode.class::cast).toList()) {
            double requestsPerS = region.get("viewers").asDouble() * (viewers + joins) / viewers / segmentS;
            double perS = perRequest * requestsPerS + region.get("boxes").asDouble();
            if (perRequest > 0) {
                region.put("scheduler_datagrams_per_s", (int)
                        Math.max(300, perS / region.get("schedulers").asInt()));
            }
        }
    }

    /** The fleet holds the catalogue from 4 to 200 times, and the cap is from 1% to a tenth of demand, or what seeding needs. */
    private void sizeCachesAndCap() {
        double ladderMbps = ladder.stream().mapToInt(Integer::intValue).sum() / 1e3;
        double catalogS = root.at("/catalog/segments_per_title").asDouble() * segmentS * titles;
        double meanGb = between(4, 200) * root.get("region").size() * catalogS * ladderMbps / 8e3 / boxes;
        root.get("box_class")
                .valueStream()
                .map(ObjectNode.class::cast)
                .forEach(type -> type.put("cache_gb", Math.ceil(Math.max(0.25, meanGb * between(0.5, 2)) * 100) / 100));
        double demandMbps = (viewers + joins) * ladder.getFirst() / 1e3;
        double seedingMbps = warm ? 0 : catalogS * ladder.getLast() / 1e3 / between(20, 100);
        double mbps = Math.max(
                between(0.01, 0.1) * demandMbps, Math.max(seedingMbps, (1 + channels) * ladderMbps * between(1.5, 4)));
        root.putObject("central").put("cap_mbps", (int) Math.ceil(mbps));
    }

    /** In tables, as a person would write it. The library writes each value. */
    private void write(JsonNode table, String path, StringBuilder text) {
        ObjectNode values = toml.createObjectNode();
        table.properties().stream()
                .filter(entry -> !isTable(entry.getValue()))
                .forEach(entry -> values.set(entry.getKey(), entry.getValue()));
        text.append(toml.writeValueAsString(values));
        table.forEachEntry((key, value) -> {
            if (value.isObject()) {
                write(value, path + key + ".", text.append("\n[" + path + key + "]\n"));
            } else if (isTable(value)) {
                value.forEach(item -> write(item, "", text.append("\n[[" + key + "]]\n")));
            }
        });
    }

    private static boolean isTable(JsonNode value) {
        return value.isObject() || (value.isArray() && value.valueStream().allMatch(JsonNode::isObject));
    }

    /** Evenly on a logarithmic scale. */
    private double between(double least, double most) {
        return least * StrictMath.pow(most / least, random.nextDouble());
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private double shareOf(double... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String wordOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
