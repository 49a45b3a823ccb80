package hearthcast.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/**
 * How the operator's word reaches a waiting replica: the replica offers a file, and the command renames it. The file
 * holds a random token, so an order counts for one wait only, and not again when an old copy of the disk comes back.
 */
final class RecoveryOrder {
    private static final String OFFERED = "waiting";
    private static final String GIVEN = "recover";
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Path dir;
    private final String token = UUID.randomUUID().toString();

    RecoveryOrder(Path dir) {
        this.dir = dir;
    }

    void offer() throws IOException {
        Files.deleteIfExists(dir.resolve(GIVEN));
        Files.writeString(dir.resolve(OFFERED), token);
    }

    boolean isGiven() throws IOException {
        return DataDir.readIfPresent(dir.resolve(GIVEN)).equals(token);
    }

    void withdraw() throws IOException {
        Files.deleteIfExists(dir.resolve(OFFERED));
        Files.deleteIfExists(dir.resolve(GIVEN));
    }

    /** Gives the order from another process, and waits until the replica has taken it. */
    static void give(Path dir) throws IOException, InterruptedException {
        Path given = dir.resolve(GIVEN);
        try {
            Files.move(dir.resolve(OFFERED), given, ATOMIC_MOVE);
        } catch (NoSuchFileException e) {
            throw new BadInput("no replica is waiting in " + dir, e);
        }
        long startNs = System.nanoTime();
        while (Files.exists(given)) {
            if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                Files.move(given, dir.resolve(OFFERED), ATOMIC_MOVE);
                throw new BadInput(
                        "the replica in " + dir
                                + " must be running and reach one other replica, and one of the two must have data, which a folder as `init` made it has not");
            }
            Thread.sleep(50);
        }
    }
}
