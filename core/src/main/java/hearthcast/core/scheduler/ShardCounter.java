package hearthcast.core.scheduler;

import hearthcast.protocol.message.Router;

/** What a shard counts. Names that start with {@code NOW_} are gauges. */
public enum ShardCounter {
    DATAGRAMS_REFUSED,
    DATAGRAMS_MALFORMED,
    DATAGRAMS_REPLAYED,
    ASKS,
    ASKS_FIRST,
    ASKS_UNMET,
    ASKS_UNMET_LAST_RESORT,
    ASKS_OVER_LIMIT,
    ASKS_SHED,
    /** Those of them that were dropped because the cap leaves no room for answers. */
    ASKS_OVER_CAP,
    ASKS_CROSSED,
    ANSWERS_LOWERED,
    KNOCKS,
    TURNS,
    SEGMENTS_GRANTED,
    LEASES,
    LEASES_ABROAD,
    LEASES_CENTRAL,
    LEASES_RELAY,
    LEASES_UNPAID,
    TERMS,
    TERMS_REFUSED,
    RENEWALS,
    ACKS,
    NOTICES,
    TIPS,
    TIPS_RETURNED,
    REVIEWS,
    REVIEWS_BAD,
    REVIEWS_BAD_HEEDED,
    REVIEWS_FORGED,
    ROLL_CALLS,
    BOXES_CALLED,
    FILLS,
    BUDGETED_FILL_BYTES,
    ORDERS,
    INTRODUCTIONS_OPEN,
    INTRODUCTIONS_RESTRICTED,
    INTRODUCTIONS_PORT_RESTRICTED,
    INTRODUCTIONS_SYMMETRIC,
    CONNECTED_OPEN,
    CONNECTED_RESTRICTED,
    CONNECTED_PORT_RESTRICTED,
    CONNECTED_SYMMETRIC,
    UNREACHABLE_OPEN,
    UNREACHABLE_RESTRICTED,
    UNREACHABLE_PORT_RESTRICTED,
    UNREACHABLE_SYMMETRIC,
    NOW_BOXES_OPEN,
    NOW_BOXES_RESTRICTED,
    NOW_BOXES_PORT_RESTRICTED,
    NOW_BOXES_SYMMETRIC,
    NOW_BOXES_REACHABLE,
    NOW_HOMES_OTHER_VERSION,
    NOW_BOXES,
    NOW_SLOTS,
    NOW_LEASED_SLOTS,
    NOW_RELAYS,
    NOW_CENTRAL_BYTES_PER_S,
    NOW_OLD_HOMES,
    NOW_SLIVERS_ABOVE_KBPS,
    NOW_SHORTAGE;

    private static final ShardCounter[] ALL = values();

    /** Grants on boxes behind this kind of router. */
    public static ShardCounter introductions(Router router) {
        return ALL[INTRODUCTIONS_OPEN.ordinal() + router.value()];
    }

    /** Those of them whose holders reported that they had connected. */
    public static ShardCounter connected(Router router) {
        return ALL[CONNECTED_OPEN.ordinal() + router.value()];
    }

    /** Those whose holders reported that they could not. */
    public static ShardCounter unreachable(Router router) {
        return ALL[UNREACHABLE_OPEN.ordinal() + router.value()];
    }

    public static ShardCounter boxes(Router router) {
        return ALL[NOW_BOXES_OPEN.ordinal() + router.value()];
    }
}
