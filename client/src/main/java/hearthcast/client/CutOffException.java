package hearthcast.client;

/** A gateway's fetch was given up early, since no scheduler answers or a channel's origins are out of reach, and its title has a fallback. */
public final class CutOffException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CutOffException() {
        super("no scheduler answers", null, false, false);
    }
}
