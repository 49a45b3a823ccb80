package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import hearthcast.raft.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Sees a command through the log. A refusal is {@link BadInput}; after an {@link IOException} it may yet commit. */
record ControlLog(Replica replica, ControlState state) implements CopyMerge.Log {
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

    Outcome commit(long request, Command command) throws IOException, InterruptedException {
        return commit(state.format(), request, command);
    }

    /** Only once the {@link Upgrade} allows it. */
    @Override
    public void commitStamped(Command command) throws IOException, InterruptedException {
        commitIn(ControlEntry.STAMPED_FORMAT, command);
    }

    /** Likewise, in this format at the least. */
    void commitIn(int format, Command command) throws IOException, InterruptedException {
        commit(Math.max(format, state.format()), ControlEntry.REPEATABLE, command);
    }

    private Outcome commit(int format, long request, Command command) throws IOException, InterruptedException {
        if (hasLostEntries() && !(command instanceof Command.SetBack || command instanceof Command.Refound)) {
            throw new IOException("control has yet to take note of `recover`");
        }
        long atMs = System.currentTimeMillis();
        byte[] entry = Json.MAPPER.writeValueAsBytes(new ControlEntry(format, request, atMs, command));
        if (entry.length > Replica.MAX_COMMAND_BYTES) {
            throw new BadInput("the command is over " + Replica.MAX_COMMAND_BYTES + " bytes");
        }
        Outcome outcome = Json.MAPPER.readValue(await(replica.submit(entry)), Outcome.class);
        // Control was set back on its way. Another request's outcome is remembered, so that one cannot be tried again.
        if (request == ControlEntry.REPEATABLE && outcome.refusal().equals(ControlState.STARTING)) {
            throw new IOException(outcome.refusal());
        }
        if (!outcome.refusal().isEmpty()) {
            throw new BadInput(outcome.refusal());
        }
        return outcome;
    }

    /** Whether the log may have lost entries to {@code recover}, and the state does not know it yet. */
    boolean hasLostEntries() {
        return replica.health().recoveries() > state.losses().recoveries();
    }

    /** Runs a query on the apply thread, where it sees every command that was answered before. */
    <T> T read(Supplier<T> query) throws IOException, InterruptedException {
        return await(replica.read(query));
    }

    private static <T> T await(Future<T> committed) throws IOException, InterruptedException {
        try {
            return committed.get(COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        } catch (TimeoutException e) {
            throw new IOException("the other control replicas do not answer", e);
        }
    }
}
