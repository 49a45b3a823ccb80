package hearthcast.client;

import hearthcast.BadInput;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a home's new key after a rotation. A box lends nothing for a while as it changes over, so each picks its own
 * moment in the period that the operator gave. One that has only just started has nothing to lose, and goes at once.
 */
final class KeyRenewal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRenewal.class);
    private static final long LOOK_EVERY_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 600_000;
    private static final long JUST_STARTED_NS = TimeUnit.SECONDS.toNanos(10);

    /** Asks control. */
    @FunctionalInterface
    interface Rekey {
        Credentials rekey() throws IOException;
    }

    private final HomeDirectory directory;
    private final Rekey control;
    private final long startedNs = System.nanoTime();
    private final Thread thread;

    KeyRenewal(int epoch, HomeDirectory directory, Rekey control, Consumer<Credentials> onRenewed) {
        this.directory = directory;
        this.control = control;
        thread = Thread.ofVirtual().name("key-renewal").start(() -> follow(epoch, onRenewed));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void follow(int firstEpoch, Consumer<Credentials> onRenewed) {
        try {
            for (int epoch = firstEpoch; ; Thread.sleep(LOOK_EVERY_MS)) {
                if (directory.keyEpoch() != epoch) {
                    awaitTurn();
                    Credentials renewed = rekey();
                    if (renewed.epoch() != epoch) {
                        epoch = renewed.epoch();
                        LOG.info("moving to key epoch {}", epoch);
                        onRenewed.accept(renewed);
                    }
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

    private Credentials rekey() throws InterruptedException {
        Backoff backoff = new Backoff(2 * LOOK_EVERY_MS, MAX_BACKOFF_MS, 2);
        while (true) {
            try {
                return control.rekey();
            } catch (IOException | BadInput e) {
                LOG.warn("cannot renew this home's key yet: {}", e.getMessage());
                Thread.sleep(backoff.next(ThreadLocalRandom.current()));
            }
        }
    }
}
