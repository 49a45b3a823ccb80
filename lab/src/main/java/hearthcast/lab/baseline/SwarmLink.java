package hearthcast.lab.baseline;

import hearthcast.core.catalog.SegmentKey;

/** What a client knows about one peer of a swarm. */
final class SwarmLink {
    /** A box keeps its router open to a client for this long after an introduction or a ping. */
    static final int LIFE_US = 130_000_000;

    final long id;
    final boolean far;
    final long advertisedBytesPerS;
    /** The mask of the chunks that it has of a segment on the top rung. */
    final int chunks;

    long address;
    double bytesPerS;
    boolean measured;
    /** It has answered since it was last doubted. */
    boolean connected;

    boolean everConnected;
    boolean inUse;
    long pingedUs;
    long restsUntilUs;
    /** Bit n stands for the recent segment whose number is n modulo 64. */
    long topSegments;

    long lowestSegments;

    SwarmLink(long id, boolean live, boolean far, long advertisedBytesPerS, long measuredBytesPerS) {
        this.id = id;
        this.far = far;
        chunks = live ? Stripes.chunks(id) : -1;
        this.advertisedBytesPerS = advertisedBytesPerS;
        this.bytesPerS = (double) measuredBytesPerS;
    }

    static long bit(long segment) {
        return 1L << SegmentKey.sequence(segment);
    }

    /** The mask of the segment's chunks that it offers. */
    int offers(long segment, boolean lowest) {
        boolean has = connected && ((lowest ? lowestSegments : topSegments) & bit(segment)) != 0;
        return !has ? 0 : lowest ? -1 : chunks;
    }
}
