package hearthcast.publisher.read;

import hearthcast.client.index.PlaylistLine;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.read.Rendition.Grade;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An HLS playlist, with its URIs as the gateway will serve them. An event's is long, so what is looked up in it is kept. Thread-safe. */
public final class Playlist {
    private final String path;
    private final List<Item> items;
    private final Map<String, String> variables;
    private volatile @Nullable Map<String, PlaylistLine> firstOfTag;
    private volatile @Nullable List<Segment> segments;

    /**
     * A line and what it refers to.
     *
     * @param described for a URI line, the EXTINF or EXT-X-STREAM-INF tag that goes with it
     * @param gap whether EXT-X-GAP marks this segment
     */
    public record Item(
            PlaylistLine line,
            @Nullable Reference reference,
            @Nullable PlaylistLine described,
            boolean gap) {
        public Segment segment() {
            return segment(null);
        }

        private Segment segment(@Nullable Reference map) {
            int durationMs = described == null ? 0 : (int) Math.round(1000 * PlaylistReader.number(described.value()));
            return new Segment(reference, 0, durationMs, gap, map);
        }

        Item as(FileRole role) {
            return new Item(line, reference == null ? null : reference.as(role), described, gap);
        }

        public boolean lists(String path) {
            return reference != null && reference.path().equals(path);
        }

        /** Whether it points to something that playing does not need. */
        boolean isExtra() {
            return reference != null && line.tag().matches("EXT-X-(I-FRAME-.*|IMAGE-.*|SESSION-DATA|CONTENT-STEERING)");
        }
    }

    public Playlist(String path, List<Item> items, Map<String, String> variables) {
        this.path = path;
        this.items = List.copyOf(items);
        this.variables = variables;
    }

    public String path() {
        return path;
    }

    public List<Item> items() {
        return items;
    }

    /** What its EXT-X-DEFINE tags define, for its media playlists to import. */
    public Map<String, String> variables() {
        return variables;
    }

    public String text() {
        return items.stream().map(item -> item.line().text() + "\n").collect(Collectors.joining());
    }

    public Stream<Reference> references() {
        return items.stream().flatMap(item -> Stream.ofNullable(item.reference()));
    }

    /** A media playlist's segments. */
    public List<Segment> segments() {
        List<Segment> known = segments;
        if (known == null) {
            known = List.copyOf(findSegments());
            segments = known;
        }
        return known;
    }

    private List<Segment> findSegments() {
        List<Segment> found = new ArrayList<>();
        Reference map = null;
        for (Item item : items) {
            if (item.line().isUri()) {
                found.add(item.segment(map));
            } else if (item.line().tag().equals("EXT-X-MAP")) {
                map = item.reference();
            }
        }
        return found;
    }

    /** What a top playlist says of a media playlist's segments. One that is its own top says nothing. */
    public FileRole roleOf(String media) {
        return items.stream()
                .filter(item -> item.lists(media))
                .map(item -> "SUBTITLES".equals(item.line().attribute("TYPE"))
                        ? FileRole.SUBTITLES
                        : item.line().tag().startsWith("EXT-X-IMAGE-") ? FileRole.SEGMENT : FileRole.SOUND_OR_VIDEO)
                .findFirst()
                .orElse(FileRole.SEGMENT);
    }

    /** Without these items and the tags that describe them. */
    public Playlist without(Predicate<Item> unwanted) {
        if (items.stream().noneMatch(unwanted)) {
            return this;
        }
        List<PlaylistLine> described = items.stream()
                .filter(unwanted)
                .flatMap(item -> Stream.ofNullable(item.described()))
                .toList();
        return new Playlist(
                path,
                items.stream()
                        .filter(item -> !unwanted.test(item) && !described.contains(item.line()))
                        .toList(),
                variables);
    }

    /**
     * What a multivariant playlist says of a media playlist as a rung. ffmpeg lists a group's audio as a variant too,
     * although it is played beside the picture and not in its place.
     */
    public @Nullable Grade gradeOf(String media) {
        if (isAudio(media)) {
            return null;
        }
        return items.stream()
                .filter(item -> item.lists(media))
                .flatMap(item -> Stream.ofNullable(item.described()))
                .map(tag -> Grade.of(
                                PlaylistLine.wholeNumber(tag.attribute("BANDWIDTH")),
                                "%s %s %s %b"
                                        .formatted(
                                                path,
                                                Ladder.codecFamilies(tag.attribute("CODECS")),
                                                tag.attribute("VIDEO-RANGE"),
                                                tag.attribute("RESOLUTION") == null))
                        .with(Declared.of(tag.attribute("CODECS"), languagesIn(tag))))
                .min(Comparator.comparingInt(Grade::kbps))
                .orElse(null);
    }

    private Set<String> languagesIn(PlaylistLine variant) {
        return items.stream()
                .map(Item::line)
                .filter(line -> "AUDIO".equals(line.attribute("TYPE"))
                        && Objects.equals(line.attribute("GROUP-ID"), variant.attribute("AUDIO")))
                .flatMap(line -> Stream.ofNullable(line.attribute("LANGUAGE")))
                .collect(Collectors.toSet());
    }

    /** Whether a multivariant playlist has this media playlist in an audio group. */
    public boolean isAudio(String media) {
        return items.stream()
                .anyMatch(
                        item -> item.lists(media) && "AUDIO".equals(item.line().attribute("TYPE")));
    }

    public @Nullable PlaylistLine find(String tag) {
        Map<String, PlaylistLine> known = firstOfTag;
        if (known == null) {
            known = items.stream()
                    .map(Item::line)
                    .collect(Collectors.toMap(PlaylistLine::tag, line -> line, (first, _) -> first));
            firstOfTag = known;
        }
        return known.get(tag);
    }

    public boolean has(String tag) {
        return find(tag) != null;
    }

    /** The whole part of a tag's value, or 0. */
    public long number(String tag) {
        PlaylistLine line = find(tag);
        return line == null ? 0 : PlaylistLine.wholeNumber(line.value());
    }

    public boolean isMultivariant() {
        return references().anyMatch(reference -> reference.kind() == Reference.Kind.PLAYLIST);
    }

    public boolean isEnded() {
        return has("EXT-X-ENDLIST");
    }

    /** What a later key or map of the same role replaces. */
    public static String role(PlaylistLine tag) {
        return tag.tag().equals("EXT-X-MAP")
                ? tag.tag()
                : Objects.requireNonNullElse(tag.attribute("KEYFORMAT"), "identity");
    }
}
