package hearthcast.raft;

import hearthcast.raft.ReplicaUnavailable.Reason;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;

/**
 * The requests that one session has in flight. They are answered straight from the apply thread, so results never pass
 * through Ratis or sit in its retry cache. Thread-safe.
 */
final class Requests {
    private final ClientId client = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();
    private final Map<Long, Request<?>> open = new ConcurrentHashMap<>();

    record Request<T>(long callId, int bytes, Function<byte[], T> finish, CompletableFuture<T> future) {
        private void complete(byte[] result) {
            try {
                future.complete(finish.apply(result));
            } catch (RuntimeException e) {
                future.completeExceptionally(e);
            }
        }
    }

    ClientId client() {
        return client;
    }

    /** Registers a request, whose future has already failed if too much is in flight. */
    <T> Request<T> add(int commandBytes, Function<byte[], T> finish, int leader) {
        Request<T> request =
                new Request<>(lastCallId.incrementAndGet(), commandBytes, finish, new CompletableFuture<>());
        open.put(request.callId, request);
        if (bytes.addAndGet(commandBytes) > RatisSettings.MAX_IN_FLIGHT_BYTES
                || open.size() > RatisSettings.MAX_IN_FLIGHT_COMMANDS) {
            fail(request.callId, new ReplicaUnavailable(Reason.OVERLOADED, leader));
        }
        return request;
    }

    void onApplied(StateMachineLogEntryProto entry, byte[] result) {
        Request<?> request = entry.getClientId().equals(client.toByteString()) ? open.remove(entry.getCallId()) : null;
        if (request != null) {
            bytes.addAndGet(-request.bytes);
            request.complete(result);
        }
    }

    /** Does nothing if the request has been answered. */
    void fail(long callId, ReplicaUnavailable cause) {
        Request<?> request = open.remove(callId);
        if (request != null) {
            bytes.addAndGet(-request.bytes);
            request.future.completeExceptionally(cause);
        }
    }

    void failAll(ReplicaUnavailable cause) {
        open.keySet().forEach(callId -> fail(callId, cause));
    }
}
