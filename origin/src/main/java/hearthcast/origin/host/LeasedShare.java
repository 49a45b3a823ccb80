package hearthcast.origin.host;

import hearthcast.core.cap.Floors;
import hearthcast.core.cap.Reservations;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.OriginShare;
import hearthcast.server.directory.Senders;
import java.util.function.LongConsumer;

/** An origin's share of the cap as its {@link Reservations} need it. */
final class LeasedShare implements Reservations.Share {
    private final OriginShare leased;
    private final LongConsumer limiter;
    private volatile Floors floors;

    LeasedShare(OriginShare leased, DirectorySync directory, LongConsumer limiter) {
        this.leased = leased;
        this.limiter = limiter;
        floors = Senders.floors(directory.listing());
        directory.onChange(() -> floors = Senders.floors(directory.listing()));
    }

    @Override
    public Floors floors() {
        return floors;
    }

    @Override
    public long bytesPerS() {
        return leased.bytesPerS();
    }

    @Override
    public long lastingBytesPerS() {
        return leased.lastingBytesPerS();
    }

    @Override
    public void limitContent(long bytesPerS) {
        limiter.accept(bytesPerS);
    }
}
