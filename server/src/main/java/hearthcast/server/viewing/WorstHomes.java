package hearthcast.server.viewing;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ranks homes across schedulers. A home that has moved leaves a diary behind, and only its newest counts. */
public final class WorstHomes {
    /** Their ids fit in one request. */
    private static final int MOST_CHECKED = 200;

    private WorstHomes() {}

    /**
     * The worst first.
     *
     * @param nominated each scheduler's worst
     * @param diariesOf what all schedulers have of some homes. One to which a home has since said that it is well nominates nothing.
     */
    public static List<Diary> among(
            Collection<Diary> nominated, Function<List<Long>, Collection<Diary>> diariesOf, Predicate<Diary> isWanted) {
        List<Long> homes =
                ranked(nominated).limit(MOST_CHECKED).map(Diary::home).toList();
        return homes.isEmpty()
                ? List.of()
                : ranked(diariesOf.apply(homes))
                        .filter(isWanted)
                        .limit(ViewingDesk.MOST_WORST_HOMES)
                        .toList();
    }

    /** Of each home. */
    public static Stream<Diary> newest(Collection<Diary> diaries) {
        return diaries.stream()
                .collect(Collectors.toMap(
                        Diary::home, diary -> diary, BinaryOperator.minBy(Comparator.comparingLong(Diary::ageMs))))
                .values()
                .stream();
    }

    private static Stream<Diary> ranked(Collection<Diary> diaries) {
        return newest(diaries)
                .filter(diary -> diary.trouble() > 0)
                .sorted(Comparator.comparingDouble(Diary::trouble).reversed());
    }
}
