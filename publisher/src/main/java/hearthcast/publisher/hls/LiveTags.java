package hearthcast.publisher.hls;

import hearthcast.BadInput;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.Uris;
import hearthcast.publisher.hls.LiveWindow.Listed;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference;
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

    /**
     * Both are by line.
     *
     * @param lost the tags that have been given up, each with its segments
     */
    record Placing(Map<Integer, Listed> listed, Map<Integer, Span> lost) {
        boolean isLost(long number) {
            return lost.values().stream().anyMatch(span -> number >= span.from && number < span.until);
        }
    }

    /** A tag that cannot be read is tried for this long at least. */
    private static final long PATIENCE_MS = 2000;

    private static final String MAP = "EXT-X-MAP";

    private final LiveTitle title;
    private Set<String> lostNames = Set.of();

    /** By path, since when those have failed that have yet to be read or leave the window. */
    private final Map<String, Long> failingMs = new HashMap<>();

    private Map<String, Placed> byText = Map.of();

    LiveTags(LiveTitle title) {
        this.title = title;
    }

    /**
     * Places those that apply to these segments. One that can no longer be read keeps the place that it had. One that never
     * could is waited for until a later one can, like a segment.
     *
     * @param published the keys and map that players have for a segment, if they have it
     */
    Placing place(Playlist source, boolean restarted, Span span, long nowMs, LongFunction<List<Listed>> published) {
        List<Tag> tags = needed(source, span.start, span.until);
        Map<String, Placed> placed = new HashMap<>();
        Map<String, Placed> fetched = new HashMap<>();
        Map<Integer, Listed> listed = new HashMap<>();
        Map<Integer, Span> lost = new HashMap<>();
        Set<String> names = new HashSet<>();
        for (int i = 0; i < tags.size(); i++) {
            Tag tag = tags.get(i);
            PlaylistLine line = tag.item.line();
            boolean isForNew = Math.max(tag.number, tag.until - 1) >= span.from;
            boolean wasLost = !restarted && lostNames.contains(tag.file.path());
            Placed before = restarted ? null : byText.get(line.text());
            Listed own = null;
            try {
                if (tag.file.url() != null && (isForNew || !wasLost)) {
                    own = placeFetched(tag, span, isForNew ? null : before, fetched, published);
                } else if (isForNew || !wasLost) {
                    // Only the last key and map can apply to a new segment, under names that the encoder may have
                    // reused.
                    boolean settled = before != null && i < tags.size() - 2;
                    own = Listed.of(
                            tag.item.line(),
                            placed.computeIfAbsent(line.text(), _ -> settled ? before : place(tag.file, before)));
                }
            } catch (BadInput | UncheckedIOException e) {
                long sinceMs = failingMs.computeIfAbsent(tag.file.path(), _ -> nowMs);
                boolean isUnused = wasLost || tag.number >= span.from;
                if (!isUnused || nowMs - sinceMs < PATIENCE_MS || !isOutrun(source, line)) {
                    throw e;
                }
            }
            if (own == null) {
                lost.put(line.number(), new Span(tag.number, tag.number, tag.until, false));
                names.add(tag.file.path());
                continue;
            }
            title.timestamps.onPlaced(
                    tag.file, Objects.requireNonNull(own.placed()).keyOrMap());
            placed.put(line.text(), own.placed());
            listed.put(line.number(), own);
        }
        byText = placed;
        lostNames = names;
        if (span.until > span.from) {
            failingMs.keySet().retainAll(names);
        }
        return new Placing(listed, lost);
    }

    /** @param before what stands if it cannot be read. New segments have none, since bytes under the same text may not fit them. */
    private Listed placeFetched(
            Tag tag,
            Span span,
            @Nullable Placed before,
            Map<String, Placed> fetched,
            LongFunction<List<Listed>> published) {
        // Its URL may have a new token, so what players have for its newest segment stands.
        Listed old = LongStream.of(Math.min(tag.until, span.from) - 1, tag.number)
                .filter(number -> number >= tag.number)
                .mapToObj(published)
                .flatMap(List::stream)
                .filter(one -> isSame(one.line(), tag.item.line()))
                .findFirst()
                .orElse(null);
        boolean isDoubtful = span.afterBreak && Math.min(tag.until, span.until) > span.from;
        Placed kept = old == null ? null : old.placed();
        Placed now = kept != null && !isDoubtful
                ? kept
                : fetched.computeIfAbsent(tag.file.url() + " " + tag.file.offset(), _ -> place(tag.file, before));
        return old != null && kept != null && kept.hasSameBytes(now) ? old : Listed.of(tag.item.line(), now);
    }

    /** What a key or map is to a segment. A map may have keys of its own. */
    static String useOf(PlaylistLine tag, boolean isKeyOfMap) {
        return (isKeyOfMap ? MAP + " " : "") + Playlist.role(tag);
    }

    /** For each segment, its keys and map by {@link #useOf}. */
    static List<Map<String, Reference>> bySegment(Playlist source) {
        List<Map<String, Reference>> all = new ArrayList<>();
        Map<String, Reference> keys = new HashMap<>();
        Map<String, Reference> ofMap = new HashMap<>();
        Map<String, Reference> both = new HashMap<>();
        for (Item item : source.items()) {
            PlaylistLine line = item.line();
            Reference file = item.reference();
            if (line.isUri()) {
                all.add(both);
                continue;
            } else if (endsKeys(line)) {
                keys.clear();
            } else if (file == null) {
                continue;
            } else if (line.tag().equals(MAP)) {
                keys.forEach((role, key) -> ofMap.put(MAP + " " + role, key));
                ofMap.put(MAP, file);
            } else {
                keys.put(Playlist.role(line), file);
            }
            both = new HashMap<>(keys);
            both.putAll(ofMap);
        }
        return all;
    }

    /** Whether a later tag replaces this one. Throws if the newest such cannot be read either. */
    private boolean isOutrun(Playlist source, PlaylistLine tag) {
        for (Item item : source.items().reversed()) {
            if (item.line().number() > tag.number() && replaces(item.line(), tag)) {
                Reference file = item.reference();
                if (file != null) {
                    title.place(file);
                }
                return true;
            }
        }
        return false;
    }

    private static boolean replaces(PlaylistLine later, PlaylistLine tag) {
        return later.tag().equals(tag.tag())
                && (endsKeys(later) || Playlist.role(later).equals(Playlist.role(tag)));
    }

    private static boolean endsKeys(PlaylistLine line) {
        return line.tag().equals("EXT-X-KEY") && "NONE".equals(line.attribute("METHOD"));
    }

    private static List<Tag> needed(Playlist source, long start, long until) {
        long first = source.number("EXT-X-MEDIA-SEQUENCE");
        long number = first + source.segments().size();
        Set<String> replaced = new HashSet<>();
        Map<String, Long> nextOfRole = new HashMap<>();
        List<Tag> tags = new ArrayList<>();
        long clearFrom = until;
        for (Item item : source.items().reversed()) {
            if (item.line().isUri()) {
                number--;
            } else if (endsKeys(item.line()) && number <= Math.max(until, first)) {
                clearFrom = number;
            } else if (item.reference() != null && number <= Math.max(until, first)) {
                String role = Playlist.role(item.line());
                long end = Objects.requireNonNullElse(nextOfRole.put(role, number), until);
                if (number > start || replaced.add(role) || number == start) {
                    tags.add(new Tag(
                            item,
                            item.reference(),
                            Math.max(number, start),
                            role.equals(MAP) ? end : Math.min(end, clearFrom)));
                    if (role.equals(MAP)) {
                        replaced.retainAll(Set.of(MAP)); // The keys before a map are its own.
                    }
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
