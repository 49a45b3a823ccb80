package hearthcast.core;

import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.transfer.Transport;

/**
 * One queue that a stage's transfers share, and perhaps its datagrams, like a congested link or a saturated host. Work that
 * nobody waits for any more costs as much as any other, and a full queue drops what arrives.
 */
final class Bottleneck implements Transport {
    private static final long ONE_WAY_US = 4_000;
    private static final int PIECE_BYTES = 62_500;
    private static final long PIECE_US = 50_000;
    private static final int WINDOW_PIECES = 16;

    /** In packets. A piece is one with its acknowledgement. */
    private static final int PIECE_COST = 2;

    /** As much as a handshake would take. The real path needs fewer. */
    private static final int OPENING_COST = 8;

    private static final long RETRY_US = 200_000;
    private static final double YIELD_US = 200_000;

    double packetsPerS = Double.MAX_VALUE;
    long offeredPackets;

    /** Above this queue all sources slow down, as the real path's do at full size. */
    long yieldsAtUs = Long.MAX_VALUE;

    private double slowness = 1;
    private long slowedUs;

    private final Stage stage;
    private final long longestQueueUs;
    private double freeAtUs;

    Bottleneck(Stage stage, long longestQueueUs) {
        this.stage = stage;
        this.longestQueueUs = longestQueueUs;
    }

    void carry(Runnable datagram) {
        send(1, datagram);
    }

    /** A timer waits in the queue, but is never dropped, and costs next to nothing. */
    void await(Runnable timer) {
        stage.after(queueUs(), timer);
    }

    private long queueUs() {
        return (long) Math.max(0, freeAtUs - stage.nowUs);
    }

    private long pieceUs() {
        double excess = Math.min(1, (double) queueUs() / (double) yieldsAtUs - 1);
        slowness = Math.clamp(slowness * Math.exp(excess * (double) (stage.nowUs - slowedUs) / YIELD_US), 1, 10);
        slowedUs = stage.nowUs;
        return (long) (slowness * PIECE_US);
    }

    @Override
    public Assembly assemble(long segment) {
        return new Assembly() {
            @Override
            public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
                return new Connection(ticket, first, end, listener);
            }

            @Override
            public Segment part(int first, int end) {
                return segment();
            }

            @Override
            public Segment segment() {
                return new Segment(new byte[0], new byte[0]);
            }
        };
    }

    private boolean send(int packets, Runnable arrival) {
        offeredPackets += packets;
        double queueUs = Math.max(0, freeAtUs - stage.nowUs);
        if (queueUs > longestQueueUs) {
            return false;
        }
        freeAtUs = stage.nowUs + queueUs + packets * 1e6 / packetsPerS;
        stage.after((long) freeAtUs - stage.nowUs + ONE_WAY_US, arrival);
        return true;
    }

    /** An opening, a window, and retransmission with backoff. Unlike the real path, it never slows down. */
    private final class Connection implements Transfer {
        private final Ticket ticket;
        private final int first;
        private final Listener listener;
        private final int chunkBytes;
        private final int pieces;
        private int end;
        private int sentPieces;
        private long arrivedPieces;
        private Source.Upload upload;
        private boolean closed;
        private boolean stopped;

        Connection(Ticket ticket, int first, int end, Listener listener) {
            this.ticket = ticket;
            this.first = first;
            this.end = end;
            this.listener = listener;
            chunkBytes = stage.catalog.track(ticket.segment()).segmentBytes() / Chunks.COUNT;
            pieces = Math.ceilDiv((end - first) * chunkBytes, PIECE_BYTES);
            reliably(OPENING_COST, RETRY_US, this::open);
        }

        @Override
        public int verifiedChunks() {
            return Math.min(end - first, receivedBytes() / chunkBytes);
        }

        @Override
        public int verifiedBytes() {
            return verifiedChunks() * chunkBytes;
        }

        @Override
        public int receivedBytes() {
            return Long.numberOfTrailingZeros(~arrivedPieces) * PIECE_BYTES;
        }

        @Override
        public void shorten(int newEnd) {
            end = newEnd;
        }

        @Override
        public void close(Proof proof) {
            closed = true;
            reliably(1, RETRY_US, () -> {
                stopped = true;
                if (upload != null) {
                    // There is no ledger to take a receipt.
                    upload.end(Proof.NONE);
                }
            });
        }

        private void reliably(int packets, long retryUs, Runnable arrival) {
            if (!stopped && !send(packets, arrival)) {
                stage.after(retryUs, () -> reliably(packets, 2 * retryUs, arrival));
            }
        }

        private void open() {
            upload = stopped ? null : stage.open(ticket, first, first + ticket.chunks(), this::onCutOff);
            if (upload == null) {
                reliably(1, RETRY_US, () -> finish(End.TURNED_AWAY));
            } else {
                sendPiece();
            }
        }

        private void onCutOff() {
            stopped = true;
            send(1, () -> finish(End.BROKEN));
        }

        private void sendPiece() {
            if (sentPieces - receivedBytes() / PIECE_BYTES < WINDOW_PIECES) {
                int piece = sentPieces++;
                reliably(PIECE_COST, RETRY_US, () -> {
                    if (arrivedPieces == 0 && !closed) {
                        listener.onStart();
                    }
                    arrivedPieces |= 1L << piece;
                    if (verifiedChunks() == end - first) {
                        finish(End.COMPLETE);
                    }
                });
            }
            if (!stopped && sentPieces < pieces) {
                stage.after(pieceUs(), stage.processor == null ? this::sendPiece : () -> await(this::sendPiece));
            }
        }

        private void finish(End how) {
            if (!closed) {
                listener.onEnd(how);
            }
        }
    }
}
