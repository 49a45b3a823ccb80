package hearthcast.dashboard;

import hearthcast.admin.ServerStatus.Sample;
import java.util.List;

/**
 * How one metric of many processes becomes one number.
 *
 * @param label the metric's label that splits it into {@code metric.value} figures, or empty
 */
record Figure(String metric, Kind kind, String label) {
    enum Kind {
        /** The sum of counters' rates a second. */
        RATE,
        SUM,
        MAX
    }

    static final List<Figure> OF_SERVERS = List.of(
            rate("scheduler_asks_first"),
            rate("scheduler_leases"),
            rate("scheduler_leases_central"),
            rate("scheduler_answers_lowered"),
            rate("scheduler_asks_unmet_last_resort"),
            rate("scheduler_asks_over_limit"),
            sum("scheduler_boxes"),
            max("scheduler_uploads_off"),
            sum("scheduler_slots"),
            sum("scheduler_leased_slots"),
            max("scheduler_shortage"),
            rate("origin_egress_bytes"),
            sum("origin_cap_bytes_per_second"),
            rate("ledger_receipts_credited"),
            rate("ledger_settled"),
            rate("ledger_settle_seconds"),
            max("ledger_lag_seconds"));

    static final List<Figure> OF_HOMES = List.of(
            sum("home_info"),
            rate("home_requests"),
            new Figure("viewer_bytes", Kind.RATE, "source"),
            new Figure("viewer_refusals", Kind.RATE, "reason"),
            new Figure("viewer_segments", Kind.RATE, "kbps"),
            new Figure("viewer_decision_seconds", Kind.MAX, "percentile"));

    String key(Sample sample) {
        return label.isEmpty() ? metric : metric + "." + sample.labels().get(label);
    }

    double combine(double one, double other) {
        return kind == Kind.MAX ? Math.max(one, other) : one + other;
    }

    private static Figure rate(String metric) {
        return new Figure(metric, Kind.RATE, "");
    }

    private static Figure sum(String metric) {
        return new Figure(metric, Kind.SUM, "");
    }

    private static Figure max(String metric) {
        return new Figure(metric, Kind.MAX, "");
    }
}
