package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.TrackParts;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.upload.Destination;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A standby's look at the other publisher's parts. Their players have less than a segment in hand, so an index that is overdue
 * tells of a death too late. It follows the track with the smallest parts.
 */
final class PartWatch {
    /** So one is missing, and half of the next. */
    private static final double SILENT_PARTS = 2.5;

    private static final double LATE_PARTS = 1.5;

    /** An upload's delays do not shrink with the parts. */
    private static final long LEAST_PART_MS = 400;

    private @Nullable Long index;
    private @Nullable TrackParts stated;
    private int track;
    private int next;
    private long movedMs;
    private boolean isInSegment;

    /** @param newest the key of the last segment that the origins hold of each track */
    void look(Destination destination, Map<Integer, Long> newest, long nowMs) {
        Long key = newest.get(TrackLayout.INDEX_TRACK);
        try {
            if (key != null && !key.equals(index)) {
                follow(LiveStream.readHead(destination, newest), nowMs);
                index = key;
            }
            while (key != null && stated != null) {
                byte[] part =
                        destination.store().readPart(SegmentKey.of(SegmentKey.title(key), Track.partsOf(track), next));
                PartHeader header = part == null ? null : PartHeader.of(part);
                if (header == null) {
                    return;
                }
                next++;
                movedMs = nowMs;
                isInSegment = header.role() == PartHeader.Role.INNER;
            }
        } catch (IOException _) {
            movedMs = nowMs; // Nothing can be told of the other publisher.
        }
    }

    /** Whether one is overdue, so that a standby had better get ready, which takes half a second in a JVM that has only watched. */
    boolean areLate(long nowMs) {
        return isSilentFor(LATE_PARTS, nowMs);
    }

    boolean haveStopped(long nowMs) {
        return isSilentFor(SILENT_PARTS, nowMs);
    }

    /** Never, unless the last index promised parts. */
    private boolean isSilentFor(double parts, long nowMs) {
        return stated != null && nowMs - movedMs >= parts * Math.max(LEAST_PART_MS, stated.targetUs() / 1e3);
    }

    /** Whether the last one left its segment unfinished. Otherwise the next segment may merely have none, as after an advert. */
    boolean isInSegment() {
        return isInSegment;
    }

    private void follow(@Nullable TitleIndex head, long nowMs) {
        Map<Integer, TrackParts> all = head == null ? Map.of() : TrackParts.in(head);
        track = all.entrySet().stream()
                .min(Comparator.comparingLong(one -> bytes(one.getValue())))
                .map(Map.Entry::getKey)
                .orElse(Track.NONE);
        stated = all.get(track);
        next = stated == null ? 0 : stated.nextPart();
        movedMs = nowMs;
        isInSegment = false;
    }

    private static long bytes(TrackParts parts) {
        return parts.recent().stream()
                .flatMap(segment -> segment.parts().stream())
                .mapToLong(TrackParts.Stated::bytes)
                .max()
                .orElse(Long.MAX_VALUE);
    }
}
