package hearthcast.client.directory;

import hearthcast.client.directory.DirectoryRoot.LatelyRevoked;
import hearthcast.client.directory.DirectoryRoot.Whereabouts;
import hearthcast.client.directory.TitleTree.Fork;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Title;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** One version of a server's directory, as homes get it. No answer's size or cost grows with the catalogue. Thread-safe. */
public final class ExcerptSource {
    /** A poll brings this much of what has changed, unasked: enough for a new edition and the one that it replaces. */
    private static final int NEWS_BYTES = 1_300;

    /** Past this, the places that were asked for stay folded, and the home asks again. It takes 5 s of the least share of the cap. */
    private static final int ASKED_BYTES = 16 << 10;

    /** Most polls ask for nothing, and come from the few versions of the last five minutes. */
    private static final int MOST_PLAIN_ANSWERS = 1_024;

    private record Plain(long after, int mostBytes) {}

    private final Map<Plain, byte[]> plainAnswers = new ConcurrentHashMap<>();
    private final Listing listing;
    private final WholeTree titles;

    public ExcerptSource(Listing listing, @Nullable ExcerptSource previous) {
        this.listing = listing;
        titles = listing.tree(previous == null ? WholeTree.NONE : previous.titles);
    }

    public Listing listing() {
        return listing;
    }

    /** The parts that the root names, by hash. */
    public Map<String, byte[]> parts() {
        byte[] servers = Whereabouts.jsonOf(listing.head());
        byte[] revoked =
                LatelyRevoked.jsonOf(listing.head(), listing.settings().keys().revokedDigest());
        return Map.of(Sha256.hex(servers), servers, Sha256.hex(revoked), revoked);
    }

    /** False if only drafts or popularity differ, which can wait for a home's next poll. */
    public boolean isNewsAfter(ExcerptSource previous) {
        return !titles.top().hashesAs(previous.titles.top())
                || !listing.head().settings().equals(previous.listing.head().settings());
    }

    /** The titles for a home whose root is of version {@code after}, which is 0 if it has none. */
    public byte[] answer(ExcerptQuery query, long after) {
        return answer(query, after == 0 ? Set.of() : changedAfter(after, NEWS_BYTES));
    }

    /** The same with only as much news as leaves it within this size. What was asked for may still take more. */
    public byte[] answer(ExcerptQuery query, long after, int mostBytes) {
        if (!query.equals(ExcerptQuery.NOTHING)) {
            return within(query, after, mostBytes);
        } else if (plainAnswers.size() > MOST_PLAIN_ANSWERS) {
            plainAnswers.clear();
        }
        return plainAnswers.computeIfAbsent(new Plain(after, mostBytes), _ -> within(query, after, mostBytes));
    }

    private byte[] within(ExcerptQuery query, long after, int mostBytes) {
        byte[] asked = answer(query, Set.of());
        Set<TitleTree> news =
                after == 0 ? Set.of() : changedAfter(after, Math.min(NEWS_BYTES, mostBytes - asked.length));
        return news.isEmpty() ? asked : answer(query, news);
    }

    private byte[] answer(ExcerptQuery query, Set<TitleTree> news) {
        Places named = new Places(placesOf(query));
        Places wanted = new Places(query.wanted());
        Places stale = new Places(query.stale());
        Packer out = new Packer();
        TreeCodec.write(
                titles.top(),
                (node, place) -> news.contains(node)
                        || named.touch(place)
                        || (out.size() < ASKED_BYTES
                                && (wanted.touch(place) || (node.changedIn > query.since() && stale.touch(place)))),
                out);
        return out.toBytes();
    }

    /** From the top down, so that what does not fit is at least narrowed to ranges, in most of which a home holds nothing. */
    private Set<TitleTree> changedAfter(long version, int mostBytes) {
        Set<TitleTree> changed = new HashSet<>();
        Queue<TitleTree> next = new ArrayDeque<>(List.of(titles.top()));
        for (int bytes = 0; !next.isEmpty(); ) {
            TitleTree node = next.remove();
            if (node.changedIn > version && bytes + TreeCodec.costOfOpening(node) <= mostBytes) {
                bytes += TreeCodec.costOfOpening(node);
                changed.add(node);
                if (node instanceof Fork fork) {
                    next.addAll(List.of(fork.low, fork.high));
                }
            }
        }
        return changed;
    }

    private List<Integer> placesOf(ExcerptQuery query) {
        List<Integer> ids = new ArrayList<>(query.ids());
        for (String name : query.names()) {
            Title current = listing.titleNamed(name);
            if (current != null) {
                ids.add(current.id());
                ids.addAll(titles.replacedOf(name));
            }
        }
        return ids.stream().map(id -> TitleTree.FIRST_LEAF + id).toList();
    }

    private static final class Places {
        private final IntHashSet own = new IntHashSet();
        private final IntHashSet onTheWay = new IntHashSet();

        Places(Collection<Integer> places) {
            for (int place : places) {
                own.add(place);
                for (int above = place; above >= TitleTree.TOP && onTheWay.add(above); ) {
                    above /= 2;
                }
            }
        }

        /** Whether this place is one of them, or above or below one. */
        boolean touch(int place) {
            for (int above = place; above >= TitleTree.TOP && !own.isEmpty(); above /= 2) {
                if (own.contains(above)) {
                    return true;
                }
            }
            return onTheWay.contains(place);
        }
    }
}
