package hearthcast.server.viewing;

import hearthcast.server.viewing.Cohort.Kind;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the status command and the dashboard's header say of viewing.
 *
 * @param isAlarm false if too few networks say it to rule out a liar, though they are much of a small fleet
 */
public record ViewComplaint(String sentence, boolean isAlarm) {
    private static final double NOTABLE_SHARE_OF_FLEET = 0.2;

    /** The worst cohort of each kind, if it fares far worse than the other viewers. The gravest is first. */
    public static List<ViewComplaint> among(List<ViewRow> rows) {
        ViewRow all = rows.stream()
                .filter(row -> row.cohort().equals(Cohort.ALL))
                .findFirst()
                .orElse(null);
        if (all == null) {
            return List.of();
        }
        List<ViewRow> singled = Stream.of(Kind.values())
                .flatMap(kind ->
                        rows.stream().filter(row -> row.cohort().kind() == kind).limit(1))
                .filter(row -> counts(row, all) && standsOut(row, all))
                .sorted(Comparator.comparing(ViewRow::isAlarm)
                        .thenComparingDouble(ViewRow::trouble)
                        .reversed())
                .toList();
        boolean saysMore = singled.stream().noneMatch(row -> row.isAlarm() || !all.isAlarm());
        return Stream.concat(Stream.of(all).filter(row -> saysMore && counts(row, all)), singled.stream())
                .map(row -> new ViewComplaint(row.sentence(), row.isAlarm()))
                .toList();
    }

    private static boolean counts(ViewRow row, ViewRow all) {
        return row.isAlarm()
                || (row.isInTrouble() && row.troubledNetworks() >= NOTABLE_SHARE_OF_FLEET * all.networks());
    }

    /** One network can watch several titles, so where there is no other network, a title may stand out still. */
    private static boolean standsOut(ViewRow row, ViewRow all) {
        double others = all.networks() - row.networks();
        return others <= 0
                ? row.cohort().kind() == Kind.TITLE
                : row.trouble() * others >= 2 * (all.trouble() * all.networks() - row.trouble() * row.networks());
    }
}
