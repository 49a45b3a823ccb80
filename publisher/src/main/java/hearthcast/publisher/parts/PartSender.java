package hearthcast.publisher.parts;

import hearthcast.common.process.Ambient;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Sends one track's parts in order, on a thread of its own, so that no rung waits for a larger one. Thread-safe. */
final class PartSender {
    /** Seconds of the largest rung, and well within what one upload may have. Beyond it the oldest are dropped. */
    private static final int MOST_WAITING_BYTES = 8 << 20;

    private final Consumer<SequencedMap<Long, byte[]>> upload;
    private SequencedMap<Long, byte[]> waiting = new LinkedHashMap<>();
    private boolean isSending;

    PartSender(Consumer<SequencedMap<Long, byte[]>> upload) {
        this.upload = upload;
    }

    /** Does not block. */
    synchronized void send(long key, byte[] content) {
        long bytes = waiting.values().stream().mapToLong(one -> one.length).sum() + content.length;
        while (bytes > MOST_WAITING_BYTES && !waiting.isEmpty()) {
            bytes -= waiting.pollFirstEntry().getValue().length;
        }
        waiting.put(key, content);
        if (!isSending) {
            isSending = true;
            Ambient.here().start("live-part-uploads", this::drain);
        }
    }

    private void drain() {
        for (SequencedMap<Long, byte[]> batch = take(); !batch.isEmpty(); batch = take()) {
            upload.accept(batch);
        }
    }

    private synchronized SequencedMap<Long, byte[]> take() {
        SequencedMap<Long, byte[]> batch = waiting;
        waiting = new LinkedHashMap<>();
        isSending = !batch.isEmpty();
        return batch;
    }
}
