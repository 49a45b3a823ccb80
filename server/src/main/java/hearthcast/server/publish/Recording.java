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
import java.util.Set;

/** The media of a channel that has ended, by which a later publisher tells whether its encoder lists anything else. */
final class Recording {
    private record Mark(long length, long checksum) {
        static Mark of(Piece piece) {
            return new Mark(piece.length(), piece.checksum());
        }
    }

    private final Set<Long> keys = new HashSet<>();
    private final Set<Mark> marks = new HashSet<>();
    private final Set<Mark> met = new HashSet<>();

    Recording(int edition, TitleIndex index) {
        for (List<Piece> file : index.files().values()) {
            List<Piece> media =
                    file.stream().filter(piece -> isMedia(piece.track())).toList();
            for (Piece piece : media) {
                keys.add(piece.key(edition));
                // No checksum covers just a file that grew, or one that the rest of another leads.
                boolean isRecut = piece.offset() < 0 || (media.size() == 1 && file.size() > 1);
                marks.add(isRecut ? new Mark(file.getLast().end(), Piece.UNCHECKED) : Mark.of(piece));
            }
        }
    }

    /** Whether it lists all the media among these. */
    boolean lists(List<Part> parts) {
        return parts.stream()
                .filter(part -> isMedia(part.track()) && part.length() > Track.GAP_BYTES)
                .allMatch(this::meet);
    }

    /** Whether the origins lack some of it, while all of it was among what {@link #lists} has been given. */
    boolean gainsByReplacement(Destination destination) throws IOException {
        if (!met.containsAll(marks)) {
            return false;
        }
        Set<Long> held = new HashSet<>();
        for (int edition : keys.stream().map(SegmentKey::title).distinct().toList()) {
            held.addAll(destination.stock(edition));
        }
        return !held.containsAll(keys);
    }

    private boolean meet(Part part) {
        Mark exact = Mark.of(Piece.of(0, part.content().get(), part.track(), part.sequence(), false));
        Mark mark = marks.contains(exact) ? exact : new Mark(part.length(), Piece.UNCHECKED);
        met.add(mark);
        return marks.contains(mark);
    }

    private static boolean isMedia(int track) {
        return track >= TrackLayout.FIRST_MEDIA_TRACK && track != TrackLayout.KEY_TRACK;
    }
}
