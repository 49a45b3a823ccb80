package hearthcast.publisher.upload;

import java.io.IOException;

/** No origin in reach can tell who may write the live edition. A new edition is free of that doubt. */
public final class TermUnknown extends IOException {
    private static final long serialVersionUID = 1;

    private final boolean mayPass;

    public TermUnknown(String message) {
        this(message, false);
    }

    public TermUnknown(String message, boolean mayPass) {
        super(message);
        this.mayPass = mayPass;
    }

    /** Whether those in reach have only restarted cleanly, so that the doubt ends if the others come back so too. */
    public boolean mayPass() {
        return mayPass;
    }
}
