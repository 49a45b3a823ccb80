package hearthcast.client.directory;

import java.io.IOException;

/** What was offered as a directory is forged, altered or unreadable. */
final class Rejected extends IOException {
    private static final long serialVersionUID = 1L;

    Rejected(String why) {
        super("refused a directory: " + why);
    }
}
