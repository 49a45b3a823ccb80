package hearthcast.core;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transfer;
import hearthcast.core.transfer.Transport;
import java.util.ArrayList;
import java.util.List;

/** Transfers that move only when a test says so. */
final class ScriptedTransport implements Transport, Assembly {
    static final class Scripted implements Transfer {
        final Ticket ticket;
        final int first;
        final Listener listener;
        int end;
        int chunks;
        int unverifiedBytes;
        int provenBytes = -1;

        Scripted(Ticket ticket, int first, int end, Listener listener) {
            this.ticket = ticket;
            this.first = first;
            this.end = end;
            this.listener = listener;
        }

        void complete() {
            chunks = end - first;
            listener.onEnd(End.COMPLETE);
        }

        @Override
        public int verifiedChunks() {
            return chunks;
        }

        @Override
        public int verifiedBytes() {
            return Chunks.offset(Stage.SEGMENT_BYTES, chunks);
        }

        @Override
        public int receivedBytes() {
            return verifiedBytes() + unverifiedBytes;
        }

        @Override
        public void shorten(int newEnd) {
            end = newEnd;
        }

        @Override
        public void close(int bytes, long proof) {
            provenBytes = bytes;
        }
    }

    final List<Scripted> transfers = new ArrayList<>();

    @Override
    public Assembly assemble(long segment) {
        return this;
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        transfers.add(new Scripted(ticket, first, end, listener));
        return transfers.getLast();
    }

    @Override
    public Segment part(int first, int end) {
        return segment();
    }

    @Override
    public Segment segment() {
        return new Segment(new byte[0], new byte[0]);
    }
}
