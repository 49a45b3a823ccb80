package hearthcast.client.directory;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The homes whose lending the operator has suspended. Each has a {@link Mark} in the catalogue's pages and nothing else, so control
 * signs it, and a restore merges it, like any other.
 */
public final class Suspensions {
    private static final String KIND = "lending ";
    private static final String SUSPENDED = "suspended";

    private Suspensions() {}

    public static String markOf(long home) {
        return KIND + home;
    }

    public static Mark mark(boolean isSuspended, long stamp) {
        return new Mark(stamp, isSuspended ? SUSPENDED : "");
    }

    public static Set<Long> in(Stream<CatalogPage> pages) {
        return pages.flatMap(page -> page.marks().entrySet().stream())
                .filter(mark -> mark.getValue().value().equals(SUSPENDED)
                        && mark.getKey().startsWith(KIND))
                .map(Map.Entry::getKey)
                .map(mark -> Long.valueOf(mark.substring(KIND.length())))
                .collect(Collectors.toUnmodifiableSet());
    }
}
