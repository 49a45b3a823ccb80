package hearthcast.dashboard;

import hearthcast.admin.ServerStatus.Sample;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How one metric of many processes becomes one number.
 *
 * @param labels those that split it into {@code metric.value.value} figures
 */
record Figure(String metric, Kind kind, List<String> labels) {
    enum Kind {
        /** The sum of counters' rates a second. */
        RATE,
        SUM,
        MAX
    }

    static final List<Figure> OF_SERVERS = List.of(
            rate("scheduler_asks_first"),
            rate("scheduler_answers_lowered"),
            rate("scheduler_asks_unmet_last_resort"),
            rate("scheduler_asks_over_limit"),
            sum("scheduler_boxes"),
            sum("scheduler_boxes_reachable"),
            new Figure("scheduler_router_boxes", Kind.SUM, "router"),
            new Figure("scheduler_recent_connections", Kind.SUM, "outcome", "router"),
            sum("scheduler_recent_asks_first"),
            sum("scheduler_recent_segments_granted"),
            sum("scheduler_homes_other_version"),
            max("scheduler_uploads_off"),
            sum("scheduler_slots"),
            sum("scheduler_leased_slots"),
            max("scheduler_shortage"),
            rate("origin_egress_bytes"),
            rate("origin_rescues_refused"),
            sum("origin_cap_bytes_per_second"),
            rate("ledger_receipts_credited"),
            rate("ledger_settled"),
            rate("ledger_settle_seconds"),
            max("ledger_lag_seconds"));

    static final List<Figure> OF_HOMES = List.of(
            sum("home_info"),
            rate("home_requests"),
            rate("home_downgraded"),
            rate("gateway_steered_down"),
            new Figure("viewer_bytes", Kind.RATE, "source"),
            new Figure("viewer_refusals", Kind.RATE, "reason"),
            new Figure("viewer_segments", Kind.RATE, "kbps"),
            new Figure("viewer_decision_seconds", Kind.MAX, "percentile"));

    Figure(String metric, Kind kind, String... labels) {
        this(metric, kind, List.of(labels));
    }

    String key(Sample sample) {
        return labels.stream()
                .map(label -> "." + sample.labels().get(label))
                .collect(Collectors.joining("", metric, ""));
    }

    double combine(double one, double other) {
        return kind == Kind.MAX ? Math.max(one, other) : one + other;
    }

    private static Figure rate(String metric) {
        return new Figure(metric, Kind.RATE);
    }

    private static Figure sum(String metric) {
        return new Figure(metric, Kind.SUM);
    }

    private static Figure max(String metric) {
        return new Figure(metric, Kind.MAX);
    }
}
