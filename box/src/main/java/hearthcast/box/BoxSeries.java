package hearthcast.box;

import static hearthcast.client.admin.Series.counter;

import hearthcast.box.gateway.GatewayCounter;
import hearthcast.client.admin.Series;
import hearthcast.core.viewer.Refusal;
import hearthcast.protocol.HomeCounter;

/** The names of a home's metrics, and its gateway's. */
final class BoxSeries {
    private BoxSeries() {}

    static Series of(HomeCounter counter) {
        return switch (counter) {
            case DATAGRAMS_REFUSED ->
                counter("home_datagrams_refused", "Datagrams that were not authentic, or made no sense.");
            case REQUESTS -> counter("home_requests", "Requests for a segment.");
            case PLAYED -> counter("home_played", "Requests that ended with the segment asked for.");
            case DOWNGRADED -> counter("home_downgraded", "Requests that ended with a lower rung's.");
            case REFUSED -> counter("home_refused", "Requests that were refused.");
            case ASKS -> counter("home_asks", "Asks sent to this region's shards.");
            case ASKS_OVERDUE -> counter("home_asks_overdue", "Asks that were not answered in time.");
            case ASKS_ABROAD -> counter("home_asks_abroad", "Asks sent to other regions.");
            case KNOCKS -> counter("home_knocks", "Requests to a shard for a turn at an origin.");
            case HEDGES -> counter("home_hedges", "Transfers cut short because another source took over.");
            case SOURCES_CONNECTED -> counter("home_sources_connected", "Granted boxes that answered.");
            case TIPS_PASSED -> counter("box_tips_passed", "Introductions passed on to boxes behind routers.");
            case SOURCES_UNREACHABLE -> counter("home_sources_unreachable", "Granted boxes that never answered.");
            case SOURCES_SLOW -> counter("home_sources_slow", "Transfers that lost a race.");
            case SOURCES_SILENT -> counter("home_sources_silent", "Sources that stopped answering.");
            case SOURCES_BROKEN -> counter("home_sources_broken", "Transfers that broke off.");
            case SOURCES_CORRUPT -> counter("home_sources_corrupt", "Transfers with bytes that failed verification.");
            case SOURCES_TURNED_AWAY -> counter("home_sources_turned_away", "Requests that a source turned away.");
            case TERMS -> counter("home_terms", "Times that this box joined a shard.");
            case RUNS -> counter("home_runs", "Grants that this box took up.");
            case UPLOADS -> counter("home_uploads", "Leases honoured.");
            case UPLOADS_CUT_OFF ->
                counter("home_uploads_cut_off", "Uploads that made way for a higher rank, or outlasted their leases.");
            case LEASES_FORGED -> counter("home_leases_forged", "Grants and leases with a wrong MAC.");
            case LEASES_STALE -> counter("home_leases_stale", "Grants and leases that had expired or been used.");
            case BUSY_REPLIES ->
                counter("home_busy_replies", "Requests that were told that this box is busy. That is no fault.");
            case LEASES_NOT_HELD -> counter("home_leases_not_held", "Requests for a segment that this box lacks.");
            case PROOFS_MISSING -> counter("home_proofs_missing", "Uploads that ended without the holder's proof.");
            case COPIES -> counter("home_copies", "Segments copied into the cache.");
            case COPIES_FAILED -> counter("home_copies_failed", "Copies that failed.");
            case COPIES_RELAYED -> counter("home_copies_relayed", "Parts of segments fetched to pass on.");
            case PUSHES ->
                counter("box_pushes", "Pieces of live segments that this box has called other relays to take.");
            case PARENTS_LEFT ->
                counter("box_parents_left", "Times that this relay left a parent that was silent, full or behind.");
            case SHELVES_EVICTED -> counter("home_shelves_evicted", "Shelves dropped to make room.");
        };
    }

    static Series of(GatewayCounter counter) {
        return switch (counter) {
            case PLAYLISTS -> counter("gateway_playlists", "Playlists and manifests served.");
            case FROM_PEER -> counter("gateway_from_peer", "Segments that came from boxes.");
            case FROM_CENTRAL -> counter("gateway_from_central", "Segments that came from an origin.");
            case FROM_MIXED -> counter("gateway_from_mixed", "Segments that came from both.");
            case FROM_CACHE -> counter("gateway_from_cache", "Segments that this box had.");
            case CUT_OFF -> counter("gateway_cut_off", "Requests sent to a fallback, since no scheduler answers.");
            case LEFT_OUT ->
                counter("gateway_left_out", "Requests sent to a fallback, since this home is outside the share.");
            case UNAVAILABLE -> counter("gateway_unavailable", "Answers of 503.");
            case REVOKED -> counter("gateway_revoked", "Those of them while this home was revoked.");
            case STEERED_DOWN ->
                counter("gateway_steered_down", "Segments handed over slowly, to keep a player off the upper rungs.");
            case FORBIDDEN ->
                counter("gateway_forbidden", "Requests from a web page, or for a host name, that is not listed.");
            case NOT_FOUND -> counter("gateway_not_found", "Answers of 404.");
            case BYTES_SENT -> counter("gateway_bytes_sent", "Bytes sent to players.");
        };
    }

    static String label(Refusal reason) {
        return switch (reason) {
            case UNKNOWN_TITLE -> "unknown_title";
            case NOT_PUBLISHED -> "not_published";
            case NO_SCHEDULER -> "no_scheduler";
            case NO_CAPACITY -> "no_capacity";
            case TOO_SLOW -> "too_slow";
            case UNAVAILABLE -> "unavailable";
            case OVER_LIMIT -> "over_limit";
            case REVOKED -> "revoked";
        };
    }
}
