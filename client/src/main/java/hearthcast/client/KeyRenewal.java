package hearthcast.client;

import hearthcast.BadInput;
import hearthcast.client.RenewalTurn.Circumstances;
import hearthcast.client.RenewalTurn.KeyState;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.client.enrolment.Papers;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Fetches a home's new key after a rotation. A box lends nothing for a while as it changes over, so each picks its own
 * moment in the period that the operator gave. It also fetches a pass for a home that lacks one.
 */
final class KeyRenewal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRenewal.class);
    private static final long LOOK_EVERY_MS = 1_000;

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
            RenewalTurn turn = new RenewalTurn(new SplittableRandom());
            for (Papers current = first; ; Thread.sleep(LOOK_EVERY_MS)) {
                if (!turn.take(circumstances(current), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNs))) {
                    continue;
                }
                Papers renewed = renew(current);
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

    private Circumstances circumstances(Papers current) {
        KeyState key = directory.keyEpoch() == current.epoch()
                ? KeyState.CURRENT
                : directory.acceptsEpoch(current.epoch()) ? KeyState.OUTDATED : KeyState.RETIRED;
        return new Circumstances(
                key,
                directory.keyChangeOver(),
                current.hasPassUnder(directory.trust().now()),
                directory.isInTouch(),
                directory.isLatelyRevoked(current.id()));
    }

    /** The same papers if it fails. A pass that seems to be missing may only have been unreadable. */
    private Papers renew(Papers current) {
        try {
            return Enrolment.renew(
                    join,
                    directory,
                    current.pass().isEmpty() ? Enrolment.papers(dataDir, current.credentials()) : current);
        } catch (IOException | BadInput e) {
            String wanted = directory.keyEpoch() == current.epoch() ? "pass" : "key";
            LOG.warn("cannot renew this home's {} yet: {}", wanted, e.getMessage());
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
}
