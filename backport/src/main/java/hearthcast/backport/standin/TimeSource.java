package hearthcast.backport.standin;

import java.time.Instant;
import java.time.InstantSource;

/** For our own sources of time. A {@code Clock} is not one. */
@Replaces(InstantSource.class)
public interface TimeSource {
    Instant instant();

    default long millis() {
        return instant().toEpochMilli();
    }
}
