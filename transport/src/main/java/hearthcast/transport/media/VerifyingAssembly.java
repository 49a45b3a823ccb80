package hearthcast.transport.media;

import static java.util.Objects.requireNonNull;

import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One segment being put together. The home's thread owns it.
 *
 * <p>Invariant: {@code content} holds only chunks that matched the manifest. Each transfer collects its current chunk
 * apart, so a bad source racing a good one over the same range can spoil nothing. No memory is set aside for content
 * until a signature has vouched for its size.
 */
final class VerifyingAssembly implements Assembly {
    private static final byte[] EMPTY = {};

    private final long segment;
    private final Dialer dialer;
    private final Verifier verifier;

    private @Nullable Manifest manifest;
    private byte[] signed = EMPTY;
    private byte[] content = EMPTY;
    private long kept;

    /** With their proofs, and only until the segment is whole. */
    private final byte[] @Nullable [] parity = new byte[Pieces.COUNT - Chunks.COUNT][];

    VerifyingAssembly(long segment, Dialer dialer, Verifier verifier) {
        this.segment = segment;
        this.dialer = dialer;
        this.verifier = verifier;
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        if (first < 0 || first >= end || end > (first < Chunks.COUNT ? Chunks.COUNT : Pieces.COUNT)) {
            throw new IllegalArgumentException("no such range of chunks: " + first + " to " + end);
        }
        Range range = new Range(first, end, listener);
        range.call = dialer.dial(address, ticket, first, end, range);
        return range;
    }

    @Override
    public Segment segment() {
        if (!isWhole()) {
            throw new IllegalStateException("the segment is not whole");
        }
        return new Segment(signed, content);
    }

    @Override
    public Segment part(int first, int end) {
        if (first >= Chunks.COUNT && isWhole()) {
            return new Segment(signed, ParityTree.pieces(content, first, end));
        } else if (manifest == null || (Pieces.mask(first, end) & ~kept) != 0) {
            throw new IllegalStateException("chunks " + first + " to " + end + " are not all verified");
        } else if (first >= Chunks.COUNT) {
            ByteBuffer pieces = ByteBuffer.allocate(manifest.offset(end) - manifest.offset(first));
            for (int piece = first; piece < end; piece++) {
                pieces.put(requireNonNull(parity[piece - Chunks.COUNT]));
            }
            return new Segment(signed, pieces.array());
        }
        return new Segment(signed, Arrays.copyOfRange(content, manifest.offset(first), manifest.offset(end)));
    }

    /** Every honest source sends the very bytes that the first one did, unless the segment has been signed again. */
    private boolean acceptManifest(byte[] candidate) {
        if (manifest != null) {
            return Arrays.equals(candidate, signed)
                    || (Manifest.stateTheSame(candidate, signed) && verifier.verify(candidate, segment) != null);
        }
        manifest = verifier.verify(candidate, segment);
        if (manifest == null) {
            return false;
        }
        signed = candidate;
        content = new byte[manifest.size()];
        return true;
    }

    /** An honest source sends such a one when its catalogue and this home's differ, or this home's has just changed. */
    private boolean isOfOtherEdition(byte[] refused) {
        Manifest current = verifier.verify(refused, segment);
        return current == null
                ? verifier.isOfOtherEdition(refused, segment)
                : manifest != null && !manifest.nonce().equals(current.nonce());
    }

    private boolean acceptChunk(int chunk, byte[] bytes) {
        Manifest known = requireNonNull(manifest);
        if (!known.matchesChunk(chunk, bytes, 0)) {
            return false;
        }
        keep(known, chunk, bytes);
        int row = chunk % Pieces.ROWS;
        long lacked = Pieces.row(row) & Pieces.CHUNKS & ~kept;
        if (lacked != 0 && (Pieces.usefulTo(kept) & lacked) == 0) {
            // Only a publisher that signed the wrong parity can make this fail.
            for (byte[] decoded : ErasureCode.decode(content, parity, kept, row)) {
                if (!known.matchesChunk(Pieces.first(lacked), decoded, 0)) {
                    kept &= ~(1L << chunk);
                    return false;
                }
                keep(known, Pieces.first(lacked), decoded);
                lacked &= lacked - 1;
            }
        }
        if (isWhole()) {
            Arrays.fill(parity, null);
        }
        return true;
    }

    private void keep(Manifest known, int piece, byte[] bytes) {
        if (piece < Chunks.COUNT) {
            System.arraycopy(bytes, 0, content, known.offset(piece), known.chunkBytes(piece));
        } else {
            parity[piece - Chunks.COUNT] = bytes.clone();
        }
        kept |= 1L << piece;
    }

    private boolean isWhole() {
        return (kept & Pieces.CHUNKS) == Pieces.CHUNKS;
    }

    private final class Range implements Transfer, Dialer.Receiver {
        private final int first;
        private final Listener listener;
        private Dialer.@Nullable Call call;
        private int end;
        private int next;
        private boolean started;
        private boolean hasManifest;
        private boolean over;
        private int verifiedBytes;
        private int receivedBytes;

        /** With those out of order. Without them, a loss would look like a silent source and then like a far faster line. */
        private int arrivedBytes;

        /** The manifest at first, then each chunk in turn. */
        private byte[] piece = new byte[Manifest.BYTES];

        private int pieceBytes = Manifest.BYTES;
        private int filled;

        Range(int first, int end, Listener listener) {
            this.first = first;
            this.next = first;
            this.end = end;
            this.listener = listener;
        }

        @Override
        public void onBytes(ByteBuffer body) {
            if (!over && !started) {
                started = true;
                listener.onStart();
            }

            while (!over) {
                int taken = Math.min(body.remaining(), pieceBytes - filled);
                body.get(piece, filled, taken);
                filled += taken;
                receivedBytes += hasManifest ? taken : 0;
                if (filled < pieceBytes) {
                    return;
                }
                onPiece();
            }
        }

        private void onPiece() {
            if (!(hasManifest ? acceptChunk(next, piece) : acceptManifest(piece))) {
                finish(!hasManifest && isOfOtherEdition(piece) ? End.MISSING : End.CORRUPT);
                return;
            }
            if (hasManifest) {
                verifiedBytes += pieceBytes;
                next++;
            } else {
                hasManifest = true;
                piece = new byte[Pieces.parityBytes(content.length)];
            }
            if (next >= end) {
                finish(End.COMPLETE);
            } else {
                filled = 0;
                pieceBytes = requireNonNull(manifest).chunkBytes(next);
            }
        }

        @Override
        public void onTurnedAway(boolean missing) {
            finish(missing ? End.MISSING : End.TURNED_AWAY);
        }

        @Override
        public void onBroken() {
            finish(End.BROKEN);
        }

        private void finish(End how) {
            if (!over) {
                over = true;
                listener.onEnd(how);
            }
        }

        @Override
        public int verifiedChunks() {
            return next - first;
        }

        @Override
        public int verifiedBytes() {
            return verifiedBytes;
        }

        @Override
        public int receivedBytes() {
            arrivedBytes = Math.max(arrivedBytes, receivedBytes + (call == null ? 0 : call.earlyBytes()));
            return arrivedBytes;
        }

        @Override
        public void shorten(int newEnd) {
            end = Math.min(end, newEnd);
        }

        @Override
        public void close(Proof proof) {
            over = true;
            Dialer.Call open = call;
            call = null;
            if (open != null) {
                open.close(proof);
            }
        }
    }
}
