package hearthcast.origin.host;

import static hearthcast.client.admin.Series.counter;

import hearthcast.client.admin.Series;
import hearthcast.core.origin.OriginCounter;

/** The names of the origin core's metrics. */
final class OriginSeries {
    private OriginSeries() {}

    static Series of(OriginCounter counter) {
        return switch (counter) {
            case DATAGRAMS_REFUSED ->
                counter("origin_datagrams_refused", "Datagrams that were not authentic, or made no sense.");
            case GREETINGS_SHED -> counter("origin_greetings_shed", "Greetings left unanswered to keep the cap.");
            case UPLOADS -> counter("origin_uploads", "Leases honoured.");
            case UPLOADS_CUT_OFF ->
                counter("origin_uploads_cut_off", "Uploads that made way for a higher rank, or took too long.");
            case LEASES_FORGED -> counter("origin_leases_forged", "Leases with a wrong MAC.");
            case LEASES_STALE -> counter("origin_leases_stale", "Leases that had expired or been used.");
            case LEASES_OVER_BACKLOG ->
                counter(
                        "origin_leases_over_backlog",
                        "Leases turned away because the cap could not carry them in time.");
            case RESCUES_REFUSED ->
                counter("origin_rescues_refused", "Those of them that a viewer needed at once, on the lowest rung.");
        };
    }
}
