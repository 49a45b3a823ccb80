package hearthcast.box.gateway;

import hearthcast.box.gateway.GrowingSegment.Progress;
import hearthcast.box.gateway.GrowingSegment.Stage;
import hearthcast.client.index.Pages;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A live media playlist of one index, with the lines of low-latency HLS, which publishers leave out. */
final class PartedPlaylist {
    /** The least that the specification recommends. */
    static final int HOLD_BACK_PARTS = 3;

    /** Parts come through relays less evenly than from a CDN. */
    private static final int JITTER_US = 250_000;

    /** Less than any frame. */
    private static final int ROUNDING_US = 4_000;

    /** Of the target, for any part but a segment's last. */
    private static final double LEAST_SHARE = 0.85;

    /** Marks the parts of a segment's {@link Rest}. */
    private static final int UNKNOWN_BYTES = 0;

    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,9}(\\.[0-9]+)?");
    private static final Pattern SERVER_CONTROL = Pattern.compile("#EXT-X-SERVER-CONTROL:.*\\n");

    private final int track;
    private final int targetUs;
    private final String extension;
    private final long nextNumber;
    private final Duration targetDuration;
    private final @Nullable TrackParts parts;

    /** Those after its last page, since segments cannot be counted across one. */
    private final List<PlaylistLine> lines;

    private final boolean isEnding;
    private final boolean hasSeveral;

    /** Whether a discontinuity follows its last segment, so that the parts after that are of a run that is over. */
    private final boolean isBrokenOff;

    /** By how many segments follow theirs. */
    private final Map<Integer, Parted> parted = new HashMap<>();

    private PartedPlaylist(Rungs rungs, String path, List<PlaylistLine> lines, int track) {
        this.lines = lines.reversed().stream()
                .takeWhile(line -> !Pages.MARK.matcher(line.text() + "\n").matches())
                .toList()
                .reversed();
        this.track = track;
        List<PlaylistLine> uris = lines.stream().filter(PlaylistLine::isUri).toList();
        Map<String, String> notes = rungs.index().notes();
        nextNumber = Long.parseLong(Objects.requireNonNull(notes.get(TrackParts.NEXT_NOTE + path)));
        isEnding = notes.containsKey(TitleIndex.ENDING_NOTE + path);
        hasSeveral = uris.size() > 1;
        isBrokenOff = endsInDiscontinuity(lines);
        targetDuration = Duration.ofSeconds(Math.clamp(number(lines, "EXT-X-TARGETDURATION"), 1, Integer.MAX_VALUE));
        extension = Uris.path(uris.getLast().text().strip()).replaceFirst("^.*?(\\.\\w+)?$", "$1");
        TrackParts stated = TrackParts.in(rungs.index()).get(track);
        // In whole milliseconds, as the catalogue has it, so that it stays the same while no parts are stated.
        targetUs = 1_000
                * (stated != null
                        ? Math.ceilDiv(stated.targetUs(), 1_000)
                        : rungs.title().tracks().get(track).partMs());
        // Some players are shown a text from before a leap, which these would not follow.
        boolean waits = notes.containsKey(TitleIndex.WAITING_NOTE + path);
        parts = stated != null && !waits && names(rungs.file(path, uris.getLast()), stated.nextSegment() - 1)
                ? stated
                : null;
        if (parts != null) {
            place(parts, rungs, path);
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
        return track >= 0 ? new PartedPlaylist(rungs, path, lines, track) : null;
    }

    /**
     * The parts of a listed segment that was followed as it grew: as an index once stated them, or else those that came and then its
     * rest. Null if it is not theirs, as a gap or an unfinished one's longer remnant is not, or has left the playlist.
     *
     * @param back how many segments follow it
     */
    @Nullable
    Parted finished(int back, PartName first, Progress came, @Nullable Parted stated, Rungs rungs, String path) {
        List<PlaylistLine> entry = entry(back);
        if (entry.size() < 2) {
            return null;
        }
        boolean isOwn = lists(back, first.segment(), rungs, path);
        if (isOwn && stated != null) {
            return stated;
        } else if (beginsRun(back)) {
            return null;
        }
        List<Stated> cuts = new ArrayList<>();
        came.parts()
                .forEach(part -> cuts.add(new Stated(
                        part.bytes(), part.header().durationUs(), part.header().isIndependent())));
        Matcher seconds = SECONDS.matcher(entry.getLast().value());
        long restUs = (seconds.find() ? Math.round(1e6 * Double.parseDouble(seconds.group())) : 0)
                - cuts.stream().mapToLong(Stated::durationUs).sum();
        if (isOwn && restUs > ROUNDING_US && came.stage() != Stage.WHOLE) {
            int usualUs = Math.clamp(
                    cuts.stream().mapToInt(Stated::durationUs).max().orElse(0),
                    (int) Math.ceil(LEAST_SHARE * targetUs),
                    targetUs);
            for (long leftUs = restUs;
                    leftUs > ROUNDING_US && cuts.size() < PartHeader.MOST_PLACES;
                    leftUs -= usualUs) {
                cuts.add(new Stated(UNKNOWN_BYTES, (int) Math.min(leftUs, usualUs), false));
            }
        }
        return isOwn || Math.abs(restUs) <= ROUNDING_US ? new Parted(first.segment(), 0, cuts) : null;
    }

    /** Whether the entry that so many follow is this segment of its track. */
    boolean lists(int back, int sequence, Rungs rungs, String path) {
        return entry(back).stream().limit(1).anyMatch(uri -> names(rungs.file(path, uri), sequence));
    }

    /** Whether a discontinuity comes before that entry. Parts that were made for its number are then of the run before. */
    private boolean beginsRun(int back) {
        return endsInDiscontinuity(
                lines.subList(0, lines.lastIndexOf(entry(back).getFirst())));
    }

    private static boolean endsInDiscontinuity(List<PlaylistLine> lines) {
        return lines.reversed().stream()
                .takeWhile(line -> !line.isUri())
                .anyMatch(line -> line.tag().equals("EXT-X-DISCONTINUITY"));
    }

    /** Its URI, and then its duration. */
    private List<PlaylistLine> entry(int back) {
        return lines.reversed().stream()
                .filter(line -> line.isUri() || line.tag().equals("EXTINF"))
                .skip(2L * back)
                .limit(2)
                .toList();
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

    /** Whether its last segment came with an end that is being held back. Pages get both together. */
    boolean isEnding() {
        return isEnding;
    }

    boolean hasParts() {
        return parts != null;
    }

    /** Whether this player is shown it {@linkplain Document#withoutLastSegment without its last segment}. */
    boolean lacksLastFor(Request request) {
        return isEnding && request.isPage() && hasSeveral;
    }

    /** The first part of the segment after its last, or null if that has none. */
    @Nullable
    PartName next(boolean isAuto) {
        return parts == null || isEnding || isBrokenOff ? null : new PartName(track, isAuto, parts.nextSegment(), 0);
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
     * @param lacksLast whether that is without its last segment, which then still seems to grow
     * @param seen more segments' parts, by how many segments follow theirs
     * @param mayHint whether to name the next part
     * @param more lines for the very end
     */
    Document write(
            Document shown,
            boolean lacksLast,
            boolean isAuto,
            Map<Integer, Parted> seen,
            Progress open,
            boolean mayHint,
            String more) {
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
        Map<Integer, Parted> all = new HashMap<>(seen);
        all.putAll(parted);
        String held = lacksLast ? tags(all.get(0), isAuto) : "";
        return shown.withText(head(shown.text(), lacksLast ? 1 : 0, isAuto, all) + held + tail + more);
    }

    /** How many parts its next segment has by then at least, if it is cut as the last was. */
    int partsBy(long playsUs) {
        List<Stated> usual = lastParts();
        long endUs = 0;
        for (int count = 0; count < usual.size(); count++) {
            endUs += usual.get(count).durationUs();
            if (endUs > playsUs + ROUNDING_US) {
                return count;
            }
        }
        return usual.isEmpty() ? (int) ((playsUs + ROUNDING_US) / targetUs) : usual.size();
    }

    /** Some packagers tell of a segment's end only after its last part, so its length has to serve. */
    boolean isFull(Progress open) {
        return open.stage() == Stage.WHOLE || playsUs(open) + targetUs / 2 > targetDuration.toNanos() / 1_000;
    }

    static long playsUs(Progress open) {
        return open.parts().stream()
                .mapToLong(part -> part.header().durationUs())
                .sum();
    }

    private String head(String shown, int lacking, boolean isAuto, Map<Integer, Parted> all) {
        StringBuilder text = new StringBuilder(SERVER_CONTROL.matcher(shown).replaceAll(""));
        int at = text.length();
        int placed = all.keySet().stream().mapToInt(back -> back + 1).max().orElse(0);
        // A sequel has pages of its own, and segments cannot be counted across one.
        int paged = Pages.MARK
                .matcher(text)
                .results()
                .mapToInt(MatchResult::start)
                .max()
                .orElse(0);
        for (int back = lacking; back < placed && (at = text.lastIndexOf("#EXTINF", at - 1)) > paged; back++) {
            text.insert(at, tags(all.get(back), isAuto));
        }
        return text.insert(
                        text.indexOf("\n", text.indexOf("#EXT-X-TARGETDURATION")) + 1,
                        "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK="
                                + seconds((long) HOLD_BACK_PARTS * targetUs + JITTER_US)
                                + "\n#EXT-X-PART-INF:PART-TARGET=" + seconds(targetUs) + "\n")
                .toString();
    }

    /** A rest in one part keeps the name under which it was hinted at. */
    private String tags(@Nullable Parted segment, boolean isAuto) {
        if (segment == null) {
            return "";
        }
        StringBuilder text = new StringBuilder();
        List<Stated> all = segment.parts();
        int came =
                (int) all.stream().filter(part -> part.bytes() != UNKNOWN_BYTES).count();
        int shares = all.size() - came;
        for (int place = 0; place < all.size(); place++) {
            Rest rest = place < came || shares == 1 ? null : new Rest(place - came, shares);
            PartName name = new PartName(track, isAuto, segment.sequence(), Math.min(place, came), rest);
            addPart(text, name, all.get(place).durationUs(), all.get(place).isIndependent());
        }
        return text.toString();
    }

    private void addPart(StringBuilder text, PartName name, int durationUs, boolean isIndependent) {
        text.append("#EXT-X-PART:DURATION=" + seconds(durationUs) + ",URI=\"" + name.uri(extension)
                + (isIndependent ? "\",INDEPENDENT=YES\n" : "\"\n"));
    }

    /** Goes back from the end, for as long as the entries are the track's segments in order. */
    private void place(TrackParts stated, Rungs rungs, String path) {
        Map<Integer, Parted> left = new HashMap<>();
        stated.recent().forEach(segment -> left.put(segment.sequence(), segment));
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

    private static long number(List<PlaylistLine> lines, String tag) {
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
