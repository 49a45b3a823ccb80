package hearthcast.server.scheduler;

import static hearthcast.client.admin.Series.counter;
import static hearthcast.client.admin.Series.gauge;

import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.Series;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.daemon.admin.RouterLabel;
import hearthcast.protocol.message.Router;
import hearthcast.server.control.FleetHealth;
import hearthcast.transport.net.ServiceTimes;

/** The names of a shard's metrics. */
public final class ShardSeries {
    /** A counter of datagrams, by {@code shard} and {@link #AT_LEAST_MS}. */
    public static final String SERVED = "scheduler_datagrams_served";

    public static final String AT_LEAST_MS = "at_least_ms";

    private ShardSeries() {}

    /** New ones, with their metrics. */
    static ServiceTimes times(Metrics metrics, String shard) {
        ServiceTimes times = new ServiceTimes();
        for (int ms : ServiceTimes.STEPS_MS) {
            metrics.counter(
                    SERVED,
                    "Datagrams that took at least so long from reaching the host until they were answered or shed.",
                    () -> (double) times.atLeast(ms),
                    "shard",
                    shard,
                    AT_LEAST_MS,
                    Integer.toString(ms));
        }
        return times;
    }

    static Series of(ShardCounter counter) {
        return switch (counter) {
            case DATAGRAMS_REFUSED ->
                counter(
                        "scheduler_datagrams_refused",
                        "Datagrams with a wrong MAC, an unknown epoch or a revoked sender.");
            case DATAGRAMS_MALFORMED ->
                counter("scheduler_datagrams_malformed", "Authentic datagrams that made no sense.");
            case DATAGRAMS_REPLAYED -> counter("scheduler_datagrams_replayed", "Datagrams that had been seen before.");
            case ASKS -> counter("scheduler_asks", "Asks, for playing or copying.");
            case ASKS_FIRST -> counter("scheduler_asks_first", "First asks for a run, by this region's viewers.");
            case ASKS_UNMET -> counter("scheduler_asks_unmet", "Asks that found no box, and no origin with room.");
            case ASKS_UNMET_LAST_RESORT ->
                counter(
                        "scheduler_asks_unmet_last_resort",
                        "Those of them by viewers who could not wait, and had tried their nearest shards.");
            case ASKS_OVER_LIMIT -> counter("scheduler_asks_over_limit", "Asks over one home's limit.");
            case ASKS_SHED -> counter("scheduler_asks_shed", "Asks dropped unread, since the shard was behind.");
            case ASKS_OVER_CAP ->
                counter("scheduler_asks_over_cap", "Those of them dropped because the cap leaves no room for answers.");
            case ANSWERS_LOWERED ->
                counter(
                        "scheduler_answers_lowered",
                        "Answers that held a viewer of another region to the lowest rung.");
            case KNOCKS -> counter("scheduler_knocks", "Requests for a turn at an origin.");
            case TURNS -> counter("scheduler_turns", "Turns given: each lets a home bid once at an origin.");
            case SEGMENTS_GRANTED ->
                counter("scheduler_segments_granted", "Segments in the runs that viewers were granted on boxes.");
            case LEASES -> counter("scheduler_leases", "Grants: one for each box of each run.");
            case LEASES_UNPAID ->
                counter("scheduler_leases_unpaid", "Grants within one household, which earn nothing.");
            case LEASES_ABROAD -> counter("scheduler_leases_abroad", "Runs granted to homes of other regions.");
            case LEASES_CENTRAL ->
                counter(
                        "scheduler_leases_central",
                        "Passes for an origin. Nearly every answer has one, in case it is needed.");
            case LEASES_RELAY -> counter("scheduler_leases_relay", "Grants on relays.");
            case TERMS -> counter("scheduler_terms", "Boxes admitted.");
            case TERMS_REFUSED -> counter("scheduler_terms_refused", "Boxes turned away.");
            case RENEWALS -> counter("scheduler_renewals", "Beats from boxes.");
            case ACKS -> counter("scheduler_acks", "Beats answered.");
            case REVIEWS -> counter("scheduler_reviews", "Reviews of boxes, by the holders of their grants.");
            case REVIEWS_BAD -> counter("scheduler_reviews_bad", "Reviews that blame a box.");
            case REVIEWS_BAD_HEEDED -> counter("scheduler_reviews_bad_heeded", "Bad reviews that counted in full.");
            case ASKS_CROSSED -> counter("scheduler_asks_crossed", "Repeated asks that crossed a late answer.");
            case NOTICES -> counter("scheduler_notices", "Introductions that the shard sent to boxes itself.");
            case TIPS -> counter("scheduler_tips", "Introductions left to viewers and porters.");
            case TIPS_RETURNED -> counter("scheduler_tips_returned", "Those that it had to send after all.");
            case REVIEWS_FORGED -> counter("scheduler_reviews_forged", "Reviews that name no grant in force.");
            case ROLL_CALLS ->
                counter("scheduler_roll_calls", "Times that many failures made the shard check on all its boxes.");
            case BOXES_CALLED -> counter("scheduler_boxes_called", "Boxes asked whether they are still there.");
            case BUDGETED_FILL_BYTES ->
                counter(
                        "scheduler_budgeted_fill_bytes",
                        "What fills were let take from origins, while filling had hours or a budget.");
            case FILLS -> counter("scheduler_fills", "Orders to copy a shelf.");
            case ORDERS -> counter("scheduler_orders", "Orders to copy a run or to relay a stripe.");
            case NOW_BOXES -> gauge("scheduler_boxes", "Boxes that are lending.");
            case NOW_BOXES_REACHABLE ->
                gauge(
                        "scheduler_boxes_reachable",
                        "Lending boxes that most homes can reach: not behind a symmetric router, or with IPv6.");
            case NOW_HOMES_OTHER_VERSION ->
                gauge(
                        "scheduler_homes_other_version",
                        "Homes that spoke another version of the protocol in the last minute or two.");
            case NOW_SLOTS -> gauge("scheduler_slots", "Upload slots of the lending boxes.");
            case NOW_LEASED_SLOTS -> gauge("scheduler_leased_slots", "Slots in use, as boxes last reported.");
            case NOW_RELAYS -> gauge("scheduler_relays", "Relays, counting a box once for each channel.");
            case NOW_CENTRAL_BYTES_PER_S ->
                gauge("scheduler_central_bytes_per_second", "This shard's share of the cap.");
            case NOW_OLD_HOMES ->
                gauge(ParityGate.OLD_HOMES, "1 for a week after a home before 0.7.0 was heard, which holds up parity.");
            case NOW_SLIVERS_ABOVE_KBPS ->
                gauge(
                        ParityGate.SLIVERS_ABOVE_KBPS,
                        "Faster titles go into slivers where their copies are few. 0 with too few boxes.");
            case NOW_SHORTAGE -> gauge("scheduler_shortage", "1 while most asks find no box.");
            case INTRODUCTIONS_OPEN -> introductions(Router.OPEN);
            case INTRODUCTIONS_RESTRICTED -> introductions(Router.RESTRICTED);
            case INTRODUCTIONS_PORT_RESTRICTED -> introductions(Router.PORT_RESTRICTED);
            case INTRODUCTIONS_SYMMETRIC -> introductions(Router.SYMMETRIC);
            case CONNECTED_OPEN -> connections(Router.OPEN, FleetHealth.CONNECTED);
            case CONNECTED_RESTRICTED -> connections(Router.RESTRICTED, FleetHealth.CONNECTED);
            case CONNECTED_PORT_RESTRICTED -> connections(Router.PORT_RESTRICTED, FleetHealth.CONNECTED);
            case CONNECTED_SYMMETRIC -> connections(Router.SYMMETRIC, FleetHealth.CONNECTED);
            case UNREACHABLE_OPEN -> connections(Router.OPEN, FleetHealth.UNREACHABLE);
            case UNREACHABLE_RESTRICTED -> connections(Router.RESTRICTED, FleetHealth.UNREACHABLE);
            case UNREACHABLE_PORT_RESTRICTED -> connections(Router.PORT_RESTRICTED, FleetHealth.UNREACHABLE);
            case UNREACHABLE_SYMMETRIC -> connections(Router.SYMMETRIC, FleetHealth.UNREACHABLE);
            case NOW_BOXES_OPEN -> boxes(Router.OPEN);
            case NOW_BOXES_RESTRICTED -> boxes(Router.RESTRICTED);
            case NOW_BOXES_PORT_RESTRICTED -> boxes(Router.PORT_RESTRICTED);
            case NOW_BOXES_SYMMETRIC -> boxes(Router.SYMMETRIC);
        };
    }

    private static Series introductions(Router router) {
        return counter(
                "scheduler_introductions", "Grants, by the box's router.", RouterLabel.NAME, RouterLabel.of(router));
    }

    private static Series connections(Router router, String outcome) {
        return counter(
                "scheduler_connections",
                "Grants whose holders said whether they connected, by the box's router.",
                RouterLabel.NAME,
                RouterLabel.of(router),
                "outcome",
                outcome);
    }

    private static Series boxes(Router router) {
        return gauge(
                "scheduler_router_boxes", "Lending boxes, by their router.", RouterLabel.NAME, RouterLabel.of(router));
    }
}
