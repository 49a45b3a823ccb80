package hearthcast.server.ledger;

import hearthcast.core.ledger.CreditLog;
import hearthcast.raft.Replica;
import hearthcast.transport.net.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/** A replica as the log of the front that runs on one loop. The loop's thread owns it. */
final class ReplicaLog implements CreditLog {
    private static final long NONE = Long.MAX_VALUE;

    private final Replica replica;
    private final Loop loop;
    private final Deque<Long> appendedAtUs = new ArrayDeque<>();
    private volatile long oldestAtUs = NONE;

    ReplicaLog(Replica replica, Loop loop) {
        this.replica = replica;
        this.loop = loop;
    }

    @Override
    public int leader() {
        return replica.leader();
    }

    @Override
    public void append(byte[] entry, Completion completion) {
        long atUs = Loop.nowUs();
        appendedAtUs.add(atUs);
        oldestAtUs = appendedAtUs.getFirst();
        var _ = replica.submit(entry)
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

    /** How long the oldest entry has been waiting to commit. From any thread. */
    long lagUs() {
        return Math.max(0, Loop.nowUs() - oldestAtUs);
    }
}
