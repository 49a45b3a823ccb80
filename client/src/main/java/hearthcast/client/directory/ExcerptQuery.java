package hearthcast.client.directory;

import hearthcast.BadInput;
import hearthcast.client.directory.TitleTree.Folded;
import hearthcast.client.directory.TitleTree.Fork;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;

/**
 * Which titles a home asks for.
 *
 * @param names it wants every playable edition of these
 * @param ids it wants these titles, or proof that there are none
 * @param wanted places in the {@link TitleTree} of which it wants everything
 * @param stale places of which it wants what has changed after version {@code since}
 */
public record ExcerptQuery(
        List<String> names, List<Integer> ids, List<Integer> wanted, List<Integer> stale, long since) {
    public static final String PARAMETER = "titles";
    public static final ExcerptQuery NOTHING = new ExcerptQuery(List.of(), List.of(), List.of(), List.of(), 0);

    // Together these keep a query within the 16 KB that a server takes in headers.
    private static final int MOST_NAMES = 64;
    private static final int MOST_CHARS = 2_048;
    private static final int MOST_NAME_CHARS = 255;
    static final int MOST_IDS = 64;
    static final int MOST_PLACES = 256;

    static boolean mayBeName(String name) {
        return !name.isEmpty() && name.length() <= MOST_NAME_CHARS;
    }

    static ExcerptQuery of(Collection<String> names, Collection<Integer> ids) {
        return new ExcerptQuery(thoseThatFit(names), List.copyOf(ids), List.of(), List.of(), 0);
    }

    static List<String> thoseThatFit(Collection<String> names) {
        List<String> first = new ArrayList<>();
        int chars = 0;
        for (String name : names) {
            chars += name.length();
            if (first.size() == MOST_NAMES || chars > MOST_CHARS) {
                break;
            }
            first.add(name);
        }
        return first;
    }

    /** The next step toward a tree with nothing stale and, if it {@code wantsAll}, nothing folded. */
    static ExcerptQuery toCatchUp(TitleTree tree, boolean wantsAll, long since) {
        ExcerptQuery query = new ExcerptQuery(List.of(), List.of(), new ArrayList<>(), new ArrayList<>(), since);
        query.collect(tree, TitleTree.TOP, wantsAll);
        return query;
    }

    private void collect(TitleTree node, int place, boolean wantsAll) {
        if (isFull() || !(wantsAll ? node.hasFolds() : node.hasStale())) {
            return;
        }
        if (node instanceof Fork fork) {
            collect(fork.low, 2 * place, wantsAll);
            collect(fork.high, 2 * place + 1, wantsAll);
        } else if (wantsAll) {
            (node.orStale() instanceof Folded ? wanted : stale).add(place);
        } else {
            node.forEachLeaf(place, (_, id) -> {
                if (!isFull()) {
                    stale.add(TitleTree.FIRST_LEAF + id);
                }
            });
        }
    }

    private boolean isFull() {
        return wanted.size() + stale.size() >= MOST_PLACES;
    }

    public String inQuery() {
        if (equals(NOTHING)) {
            return "";
        }
        Packer out = new Packer().number(names.size());
        names.forEach(out::text);
        for (List<Integer> numbers : List.of(ids, wanted, stale)) {
            out.number(numbers.size());
            numbers.forEach(out::number);
        }
        return "&" + PARAMETER + "="
                + Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(out.number(since).toBytes());
    }

    public static ExcerptQuery parse(String parameter) {
        try {
            Unpacker in = new Unpacker(Base64.getUrlDecoder().decode(parameter));
            List<String> names = new ArrayList<>();
            for (int left = count(in, MOST_NAMES); left > 0; left--) {
                names.add(in.text());
            }
            return new ExcerptQuery(
                    names, numbers(in, MOST_IDS), numbers(in, MOST_PLACES), numbers(in, MOST_PLACES), in.number());
        } catch (Rejected | IllegalArgumentException e) {
            throw new BadInput("`" + PARAMETER + "` is no query for titles", e);
        }
    }

    private static List<Integer> numbers(Unpacker in, int most) throws Rejected {
        List<Integer> numbers = new ArrayList<>();
        for (int left = count(in, most); left > 0; left--) {
            numbers.add(in.integer());
        }
        return numbers;
    }

    private static int count(Unpacker in, int most) throws Rejected {
        int count = in.count();
        if (count > most) {
            throw new Rejected("it asks for too much");
        }
        return count;
    }
}
