package hearthcast.client;

import hearthcast.core.viewer.Refusal;

/** A request ended without a segment. An ordinary outcome, so it carries no stack trace. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Refusal reason;
    private final int retryAfterMs;

    public RefusedException(Refusal reason, int retryAfterMs) {
        super(reason + "; try again in " + retryAfterMs + " ms", null, false, false);
        this.reason = reason;
        this.retryAfterMs = retryAfterMs;
    }

    public Refusal reason() {
        return reason;
    }

    /** Already jittered. */
    public int retryAfterMs() {
        return retryAfterMs;
    }
}
