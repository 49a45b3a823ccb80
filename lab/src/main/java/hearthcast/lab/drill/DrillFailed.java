package hearthcast.lab.drill;

/** The drill could not be carried out, so it says nothing about the promises. */
public final class DrillFailed extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DrillFailed(String message) {
        super(message);
    }

    DrillFailed(String message, Throwable cause) {
        super(message, cause);
    }
}
