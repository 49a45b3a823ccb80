package hearthcast.box.gateway;

import hearthcast.box.gateway.GrowingSegment.Progress;
import hearthcast.box.gateway.GrowingSegment.Stage;
import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackParts;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.Title;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A live media playlist of one index, with the lines of low-latency HLS, which publishers leave out. */
final class PartedPlaylist {
    /** The least that the specification recommends. */
    static final int HOLD_BACK_PARTS = 3;

    /** Parts come through relays less evenly than from a CDN. */
    private static final int JITTER_US = 250_000;

    private static final Pattern SERVER_CONTROL = Pattern.compile("#EXT-X-SERVER-CONTROL:.*\\n");

    private final int track;
    private final int targetUs;
    private final String extension;
    private final long nextNumber;
    private final Duration targetDuration;
    private final @Nullable TrackParts parts;
    private final List<PlaylistLine> lines;
    private final boolean isEnding;

    /** By how many segments follow theirs. */
    private final Map<Integer, Parted> parted = new HashMap<>();

    private PartedPlaylist(Rungs rungs, String path, List<PlaylistLine> lines, int track, List<Parted> older) {
        this.lines = lines;
        this.track = track;
        List<PlaylistLine> uris = lines.stream().filter(PlaylistLine::isUri).toList();
        Map<String, String> notes = rungs.index().notes();
        nextNumber = Long.parseLong(Objects.requireNonNull(notes.get(TrackParts.NEXT_NOTE + path)));
        isEnding = notes.containsKey(TitleIndex.ENDING_NOTE + path);
        targetDuration = Duration.ofSeconds(Math.clamp(number("EXT-X-TARGETDURATION"), 1, Integer.MAX_VALUE));
        extension = Uris.path(uris.getLast().text().strip()).replaceFirst("^.*?(\\.\\w+)?$", "$1");
        TrackParts stated = TrackParts.in(rungs.index()).get(track);
        targetUs = stated != null
                ? stated.targetUs()
                : rungs.title().tracks().get(track).partMs() * 1_000;
        parts = stated != null && !isEnding && names(rungs.file(path, uris.getLast()), stated.nextSegment() - 1)
                ? stated
                : null;
        if (parts != null) {
            place(parts, older, rungs, path);
        }
    }

    /** Null unless it is a media playlist of a track with parts. */
    static @Nullable PartedPlaylist of(Rungs rungs, String path) {
        Title title = rungs.title();
        String text = rungs.index().playlists().getOrDefault(path, "");
        if (!text.contains("#EXT-X-TARGETDURATION")
                || text.contains("#EXT-X-I-FRAMES-ONLY")
                || text.contains("#EXT-X-ENDLIST")) {
            return null;
        }
        List<PlaylistLine> lines = PlaylistLine.split(text);
        int track = lines.reversed().stream()
                .filter(PlaylistLine::isUri)
                .flatMap(line -> rungs.file(path, line).stream())
                .mapToInt(Piece::track)
                .filter(title::hasParts)
                .findFirst()
                .orElse(-1);
        return track >= 0 ? new PartedPlaylist(rungs, path, lines, track, List.of()) : null;
    }

    /** The same, with the parts of a segment that the index may no longer state. */
    PartedPlaylist with(Parted older, Rungs rungs, String path) {
        return parted.containsValue(older) ? this : new PartedPlaylist(rungs, path, lines, track, List.of(older));
    }

    int track() {
        return track;
    }

    int targetUs() {
        return targetUs;
    }

    Duration targetDuration() {
        return targetDuration;
    }

    /** The media sequence number after its last segment's. */
    long nextNumber() {
        return nextNumber;
    }

    /** Whether its last segment came with an end that is being held back. Pages get both together, so it has no parts. */
    boolean isEnding() {
        return isEnding;
    }

    /** The first part of the segment after its last, or null if that has none. */
    @Nullable
    PartName next(boolean isAuto) {
        return parts == null ? null : new PartName(track, isAuto, parts.nextSegment(), 0);
    }

    /** Those of its last segment, if they are stated. */
    List<Stated> lastParts() {
        return parts == null
                        || parts.recent().isEmpty()
                        || parts.recent().getLast().sequence() != parts.nextSegment() - 1
                ? List.of()
                : parts.recent().getLast().parts();
    }

    /**
     * @param shown the playlist as its player would get it without parts
     * @param mayHint whether to name the next part
     * @param more lines for the very end
     */
    Document write(Document shown, boolean isAuto, Progress open, boolean mayHint, String more) {
        StringBuilder tail = new StringBuilder();
        PartName next = next(isAuto);
        if (next != null) {
            for (GrowingSegment.Arrived part : open.parts()) {
                PartHeader header = part.header();
                addPart(tail, next.at(header.place()), header.durationUs(), header.isIndependent());
            }
            // Until the index lists a full segment, Shaka Player would take the next one's first part for one more of
            // it.
            if (mayHint && open.stage() == Stage.GROWING && !isFull(open)) {
                PartName hinted = next.at(open.parts().size());
                tail.append("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"" + hinted.uri(extension) + "\"\n");
            }
        }
        return shown.withText(head(shown.text(), isAuto) + tail + more);
    }

    /** Some packagers tell of a segment's end only after its last part, so its length has to serve. */
    boolean isFull(Progress open) {
        long playsUs = open.parts().stream()
                .mapToLong(part -> part.header().durationUs())
                .sum();
        return open.stage() == Stage.WHOLE || playsUs + targetUs / 2 > targetDuration.toNanos() / 1_000;
    }

    private String head(String shown, boolean isAuto) {
        StringBuilder text = new StringBuilder(SERVER_CONTROL.matcher(shown).replaceAll(""));
        int at = text.length();
        int placed = parted.keySet().stream().mapToInt(back -> back + 1).max().orElse(0);
        for (int back = 0; back < placed && (at = text.lastIndexOf("#EXTINF", at - 1)) > 0; back++) {
            Parted segment = parted.get(back);
            StringBuilder own = new StringBuilder();
            for (int place = 0; segment != null && place < segment.parts().size(); place++) {
                Stated part = segment.parts().get(place);
                addPart(
                        own,
                        new PartName(track, isAuto, segment.sequence(), place),
                        part.durationUs(),
                        part.isIndependent());
            }
            text.insert(at, own);
        }
        return text.insert(
                        text.indexOf("\n", text.indexOf("#EXT-X-TARGETDURATION")) + 1,
                        "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK="
                                + seconds((long) HOLD_BACK_PARTS * targetUs + JITTER_US)
                                + "\n#EXT-X-PART-INF:PART-TARGET=" + seconds(targetUs) + "\n")
                .toString();
    }

    private void addPart(StringBuilder text, PartName name, int durationUs, boolean isIndependent) {
        text.append("#EXT-X-PART:DURATION=" + seconds(durationUs) + ",URI=\"" + name.uri(extension)
                + (isIndependent ? "\",INDEPENDENT=YES\n" : "\"\n"));
    }

    /** Goes back from the end, for as long as the entries are the track's segments in order. */
    private void place(TrackParts stated, List<Parted> older, Rungs rungs, String path) {
        Map<Integer, Parted> left = new HashMap<>();
        Stream.concat(older.stream(), stated.recent().stream())
                .forEach(segment -> left.put(segment.sequence(), segment));
        int sequence = stated.nextSegment();
        for (int at = lines.size() - 1; at >= 0 && !left.isEmpty(); at--) {
            PlaylistLine line = lines.get(at);
            if (line.isUri() && !names(rungs.file(path, line), --sequence)) {
                return;
            }
            if (line.tag().equals("EXTINF") && left.containsKey(sequence)) {
                parted.put(stated.nextSegment() - 1 - sequence, left.remove(sequence));
            }
        }
    }

    private boolean names(List<Piece> file, int sequence) {
        return file.stream()
                .anyMatch(piece ->
                        piece.edition() == Piece.OWN && piece.track() == track && piece.sequence() == sequence);
    }

    private long number(String tag) {
        return lines.stream()
                .filter(line -> line.tag().equals(tag))
                .mapToLong(line -> PlaylistLine.wholeNumber(line.value()))
                .findFirst()
                .orElse(0);
    }

    private static String seconds(long us) {
        return BigDecimal.valueOf(us, 6).stripTrailingZeros().toPlainString();
    }
}
