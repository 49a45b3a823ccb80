package hearthcast.transport.net;

import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Slice;
import hearthcast.transport.media.UploadBytes;
import hearthcast.transport.seal.Packet;
import hearthcast.transport.seal.SourceEnd;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One transfer from an origin: the core admits, the store reads, and each packet is sealed only once some of it is
 * paid for. An origin earns no credit, so the upload ends with its last byte and waits for no proof.
 */
final class Response extends Flow implements UploadBytes.Listener {
    /** Taken from the store for one write: a segment of the lowest rung, and few enough to stay in the core's cache. */
    private static final int BATCH_BYTES = 256 << 10;

    /** A home sees only whole packets, and takes half a second without one for silence. So under a small cap they are shorter. */
    private static final int PACKETS_PER_S = 20;

    private static final int FRAME_OVERHEAD_BYTES = Short.BYTES + Packet.DATA_OVERHEAD_BYTES;
    private static final ThreadLocal<byte[]> FRAMES = ThreadLocal.withInitial(() -> new byte[2 * BATCH_BYTES]);

    private final Uploader.Holder holder;
    private final SourceEnd keys;
    private final int headDivisor;
    private final long openedUs = Loop.nowUs();
    private final ArrayDeque<Slice> batch = new ArrayDeque<>();
    private final CutOff cutOff = new CutOff();
    private Source.@Nullable Upload upload;
    private @Nullable UploadBytes bytes;
    private int level;
    private long readyBytes;
    private long sentBytes;
    private boolean offered;
    private boolean restIsMissing;
    private boolean over;

    /** The frame of the batch's first slice, if only part of that is paid for. */
    private byte @Nullable [] sealed;

    private int paidOfBegun;

    Response(FlowTurns turns, Uploader.Holder holder, SourceEnd keys, int headDivisor) {
        super(turns);
        this.holder = holder;
        this.keys = keys;
        this.headDivisor = headDivisor;
    }

    void start(Source source, SegmentStore store) {
        SourceEnd.Ask ask = keys.ask();
        cutOff.response = this;
        upload = source.open(ask.ticket(), ask.first(), ask.end(), cutOff);
        if (upload == null) {
            end();
            holder.turnAway(false);
        } else if (upload.equals(Source.Upload.MISSING)) {
            onMissing();
        } else {
            level = upload.level();
            SegmentStore.Reader reader = store.reader(ask.ticket().segment(), ask.first(), ask.end());
            bytes = new UploadBytes(reader, ask.end(), turns.loop, this);
            bytes.start();
        }
    }

    @Override
    public void onMore() {
        int packetBytes =
                Math.clamp(turns.bytesPerS() * headDivisor / PACKETS_PER_S, Manifest.BYTES, Packet.MAX_DATA_BYTES);
        while (bytes != null && bytes.nextPosition() >= 0 && batchBytes() < BATCH_BYTES) {
            Slice slice = bytes.take(packetBytes);
            if (slice != null) {
                batch.add(slice);
                readyBytes += cost(slice);
            }
        }
        if (!offered && readyBytes > 0) {
            offered = true;
            turns.offer(this);
        }
    }

    @Override
    public void onMissing() {
        if (upload != null) {
            upload.onMissing();
        }
        end();
        holder.turnAway(true);
    }

    @Override
    public void onFailed() {
        restIsMissing = true;
        if (!offered) {
            onMissing();
        }
    }

    @Override
    int level() {
        return level;
    }

    @Override
    long readyBytes() {
        return readyBytes;
    }

    @Override
    void send(int amount) {
        byte[] frames = FRAMES.get();
        int length = 0;
        for (int left = amount; left > 0; ) {
            Slice slice = batch.element();
            int cost = cost(slice);
            int paying = Math.min(left, cost - paidOfBegun);
            length += paying == cost ? seal(slice, frames, length) : copyPart(slice, paying, frames, length);
            left -= paying;
            paidOfBegun += paying;
            if (paidOfBegun == cost) {
                batch.remove();
                sealed = null;
                paidOfBegun = 0;
            }
        }
        readyBytes -= amount;
        sentBytes += amount;
        holder.write(frames, length);
        if (bytes != null) {
            bytes.releaseBefore(
                    batch.isEmpty() ? Integer.MAX_VALUE : batch.element().position());
        }
    }

    @Override
    long unsentBytes() {
        return holder.unsentBytes();
    }

    @Override
    void onCaughtUp() {
        offered = false;
        if (bytes != null && bytes.isSpent()) {
            holder.line().onSent(sentBytes, Loop.nowUs() - openedUs);
            end();
            holder.onWritten();
        } else {
            onMore();
            if (restIsMissing && !offered) {
                onMissing();
            }
        }
    }

    @Override
    void abort() {
        if (!over) {
            if (slowBytes > 0) {
                holder.line().onAbandoned(Math.max(0, sentBytes - slowBytes), Loop.nowUs() - openedUs);
            }
            holder.drop();
            end();
        }
    }

    @Override
    boolean isOver() {
        return over;
    }

    private void onCutOff() {
        upload = null;
        abort();
    }

    private int batchBytes() {
        return batch.isEmpty()
                ? 0
                : batch.getLast().endPosition() - batch.element().position();
    }

    private int cost(Slice slice) {
        int content = slice.isManifest() ? 0 : slice.length();
        return content + Math.ceilDiv(FRAME_OVERHEAD_BYTES + slice.length() - content, headDivisor);
    }

    private int seal(Slice slice, byte[] into, int at) {
        boolean isLast = batch.size() == 1 && bytes != null && bytes.isSpent();
        int length = keys.data(slice, isLast, into, at + Short.BYTES);
        into[at] = (byte) (length >> Byte.SIZE);
        into[at + 1] = (byte) length;
        return Short.BYTES + length;
    }

    private int copyPart(Slice slice, int paying, byte[] into, int at) {
        if (sealed == null) {
            sealed = new byte[FRAME_OVERHEAD_BYTES + slice.length()];
            seal(slice, sealed, 0);
        }
        int from = sealed.length * paidOfBegun / cost(slice);
        int until = sealed.length * (paidOfBegun + paying) / cost(slice);
        System.arraycopy(sealed, from, into, at, until - from);
        return until - from;
    }

    private void end() {
        over = true;
        turns.remove(this);
        cutOff.response = null;
        if (bytes != null) {
            bytes.close();
        }
        if (upload != null) {
            upload.end(Proof.NONE);
        }
    }

    /** The core keeps this until the lease expires, and must not keep the response's keys and bytes with it. */
    private static final class CutOff implements Runnable {
        volatile @Nullable Response response;

        @Override
        public void run() {
            Response open = response;
            if (open != null) {
                open.turns.loop.execute(open::onCutOff);
            }
        }
    }
}
