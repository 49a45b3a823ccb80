package hearthcast.client.index;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a live index says of one track's parts. Those of segments that it does not list yet speak for themselves, in their
 * headers. Such a segment has parts only if it plainly continues the one before: the next media sequence number or time, the
 * same period, initialisation and keys, and no discontinuity.
 *
 * <p>It travels among the index's notes, which earlier releases pass over.
 *
 * @param targetUs the packager's part target, or else the length that chunks are gathered to
 * @param recent oldest first, those of the newest listed segments whose parts were found to be exactly their content
 * @param nextSegment the sequence number after that of the track's newest listed segment
 * @param nextPart where to read on for that segment. Parts of earlier segments, such as fillers, may come first. If one of a
 *     later segment does, it has none.
 */
public record TrackParts(int targetUs, List<Parted> recent, int nextSegment, int nextPart) {
    /** Before a media playlist's path: the media sequence number after its last segment's. Counting would need its pages. */
    public static final String NEXT_NOTE = "next ";

    /**
     * Before a track's number: the newest segment that is of the MPD's last period, if it is in parts.
     */
    public static final String CHUNKED_NOTE = "chunked ";

    /** Before a track's number. */
    private static final String NOTE = "parts ";

    /** A segment, and its parts that have media, which are numbered from {@code firstPart}. */
    public record Parted(int sequence, int firstPart, List<Stated> parts) {}

    /** A part, whose {@code bytes} leave out its header. */
    public record Stated(int bytes, int durationUs, boolean isIndependent) {}

    /** By track. */
    public static Map<Integer, TrackParts> in(TitleIndex index) {
        Map<Integer, TrackParts> all = new HashMap<>();
        index.notes().forEach((subject, text) -> {
            if (subject.startsWith(NOTE)) {
                all.put(Integer.parseInt(subject.substring(NOTE.length())), parse(text));
            }
        });
        return all;
    }

    /** The newest segment on this track that an MPD may list once its first part has come. */
    public static int lastChunked(Map<String, String> notes, int track) {
        String note = notes.get(CHUNKED_NOTE + track);
        return note == null ? Integer.MAX_VALUE : Integer.parseInt(note);
    }

    /** The notes of an index with these manifests, whole, and these parts by track. */
    public static Map<String, String> notes(Map<String, String> manifests, Map<Integer, TrackParts> byTrack) {
        return notes(manifests, _ -> 0, byTrack);
    }

    /** {@code inPages} says, by a playlist's path, how many of its segments are in pages that its text only marks. */
    public static Map<String, String> notes(
            Map<String, String> manifests, ToLongFunction<String> inPages, Map<Integer, TrackParts> byTrack) {
        Map<String, String> notes = new HashMap<>();
        byTrack.forEach((track, parts) -> notes.put(NOTE + track, parts.text()));
        manifests.forEach((path, text) -> {
            if (!TitleIndex.isMpd(text) && text.contains("#EXTINF")) {
                notes.put(
                        NEXT_NOTE + path,
                        Long.toString(
                                text.lines().mapToLong(TrackParts::numbersIn).sum() + inPages.applyAsLong(path)));
            }
        });
        return notes;
    }

    private static long numbersIn(String text) {
        PlaylistLine line = new PlaylistLine(0, text);
        return line.isUri()
                ? 1
                : line.tag().equals("EXT-X-MEDIA-SEQUENCE") ? PlaylistLine.wholeNumber(line.value()) : 0;
    }

    /** A line of its own numbers, then one for each recent segment. */
    private String text() {
        StringBuilder text = new StringBuilder(targetUs + " " + nextSegment + " " + nextPart);
        for (Parted segment : recent) {
            text.append("\n" + segment.sequence + " " + segment.firstPart);
            segment.parts.forEach(
                    part -> text.append(" " + part.bytes + " " + part.durationUs + (part.isIndependent ? " 1" : " 0")));
        }
        return text.toString();
    }

    private static TrackParts parse(String text) {
        List<int[]> lines = text.lines()
                .map(line ->
                        Stream.of(line.split(" ")).mapToInt(Integer::parseInt).toArray())
                .toList();
        List<Parted> recent = lines.stream()
                .skip(1)
                .map(line -> new Parted(
                        line[0],
                        line[1],
                        IntStream.iterate(2, at -> at < line.length, at -> at + 3)
                                .mapToObj(at -> new Stated(line[at], line[at + 1], line[at + 2] != 0))
                                .toList()))
                .toList();
        int[] own = lines.getFirst();
        return new TrackParts(own[0], recent, own[1], own[2]);
    }
}
