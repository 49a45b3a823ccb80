package hearthcast.server.control;

import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Embargo;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While its replica leads, releases each title that is held as its time comes by this host's clock. */
final class Releaser implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Releaser.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    private final ControlLog log;
    private final ControlState state;
    private final Supplier<@Nullable Listing> listing;
    private final Thread thread;
    private long version = -1;
    private long nextMs;

    Releaser(ControlLog log, ControlState state, Supplier<@Nullable Listing> listing) {
        this.log = log;
        this.state = state;
        this.listing = listing;
        thread = Thread.ofVirtual().name("control-releaser").start(this::keepTime);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void keepTime() {
        while (true) {
            try {
                Thread.sleep(LOOK_EVERY);
                releaseIfDue(listing.get(), System.currentTimeMillis());
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot release a title yet: {}", e.toString());
            } catch (InterruptedException closing) {
                return;
            }
        }
    }

    private void releaseIfDue(@Nullable Listing now, long nowMs) throws IOException, InterruptedException {
        if (now != null
                && log.replica().isLeader()
                && nextMs(now) <= nowMs
                && log.read(() -> state.isReleaseDue(nowMs))) {
            log.commit(ControlEntry.REPEATABLE, new Command.ReleaseDue());
            LOG.info("Released the titles that were due");
        }
    }

    private long nextMs(Listing now) {
        if (version != now.version()) {
            version = now.version();
            nextMs = now.catalog().titles().stream()
                    .map(Title::embargo)
                    .filter(Embargo::isHeld)
                    .mapToLong(Embargo::untilMs)
                    .min()
                    .orElse(Embargo.UNTIL_TOLD);
        }
        return nextMs;
    }
}
