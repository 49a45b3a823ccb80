package hearthcast.client.directory;

import hearthcast.client.directory.DirectoryRoot.LatelyRevoked;
import hearthcast.client.directory.DirectoryRoot.Whereabouts;
import hearthcast.client.directory.TitleTree.Fork;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Title;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.collections.IntArrayList;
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
        int[] named = placesOf(query);
        int[] wanted = toArray(query.wanted());
        int[] stale = toArray(query.stale());
        Packer out = new Packer(NEWS_BYTES);
        TreeCodec.write(
                titles.top(),
                (node, place) -> news.contains(node)
                        || touch(named, place)
                        || (out.size() < ASKED_BYTES
                                && (touch(wanted, place) || (node.changedIn > query.since() && touch(stale, place)))),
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

    private int[] placesOf(ExcerptQuery query) {
        IntArrayList places = new IntArrayList();
        query.ids().forEach(id -> places.addInt(TitleTree.FIRST_LEAF + id));
        for (String name : query.names()) {
            Title current = listing.titleNamed(name);
            if (current != null) {
                places.addInt(TitleTree.FIRST_LEAF + current.id());
                titles.replacedOf(name).forEach(id -> places.addInt(TitleTree.FIRST_LEAF + id));
            }
        }
        return places.toIntArray();
    }

    private static int[] toArray(List<Integer> places) {
        int[] array = new int[places.size()];
        Arrays.setAll(array, places::get);
        return array;
    }

    /** Whether this place is one of those, or above or below one. The shorter number is then the start of the longer. */
    private static boolean touch(int[] places, int place) {
        for (int other : places) {
            int deeper = Integer.numberOfLeadingZeros(place) - Integer.numberOfLeadingZeros(other);
            if (other >= TitleTree.TOP && (deeper > 0 ? other >> deeper == place : place >> -deeper == other)) {
                return true;
            }
        }
        return false;
    }
}
