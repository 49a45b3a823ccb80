package hearthcast.box.gateway;

import hearthcast.client.RefusedException;

/** Something exists, but could not be had in time. */
final class Unavailable extends Exception {
    private static final long serialVersionUID = 1L;

    private final int retryAfterMs;

    Unavailable(String reason, int retryAfterMs) {
        super(reason, null, false, false);
        this.retryAfterMs = retryAfterMs;
    }

    static Unavailable of(RefusedException refused) {
        String why = switch (refused.reason()) {
            case UNAVAILABLE -> " (no box or origin can supply it)";
            case NO_CAPACITY -> " (no box is free to send it, and central is at its cap)";
            case TOO_SLOW -> " (neither a box, nor central within its cap, could send it in time)";
            default -> "";
        };
        return new Unavailable(refused.reason().name() + why, refused.retryAfterMs());
    }

    int retryAfterMs() {
        return retryAfterMs;
    }
}
