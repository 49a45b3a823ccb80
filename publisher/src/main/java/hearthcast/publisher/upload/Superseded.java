package hearthcast.publisher.upload;

import java.io.IOException;

/** Another publisher writes the live title now. */
public final class Superseded extends IOException {
    private static final long serialVersionUID = 1;

    public Superseded() {
        super("another publisher has taken the channel over");
    }
}
