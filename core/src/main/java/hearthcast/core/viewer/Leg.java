package hearthcast.core.viewer;

import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transfer;
import java.util.function.BiConsumer;

/** One source's part of a fetch, and the projection of how much of it will arrive in time. */
final class Leg {
    /** A speed measured over less than this is mostly noise. */
    private static final long LEAST_SAMPLE_US = 120_000;

    /** Less than this share of a chunk is no progress, or a source could hold a fetch up with a byte now and then. */
    private static final double LEAST_PROGRESS = 1.0 / 32;

    final Grant grant;
    final Transfer transfer;
    final int first;
    private final long openedUs;
    private final double nominalChunkBytes;
    private int end;
    private int seenBytes;
    private int progressBytes;
    private long progressUs;
    private int sampleBytes;
    private long sampleUs;
    private double bytesPerUs = -1;
    private long setUpUs = -1;

    Leg(
            Grant grant,
            Assembly assembly,
            int first,
            int end,
            int segmentBytes,
            long nowUs,
            BiConsumer<Leg, Transfer.End> listener) {
        this.grant = grant;
        this.first = first;
        this.end = end;
        this.openedUs = nowUs;
        this.progressUs = nowUs;
        this.nominalChunkBytes = Math.max(1.0, (double) segmentBytes / Chunks.COUNT);
        this.transfer = assembly.fetch(grant.address(), grant.ticket(), first, end, how -> listener.accept(this, how));
    }

    int end() {
        return end;
    }

    /** The next chunk that it has to deliver. */
    int reached() {
        return first + transfer.verifiedChunks();
    }

    void shorten(int newEnd) {
        end = newEnd;
        transfer.shorten(newEnd);
    }

    /** Takes a reading. The first bytes only start the measurement, since connecting says nothing about speed. */
    void observe(long nowUs) {
        int received = transfer.receivedBytes();
        if (received == seenBytes) {
            return;
        }
        if (seenBytes == 0 || nowUs - sampleUs >= LEAST_SAMPLE_US) {
            if (seenBytes > 0) {
                double recent = (double) (received - sampleBytes) / (double) (nowUs - sampleUs);
                if (bytesPerUs < 0) {
                    setUpUs = Math.max(0, sampleUs - openedUs - (long) (sampleBytes / recent));
                }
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

    /** How long the first byte took, worked back from the first readings; or -1. */
    long setUpUs() {
        return setUpUs;
    }

    /** The present speed, or a negative number if it is not measured yet. */
    double bytesPerS() {
        return bytesPerUs * 1e6;
    }

    boolean hasStarted() {
        return seenBytes > 0;
    }

    long silentUs(long nowUs) {
        return nowUs - progressUs;
    }

    /** The chunk that it will have reached by then, at its present speed. Unmeasured, it is believed. */
    int projected(long byUs, long nowUs) {
        if (bytesPerUs < 0) {
            return end;
        }
        int verified = transfer.verifiedChunks();
        double chunkBytes =
                verified > 0 ? Math.max(1.0, (double) transfer.verifiedBytes() / verified) : nominalChunkBytes;
        double bytes = seenBytes + bytesPerUs * (double) Math.max(0, Math.min(byUs, grant.expiresUs()) - nowUs);
        return first + (int) Math.clamp(bytes / chunkBytes, verified, end - first);
    }

    /** The mean speed, connecting included. */
    double overallBytesPerS(long nowUs) {
        return transfer.receivedBytes() * 1e6 / (double) Math.max(1, nowUs - openedUs);
    }

    /** The mean speed once connected, or 0 if the transfer was too short to tell. */
    float meanBytesPerS(long nowUs) {
        long movingUs = setUpUs < 0 ? 0 : nowUs - openedUs - setUpUs;
        return movingUs < 2 * LEAST_SAMPLE_US ? 0 : transfer.receivedBytes() * 1e6f / (float) movingUs;
    }
}
