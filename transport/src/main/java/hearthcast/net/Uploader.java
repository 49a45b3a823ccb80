package hearthcast.net;

import hearthcast.core.transfer.Source;
import hearthcast.media.SegmentStore;
import hearthcast.media.Slice;
import hearthcast.media.UploadBytes;
import hearthcast.net.seal.Kind;
import hearthcast.net.seal.Packet;
import hearthcast.net.seal.Proof;
import hearthcast.net.seal.SourceEnd;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Serves an origin's requests: the core admits, the store reads, the pacer sends, and the holder's proof goes back to
 * the core. The loop's thread owns it.
 */
public final class Uploader implements Consumer<Exchange> {
    /** How long a holder that was turned away has to read the answer and close. */
    private static final long TURNED_AWAY_PATIENCE_US = 1_000_000;

    private static final byte[] EMPTY = {};

    private final Loop loop;
    private final Source source;
    private final SegmentStore store;
    private final Pacer pacer;
    private final int headDivisor;

    /** @param headDivisor 1, unless segments and rates are scaled down: all but content then costs that much less */
    public Uploader(Loop loop, Source source, SegmentStore store, Pacer pacer, int headDivisor) {
        this.loop = loop;
        this.source = source;
        this.store = store;
        this.pacer = pacer;
        this.headDivisor = headDivisor;
    }

    @Override
    public void accept(Exchange exchange) {
        SourceEnd keys = exchange.authenticate(source);
        if (keys == null) {
            exchange.reset();
        } else {
            new Response(exchange, keys).start();
        }
    }

    private final class Response implements Pacer.Flow, UploadBytes.Listener {
        private final Exchange exchange;
        private final SourceEnd keys;
        private Source.@Nullable Upload upload;
        private @Nullable UploadBytes bytes;
        private boolean paced;
        private boolean over;

        private byte[] frame = EMPTY;
        private int cost;
        private int paid;

        Response(Exchange exchange, SourceEnd keys) {
            this.exchange = exchange;
            this.keys = keys;
        }

        void start() {
            SourceEnd.Ask ask = keys.ask();
            upload = source.open(ask.ticket(), ask.first(), ask.end(), this::cutOff);
            exchange.onClosed(this::onClosed);
            if (over) {
                return;
            }
            if (upload == null) {
                onMissing();
            } else {
                SegmentStore.Reader reader = store.reader(ask.ticket().segment(), ask.first(), ask.end());
                bytes = new UploadBytes(reader, ask.end(), loop, this);
                bytes.start();
            }
        }

        @Override
        public void onMore() {
            if (remainingBytes() > 0) {
                return;
            }
            sealNext();
            if (paced) {
                pacer.resume();
            } else {
                paced = true;
                pacer.add(this);
            }
        }

        @Override
        public void onMissing() {
            endUpload(Proof.NONE);
            load(keys.lastWord(Kind.REFUSED), 0);
            pacer.addUrgent(this);
            loop.after(TURNED_AWAY_PATIENCE_US, this::cutOff);
        }

        @Override
        public void onFailed() {
            abort();
        }

        @Override
        public void abort() {
            cutOff();
            endUpload(Proof.NONE);
        }

        @Override
        public long remainingBytes() {
            return (long) cost - paid;
        }

        @Override
        public long unsentBytes() {
            return exchange.unsentBytes();
        }

        @Override
        public void send(int amount) {
            int from = sentOfFrame();
            paid += amount;
            exchange.send(frame, from, sentOfFrame() - from);
            if (paid == cost) {
                sealNext();
            }
        }

        private int sentOfFrame() {
            return (int) ((long) frame.length * paid / cost);
        }

        private void sealNext() {
            Slice slice = bytes == null ? null : bytes.take(Packet.MAX_DATA_BYTES);
            if (bytes != null && slice != null) {
                load(keys.data(slice, false), slice.isManifest() ? 0 : slice.length());
                bytes.releaseBefore(slice.endPosition());
            }
        }

        private void load(DirectBuffer packet, int contentBytes) {
            frame = PacketConnection.frame(packet);
            cost = contentBytes + Math.ceilDiv(frame.length - contentBytes, headDivisor);
            paid = 0;
        }

        private void onClosed(Proof proof) {
            stop();
            endUpload(proof);
        }

        private void cutOff() {
            if (!over) {
                stop();
                exchange.reset();
            }
        }

        private void stop() {
            over = true;
            paid = cost;
            if (bytes != null) {
                bytes.close();
            }
            pacer.remove(this);
        }

        private void endUpload(Proof proof) {
            Source.Upload open = upload;
            upload = null;
            if (open != null) {
                open.end(proof.bytes(), proof.proof());
            }
        }
    }
}
