package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.Uris;
import hearthcast.server.publish.LiveFiles.Placed;
import hearthcast.server.publish.LiveWindow.Listed;
import hearthcast.server.publish.Playlist.Item;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Places the keys and maps of one live media playlist, and reads each no more often than it may have changed. */
final class LiveTags {
    /** It applies to the segments from {@code number} to before {@code until}, of those that players get. */
    private record Tag(Item item, Reference file, long number, long until) {}

    /**
     * The segments that players have of this run or are about to get, by the encoder's numbers.
     *
     * @param from the first that is new
     * @param afterBreak whether the encoder may have restarted before one of the new ones, and kept its numbering
     */
    record Span(long start, long from, long until, boolean afterBreak) {}

    private final LiveTitle title;
    private Map<String, Placed> byText = Map.of();

    LiveTags(LiveTitle title) {
        this.title = title;
    }

    /** What a later tag of the same role replaces. */
    static String role(PlaylistLine tag) {
        return tag.tag().equals("EXT-X-MAP")
                ? tag.tag()
                : Objects.requireNonNullElse(tag.attribute("KEYFORMAT"), "identity");
    }

    /**
     * By line, those that apply to these segments. One that can no longer be read keeps
     * the place that it had.
     *
     * @param published the keys and map that players have for a segment, if they have it
     */
    Map<Integer, Listed> place(Playlist source, boolean restarted, Span span, LongFunction<List<Listed>> published) {
        List<Tag> tags = needed(source, span.start, span.until);
        Map<String, Placed> placed = new HashMap<>();
        Map<String, Placed> fetched = new HashMap<>();
        Map<Integer, Listed> listed = new HashMap<>();
        for (int i = 0; i < tags.size(); i++) {
            Tag tag = tags.get(i);
            PlaylistLine line = tag.item.line();
            Placed before = restarted ? null : byText.get(line.text());
            Listed own;
            if (tag.file.url() != null) {
                // Its URL may have a new token, so what players have for its newest segment stands.
                Listed old = LongStream.of(Math.min(tag.until, span.from) - 1, tag.number)
                        .filter(number -> number >= tag.number)
                        .mapToObj(published)
                        .flatMap(List::stream)
                        .filter(one -> isSame(one.line(), line))
                        .findFirst()
                        .orElse(null);
                boolean isDoubtful = span.afterBreak && Math.min(tag.until, span.until) > span.from;
                // New segments wait for a tag that cannot be read, since bytes under the same text may not fit them.
                boolean isForNew = Math.max(tag.number, tag.until - 1) >= span.from;
                Placed kept = old == null ? null : old.placed();
                Placed now = kept != null && !isDoubtful
                        ? kept
                        : fetched.computeIfAbsent(
                                tag.file.url() + " " + tag.file.offset(),
                                _ -> place(tag.file, isForNew ? null : before));
                own = old != null && kept != null && kept.hasSameBytes(now) ? old : Listed.of(tag.item, now);
            } else {
                // Only the last key and map can apply to a new segment, under names that the encoder may have reused.
                boolean settled = before != null && i < tags.size() - 2;
                own = Listed.of(
                        tag.item, placed.computeIfAbsent(line.text(), _ -> settled ? before : place(tag.file, before)));
            }
            placed.put(line.text(), own.placed());
            listed.put(line.number(), own);
        }
        byText = placed;
        return listed;
    }

    private static List<Tag> needed(Playlist source, long start, long until) {
        long first = source.number("EXT-X-MEDIA-SEQUENCE");
        long number = first + source.segments().size();
        Set<String> replaced = new HashSet<>();
        Map<String, Long> nextOfRole = new HashMap<>();
        List<Tag> tags = new ArrayList<>();
        for (Item item : source.items().reversed()) {
            if (item.line().isUri()) {
                number--;
            } else if (item.reference() != null && number <= Math.max(until, first)) {
                long end = Objects.requireNonNullElse(nextOfRole.put(role(item.line()), number), until);
                if (number > start || replaced.add(role(item.line())) || number == start) {
                    tags.add(new Tag(item, item.reference(), Math.max(number, start), end));
                }
            }
        }
        return tags.reversed();
    }

    private static boolean isSame(PlaylistLine old, PlaylistLine now) {
        return old.withUri(name(old)).text().equals(now.withUri(name(now)).text());
    }

    private static String name(PlaylistLine tag) {
        String path = Uris.path(String.valueOf(tag.uri()));
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private Placed place(Reference file, @Nullable Placed before) {
        try {
            return title.place(file);
        } catch (BadInput | UncheckedIOException e) {
            if (before == null) {
                throw e;
            }
            return before;
        }
    }
}
