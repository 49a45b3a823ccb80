package hearthcast.hls.publish;

import hearthcast.hls.Line;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A playlist that has been checked, with its URIs as the gateway will serve them.
 *
 * @param variables what its EXT-X-DEFINE tags define, for its media playlists to import
 */
record Playlist(String path, List<Item> items, Map<String, String> variables) {
    /**
     * A line and what it refers to.
     *
     * @param described for a URI line, the EXTINF or EXT-X-STREAM-INF tag that goes with it
     */
    record Item(
            Line line,
            @Nullable Reference reference,
            @Nullable Line described) {
        int durationMs() {
            return described == null ? 0 : (int) Math.round(1000 * PlaylistReader.seconds(described));
        }
    }

    String text() {
        return items.stream().map(item -> item.line().text() + "\n").collect(Collectors.joining());
    }

    Stream<Reference> references() {
        return items.stream().flatMap(item -> Stream.ofNullable(item.reference()));
    }

    /** A media playlist's segments. */
    List<Item> segments() {
        return items.stream().filter(item -> item.line().isUri()).toList();
    }

    @Nullable
    Line find(String tag) {
        return items.stream()
                .map(Item::line)
                .filter(line -> line.tag().equals(tag))
                .findFirst()
                .orElse(null);
    }

    boolean has(String tag) {
        return find(tag) != null;
    }

    /** The value of a tag that the reader has checked to be a whole number, or 0 without the tag. */
    long number(String tag) {
        Line line = find(tag);
        return line == null ? 0 : Long.parseLong(line.value());
    }

    boolean isMultivariant() {
        return references().anyMatch(reference -> reference.kind() == Reference.Kind.PLAYLIST);
    }

    boolean isEnded() {
        return has("EXT-X-ENDLIST");
    }
}
