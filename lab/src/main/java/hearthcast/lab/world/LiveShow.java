package hearthcast.lab.world;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A live event's title, and when it is published. A segment appears on every track together with its last part. Without parts,
 * it counts as its own only part.
 *
 * @param listedUs when it enters the catalogue
 * @param announcedUs from when the catalogue carries its audience, or {@link Long#MAX_VALUE}
 * @param partUs 0 without parts. A segment's last part has what the others leave.
 */
public record LiveShow(
        int id,
        int event,
        long listedUs,
        long announcedUs,
        long firstPublishedUs,
        int segmentUs,
        int partUs,
        int segments,
        int rungs) {
    public boolean hasParts() {
        return partUs > 0;
    }

    public int partsPerSegment() {
        return hasParts() ? Math.round((float) segmentUs / partUs) : 1;
    }

    public int parts() {
        return segments * partsPerSegment();
    }

    public long publishedUs(int part) {
        return firstPublishedUs + startUs(part + 1) - startUs(1);
    }

    /** The newest part published by this time, or -1. */
    public int newestAt(long atUs) {
        long segment = Math.floorDiv(atUs - firstPublishedUs, segmentUs);
        int part = Math.clamp((segment + 1) * partsPerSegment() - 1, -1, parts() - 1);
        while (part >= 0 && publishedUs(part) > atUs) {
            part--;
        }
        return part;
    }

    /** The newest segment that is whole by this time, or -1. */
    int newestSegmentAt(long atUs) {
        return newestOn(0, newestAt(atUs));
    }

    /** For a segment or a part. */
    public boolean isPublished(long key, long atUs) {
        return SegmentKey.title(key) == id
                && SegmentKey.sequence(key) <= newestOn(SegmentKey.track(key), newestAt(atUs));
    }

    /** The newest of each track once this part is out. The index's track follows the ladder's. */
    public LongStream edges(int part) {
        return IntStream.concat(IntStream.range(0, rungs).map(Track::partsOf), IntStream.rangeClosed(0, rungs))
                .filter(track -> newestOn(track, part) >= 0)
                .mapToLong(track -> SegmentKey.of(id, track, newestOn(track, part)));
    }

    /** This part's share of a segment of that size. */
    int bytes(int part, int segmentBytes) {
        int place = part % partsPerSegment();
        return (int)
                Math.max(1, segmentBytes * startUs(place + 1) / segmentUs - segmentBytes * startUs(place) / segmentUs);
    }

    private int newestOn(int track, int part) {
        if (track <= rungs) {
            return (part + 1) / partsPerSegment() - 1;
        }
        return hasParts() && track >= Track.partsOf(0) && track < Track.partsOf(rungs) ? part : -1;
    }

    private long startUs(int part) {
        return (long) (part / partsPerSegment()) * segmentUs + (long) (part % partsPerSegment()) * partUs;
    }
}
