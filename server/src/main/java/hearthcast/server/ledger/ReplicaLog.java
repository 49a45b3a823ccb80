package hearthcast.server.ledger;

import hearthcast.core.ledger.CreditLog;
import hearthcast.raft.Replica;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** A replica as the log of the front that runs on one loop. The loop's thread owns it. */
final class ReplicaLog implements CreditLog {
    private static final long NONE = Long.MAX_VALUE;

    interface Relay {
        /** Has that replica commit an entry, and returns the result. */
        byte[] commitAt(int leader, byte[] entry) throws IOException;
    }

    private final Replica replica;
    private final Relay relay;
    private final Returns returns = new Returns();
    private final Loop loop;
    private final Deque<Long> appendedAtUs = new ArrayDeque<>();
    private volatile long oldestAtUs = NONE;

    ReplicaLog(Replica replica, Relay relay, Loop loop) {
        this.relay = relay;
        this.replica = replica;
        this.loop = loop;
    }

    @Override
    public int leader() {
        return replica.leader();
    }

    @Override
    public boolean relays(long batch) {
        int leader = leader();
        return leader != NO_LEADER && returns.showUnreachable(leader, batch, Loop.nowUs());
    }

    @Override
    public void append(byte[] entry, Completion completion) {
        long atUs = Loop.nowUs();
        appendedAtUs.add(atUs);
        oldestAtUs = appendedAtUs.getFirst();
        var _ = commit(entry)
                .whenComplete((result, failure) -> loop.execute(() -> {
                    appendedAtUs.remove(atUs);
                    oldestAtUs = appendedAtUs.isEmpty() ? NONE : appendedAtUs.getFirst();
                    if (failure == null) {
                        completion.onCommitted(result);
                    } else {
                        completion.onFailed();
                    }
                }));
    }

    private CompletableFuture<byte[]> commit(byte[] entry) {
        int leader = leader();
        if (leader == NO_LEADER || replica.isLeader()) {
            return replica.submit(entry);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return relay.commitAt(leader, entry);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    /** How long the oldest entry has been waiting to commit. From any thread. */
    long lagUs() {
        return Math.max(0, Loop.nowUs() - oldestAtUs);
    }
}
