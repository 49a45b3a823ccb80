package hearthcast.server.origin;

import java.io.IOException;

/** No origin in reach can tell who may write the live edition. A new edition is free of that doubt. */
public final class TermUnknown extends IOException {
    private static final long serialVersionUID = 1;

    public TermUnknown(String message) {
        super(message);
    }
}
