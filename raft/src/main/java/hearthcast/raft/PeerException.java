package hearthcast.raft;

import java.io.IOException;

/** Another replica could not be reached or turned a call down, as opposed to trouble with the local disk. */
final class PeerException extends IOException {
    private static final long serialVersionUID = 1L;

    PeerException(String message) {
        super(message);
    }

    PeerException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
