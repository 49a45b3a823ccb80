package hearthcast.box.gateway;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Keeps what {@link Reloaders} knows through a restart. No request waits for the disk, or fails with it. Thread-safe. */
final class ReloadersFile {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadersFile.class);
    /** Spares a box's flash if a client has a new token for every request. */
    private static final Duration BETWEEN_WRITES = Duration.ofSeconds(5);

    /** The file's date says when its clients were last seen, so it is written this often while there are any. */
    static final Duration RENEWAL = Duration.ofMinutes(1);

    /** Allows for a restart. No player waits through a longer outage. */
    private static final Duration OLDEST = RENEWAL.plusMinutes(2);

    record Row(Reloaders.Key key, long programme, String start, int freeIn, Reloaders.Habit habit, long awayNs) {}

    private final Path file;
    private final AtomicReference<@Nullable List<Row>> unwritten = new AtomicReference<>();
    private volatile long nextWriteNs = System.nanoTime();

    ReloadersFile(Path file) {
        this.file = file;
    }

    List<Row> read() {
        try {
            return Files.exists(file)
                            && Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now())
                                            .abs()
                                            .compareTo(OLDEST)
                                    < 0
                    ? rows(Json.MAPPER.readValue(Files.readAllBytes(file), ObjectNode[].class))
                    : List.of();
        } catch (IOException | RuntimeException e) {
            LOG.warn("{} cannot be read, so live players count as new: {}", file, e.toString());
            return List.of();
        }
    }

    /** 0.7.0 kept no start. */
    private static List<Row> rows(ObjectNode[] stored) {
        return Stream.of(stored)
                .map(row -> Json.MAPPER.convertValue(
                        row.has("start")
                                ? row
                                : row.put("start", Target.FIRST_START).put("freeIn", Reloaders.NO_EDITION),
                        Row.class))
                .toList();
    }

    void writeSoon(List<Row> rows) {
        if (unwritten.getAndSet(rows) == null) {
            CompletableFuture.delayedExecutor(
                            nextWriteNs - System.nanoTime(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                    .execute(this::flush);
        }
    }

    synchronized void flush() {
        nextWriteNs = System.nanoTime() + BETWEEN_WRITES.toNanos();
        List<Row> rows = unwritten.getAndSet(null);
        try {
            if (rows != null) {
                DurableFiles.write(file, Json.MAPPER.writeValueAsBytes(rows));
            }
        } catch (IOException e) {
            LOG.warn("{} cannot be written: {}", file, e.toString());
        }
    }
}
