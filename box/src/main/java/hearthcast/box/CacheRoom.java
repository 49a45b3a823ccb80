package hearthcast.box;

import hearthcast.transport.media.Manifest;
import hearthcast.transport.net.Loop;
import java.util.stream.LongStream;

/** Which segments a cache has, how much of its limit they take, and how much room it can offer. Not thread-safe. */
final class CacheRoom {
    /** The core plans with mean segment sizes, so it is told of less room than there is. */
    private static final double OFFERED_SHARE = 0.9;

    /** How long the offer stays lowered after a segment found no room. */
    private static final long TROUBLE_US = 600_000_000;

    private final long limitBytes;
    private final SegmentSizes sizes = new SegmentSizes();
    private long usedBytes;
    private long loweredBytes;
    private long loweredUntilUs;
    private long troubleUntilUs;
    private long roomWhenFullBytes;

    CacheRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean fits(long bytes) {
        return usedBytes + bytes <= limitBytes;
    }

    /** The key must be absent. */
    void add(long key, long bytes) {
        sizes.add(key, bytes);
        usedBytes += bytes;
    }

    /** Returns whether it was there. */
    boolean remove(long key) {
        long bytes = sizes.remove(key);
        usedBytes -= Math.max(0, bytes);
        return bytes != SegmentSizes.ABSENT;
    }

    /** Its size, or less than 0 if it is absent. */
    long bytes(long key) {
        return sizes.get(key);
    }

    LongStream keys() {
        return sizes.keys();
    }

    int segments() {
        return sizes.count();
    }

    long usedBytes() {
        return usedBytes;
    }

    long offerBytes() {
        return (long) (OFFERED_SHARE * (double) (isLowered() ? loweredBytes : limitBytes));
    }

    /** Whether the disk has lately refused something. */
    boolean isInTrouble() {
        return Loop.nowUs() < troubleUntilUs;
    }

    /** A segment found no room under the limit. */
    void onFull() {
        loweredBytes = isLowered() ? (long) (OFFERED_SHARE * (double) loweredBytes) : usedBytes;
        loweredUntilUs = Loop.nowUs() + TROUBLE_US;
    }

    /** The disk refused something, with so much free. */
    void onDiskFull(long freeBytes) {
        onFull();
        troubleUntilUs = loweredUntilUs;
        roomWhenFullBytes = usedBytes + freeBytes;
    }

    /** What the cache has given up itself does not count, or it would fill the disk again at once. */
    void onFreeBytes(long freeBytes) {
        if (isInTrouble() && usedBytes + freeBytes > roomWhenFullBytes + Manifest.MAX_SEGMENT_BYTES) {
            troubleUntilUs = 0;
            loweredUntilUs = 0;
        }
    }

    private boolean isLowered() {
        return Loop.nowUs() < loweredUntilUs;
    }
}
