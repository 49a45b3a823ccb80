package hearthcast.hls.gateway;

import hearthcast.client.RefusedException;
import hearthcast.core.viewer.Refusal;

/** Something exists, but could not be had in time. */
final class Unavailable extends Exception {
    private static final long serialVersionUID = 1L;

    /** What is known about the alternatives. */
    enum Kind {
        /** Nothing else would have fared better. */
        OUTAGE,
        /** Something smaller might have. */
        SHORTAGE,
        /** The player should take a lower rung. */
        STEP_DOWN
    }

    private final Kind kind;
    private final int retryAfterMs;

    Unavailable(Kind kind, String reason, int retryAfterMs) {
        super(reason, null, false, false);
        this.kind = kind;
        this.retryAfterMs = retryAfterMs;
    }

    static Unavailable of(RefusedException refused) {
        boolean shortage = refused.reason() == Refusal.NO_CAPACITY || refused.reason() == Refusal.TOO_SLOW;
        return new Unavailable(
                shortage ? Kind.SHORTAGE : Kind.OUTAGE, refused.reason().name(), refused.retryAfterMs());
    }

    Kind kind() {
        return kind;
    }

    int retryAfterMs() {
        return retryAfterMs;
    }
}
