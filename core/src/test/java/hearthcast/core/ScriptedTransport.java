package hearthcast.core;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;

/** Transfers that bid for their lease over the stage's paths, and then move only when a test says so. */
final class ScriptedTransport implements Transport, Assembly {
    final class Scripted implements Transfer {
        final long address;
        final Ticket ticket;
        final int first;
        int end;
        int chunks;
        int unverifiedBytes;
        int provenBytes = -1;

        private final Listener listener;
        private Source.Upload upload;
        private boolean arrived;
        private boolean started;
        private boolean cutOff;
        private boolean ended;

        Scripted(long address, Ticket ticket, int first, int end, Listener listener) {
            this.address = address;
            this.ticket = ticket;
            this.first = first;
            this.end = end;
            this.listener = listener;
        }

        /** Whether the holder has heard of its lease, and has not let go. */
        boolean isOpen() {
            return started && provenBytes < 0 && !ended;
        }

        /** Whether its source would go on sending, too. */
        boolean isHonoured() {
            return isOpen() && !cutOff;
        }

        void complete() {
            if (isHonoured()) {
                chunks = end - first;
                finish(End.COMPLETE);
            }
        }

        void flow() {
            flow(Stage.UPLINK_BYTES_PER_S);
        }

        /** Goes on to the end at this speed, for as long as the source honours the lease. */
        void flow(long bytesPerS) {
            int bytes = (int) Math.min(segmentBytes() / Chunks.COUNT, bytesPerS / 40);
            stage.after(1_000_000L * bytes / bytesPerS, () -> {
                if (isHonoured() && stage.isServing(ticket)) {
                    receive(bytes);
                    flow(bytesPerS);
                }
            });
        }

        void receive(int bytes) {
            int chunkBytes = segmentBytes() / Chunks.COUNT;
            chunks = Math.min(end - first, chunks + (unverifiedBytes + bytes) / chunkBytes);
            unverifiedBytes = chunks == end - first ? 0 : (unverifiedBytes + bytes) % chunkBytes;
            if (chunks == end - first) {
                finish(End.COMPLETE);
            }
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
        public void close(Proof proof) {
            provenBytes = proof.bytes();
            stage.path.accept(() -> {
                arrived = true;
                if (upload != null) {
                    upload.end(proof);
                }
            });
        }

        @Override
        public String toString() {
            return "%s %d-%d of box %d, %s"
                    .formatted(SegmentKey.format(ticket.segment()), first, end, ticket.box(), ticket.plea());
        }

        private void onArrival() {
            if (arrived || !stage.isServing(ticket)) {
                return;
            }
            arrived = true;
            upload = stage.open(address, ticket, first, first + ticket.chunks(), () -> {
                cutOff = true;
                stage.path.accept(() -> finish(End.BROKEN));
            });
            if (upload == null) {
                stage.path.accept(() -> finish(End.TURNED_AWAY));
            } else if (upload.equals(Source.Upload.MISSING)
                    || (ticket.isCentral() && originLacks.test(ticket.segment()))) {
                upload.onMissing();
                upload.end(Proof.NONE);
                stage.path.accept(() -> finish(End.MISSING));
            } else {
                stage.path.accept(this::onStart);
            }
        }

        private void onStart() {
            if (!started && provenBytes < 0 && !ended) {
                started = true;
                listener.onStart();
                script.accept(this);
            }
        }

        int segmentBytes() {
            return sizes.applyAsInt(ticket.segment());
        }
    }

    /** Every bid, whatever became of it. */
    final List<Scripted> transfers = new ArrayList<>();

    /** What is done with each transfer once it has a lease. */
    Consumer<Scripted> script = _ -> {};

    LongPredicate originLacks = _ -> false;

    /** Segments' real sizes, which are their tracks' means unless a test says otherwise. */
    LongToIntFunction sizes;

    /** What each segment or part holds once it is in. */
    byte[] content = {};

    /** The addresses of origins that say that they lack everything. */
    final Set<Long> emptyOrigins = new HashSet<>();

    /** Which segments the origin at an address says that it lacks. */
    BiPredicate<Long, Long> lacksAt = (_, _) -> false;

    /** Which holders get no answer from the origin at an address. */
    BiPredicate<Long, Long> silentTo = (_, _) -> false;

    /** Those of origins whose transfers {@link Stage#ORIGIN} serves for them. */
    final Set<Long> mirrors = new HashSet<>();

    /** Those of origins that refuse connections, and of origins that never answer one. */
    final Set<Long> deadOrigins = new HashSet<>();

    final Set<Long> silentOrigins = new HashSet<>();

    /** How long each bid waits on its way to an origin. */
    long originQueueUs;

    private final Stage stage;

    ScriptedTransport(Stage stage) {
        this.stage = stage;
        sizes = segment -> stage.catalog.track(segment).segmentBytes();
    }

    @Override
    public Assembly assemble(long segment) {
        return this;
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        if (first < 0 || first >= end || end > (first < Chunks.COUNT ? Chunks.COUNT : Pieces.COUNT)) {
            throw new AssertionError("the real transport stops its process for chunks " + first + " to " + end);
        }
        Scripted transfer = new Scripted(address, ticket, first, end, listener);
        transfers.add(transfer);
        if (silentTo.test(address, ticket.holder())) {
            return transfer;
        } else if (emptyOrigins.contains(address) || lacksAt.test(address, ticket.segment())) {
            stage.path.accept(() -> stage.path.accept(() -> transfer.finish(Transfer.End.MISSING)));
        } else if (deadOrigins.contains(address)) {
            stage.path.accept(() -> stage.path.accept(() -> transfer.finish(Transfer.End.BROKEN)));
        } else if (!silentOrigins.contains(address)
                && stage.leadsToSource(mirrors.contains(address) ? Stage.ORIGIN : address, ticket)) {
            if (ticket.isCentral() && originQueueUs > 0) {
                stage.after(originQueueUs, transfer::onArrival);
            } else {
                stage.path.accept(transfer::onArrival);
            }
        }
        return transfer;
    }

    @Override
    public Segment part(int first, int end) {
        return segment();
    }

    @Override
    public Segment segment() {
        return new Segment(new byte[0], content);
    }
}
