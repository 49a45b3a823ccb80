package hearthcast.lab.scenario;

/** Small scenarios for tests. */
public final class Scenarios {
    /** Two regions of sound boxes. Tests append events, or replace a line. */
    public static final String SMALL = """
            name = "small"
            seed = 3
            warmup_s = 4
            duration_s = 40

            [central]
            cap_mbps = 40

            [catalog]
            titles = 20
            segments_per_title = 150
            segment_s = 4
            ladder_kbps = [4000, 1000]
            zipf = 1
            cache = "warm"

            [viewers]
            deadline_ms = 4000
            mean_watch_s = 600

            [network]
            peer_rtt_ms = 20
            scheduler_rtt_ms = 8
            cross_region_rtt_ms = 40

            [[region]]
            name = "east"
            boxes = 200
            viewers = 60
            schedulers = 3

            [[region]]
            name = "west"
            boxes = 100
            viewers = 20
            schedulers = 2

            [[box_class]]
            name = "fast"
            share = 0.75
            uplink_mbps = 16
            slots = 2
            cache_gb = 4
            mean_online_s = 900000000
            mean_offline_s = 1

            [[box_class]]
            name = "slow"
            share = 0.25
            uplink_mbps = 8
            slots = 1
            cache_gb = 2
            mean_online_s = 800000000
            mean_offline_s = 2
            """;

    private Scenarios() {}

    /** The small scenario with each text replaced by the one after it. */
    public static String edited(String... pairs) {
        String toml = SMALL;
        for (int at = 0; at < pairs.length; at += 2) {
            if (!toml.contains(pairs[at])) {
                throw new IllegalArgumentException("the small scenario has no " + pairs[at]);
            }
            toml = toml.replace(pairs[at], pairs[at + 1]);
        }
        return toml;
    }

    /** Each event is its keys with semicolons between them. */
    public static Scenario parse(String toml, String... events) {
        StringBuilder text = new StringBuilder(toml);
        for (String event : events) {
            text.append("\n[[event]]\n").append(event.replace(';', '\n')).append('\n');
        }
        return Scenario.parse(text.toString(), "test.toml");
    }
}
