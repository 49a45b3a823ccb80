package hearthcast.backport.standin;

import java.io.IOException;
import java.net.http.HttpTimeoutException;

/** A call has run out of time. */
@Replaces(HttpTimeoutException.class)
public final class NoAnswerException extends IOException {
    private static final long serialVersionUID = 1;

    public NoAnswerException(String message) {
        super(message);
    }
}
