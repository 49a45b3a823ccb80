package hearthcast.core.viewer;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transfer;
import hearthcast.wire.Outcome;
import org.jspecify.annotations.Nullable;

/** One source's part of a fetch, from the request for a lease to the last chunk, and how much of it will arrive in time. */
final class RangeTransfer {
    /** A speed measured over less than this is mostly noise. */
    private static final long LEAST_SAMPLE_US = 120_000;

    /** Less than this share of a chunk is no progress, or a source could hold a fetch up with a byte now and then. */
    private static final double LEAST_PROGRESS = 1.0 / 32;

    private static final long STALL_US = 300_000;

    final Fetch fetch;

    /** Null for an origin. */
    final @Nullable Peer peer;

    /** The box's id, or the complement of the origin's place. */
    final long source;

    final int requested;
    final int first;
    final long createdUs;

    private final Surroundings home;
    private final double nominalChunkBytes;
    private @Nullable Transfer transfer;
    private @Nullable Ticket ticket;
    private int end;
    private long leasedUs;
    private long expiresUs = Long.MAX_VALUE;
    private int seenBytes;
    private int progressBytes;
    private long progressUs;
    private int sampleBytes;
    private long sampleUs;
    private double bytesPerUs = -1;

    RangeTransfer(Surroundings home, Fetch fetch, @Nullable Peer peer, long source, int chunks) {
        this.home = home;
        this.fetch = fetch;
        this.peer = peer;
        this.source = source;
        this.requested = chunks;
        this.first = Chunks.first(chunks);
        this.end = Chunks.rangeEnd(chunks);
        this.createdUs = home.nowUs();
        this.nominalChunkBytes = fetch.chunkBytes();
    }

    /** The lease has come. */
    void start(long address, Ticket lease, long untilUs) {
        ticket = lease;
        expiresUs = untilUs;
        leasedUs = home.nowUs();
        progressUs = leasedUs;
        if (leasedUs < untilUs) {
            home.link().witness().leaseArrived(lease, untilUs);
            transfer = fetch.assembly().fetch(address, lease, first, end, how -> fetch.onEnd(this, how));
        }
    }

    boolean isLeased() {
        return ticket != null;
    }

    long expiresUs() {
        return expiresUs;
    }

    /** Whether it has waited or run for longer than it may. */
    boolean isOverdue(long nowUs) {
        return nowUs >= fetch.timing.aimUs(createdUs, nowUs);
    }

    int end() {
        return end;
    }

    /** The next chunk that it has to deliver. */
    int reached() {
        return first + (transfer == null ? 0 : transfer.verifiedChunks());
    }

    void shorten(int newEnd) {
        end = newEnd;
        if (transfer != null) {
            transfer.shorten(newEnd);
        }
    }

    /** Takes a reading. The first bytes only start the measurement, since connecting says nothing about speed. */
    void observe(long nowUs) {
        int received = transfer == null ? 0 : transfer.receivedBytes();
        if (received == seenBytes) {
            return;
        }
        if (seenBytes == 0 || nowUs - sampleUs >= LEAST_SAMPLE_US) {
            if (seenBytes > 0) {
                double recent = (double) (received - sampleBytes) / (double) (nowUs - sampleUs);
                bytesPerUs = bytesPerUs < 0 ? recent : (bytesPerUs + recent) / 2;
            }
            sampleBytes = received;
            sampleUs = nowUs;
        }
        if (seenBytes == 0 || received - progressBytes >= nominalChunkBytes * LEAST_PROGRESS) {
            progressBytes = received;
            progressUs = nowUs;
        }
        seenBytes = received;
    }

    /** The present speed, or a negative number if it is not measured yet. */
    double bytesPerS() {
        return bytesPerUs * 1e6;
    }

    /** The mean speed since the lease came, less a round trip, or 0 if that was too recent to tell. */
    double meanBytesPerS(long nowUs) {
        long movingUs = nowUs - leasedUs - home.downlink().toPeers().meanUs();
        return transfer == null || movingUs < LEAST_SAMPLE_US ? 0 : transfer.receivedBytes() * 1e6 / (double) movingUs;
    }

    /** At the last reading. */
    int seenBytes() {
        return seenBytes;
    }

    int arrivedBytes() {
        return transfer == null ? 0 : transfer.receivedBytes();
    }

    boolean hasStarted() {
        return seenBytes > 0;
    }

    /** Whether a box that had answered was not being heard when the transfer came to this end. */
    boolean hasStalled(Outcome outcome, long nowUs) {
        return peer != null
                && peer.isConnected()
                && (outcome == Outcome.SILENT || (outcome == Outcome.UNUSED && silentUs(nowUs) >= STALL_US));
    }

    long silentUs(long nowUs) {
        return isLeased() ? nowUs - progressUs : 0;
    }

    /** The chunk that it will have reached by then, at its present speed. Unmeasured, it is believed. */
    int projected(long byUs, long nowUs) {
        if (bytesPerUs < 0 && (peer == null || isLeased())) {
            return end;
        }
        int verified = reached() - first;
        double chunkBytes = verified > 0 && transfer != null
                ? Math.max(1.0, (double) transfer.verifiedBytes() / verified)
                : nominalChunkBytes;
        double bytes;
        if (peer != null && !isLeased()) {
            // A wait that has outlasted its estimates is likely to go on.
            long startUs = Math.max(nowUs + (nowUs - createdUs) / 2, peer.queuedUntilUs)
                    + home.downlink().toPeers().meanUs();
            bytes = home.downlink().through(peer.bytesPerS) * (double) (byUs - startUs) / 1e6;
        } else {
            bytes = seenBytes + bytesPerUs * (double) Math.max(0, Math.min(byUs, expiresUs) - nowUs);
        }
        return first + (int) Math.clamp(bytes / chunkBytes, verified, end - first);
    }

    /** About how long it still needs, or 0 if that cannot be told. */
    double leftUs(long nowUs) {
        double rate = bytesPerUs > 0 ? bytesPerUs : peer == null ? 0 : peer.bytesPerS / 1e6;
        double waitUs = peer == null || isLeased() ? 0 : (double) Math.max(0, peer.queuedUntilUs - nowUs);
        return rate == 0 ? 0 : waitUs + ((end - first) * nominalChunkBytes - seenBytes) / rate;
    }

    /** Keeps the chunks that were verified and proves them, whatever became of the rest. Returns their size. */
    int close() {
        int bytes = transfer == null ? 0 : transfer.verifiedBytes();
        boolean opened = transfer != null && transfer.receivedBytes() > 0;
        if (transfer != null && ticket != null) {
            transfer.close(bytes, home.link().mac().proof(ticket.mint(), ticket.number(), bytes));
            home.link().witness().leaseGivenUp(ticket);
        }
        if (peer != null) {
            peer.release(!opened);
        }
        return bytes;
    }
}
