package hearthcast.box.gateway;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.box.gateway.LiveList.Entry;
import hearthcast.box.gateway.LiveList.View;
import hearthcast.box.gateway.ShownMpd.Layout;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that this gateway's players have for a live channel's segments, through all its editions. Thread-safe.
 *
 * <p>A playlist may not go back, nor a number name a second segment (RFC 8216, 6.2.1). A publisher keeps to that within
 * its edition, but cannot know how far each home had seen of the one before. So where a new edition contradicts what was
 * shown here, its news is numbered on from that, after a discontinuity. Otherwise playlists are sent as published.
 * {@link ShownMpd} does the same for an MPD.
 */
final class Numbering {
    /** A player reloads even while it is paused, so by then there is none. */
    static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(5);

    /** As many as a player that tunes in begins with. */
    private static final int MOST_AT_SEAM = 3;

    /** An index may catch one rung this many segments ahead of another. */
    private static final int RUNGS_APART = 2;

    /** A playlist, and the edition that has its files. */
    record Shown(Document document, int edition) {}

    /**
     * All that has to be remembered of the edition that was shown last.
     *
     * @param edition that of the playlists
     * @param mpdEditions that of each MPD
     * @param earlier for players that stay with the end of an edition before it
     */
    record Shifts(
            int edition,
            Map<String, View> views,
            long moreDiscontinuities,
            Map<String, Layout> layouts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Integer> mpdEditions,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Integer, Numbers> earlier) {
        static final Shifts NONE = new Shifts(-1, Map.of(), 0, Map.of(), Map.of(), Map.of());
    }

    /** How players have one edition's playlists. */
    record Numbers(Map<String, View> views, long moreDiscontinuities) {
        Document apply(Contents contents, String path) {
            Document published = Objects.requireNonNull(contents.document(path));
            View view = views.getOrDefault(path, View.AS_PUBLISHED);
            return view.equals(View.AS_PUBLISHED) && moreDiscontinuities == 0
                    ? published
                    : Document.of(
                            new LiveList(contents.index(), path, published.text()).write(view, moreDiscontinuities));
        }
    }

    private final IntPredicate isListed;
    private final Consumer<Shifts> keeper;
    private final Map<String, Document> documents = new HashMap<>();
    private final Map<Integer, Numbers> earlier;
    private int edition;
    private final Map<String, ShownMpd> mpds = new HashMap<>();
    private final Map<String, Layout> layouts;
    private final Map<String, Integer> mpdEditions;
    private Map<String, View> views;
    private long moreDiscontinuities;
    private @Nullable Contents shown;
    private int endedUnseen = -1;
    private int askedWithoutSince = -1;
    private long askedNs;

    /**
     * @param isListed whether an edition is in the catalogue
     * @param kept what the {@code keeper} of an earlier numbering got last
     */
    Numbering(IntPredicate isListed, Shifts kept, Consumer<Shifts> keeper, long nowNs) {
        this.isListed = isListed;
        this.keeper = keeper;
        edition = kept.edition;
        views = kept.views;
        earlier = new HashMap<>(kept.earlier);
        layouts = new HashMap<>(kept.layouts);
        mpdEditions = new HashMap<>(kept.mpdEditions);
        moreDiscontinuities = kept.moreDiscontinuities;
        askedNs = nowNs;
    }

    /**
     * The edition in which players had this playlist or MPD from an earlier numbering, while this one has seen no index of it.
     * Otherwise -1.
     */
    synchronized int unseenEdition(Contents contents, String path) {
        Document asked = contents.document(path);
        if (asked != null && asked.isXml()) {
            return mpds.containsKey(path) ? -1 : mpdEditions.getOrDefault(path, -1);
        }
        return asked != null && asked.isMediaPlaylist() && shown == null ? edition : -1;
    }

    /** Takes that edition's newest index for what players had. */
    synchronized void resume(Contents contents, String path) {
        if (contents.edition() == mpdEditions.getOrDefault(path, -1) && contents.document(path) != null) {
            mpds.computeIfAbsent(path, _ -> new ShownMpd(contents, path, layouts.get(path)));
        } else if (shown == null && contents.edition() == edition) {
            shown = contents;
        }
    }

    /** The edition that was shown last, if none of its players would be led past an end of it. Otherwise -1. */
    synchronized int followedEdition() {
        return askedWithoutSince < edition ? edition : -1;
    }

    /** Such a player always gets the newest edition, so it has to be numbered on. */
    synchronized void onAskedWithoutSince(Contents contents, String path) {
        if (Objects.requireNonNull(contents.document(path)).isMediaPlaylist()) {
            askedWithoutSince = Math.max(askedWithoutSince, contents.edition());
        }
    }

    /** The programme that was shown in this edition is over, so the next starts with its own numbers. */
    synchronized void onEndedUnseen(int id) {
        endedUnseen = id;
    }

    /** Called for every request, answered or not, so that an outage is not taken for the players' leaving. */
    synchronized void onAsked(long nowNs) {
        if (nowNs - askedNs > FORGOTTEN_AFTER.toNanos()) {
            forget();
            mpds.clear();
            if (!layouts.isEmpty() || !mpdEditions.isEmpty()) {
                layouts.clear();
                mpdEditions.clear();
                keep();
            }
        }
        askedNs = nowNs;
    }

    /** A media playlist or MPD that these contents have. A request that was overtaken gets that of the later index. */
    synchronized Shown show(Contents contents, String path) {
        if (Objects.requireNonNull(contents.document(path)).isXml()) {
            return showMpd(contents, path);
        }
        Contents last = shown;
        Contents now = last != null && isOvertaken(contents, last) && last.document(path) != null ? last : contents;
        Document published = Objects.requireNonNull(now.document(path));
        if (last != null && isOvertaken(now, last)) {
            return new Shown(published, now.edition()); // The rendition has been dropped since.
        }
        if (now.edition() != edition) {
            earlier.put(edition, new Numbers(views, moreDiscontinuities));
            earlier.keySet().removeIf(id -> id < 0 || !isListed.test(id));
            if (last == null || last.index().hasEnded() || last.edition() == endedUnseen) {
                forget();
            } else {
                join(lists(last), lists(now));
            }
            edition = now.edition();
            keep();
        }
        if (last == null || now.key() != last.key()) {
            documents.clear();
        }
        shown = now;
        return new Shown(
                documents.computeIfAbsent(path, _ -> new Numbers(views, moreDiscontinuities).apply(now, path)),
                now.edition());
    }

    /** The same for players that stay with an edition's end while the channel has gone on. */
    synchronized Shown showReplaced(Contents contents, String path) {
        Document published = Objects.requireNonNull(contents.document(path));
        if (published.isXml()) {
            return new Shown(published, contents.edition());
        }
        if (edition < contents.edition()) {
            return show(contents, path);
        }
        Numbers numbers = edition == contents.edition()
                ? new Numbers(views, moreDiscontinuities)
                : earlier.get(contents.edition());
        return new Shown(numbers == null ? published : numbers.apply(contents, path), contents.edition());
    }

    private Shown showMpd(Contents contents, String path) {
        ShownMpd mpd = mpds.computeIfAbsent(path, _ -> new ShownMpd(contents, path, layouts.get(path)));
        Contents last = mpd.contents();
        if (contents.key() != last.key() && !isOvertaken(contents, last)) {
            if (last.index().hasEnded()) {
                mpd = new ShownMpd(contents, path, null);
                mpds.put(path, mpd);
            } else {
                mpd.update(contents);
            }
        }
        Layout layout = mpd.layout();
        Integer laid = mpd.contents().edition();
        if (!laid.equals(mpdEditions.put(path, laid)) || !Objects.equals(layout, layouts.get(path))) {
            layouts.compute(path, (_, _) -> layout);
            keep();
        }
        return mpd.shown(askedNs);
    }

    private void keep() {
        keeper.accept(new Shifts(
                edition,
                Map.copyOf(views),
                moreDiscontinuities,
                Map.copyOf(layouts),
                Map.copyOf(mpdEditions),
                Map.copyOf(earlier)));
    }

    private boolean isOvertaken(Contents contents, Contents last) {
        return contents.edition() == last.edition()
                ? contents.key() < last.key()
                : contents.edition() < last.edition() && isListed.test(last.edition());
    }

    private void forget() {
        shown = null;
        edition = -1;
        views = Map.of();
        moreDiscontinuities = 0;
        documents.clear();
    }

    /** Decides for all renditions at once, asked for or not, so that a player can still switch between them. */
    private void join(Map<String, LiveList> before, Map<String, LiveList> after) {
        record Pair(String path, LiveList old, LiveList now, View view) {}
        var pairs = after.entrySet().stream()
                .filter(one -> before.containsKey(one.getKey()))
                .map(one -> new Pair(
                        one.getKey(),
                        Objects.requireNonNull(before.get(one.getKey())),
                        one.getValue(),
                        views.getOrDefault(one.getKey(), View.AS_PUBLISHED)))
                .toList();
        Map<String, View> joined = new HashMap<>();
        views = joined;
        if (pairs.stream().allMatch(pair -> continues(pair.old, pair.now))
                && (pairs.isEmpty() || pairs.stream().anyMatch(pair -> isLinked(pair.old, pair.now)))) {
            for (Pair pair : pairs) {
                View view = pair.view;
                long from = pair.now.first() < pair.old.first() ? Math.max(view.from(), pair.old.first()) : view.from();
                joined.put(pair.path, new View(from, view.seam(), view.shift()));
            }
            return;
        }
        long more = Long.MIN_VALUE;
        for (Pair pair : pairs) {
            long seam = seam(pair.old, pair.now);
            joined.put(pair.path, new View(seam, seam, pair.old.next() + pair.view.shift() - seam));
            more = Math.max(more, pair.old.discontinuities() + 1 - pair.now.discontinuities());
        }
        moreDiscontinuities += more;
        // Rungs that are numbered alike stay so, though one may have to skip a number for it.
        long[] shifts = joined.values().stream().mapToLong(View::shift).sorted().toArray();
        joined.replaceAll((_, view) -> {
            long shared = view.shift();
            for (long shift : shifts) {
                shared = shift > shared && shift <= shared + RUNGS_APART ? shift : shared;
            }
            return new View(view.from(), view.seam(), shared);
        });
    }

    private static boolean continues(LiveList old, LiveList now) {
        return now.next() >= old.next()
                && now.entries().stream().allMatch(entry -> {
                    Entry known = old.entry(entry.number());
                    return known == null
                            ? entry.number() < old.first() || entry.discontinuities() >= old.discontinuities()
                            : known.discontinuities() == entry.discontinuities()
                                    && old.identity(known).equals(now.identity(entry));
                });
    }

    /** Higher numbers contradict nothing, yet may come of a restart. A segment in common or a discontinuity rules that out. */
    private static boolean isLinked(LiveList old, LiveList now) {
        return now.entries().stream()
                .limit(1)
                .anyMatch(entry -> entry.number() < old.next() || entry.discontinuities() > old.discontinuities());
    }

    /** Where the newest few segments begin that players have not had. The very newest counts in any case. */
    private static long seam(LiveList old, LiveList now) {
        Set<String> had = old.entries().stream().map(old::identity).collect(Collectors.toSet());
        long seam = Math.max(now.first(), now.next() - MOST_AT_SEAM);
        for (Entry entry : now.entries()) {
            if (had.contains(now.identity(entry))) {
                seam = Math.max(seam, Math.min(entry.number() + 1, now.next() - 1));
            } else if (entry.isDiscontinuous()) {
                seam = Math.max(seam, entry.number());
            }
        }
        return seam;
    }

    private static Map<String, LiveList> lists(Contents contents) {
        Map<String, LiveList> lists = new HashMap<>();
        contents.index().playlists().forEach((path, text) -> {
            if (Objects.requireNonNull(contents.document(path)).isMediaPlaylist()) {
                lists.put(path, new LiveList(contents.index(), path, text));
            }
        });
        return lists;
    }
}
