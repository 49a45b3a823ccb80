package hearthcast.server.control;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Mark;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The tombstones that {@code unpublish} and {@code purge} leave. No publisher lists a name that has got one since it began. Its
 * beginning is a stamp, so only a publisher that control had yet to answer depends on a calendar, and that is control's own. See
 * journal/removals.md.
 */
public final class Removals {
    private Removals() {}

    public static String refusal(String name) {
        return "'" + name + "' was unpublished after this command began; run it again to publish it anew";
    }

    /** Whether the name has a tombstone after this {@linkplain ControlClient#stampAt stamp}. */
    public static boolean isRemoved(Listing listing, String name, long since) {
        return isRemoved(
                what -> listing.pagesByNumber()
                        .getOrDefault(CatalogPage.numberOf(what), CatalogPage.EMPTY)
                        .marks()
                        .getOrDefault(what, Mark.NONE),
                name,
                since);
    }

    static boolean isRemoved(Function<String, Mark> marks, String name, long since) {
        return marks.apply(NameMark.UNPUBLISHED.of(name)).stamp() > since
                || marks.apply(NameMark.PURGED.of(name)).stamp() > since;
    }

    static Mark dated(long stamp, long atMs) {
        return new Mark(stamp, Long.toString(atMs));
    }

    /** Those of 0.7.0 have no date. */
    static boolean isDated(Mark tombstone) {
        return !tombstone.value().isEmpty();
    }

    static List<Mark> in(Listing listing) {
        return listing.pages().stream()
                .flatMap(page -> page.marks().entrySet().stream())
                .filter(mark -> NameMark.UNPUBLISHED.isKindOf(mark.getKey()) || NameMark.PURGED.isKindOf(mark.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** A stamp after all of them, but for those from the given time on. One that is dated later than now is of a calendar that was wrong. */
    static long stampBefore(List<Mark> tombstones, long era, long fromMs, long nowMs) {
        return tombstones.stream()
                .filter(Removals::isDated)
                .filter(one -> fromMs <= Long.parseLong(one.value()) && Long.parseLong(one.value()) <= nowMs)
                .mapToLong(one -> one.stamp() - 1)
                .min()
                .orElse(tombstones.stream().mapToLong(Mark::stamp).reduce(Math.max(0, era), Math::max));
    }
}
