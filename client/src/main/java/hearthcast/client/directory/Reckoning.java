package hearthcast.client.directory;

import java.time.Instant;
import java.time.InstantSource;

/** A calendar that runs on from one reading by the machine's timer, which nobody sets. */
public final class Reckoning implements InstantSource {
    private final Instant read;
    private final long readNs = System.nanoTime();

    public Reckoning(Instant now) {
        read = now;
    }

    @Override
    public Instant instant() {
        return read.plusNanos(System.nanoTime() - readNs);
    }
}
