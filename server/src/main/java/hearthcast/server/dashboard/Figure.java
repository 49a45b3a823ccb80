package hearthcast.server.dashboard;

import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.directory.Played;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How one metric of many processes becomes one number.
 *
 * @param labels those that split it into {@code metric.value.value} figures
 * @param prefix tells apart two figures of one metric
 */
record Figure(String metric, Kind kind, List<String> labels, String prefix) {
    enum Kind {
        /** The sum of counters' rates a second. */
        RATE,
        /** The same over a longer time, for what players do in bursts. */
        SLOW_RATE,
        /** A rate that is shown against the cap, and so leaves out the time before that was last lowered. */
        CAPPED_RATE,
        /** The sum of counters, with what they had reached in processes that have since stopped. */
        TOTAL,
        SUM,
        MAX,
        MIN;

        boolean isRate() {
            return this == RATE || this == SLOW_RATE || this == CAPPED_RATE;
        }
    }

    static final List<Figure> OF_SERVERS = List.of(
            rate("scheduler_asks_first"),
            new Figure(Played.BYTES, Kind.SLOW_RATE, "source"),
            new Figure(Played.BYTES, Kind.TOTAL, "source").as("total_"),
            new Figure(Played.BYTES + Played.UNCONFIRMED, Kind.TOTAL, "source").as("total_"),
            new Figure(Played.HANDOVERS, Kind.TOTAL).as("total_"),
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
            max("scheduler_uploads_resuming"),
            max("scheduler_boxes_overdue"),
            sum("scheduler_slots"),
            sum("scheduler_leased_slots"),
            max("scheduler_shortage"),
            new Figure("origin_egress_bytes", Kind.CAPPED_RATE),
            new Figure("origin_egress_bytes", Kind.TOTAL).as("total_"),
            new Figure("origin_frozen_channels", Kind.MIN),
            rate("origin_rescues_refused"),
            sum("origin_cap_bytes_per_second"),
            sum("origin_placement_bytes_per_second"),
            new Figure("reserved_egress_bytes", Kind.CAPPED_RATE),
            new Figure("reserved_egress_bytes", Kind.TOTAL).as("total_"),
            new Figure("directory_egress_bytes", Kind.CAPPED_RATE),
            new Figure("directory_egress_bytes", Kind.TOTAL).as("total_"),
            rate("ledger_receipts_credited"),
            rate("ledger_settled"),
            rate("ledger_settle_seconds"),
            max("ledger_lag_seconds"));

    static final List<Figure> OF_HOMES = List.of(
            sum("home_info"),
            sum("directory_version").as("total_"),
            sum("viewer_requests_open"),
            new Figure("home_sources_connected", Kind.SUM).as("total_"),
            new Figure("home_sources_unreachable", Kind.SUM).as("total_"),
            new Figure("viewer_requests", Kind.SLOW_RATE),
            rate("viewer_requests").as("now_"),
            rate("viewer_refusals").as("now_"),
            new Figure("gateway_unavailable", Kind.SLOW_RATE),
            new Figure("gateway_revoked", Kind.SLOW_RATE),
            new Figure("gateway_cut_off", Kind.SLOW_RATE),
            new Figure("gateway_left_out", Kind.SLOW_RATE),
            new Figure("viewer_bytes", Kind.SLOW_RATE, "source"),
            new Figure("viewer_refusals", Kind.SLOW_RATE, "reason"),
            new Figure("viewer_segments", Kind.SLOW_RATE, "kbps"),
            new Figure("home_downgraded", Kind.SLOW_RATE),
            new Figure("gateway_steered_down", Kind.SLOW_RATE),
            new Figure("viewer_decision_seconds", Kind.MAX, "percentile"));

    Figure(String metric, Kind kind, String... labels) {
        this(metric, kind, List.of(labels), "");
    }

    String key(Sample sample) {
        return labels.stream()
                .map(label -> "." + sample.labels().get(label))
                .collect(Collectors.joining("", prefix + metric, ""));
    }

    double combine(double one, double other) {
        return switch (kind) {
            case MAX -> Math.max(one, other);
            case MIN -> Math.min(one, other);
            default -> one + other;
        };
    }

    private Figure as(String otherPrefix) {
        return new Figure(metric, kind, labels, otherPrefix);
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
