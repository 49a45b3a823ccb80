package hearthcast.publisher.live;

import hearthcast.BadInput;
import hearthcast.common.io.Sha256;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Format;
import hearthcast.origin.format.SealedSizes;
import hearthcast.origin.format.Shape;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one live rendition's segments, and refuses an answer that is out of place among them. Any thread may read. */
public final class SegmentGate {
    private static final int MOST_WITNESSES = 3;

    /** A lone segment that may be a message, and the newest number that was listed then. */
    private record Doubted(long number, String sha256) {}

    private final PackageFiles source;
    private final SealedSizes sizes = new SealedSizes();

    /** Its last file's. That says what it has where its manifest does not, as a lone playlist does not. */
    private volatile Shape shown = Shape.EMPTY;

    private volatile List<Reference> witnesses = List.of();
    private volatile long newest;
    private volatile @Nullable Doubted doubted;

    public SegmentGate(PackageFiles source) {
        this.source = source;
    }

    /** {@code first} is the number of the first of them. */
    public void onListed(long first, List<Segment> listed) {
        listed.stream().mapToInt(Segment::durationMs).max().ifPresent(source::onSegmentsOf);
        newest = first + listed.size() - 1;
        witnesses = listed.reversed().stream()
                .flatMap(one -> Stream.ofNullable(one.reference()))
                .limit(MOST_WITNESSES)
                .toList();
    }

    /** The others are what its manifest says, with 0 for a duration that is not at hand. */
    public Content read(Reference listed, int durationMs, FileRole role, boolean isSound) {
        Shape before = shown;
        Reference file = listed.as(role == FileRole.SEGMENT ? FileRole.beside(Set.of(before.format())) : role);
        Content content = source.read(file, PackageFiles.MAX_FILE_BYTES);
        Shape shape = shapeOf(file, content.bytes());
        if (file.isWhole()) {
            boolean isFirstInDoubt =
                    before.equals(Shape.EMPTY) && source.judges(file) && !shape.goesWith(Shape.CONTAINER);
            source.checkSegment(file, shape, Set.of(isFirstInDoubt ? beside(file, shape, content.bytes()) : before));
        }
        if (role != FileRole.SUBTITLES) {
            source.checkSize(file, sizes.allow(shape, content.bytes().length, durationMs, isSound));
            sizes.note(shape, content.bytes().length, durationMs);
        }
        if (shape.format() != Format.EMPTY) {
            shown = shape;
        }
        return content;
    }

    /**
     * What a first segment of no known format is judged by: another of its rendition, which it waits for if it has text in it.
     * One with the same bytes may be the same error message.
     */
    private Shape beside(Reference file, Shape shape, byte[] content) {
        if (shape.format() == Format.GARBLED && Format.isWords(content)) {
            return Shape.CONTAINER; // Messages may differ, as by a time, and would vouch for each other.
        }
        for (Reference other : witnesses) {
            byte[] bytes = other.path().equals(file.path()) ? content : orEmpty(other);
            if (bytes.length > 0 && !Arrays.equals(bytes, content)) {
                Shape its = shapeOf(other, bytes);
                sizes.note(its, bytes.length, 0);
                return its;
            }
        }
        if (shape.format() != Format.GARBLED || !Format.hasPhrase(content)) {
            return Shape.EMPTY;
        }
        Doubted earlier = doubted;
        Doubted own = new Doubted(newest, Sha256.hex(content));
        doubted = own;
        return earlier != null && earlier.number != own.number && !earlier.sha256.equals(own.sha256)
                ? shape
                : Shape.CONTAINER;
    }

    private byte[] orEmpty(Reference file) {
        try {
            return source.read(file, PackageFiles.MAX_FILE_BYTES).bytes();
        } catch (BadInput | UncheckedIOException _) {
            return new byte[0]; // Its own turn says why.
        }
    }

    private static Shape shapeOf(Reference file, byte[] content) {
        return Shape.of(content, content.length, file.isSealed());
    }
}
