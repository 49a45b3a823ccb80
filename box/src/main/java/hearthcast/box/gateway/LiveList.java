package hearthcast.box.gateway;

import hearthcast.client.hls.Piece;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.Skipped;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.Uris;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A live media playlist as it was published, which can be written with other numbers. */
final class LiveList {
    private static final String SEQUENCE = "EXT-X-MEDIA-SEQUENCE";
    private static final String DISCONTINUITIES = "EXT-X-DISCONTINUITY-SEQUENCE";
    private static final String DISCONTINUITY = "EXT-X-DISCONTINUITY";
    private static final String RANGE = "EXT-X-BYTERANGE";
    private static final String KEY = "EXT-X-KEY";
    private static final Set<String> REWRITTEN = Set.of("EXTM3U", SEQUENCE, DISCONTINUITIES, DISCONTINUITY);

    /**
     * @param discontinuities how many there have been, up to and including its own
     * @param offset in its file
     * @param tags the lines before its URI, apart from the header and those that are written anew
     */
    record Entry(
            long number,
            long discontinuities,
            boolean isDiscontinuous,
            int durationMs,
            long offset,
            List<PlaylistLine> tags,
            String uri) {}

    /**
     * How players get a playlist. The first two are in the publisher's numbers.
     *
     * @param from earlier segments are left out
     * @param seam the segment that gains a discontinuity, or -1
     * @param shift added to each segment's number
     */
    record View(long from, long seam, long shift) {
        static final View AS_PUBLISHED = new View(0, -1, 0);
    }

    private final TitleIndex index;
    private final String path;
    private final List<PlaylistLine> header = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final List<PlaylistLine> trailer = new ArrayList<>();
    private long next;
    private long discontinuities;

    LiveList(TitleIndex index, String path, String text) {
        this.index = index;
        this.path = path;
        boolean isDiscontinuous = false;
        int durationMs = 0;
        long offset = 0;
        long end = 0;
        for (PlaylistLine line : PlaylistLine.split(text)) {
            PlaylistLine kept = line;
            switch (line.tag()) {
                case SEQUENCE -> next = whole(line.value());
                case DISCONTINUITIES -> discontinuities += whole(line.value());
                case DISCONTINUITY -> isDiscontinuous = true;
                case "EXTINF" ->
                    durationMs = milliseconds(line.value().split(",", 2)[0].strip());
                case RANGE -> {
                    // A range that leans on the one before it would lose its place when that is left out.
                    String[] range = line.value().split("@", 2);
                    offset = range.length > 1 ? whole(range[1].strip()) : end;
                    end = offset + whole(range[0].strip());
                    kept = new PlaylistLine(0, "#" + RANGE + ":" + (end - offset) + "@" + offset);
                }
                default -> {}
            }
            if (line.isUri()) {
                discontinuities += isDiscontinuous ? 1 : 0;
                entries.add(new Entry(
                        next++,
                        discontinuities,
                        isDiscontinuous,
                        durationMs,
                        offset,
                        List.copyOf(trailer),
                        line.text().strip()));
                trailer.clear();
                isDiscontinuous = false;
                offset = 0;
            } else if (!REWRITTEN.contains(line.tag())) {
                (line.isHeader() || line.tag().equals("EXT-X-TARGETDURATION") ? header : trailer).add(kept);
            }
        }
    }

    List<Entry> entries() {
        return entries;
    }

    long first() {
        return next - entries.size();
    }

    /** The number of the segment to come. */
    long next() {
        return next;
    }

    /** That of the newest segment. */
    long discontinuities() {
        return discontinuities;
    }

    @Nullable
    Entry entry(long number) {
        return number >= first() && number < next ? entries.get((int) (number - first())) : null;
    }

    /** Equal for the same bytes in any edition, whatever their names, since two encoders may use the same ones. */
    String identity(Entry entry) {
        if (Uris.isPlainRelative(entry.uri)) {
            String file = Uris.path(entry.uri);
            URI url = URI.create("/title/" + Uris.encodePath(path)).resolve(Uris.encodePath(Uris.decode(file)));
            Target target = Target.parse(url.getRawPath() + entry.uri.substring(file.length()));
            for (Piece piece : index.files().getOrDefault(target.file(), List.of())) {
                if (piece.end() > entry.offset && piece.checksum() != Piece.UNCHECKED) {
                    return piece.length() + " " + piece.checksum();
                }
            }
        }
        return entry.uri + "@" + entry.offset;
    }

    String write(View view, long moreDiscontinuities) {
        long from = Math.max(view.from, first());
        Entry head = entry(from);
        long before = head == null
                ? discontinuities
                : head.discontinuities - (head.isDiscontinuous || from == view.seam ? 1 : 0);
        StringBuilder text = new StringBuilder("#EXTM3U\n");
        append(header, text);
        text.append("#" + SEQUENCE + ":" + (from + view.shift) + "\n");
        text.append("#" + DISCONTINUITIES + ":" + (before + moreDiscontinuities) + "\n");
        Skipped skipped = new Skipped();
        PlaylistLine key = null;
        for (Entry entry : entries) {
            List<PlaylistLine> tags = new ArrayList<>(entry.tags);
            for (PlaylistLine tag : tags) {
                String format = tag.attribute("KEYFORMAT");
                if (tag.tag().equals(KEY) && (format == null || format.equals("identity"))) {
                    key = tag.impliesIv() ? tag : null;
                }
            }
            if (entry.number < from) {
                skipped.add(tags, entry.isDiscontinuous, entry.durationMs);
                tags.removeIf(tag -> !tag.tag().equals(KEY) && !tag.tag().equals("EXT-X-MAP"));
                append(tags, text);
                continue;
            }
            if (entry.number == from) {
                skipped.date(tags);
            }
            if (entry.isDiscontinuous || entry.number == view.seam) {
                text.append("#" + DISCONTINUITY + "\n");
            }
            if (key != null && view.shift != 0) {
                tags.add(key.withIv(entry.number));
            }
            append(tags, text);
            text.append(entry.uri).append('\n');
        }
        append(trailer, text);
        return text.toString();
    }

    private static void append(List<PlaylistLine> lines, StringBuilder text) {
        lines.forEach(line -> text.append(line.text()).append('\n'));
    }

    private static long whole(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            return 0;
        }
    }

    private static int milliseconds(String seconds) {
        try {
            return (int) Math.round(Double.parseDouble(seconds) * 1000);
        } catch (NumberFormatException _) {
            return 0;
        }
    }
}
