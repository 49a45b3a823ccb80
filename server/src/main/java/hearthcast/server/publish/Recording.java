package hearthcast.server.publish;

import hearthcast.client.hls.Piece;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.server.publish.Edition.Part;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The media of a channel that has ended or been abandoned, by which a later publisher tells whether its encoder has the same event. */
final class Recording {
    private record Mark(long length, long checksum) {
        static Mark of(Piece piece) {
            return new Mark(piece.length(), piece.checksum());
        }
    }

    private final Set<Long> keys = new HashSet<>();
    private final Set<Mark> marks = new HashSet<>();
    private final Set<Mark> met = new HashSet<>();
    private final @Nullable Mark last;
    private final boolean hasEnded;

    Recording(int edition, TitleIndex index) {
        int top = index.rungs().isEmpty() ? Track.NONE : index.rungs().getLast().track();
        NavigableMap<Long, Mark> ofTop = new TreeMap<>();
        for (List<Piece> file : index.files().values()) {
            List<Piece> media =
                    file.stream().filter(piece -> isMedia(piece.track())).toList();
            for (Piece piece : media) {
                keys.add(piece.key(edition));
                // No checksum covers just a file that grew, or one that the rest of another leads.
                boolean isRecut = piece.offset() < 0 || (media.size() == 1 && file.size() > 1);
                Mark mark = isRecut ? new Mark(file.getLast().end(), Piece.UNCHECKED) : Mark.of(piece);
                marks.add(mark);
                if (top == Track.NONE || piece.track() == top) {
                    ofTop.put(SegmentKey.of(edition, piece.track(), piece.sequence()), mark);
                }
            }
        }
        last = ofTop.isEmpty() ? null : ofTop.lastEntry().getValue();
        hasEnded = index.hasEnded();
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Takes note of what the encoder lists. */
    void meet(List<Part> parts) {
        parts.stream()
                .filter(part -> isMedia(part.track()) && part.length() > Track.GAP_BYTES)
                .forEach(this::meet);
    }

    /** Whether the encoder lists nothing else, or has its last picture. It may have what was a gap, or came too late. */
    boolean isOfSameEvent() {
        return marks.containsAll(met) || met.contains(last);
    }

    /** Whether the encoder has all of it, and more than the origins do. */
    boolean gainsByReplacement(Destination destination) throws IOException {
        if (!met.containsAll(marks)) {
            return false;
        }
        Set<Long> held = new HashSet<>();
        for (int edition : keys.stream().map(SegmentKey::title).distinct().toList()) {
            held.addAll(destination.stock(edition));
        }
        return !held.containsAll(keys) || met.size() > marks.size();
    }

    private void meet(Part part) {
        Mark exact = Mark.of(Piece.of(0, part.content().get(), part.track(), part.sequence(), false));
        met.add(marks.contains(exact) ? exact : new Mark(part.length(), Piece.UNCHECKED));
    }

    private static boolean isMedia(int track) {
        return track >= TrackLayout.FIRST_MEDIA_TRACK && track != TrackLayout.KEY_TRACK;
    }
}
