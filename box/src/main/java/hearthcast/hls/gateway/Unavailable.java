package hearthcast.hls.gateway;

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
        return new Unavailable(refused.reason().name(), refused.retryAfterMs());
    }

    int retryAfterMs() {
        return retryAfterMs;
    }
}
