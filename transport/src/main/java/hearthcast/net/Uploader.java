package hearthcast.net;

import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Source;
import hearthcast.media.SegmentStore;
import hearthcast.media.Stretch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests for one box or origin: the core admits, the store reads, the pacer sends, and the holder's proof goes
 * back to the core. The loop's thread owns it.
 */
public final class Uploader implements Consumer<Exchange> {
    /** How long a holder that was turned away has to read the answer and close. */
    private static final long TURNED_AWAY_PATIENCE_US = 1_000_000;

    /** One being sent and one in hand, so that the disk never holds the uplink up. */
    private static final int STRETCHES_AHEAD = 2;

    private static final byte[] EMPTY = {};

    private final Loop loop;
    private final Source source;
    private final SegmentStore store;
    private final Pacer pacer;
    private final int headDivisor;

    public Uploader(Loop loop, Source source, SegmentStore store, Pacer pacer) {
        this(loop, source, store, pacer, 1);
    }

    /** For runs with scaled-down segments and rates: headers and manifest are charged at the same scale. */
    public Uploader(Loop loop, Source source, SegmentStore store, Pacer pacer, int headDivisor) {
        this.loop = loop;
        this.source = source;
        this.store = store;
        this.pacer = pacer;
        this.headDivisor = headDivisor;
    }

    @Override
    public void accept(Exchange exchange) {
        Response response = new Response(exchange);
        response.upload = source.open(exchange.ticket(), exchange.first(), exchange.end(), response::cutOff);
        exchange.onClosed(response::onClosed);
        if (response.over) {
            return;
        }
        if (response.upload == null) {
            response.turnAway();
        } else {
            response.start(store.reader(exchange.ticket().segment(), exchange.first(), exchange.end()));
        }
    }

    private final class Response implements Pacer.Flow {
        private final Exchange exchange;
        private Source.@Nullable Upload upload;
        private boolean over;

        private byte[] head = EMPTY;
        private int headSent;
        private final Queue<Stretch> stretches = new ArrayDeque<>(STRETCHES_AHEAD);
        private int sentOfFirst;
        private long bufferedBytes;

        /** Null while a read is under way, and after the last. */
        private SegmentStore.@Nullable Reader idleReader;

        Response(Exchange exchange) {
            this.exchange = exchange;
        }

        void start(SegmentStore.Reader reader) {
            idleReader = reader;
            readAhead();
        }

        private void readAhead() {
            SegmentStore.Reader reader = idleReader;
            if (reader != null && !over && stretches.size() < STRETCHES_AHEAD) {
                idleReader = null;
                reader.next(stretch -> loop.execute(() -> onRead(reader, stretch)));
            }
        }

        private void onRead(SegmentStore.Reader reader, @Nullable Stretch stretch) {
            boolean first = head.length == 0;
            if (over) {
                return;
            } else if (stretch == null && first) {
                endUpload(0, 0);
                turnAway();
                return;
            } else if (stretch == null) {
                abort();
                return;
            }
            boolean starved = remainingBytes() == 0;
            if (stretch.length() > 0) {
                stretches.add(stretch);
                bufferedBytes += stretch.length();
            }
            idleReader = stretch.end() < exchange.end() ? reader : null;
            if (first) {
                head = head(stretch);
                pacer.add(this);
            } else if (starved) {
                pacer.resume();
            }
            readAhead();
        }

        private byte[] head(Stretch stretch) {
            byte[] manifest = stretch.manifest();
            int size = stretch.segmentBytes();
            int bodyBytes =
                    manifest.length + Chunks.offset(size, exchange.end()) - Chunks.offset(size, exchange.first());
            byte[] headers = PeerHttp.partialContent(exchange.first(), exchange.end(), bodyBytes);
            return ByteBuffer.allocate(headers.length + manifest.length)
                    .put(headers)
                    .put(manifest)
                    .array();
        }

        void turnAway() {
            head = PeerHttp.TURNED_AWAY;
            pacer.addUrgent(this);
            loop.after(TURNED_AWAY_PATIENCE_US, this::cutOff);
        }

        void onClosed(int provenBytes, long proof) {
            stop();
            endUpload(provenBytes, proof);
        }

        void cutOff() {
            if (!over) {
                stop();
                exchange.reset();
            }
        }

        @Override
        public void abort() {
            cutOff();
            endUpload(0, 0);
        }

        @Override
        public long remainingBytes() {
            return headCharge() + bufferedBytes;
        }

        @Override
        public long unsentBytes() {
            return exchange.unsentBytes();
        }

        @Override
        public void send(int bytes) {
            int forHead = Math.min(bytes, headCharge());
            if (forHead > 0) {
                int from = headSent;
                headSent = (int) Math.min(head.length, from + (long) forHead * headDivisor);
                exchange.send(head, from, headSent - from);
            }
            for (int left = bytes - forHead; left > 0 && !stretches.isEmpty(); ) {
                left -= sendContent(left);
            }
            readAhead();
        }

        private int sendContent(int most) {
            Stretch stretch = stretches.element();
            int from = stretch.offset() + sentOfFirst;
            int length = Math.min(most, stretch.length() - sentOfFirst);
            bufferedBytes -= length;
            sentOfFirst += length;
            if (sentOfFirst == stretch.length()) {
                stretches.remove();
                sentOfFirst = 0;
            }
            exchange.send(stretch.bytes(), from, length);
            return length;
        }

        private int headCharge() {
            return Math.ceilDiv(head.length - headSent, headDivisor);
        }

        private void stop() {
            over = true;
            headSent = head.length;
            bufferedBytes = 0;
            stretches.clear();
            pacer.remove(this);
        }

        private void endUpload(int provenBytes, long proof) {
            Source.Upload open = upload;
            upload = null;
            if (open != null) {
                open.end(provenBytes, proof);
            }
        }
    }
}
