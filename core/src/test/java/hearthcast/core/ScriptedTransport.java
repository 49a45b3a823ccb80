package hearthcast.core;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transfer;
import hearthcast.core.transfer.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Transfers that move only when a test says so. */
final class ScriptedTransport implements Transport, Assembly {
    private static final long ONE_WAY_US = 4_000;

    final class Scripted implements Transfer {
        final Ticket ticket;
        final int first;
        final Listener listener;
        int end;
        int chunks;
        int unverifiedBytes;
        int provenBytes = -1;
        private Source.Upload upload;
        private boolean ended;

        Scripted(Ticket ticket, int first, int end, Listener listener) {
            this.ticket = ticket;
            this.first = first;
            this.end = end;
            this.listener = listener;
        }

        /** Shows the lease to its source, which will hear when the holder closes. */
        boolean open() {
            if (upload == null) {
                upload = stage.source(ticket).open(ticket, first, first + ticket.chunks(), () -> later(End.BROKEN));
            }
            return upload != null;
        }

        void complete() {
            open();
            chunks = end - first;
            finish(End.COMPLETE);
        }

        void flow() {
            flow(Stage.UPLINK_BYTES_PER_S);
        }

        /** Goes to the source, and if that honours the lease, on to the end at this speed. */
        void flow(long bytesPerS) {
            stage.after(ONE_WAY_US, () -> {
                if (provenBytes < 0 && open()) {
                    nextChunk(1_000_000L * segmentBytes() / Chunks.COUNT / bytesPerS);
                } else {
                    later(End.TURNED_AWAY);
                }
            });
        }

        void finish(End how) {
            if (provenBytes < 0 && !ended) {
                ended = true;
                listener.onEnd(how);
            }
        }

        @Override
        public int verifiedChunks() {
            return chunks;
        }

        @Override
        public int verifiedBytes() {
            return Chunks.offset(segmentBytes(), chunks);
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
            if (upload != null) {
                stage.after(ONE_WAY_US, () -> upload.end(bytes, proof));
            }
        }

        private void nextChunk(long takesUs) {
            stage.after(takesUs, () -> {
                if (provenBytes < 0 && !ended && ++chunks >= end - first) {
                    complete();
                } else if (provenBytes < 0 && !ended) {
                    nextChunk(takesUs);
                }
            });
        }

        private void later(End how) {
            stage.after(ONE_WAY_US, () -> finish(how));
        }

        private int segmentBytes() {
            return stage.catalog.track(ticket.segment()).segmentBytes();
        }
    }

    final List<Scripted> transfers = new ArrayList<>();

    /** What is done with each new transfer. */
    Consumer<Scripted> script = _ -> {};

    private final Stage stage;

    ScriptedTransport(Stage stage) {
        this.stage = stage;
    }

    @Override
    public Assembly assemble(long segment) {
        return this;
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        Scripted transfer = new Scripted(ticket, first, end, listener);
        transfers.add(transfer);
        script.accept(transfer);
        return transfer;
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
