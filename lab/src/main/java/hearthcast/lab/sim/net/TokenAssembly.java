package hearthcast.lab.sim.net;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.world.Unanswered;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;

/**
 * Keeps the chunks whose words match the manifest. A segment taken before it is whole has the wrong token, which the
 * check of the record then finds.
 */
final class TokenAssembly implements Assembly {
    final Transfers transfers;
    final Incarnation holder;
    final long segment;
    final int segmentBytes;
    private final long startedUs;
    private long kept;
    private long token;

    TokenAssembly(Transfers transfers, Incarnation holder, long segment) {
        this.transfers = transfers;
        this.holder = holder;
        this.segment = segment;
        segmentBytes = transfers.blank(segment).length;
        startedUs = holder.machine.lane.nowUs();
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        Machine source = transfers.network.machineAt(address);
        if (source == null || source.kind == Machine.Kind.SERVER) {
            return new Unanswered();
        }
        SimDownload download = new SimDownload(this, source, address, ticket, first, end, listener);
        download.dial();
        return download;
    }

    @Override
    public Segment segment() {
        decode();
        if (holder.machine.kind == Machine.Kind.BOX) {
            requireVerified(0, Chunks.COUNT);
        }
        return new Segment(Tokens.toBytes(token), transfers.blank(segment));
    }

    @Override
    public Segment part(int first, int end) {
        decode();
        requireVerified(first, end);
        int bytes = Chunks.offset(segmentBytes, end) - Chunks.offset(segmentBytes, first);
        return new Segment(Tokens.part(segment, first, end), transfers.blankPart(bytes));
    }

    /** Enough pieces give all the others. */
    private void decode() {
        for (long rest = Pieces.lackedBy(kept) == 0 ? ~kept : 0; rest != 0; rest &= rest - 1) {
            offer(Pieces.first(rest), Tokens.chunk(segment, Pieces.first(rest)));
        }
    }

    private void requireVerified(int first, int end) {
        if ((Pieces.mask(first, end) & ~kept) != 0) {
            throw new IllegalStateException("chunks " + first + " to " + end + " of " + SegmentKey.format(segment)
                    + " were taken before they were verified");
        }
    }

    /** Keeps the chunk if it verifies. */
    boolean offer(int chunk, long word) {
        if (word != Tokens.chunk(segment, chunk)) {
            return false;
        }
        if ((kept & 1L << chunk) == 0) {
            kept |= 1L << chunk;
            token += chunk < Chunks.COUNT ? word : 0;
        }
        return true;
    }

    void countReceived(int bytes, Machine source) {
        if (source.kind.isHome()) {
            Recorder recorder = holder.machine.lane.recorder();
            recorder.count(Measure.PEER_BYTES, holder.machine.region, startedUs, bytes);
            if (transfers.world.providers().differ(source.number, holder.machine.number)) {
                recorder.count(Measure.CROSS_ISP_BYTES, holder.machine.region, startedUs, bytes);
            }
        }
        if (source.kind.isHome() && source.region != holder.machine.region) {
            holder.machine.lane.recorder().count(Measure.CROSS_REGION_BYTES, holder.machine.region, startedUs, bytes);
        }
    }
}
