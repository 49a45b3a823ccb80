package hearthcast.client.directory;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a home says of its request for the directory, which matters when the server's share of the cap is used up. */
public enum Urgency {
    ROUTINE,
    /** Its last request failed. */
    AGAIN,
    /** It has no directory yet, and can do nothing until it has one. */
    FIRST,
    /** Something is waiting for the answer, such as a player for a title. */
    PRESSING;

    public static final String PARAMETER = "urgency";

    /** A routine request says nothing. */
    public static Urgency of(@Nullable String said) {
        return Stream.of(values())
                .filter(urgency -> urgency.name().equals(said))
                .findAny()
                .orElse(ROUTINE);
    }

    String inQuery() {
        return this == ROUTINE ? "" : "&" + PARAMETER + "=" + name();
    }
}
