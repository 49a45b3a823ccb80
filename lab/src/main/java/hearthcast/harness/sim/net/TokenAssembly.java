package hearthcast.harness.sim.net;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transfer;
import hearthcast.harness.record.Measure;
import java.util.Objects;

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
    private int kept;
    private long token;
    private boolean taken;

    TokenAssembly(Transfers transfers, Incarnation holder, long segment) {
        this.transfers = transfers;
        this.holder = holder;
        this.segment = segment;
        segmentBytes = transfers.blank(segment).length;
        startedUs = holder.machine.lane.nowUs();
    }

    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        Machine source = Objects.requireNonNull(transfers.network.machineAt(address), "a source's address");

        Download download = new Download(this, source, ticket, first, end, listener);
        download.dial();
        return download;
    }

    @Override
    public Segment part(int first, int end) {
        return segment();
    }

    @Override
    public Segment segment() {
        if (!taken) {
            taken = true;
            countWaste(-segmentBytes);
        }
        return new Segment(Tokens.toBytes(token), transfers.blank(segment));
    }

    /** Keeps the chunk if it verifies. */
    boolean offer(int chunk, long word) {
        if (word != Tokens.chunk(segment, chunk)) {
            return false;
        }
        if ((kept & 1 << chunk) == 0) {
            kept |= 1 << chunk;
            token += word;
        }
        return true;
    }

    /** Everything received counts as waste until the segment is taken. Both go under one time, so that they cancel. */
    void countReceived(int bytes, Machine source) {
        countWaste(bytes);
        if (source.kind.isHome() && source.region != holder.machine.region) {
            holder.machine.lane.recorder().count(Measure.CROSS_REGION_BYTES, holder.machine.region, startedUs, bytes);
        }
    }

    private void countWaste(int bytes) {
        if (holder.machine.kind == Machine.Kind.VIEWER) {
            holder.machine.lane.recorder().count(Measure.WASTED_BYTES, holder.machine.region, startedUs, bytes);
        }
    }
}
