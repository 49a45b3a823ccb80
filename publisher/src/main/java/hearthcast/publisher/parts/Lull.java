package hearthcast.publisher.parts;

import hearthcast.common.process.Ambient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The wait for a source's next bytes. It ends in a failure, since after a long one the encoder may have restarted. */
final class Lull {
    /** A look at a local file takes some microseconds, and a part waits for half of this. */
    private static final Duration LOOK_EVERY = Duration.ofMillis(4);

    private static final Duration ASK_EVERY = Duration.ofMillis(25);
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(2);
    private static final int PATIENCE_PARTS = 4;

    private final long patienceNs;
    private long sinceNs = Ambient.here().nanoTime();

    Lull(int targetUs) {
        patienceNs = Math.max(LEAST_PATIENCE.toNanos(), PATIENCE_PARTS * TimeUnit.MICROSECONDS.toNanos(targetUs));
    }

    void onNews() {
        sinceNs = Ambient.here().nanoTime();
    }

    /** Until it is time to look again. */
    void pause(boolean isFetched) throws IOException, InterruptedException {
        pause(isFetched, "its next part did not come");
    }

    void pause(boolean isFetched, String why) throws IOException, InterruptedException {
        if (Ambient.here().nanoTime() - sinceNs > patienceNs) {
            throw new IOException(why);
        }
        Ambient.here().sleep((isFetched ? ASK_EVERY : LOOK_EVERY).toNanos());
    }
}
