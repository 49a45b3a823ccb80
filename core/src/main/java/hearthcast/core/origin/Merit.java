package hearthcast.core.origin;

/**
 * What a transfer is worth, from the least. It goes by how many viewers its bytes serve, and how soon. A lowest rung is worth more
 * than an upper one, since it is smaller, and whoever goes without it is refused. See journal/ranking.md.
 */
enum Merit {
    IDLE,
    UPPER_WISH,
    LOWEST_WISH,
    UPPER_NEED,
    NEED,
    PROMISE,
    CROWDS_NEED,
    RESCUE,
    CROWDS_RESCUE,
    EVERYONES_RESCUE;

    /** Who has no other way to the bytes. */
    enum Takers {
        /** Nobody. A box has been sent them, and can pass them on, so a further copy only saves time. */
        NONE,
        /** A viewer, or the few that a copy was ordered for. */
        FEW,
        /** A shard's or a region's viewers. */
        CROWD,
        EVERYONE
    }

    enum Haste {
        /** Nobody has asked for the bytes yet. */
        SOMETIME,
        AHEAD,
        /** They are due soon, but something else would do. */
        SOON,
        /** Nothing else will do, but there is time for another try. */
        DUE,
        NOW
    }

    static Merit of(Takers takers, Haste haste, boolean lowest) {
        return switch (takers) {
            case NONE -> haste.compareTo(Haste.DUE) < 0 ? IDLE : NEED;
            case FEW ->
                switch (haste) {
                    case SOMETIME, AHEAD -> IDLE;
                    case SOON -> lowest ? LOWEST_WISH : UPPER_WISH;
                    case DUE -> lowest ? NEED : UPPER_NEED;
                    case NOW -> lowest ? RESCUE : PROMISE;
                };
            case CROWD, EVERYONE ->
                switch (haste) {
                    case SOMETIME -> lowest ? NEED : IDLE;
                    case AHEAD -> lowest ? NEED : LOWEST_WISH;
                    case SOON -> lowest ? NEED : UPPER_NEED;
                    case DUE -> CROWDS_NEED;
                    case NOW -> !lowest ? CROWDS_NEED : takers == Takers.CROWD ? CROWDS_RESCUE : EVERYONES_RESCUE;
                };
        };
    }

    boolean isAtLeast(Merit other) {
        return compareTo(other) >= 0;
    }
}
