package hearthcast.client;

import hearthcast.BadInput;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.client.enrolment.Papers;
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
 * It also fetches a pass for a home that lacks one.
 */
final class KeyRenewal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRenewal.class);
    private static final long LOOK_EVERY_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 600_000;

    /** Nothing waits for a pass, and over this time 14 million homes make 650 calls a second. */
    private static final long PASSES_OVER_NS = TimeUnit.HOURS.toNanos(6);

    private static final long JUST_STARTED_NS = TimeUnit.SECONDS.toNanos(10);

    private final HomeDirectory directory;
    private final JoinFile join;
    private final Path dataDir;
    private final long startedNs = System.nanoTime();
    private final BlockingQueue<Papers> unstored = new LinkedBlockingQueue<>();
    private final Thread storing;
    private final Thread thread;

    KeyRenewal(
            Credentials first, HomeDirectory directory, JoinFile join, Path dataDir, Consumer<Credentials> onRenewed) {
        this.directory = directory;
        this.join = join;
        this.dataDir = dataDir;
        storing = Thread.ofPlatform().daemon().name("key-store").start(this::storeEach);
        Papers papers = Enrolment.papers(dataDir, first);
        thread = Thread.ofVirtual().name("key-renewal").start(() -> follow(papers, onRenewed));
    }

    @Override
    public void close() {
        thread.interrupt();
        storing.interrupt();
    }

    private void follow(Papers first, Consumer<Credentials> onRenewed) {
        try {
            long passAtNs = startedNs;
            for (Papers current = first; ; Thread.sleep(LOOK_EVERY_MS)) {
                Papers renewed = current;
                if (directory.keyEpoch() != current.epoch()) {
                    awaitTurn();
                    renewed = rekey(current);
                } else if (!current.hasPassUnder(directory.trust().now())) {
                    if (System.nanoTime() - passAtNs < 0) {
                        continue;
                    }
                    renewed = askForPass(current);
                }
                passAtNs = System.nanoTime() + ThreadLocalRandom.current().nextLong(PASSES_OVER_NS);
                if (renewed.epoch() != current.epoch()) {
                    LOG.info("moving to key epoch {}", renewed.epoch());
                    onRenewed.accept(renewed.credentials());
                }
                if (!renewed.equals(current)) {
                    current = renewed;
                    unstored.add(current);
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
                Papers renewed = unstored.take();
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

    private Papers askForPass(Papers current) {
        try {
            return Enrolment.renew(join, directory, current);
        } catch (IOException | BadInput e) {
            LOG.debug("cannot fetch this home's pass yet: {}", e.getMessage());
            return current;
        }
    }

    private boolean store(Papers current, Level level) {
        try {
            Enrolment.store(join, dataDir, current);
            return true;
        } catch (IOException | BadInput e) {
            LOG.atLevel(level).log("cannot store this home's new key yet: {}", e.toString());
            return false;
        }
    }

    private Papers rekey(Papers current) throws InterruptedException {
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
