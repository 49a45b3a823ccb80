package hearthcast.client;

import hearthcast.BadInput;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Fetches a home's new key after a rotation. A box lends nothing for a while as it changes over, so each picks its own
 * moment in the period that the operator gave. One that has only just started has nothing to lose, and goes at once.
 */
final class KeyRenewal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRenewal.class);
    private static final long LOOK_EVERY_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 600_000;
    private static final long JUST_STARTED_NS = TimeUnit.SECONDS.toNanos(10);

    private final HomeDirectory directory;
    private final JoinFile join;
    private final Path dataDir;
    private final long startedNs = System.nanoTime();
    private final BlockingQueue<Credentials> unstored = new LinkedBlockingQueue<>();
    private final Thread storing;
    private final Thread thread;

    KeyRenewal(
            Credentials first, HomeDirectory directory, JoinFile join, Path dataDir, Consumer<Credentials> onRenewed) {
        this.directory = directory;
        this.join = join;
        this.dataDir = dataDir;
        storing = Thread.ofPlatform().daemon().name("key-store").start(this::storeEach);
        thread = Thread.ofVirtual().name("key-renewal").start(() -> follow(first, onRenewed));
    }

    @Override
    public void close() {
        thread.interrupt();
        storing.interrupt();
    }

    private void follow(Credentials first, Consumer<Credentials> onRenewed) {
        try {
            for (Credentials current = first; ; Thread.sleep(LOOK_EVERY_MS)) {
                if (directory.keyEpoch() != current.epoch()) {
                    awaitTurn();
                    Credentials renewed = rekey(current);
                    if (renewed.epoch() != current.epoch()) {
                        current = renewed;
                        LOG.info("moving to key epoch {}", current.epoch());
                        onRenewed.accept(current);
                        unstored.add(current);
                    }
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * A disk that fails or hangs holds no change up, since the old key may be retired meanwhile. On a virtual thread, a hung
     * write would take one of a box's two carriers.
     */
    private void storeEach() {
        try {
            while (true) {
                Credentials renewed = unstored.take();
                for (Level level = Level.WARN; !store(renewed, level) && unstored.isEmpty(); level = Level.DEBUG) {
                    Thread.sleep(LOOK_EVERY_MS);
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** The period is read again and again, since a later rotation may be more urgent. */
    private void awaitTurn() throws InterruptedException {
        long noticedNs = System.nanoTime();
        double share = noticedNs - startedNs < JUST_STARTED_NS
                ? 0
                : ThreadLocalRandom.current().nextDouble();
        while (System.nanoTime() - noticedNs
                < (long) (share * (double) directory.keyChangeOver().toNanos())) {
            Thread.sleep(LOOK_EVERY_MS);
        }
    }

    private boolean store(Credentials current, Level level) {
        try {
            Enrolment.store(join, dataDir, current);
            return true;
        } catch (IOException e) {
            LOG.atLevel(level).log("cannot store this home's new key yet: {}", e.toString());
            return false;
        }
    }

    private Credentials rekey(Credentials current) throws InterruptedException {
        Backoff backoff = new Backoff(2 * LOOK_EVERY_MS, MAX_BACKOFF_MS, 2);
        while (true) {
            try {
                return Enrolment.renew(join, directory, current);
            } catch (IOException | BadInput e) {
                LOG.warn("cannot renew this home's key yet: {}", e.getMessage());
                Thread.sleep(backoff.next(ThreadLocalRandom.current()));
            }
        }
    }
}
