package hearthcast.hls.gateway;

import hearthcast.client.RefusedException;
import hearthcast.core.viewer.Refusal;

/** Something exists, but could not be had in time. */
final class Unavailable extends Exception {
    private static final long serialVersionUID = 1L;

    private final int retryAfterMs;

    Unavailable(String reason, int retryAfterMs) {
        super(reason, null, false, false);
        this.retryAfterMs = retryAfterMs;
    }

    static Unavailable of(RefusedException refused) {
        String why = refused.reason() == Refusal.UNAVAILABLE ? " (no box or origin can supply it)" : "";
        return new Unavailable(refused.reason().name() + why, refused.retryAfterMs());
    }

    int retryAfterMs() {
        return retryAfterMs;
    }
}
