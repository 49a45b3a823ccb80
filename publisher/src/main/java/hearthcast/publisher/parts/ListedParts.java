package hearthcast.publisher.parts;

import hearthcast.client.index.PlaylistLine;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.Reference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a low-latency playlist says of one segment's parts (rfc8216bis, 4.4.4.9).
 *
 * @param previous the URI of the segment before it; empty unless that is listed
 * @param isComplete whether the segment itself is listed
 */
record ListedParts(String previous, List<Named> parts, boolean isComplete) {
    /** Packagers round each part's duration, to a millisecond or a frame. */
    private static final int ROUNDING_US = 100_000;

    /** @param length {@link Reference#WHOLE} for all from the offset on */
    record Named(String uri, long offset, long length, int durationUs, boolean isIndependent) {}

    /** The part target, or 0 unless the playlist has one. */
    static int targetUs(String playlist) {
        PlaylistLine line = find(playlist, "#EXT-X-PART-INF:");
        return line == null ? 0 : micros(line.attribute("PART-TARGET"));
    }

    /** Whether its server holds a request until the part that it names is listed. */
    static boolean canBlock(String playlist) {
        PlaylistLine line = find(playlist, "#EXT-X-SERVER-CONTROL:");
        return line != null && "YES".equals(line.attribute("CAN-BLOCK-RELOAD"));
    }

    /** How long the parts are that follow its last segment. */
    static long growingUs(String playlist) {
        return PlaylistLine.split(playlist.substring(Math.max(0, playlist.lastIndexOf("#EXTINF")))).stream()
                .dropWhile(line -> !line.isUri())
                .filter(line -> line.tag().equals("EXT-X-PART"))
                .mapToLong(line -> micros(line.attribute("DURATION")))
                .sum();
    }

    /** Throws if players could not use this segment's parts, knowing only the tags of the segment before. */
    static ListedParts of(String playlist, long wanted) throws IOException {
        List<Named> parts = new ArrayList<>();
        Map<String, PlaylistLine> state = new HashMap<>();
        String previous = "";

        long number = 0;
        boolean follows = false;

        long segmentUs = 0;
        for (PlaylistLine line : PlaylistLine.split(playlist)) {
            if (line.isUri()) {
                if (follows) {
                    require(!parts.isEmpty(), "a segment has no parts");
                    long partsUs = parts.stream().mapToLong(Named::durationUs).sum();
                    require(Math.abs(partsUs - segmentUs) < ROUNDING_US, "a segment lacks some of its parts");
                    return new ListedParts(previous, parts, true);
                }
                follows = ++number == wanted;
                previous = follows ? line.text().strip() : "";
                continue;
            }
            switch (line.tag()) {
                case "EXT-X-MEDIA-SEQUENCE" -> number = PlaylistLine.wholeNumber(line.value());
                case "EXT-X-KEY", "EXT-X-MAP" -> {
                    PlaylistLine before =
                            state.put(line.tag() + Objects.toString(line.attribute("KEYFORMAT"), "identity"), line);
                    require(
                            !follows || (before != null && before.text().equals(line.text())),
                            "its key or initialisation changes");
                }
                case "EXT-X-DISCONTINUITY", "EXT-X-GAP" -> require(!follows, "it has a discontinuity or a gap");
                case "EXT-X-ENDLIST" -> throw new IOException("it has ended");
                case "EXTINF" -> segmentUs = follows ? micros(line.value()) : 0;
                case "EXT-X-PART" -> {
                    if (follows) {
                        require(
                                state.values().stream().noneMatch(ListedParts::needsWholeSegment),
                                "AES-128, or a key without an IV, needs whole segments");
                        parts.add(part(line, parts.isEmpty() ? null : parts.getLast()));
                    }
                }

                default -> {}
            }
        }
        return new ListedParts(previous, parts, false);
    }

    /** AES-128 chains its blocks through the segment, and players may know a segment by another number than its IV. */
    private static boolean needsWholeSegment(PlaylistLine tag) {
        return "AES-128".equals(tag.attribute("METHOD")) || tag.impliesIv();
    }

    private static Named part(PlaylistLine line, @Nullable Named before) throws IOException {
        int durationUs = micros(line.attribute("DURATION"));
        require(durationUs > 0 && !"YES".equals(line.attribute("GAP")), "a part is a gap, or has no duration");
        boolean isIndependent = "YES".equals(line.attribute("INDEPENDENT"));
        String range = line.attribute("BYTERANGE");
        if (range == null) {
            return new Named(uri(line), 0, Reference.WHOLE, durationUs, isIndependent);
        }
        require(range.matches("[0-9]{1,15}(@[0-9]{1,15})?"), "a part's range is not LENGTH or LENGTH@OFFSET");
        String[] numbers = range.split("@", 2);
        long offset = numbers.length == 2
                ? Long.parseLong(numbers[1])
                : before != null && before.length >= 0 && before.uri.equals(uri(line))
                        ? before.offset + before.length
                        : -1;
        require(offset >= 0, "a part's range has no offset, and follows no other");
        return new Named(uri(line), offset, Long.parseLong(numbers[0]), durationUs, isIndependent);
    }

    private static String uri(PlaylistLine line) throws IOException {
        String uri = Objects.toString(line.attribute("URI"), "");
        require(!uri.isEmpty(), "a part has no URI");
        return uri;
    }

    private static int micros(@Nullable String seconds) {
        return Math.clamp(Math.round(1e6 * PlaylistReader.number(Objects.toString(seconds, ""))), 0, Integer.MAX_VALUE);
    }

    private static @Nullable PlaylistLine find(String playlist, String tag) {
        int at = playlist.indexOf(tag);
        return at < 0
                ? null
                : new PlaylistLine(0, playlist.substring(at).lines().findFirst().orElseThrow());
    }

    private static void require(boolean holds, String otherwise) throws IOException {
        if (!holds) {
            throw new IOException(otherwise);
        }
    }
}
