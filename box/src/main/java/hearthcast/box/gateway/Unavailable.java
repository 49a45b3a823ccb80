package hearthcast.box.gateway;

import hearthcast.client.RefusedException;
import hearthcast.core.viewer.Refusal;
import java.util.Set;

/** Something exists, but could not be had in time. */
final class Unavailable extends Exception {
    private static final long serialVersionUID = 1L;

    /** They would be the same on a quiet day. */
    private static final Set<Refusal> LACKS =
            Set.of(Refusal.UNAVAILABLE, Refusal.UNKNOWN_TITLE, Refusal.NOT_PUBLISHED, Refusal.REVOKED);

    /** Asking again would change nothing. */
    private static final Set<Refusal> FINAL = Set.of(Refusal.UNKNOWN_TITLE, Refusal.REVOKED);

    private final int retryAfterMs;
    private final boolean isFinal;
    private final boolean mayBeOverload;

    Unavailable(String reason, int retryAfterMs) {
        this(reason, retryAfterMs, false, false);
    }

    private Unavailable(String reason, int retryAfterMs, boolean mayBeOverload, boolean isFinal) {
        super(reason, null, false, false);
        this.retryAfterMs = retryAfterMs;
        this.mayBeOverload = mayBeOverload;
        this.isFinal = isFinal;
    }

    /** For lack of time or room. */
    static Unavailable busy(String reason) {
        return new Unavailable(reason, 0, true, false);
    }

    static Unavailable of(RefusedException refused) {
        String why = switch (refused.reason()) {
            case UNAVAILABLE -> " (no box or origin can supply it)";
            case NO_CAPACITY -> " (no box is free to send it, and central is at its cap)";
            case TOO_SLOW -> " (neither a box, nor central within its cap, could send it in time)";
            default -> "";
        };
        return new Unavailable(
                refused.reason().name() + why,
                refused.retryAfterMs(),
                !LACKS.contains(refused.reason()),
                FINAL.contains(refused.reason()));
    }

    boolean mayBeOverload() {
        return mayBeOverload;
    }

    boolean isFinal() {
        return isFinal;
    }

    int retryAfterMs() {
        return retryAfterMs;
    }
}
