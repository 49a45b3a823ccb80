package hearthcast.lab.fleet;

import hearthcast.lab.rig.DelayLine;
import hearthcast.protocol.TokenBucket;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.net.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A bottleneck on the receiving side: a home's downlink, or a region's link from the others. Bytes pass at once while it
 * has room, so that a stream paced at its source is not slowed twice; otherwise waiting streams share it equally.
 */
final class ReceivingLink {
    private static final int TICK_US = 20_000;
    /** Covers the gap between two of an uplink's paced pieces. */
    private static final int BURST_US = 160_000;

    private final DelayLine timers;
    private final double bytesPerUs;
    private final List<Stream> waiting = new ArrayList<>();
    private final TokenBucket bucket = new TokenBucket(0);
    private int streams;
    private boolean ticking;

    ReceivingLink(DelayLine timers, double bytesPerS) {
        this.timers = timers;
        this.bytesPerUs = bytesPerS / 1e6;
    }

    /** Close the stream when its transfer ends. */
    Stream open(Dialer.Receiver next) {
        if (streams++ == 0) {
            bucket.empty(Loop.nowUs());
        }
        return new Stream(next);
    }

    private void fill() {
        bucket.fill(bytesPerUs * 1e6, Math.max(1, BURST_US * bytesPerUs), Loop.nowUs());
    }

    private void planTick() {
        if (!ticking && !waiting.isEmpty()) {
            ticking = true;
            long firstEndsUs = (long) ((double) (waiting.getFirst().queuedBytes - bucket.bytes()) / bytesPerUs);
            timers.after(Math.clamp(firstEndsUs, 1_000, TICK_US), this::tick);
        }
    }

    private void tick() {
        fill();
        waiting.sort((a, b) -> Long.compare(a.queuedBytes, b.queuedBytes));
        List<Stream> served = List.copyOf(waiting);
        for (int i = 0; i < served.size(); i++) {
            served.get(i)
                    .release(bucket.take(Math.min(served.get(i).queuedBytes, bucket.bytes() / (served.size() - i))));
        }
        waiting.removeIf(stream -> stream.queuedBytes == 0);
        ticking = false;
        planTick();
    }

    /** One transfer's passage. The manifest goes free of charge, since shrinking leaves it out of proportion. */
    final class Stream implements Dialer.Receiver {
        private final Dialer.Receiver next;
        private final ArrayDeque<ByteBuffer> queue = new ArrayDeque<>(2);
        private long queuedBytes;
        private int freeBytes = Manifest.BYTES;
        private boolean broken;
        private boolean closed;

        private Stream(Dialer.Receiver next) {
            this.next = next;
        }

        @Override
        public void onBytes(ByteBuffer body) {
            int free = Math.min(freeBytes, body.remaining());
            freeBytes -= free;
            fill();
            int passing = free + (waiting.isEmpty() ? (int) bucket.take(body.remaining() - free) : 0);
            ByteBuffer head = body.slice(body.position(), passing);
            body.position(body.position() + passing);
            if (body.hasRemaining()) {
                if (queuedBytes == 0) {
                    waiting.add(this);
                }
                queuedBytes += body.remaining();
                queue.add(ByteBuffer.allocate(body.remaining()).put(body).flip());
                planTick();
            }
            if (passing > 0) {
                next.onBytes(head);
            }
        }

        @Override
        public void onTurnedAway(boolean missing) {
            next.onTurnedAway(missing);
        }

        @Override
        public void onBroken() {
            broken = true;
            release(0);
        }

        void close() {
            closed = true;
            streams--;
            if (queuedBytes > 0) {
                waiting.remove(this);
            }
            queuedBytes = 0;
            queue.clear();
        }

        private void release(long bytes) {
            long left = bytes;
            while (left > 0 && !closed) {
                ByteBuffer first = queue.getFirst();
                ByteBuffer piece = first.slice(first.position(), (int) Math.min(left, first.remaining()));
                if (!first.position(first.position() + piece.remaining()).hasRemaining()) {
                    queue.removeFirst();
                }
                left -= piece.remaining();
                queuedBytes -= piece.remaining();
                next.onBytes(piece);
            }
            if (broken && queuedBytes == 0 && !closed) {
                broken = false;
                next.onBroken();
            }
        }
    }
}
