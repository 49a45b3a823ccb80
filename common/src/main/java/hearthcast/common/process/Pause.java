package hearthcast.common.process;

import java.io.InterruptedIOException;
import java.time.Duration;

/** A sleep between two tries at I/O, which reports an interrupt as I/O does. */
public final class Pause {
    private Pause() {}

    public static void of(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
