package hearthcast.box.broadcast;

import java.util.List;
import java.util.stream.Stream;

/**
 * One rendition as a player reads it from a playlist or an MPD.
 *
 * @param partTarget as stated, or null
 * @param openParts those of the segment after its last
 */
record SeenListing(List<Entry> entries, boolean hasEnded, String partTarget, List<Part> openParts) {
    /**
     * @param number its media sequence number, or its start in milliseconds
     * @param stretch its discontinuity number, or a hash of its period's id
     * @param label what its {@code EXTINF} says that it is; empty in an MPD
     * @param map null if it has none, as is {@code key}
     */
    record Entry(
            long number,
            long stretch,
            String label,
            boolean isGap,
            String uri,
            String range,
            String map,
            String key,
            long iv,
            List<Part> parts) {
        Entry withoutParts() {
            return parts.isEmpty()
                    ? this
                    : new Entry(number, stretch, label, isGap, uri, range, map, key, iv, List.of());
        }

        @Override
        public String toString() {
            return number + "/" + stretch + " " + label + (isGap ? " (a gap) " : " ") + uri + " " + range;
        }
    }

    /** @param segment the number of its segment */
    record Part(long segment, int place, String uri, double seconds) {}

    List<Part> parts() {
        return Stream.concat(entries.stream().flatMap(entry -> entry.parts.stream()), openParts.stream())
                .toList();
    }

    /** Call only if it has entries. */
    long edge() {
        return entries.getLast().number;
    }
}
