package hearthcast;

/** The user's input cannot be used. The message is one line that names the cause; the command exits with status 2. */
public class BadInput extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public BadInput(String message) {
        super(message);
    }

    public BadInput(String message, Throwable cause) {
        super(message, cause);
    }
}
