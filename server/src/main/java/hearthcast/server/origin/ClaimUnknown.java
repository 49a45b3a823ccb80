package hearthcast.server.origin;

import java.io.IOException;

/** No origin in reach can tell who may write the live edition. A new edition is free of that doubt. */
public final class ClaimUnknown extends IOException {
    private static final long serialVersionUID = 1;

    public ClaimUnknown(String message) {
        super(message);
    }
}
