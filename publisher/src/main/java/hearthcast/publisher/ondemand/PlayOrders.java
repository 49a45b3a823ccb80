package hearthcast.publisher.ondemand;

import static hearthcast.publisher.read.DashPackage.SLIVER_MS;

import hearthcast.client.index.Piece;
import hearthcast.client.index.StatedStretch;
import hearthcast.client.index.StatedStretch.Bytes;
import hearthcast.client.index.TrackLayout;
import hearthcast.origin.format.Containers;
import hearthcast.origin.format.Format;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition;
import hearthcast.publisher.read.Rendition.Passage;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * States how an edition's renditions are played, once its files have been cut.
 *
 * @param piecesIn those that hold some of a reference's bytes
 */
record PlayOrders(PackageFiles source, Function<Reference, Collection<Piece>> piecesIn) {
    /** A fragment's timestamp follows a few small boxes. */
    private static final int FRAGMENT_HEAD_BYTES = 4096;

    /** @param isPlayed false for a segment that has no file, or that only arithmetic lists */
    List<StatedStretch> of(Rendition rendition, Predicate<Segment> isPlayed) {
        List<StatedStretch> order = new ArrayList<>();
        Set<StatedStretch.Segment> inLast = new HashSet<>();
        Set<Passage> interrupted = interrupted(rendition.passages());
        Passage before = null;
        for (Passage passage : rendition.passages()) {
            List<Segment> listed = interrupted.contains(passage) ? shown(passage) : passage.segments();
            List<StatedStretch.Segment> segments = listed.stream()
                    .filter(isPlayed)
                    .flatMap(segment -> piecesOf(Objects.requireNonNull(segment.reference())))
                    .map(StatedStretch.Segment::of)
                    .collect(Collectors.toCollection(ArrayList::new));
            if (segments.isEmpty()) {
                continue;
            }
            boolean goesOn = before != null && runsInto(before, passage, interrupted);
            Bytes initialization = bytesOf(passage.initialization());
            if (goesOn
                    && passage.isPeriod()
                    && order.getLast().initialization().beginning().equals(initialization.beginning())) {
                // Both periods list the segment that their boundary falls into, or even the whole file.
                segments.removeIf(inLast::contains);
                StatedStretch last = order.removeLast();
                last.segments().addAll(segments);
                order.add(last.until(passage.endMs()));
            } else {
                inLast = new HashSet<>();
                order.add(new StatedStretch(
                        initialization, segments, passage.startMs(), passage.endMs(), passage.mediaStartMs(), goesOn));
            }
            inLast.addAll(segments);
            before = passage;
        }
        return order;
    }

    /** Whether there is nothing to leave out between them. */
    private static boolean runsInto(Passage one, Passage next, Set<Passage> interrupted) {
        return !one.isPeriod()
                ? one.breaks() == next.breaks()
                : (Math.abs(next.startMs() - one.endMs()) <= SLIVER_MS
                        && !skips(List.of(one, next))
                        && (!(interrupted.contains(one) || interrupted.contains(next))
                                || filesOf(one).equals(filesOf(next))));
    }

    /**
     * Shaka Packager has each period list all of a file, and their offsets say which part is shown. Returns those that list
     * such a file, unless they only play it through: there is an ad between them, or they skip.
     */
    private static Set<Passage> interrupted(List<Passage> passages) {
        Collection<List<Passage>> byListing = passages.stream()
                .filter(Passage::isPeriod)
                .collect(Collectors.groupingBy(PlayOrders::listing))
                .values();
        boolean isOneFile =
                passages.stream().map(PlayOrders::filesOf).distinct().count() == 1;
        return byListing.stream()
                .filter(same -> (!isOneFile || skips(same))
                        && same.stream().map(Passage::mediaStartMs).distinct().count() > 1)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }

    private static List<Reference> listing(Passage passage) {
        return passage.segments().stream()
                .flatMap(segment -> Stream.ofNullable(segment.reference()))
                .toList();
    }

    private static Set<String> filesOf(Passage passage) {
        return listing(passage).stream().map(Reference::path).collect(Collectors.toSet());
    }

    private static boolean skips(List<Passage> passages) {
        LongSummaryStatistics offsets = passages.stream()
                .mapToLong(one -> one.mediaStartMs() - one.startMs())
                .summaryStatistics();
        return offsets.getMax() - offsets.getMin() > SLIVER_MS;
    }

    /** Such a list's durations are nominal, so this goes by the fragments' own timestamps. Without them, all are kept. */
    private List<Segment> shown(Passage passage) {
        Reference header = passage.initialization();
        List<Segment> all = passage.segments();
        if (header == null || all.size() < 2 || passage.endMs() == StatedStretch.UNKNOWN) {
            return all;
        }
        Bytes bytes = bytesOf(header);
        byte[] initialization =
                source.read(header, bytes.from(), (int) Math.min(bytes.to() - bytes.from(), Format.MAX_HEAD_BYTES));
        long endMs = passage.mediaStartMs() + passage.endMs() - passage.startMs();
        int from = countBefore(all, initialization, passage.mediaStartMs() + SLIVER_MS) - 1;
        int to = countBefore(all, initialization, endMs - SLIVER_MS);
        return to > Math.max(0, from) ? all.subList(Math.max(0, from), to) : all;
    }

    /** How many of them start before this timestamp, by halving, or -1. */
    private int countBefore(List<Segment> segments, byte[] initialization, long ms) {
        int low = 0;
        for (int high = segments.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            Reference file = Objects.requireNonNull(segments.get(middle).reference());
            byte[] head = file.isWhole()
                    ? new byte[0]
                    : source.read(file, file.offset(), (int) Math.min(file.length(), FRAGMENT_HEAD_BYTES));
            OptionalLong startMs = Containers.startMs(head, initialization);
            if (startMs.isEmpty()) {
                return -1;
            }
            low = startMs.getAsLong() < ms ? middle + 1 : low;
            high = startMs.getAsLong() < ms ? high : middle;
        }
        return low;
    }

    /** A file that is listed whole may have been cut by another listing, which set its initialisation apart. */
    private Stream<Piece> piecesOf(Reference segment) {
        return piecesIn.apply(segment).stream()
                .dropWhile(piece -> segment.isWhole() && piece.track() == TrackLayout.ASSET_TRACK);
    }

    private Bytes bytesOf(@Nullable Reference initialization) {
        if (initialization == null) {
            return Bytes.NONE;
        }
        return initialization.isWhole()
                ? Bytes.beforeMedia(initialization.path(), piecesIn.apply(initialization))
                : new Bytes(
                        initialization.path(),
                        initialization.offset(),
                        initialization.offset() + initialization.length());
    }
}
