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

    /** Those of the {@link #singled} cohorts, and that of all viewers unless those say as much. */
    public static List<ViewComplaint> among(List<ViewRow> rows) {
        List<ViewRow> singled = singled(rows);
        Stream<ViewRow> ofAll = all(rows)
                .filter(all -> counts(all, all) && singled.stream().noneMatch(row -> row.isAlarm() || !all.isAlarm()));
        return Stream.concat(ofAll, singled.stream())
                .map(row -> new ViewComplaint(row.sentence(), row.isAlarm()))
                .toList();
    }

    /** The worst cohort of each kind, if it fares far worse than the other viewers. The gravest is first. */
    public static List<ViewRow> singled(List<ViewRow> rows) {
        return all(rows)
                .flatMap(all -> ViewRow.worstOfEachKind(rows).filter(row -> counts(row, all) && standsOut(row, all)))
                .sorted(Comparator.comparing(ViewRow::isAlarm)
                        .thenComparingDouble(ViewRow::trouble)
                        .reversed())
                .toList();
    }

    private static Stream<ViewRow> all(List<ViewRow> rows) {
        return rows.stream().filter(row -> row.cohort().equals(Cohort.ALL));
    }

    private static boolean counts(ViewRow row, ViewRow all) {
        return row.isAlarm()
                || (row.isInTrouble() && row.troubledNetworks() >= NOTABLE_SHARE_OF_FLEET * all.networks());
    }

    /**
     * By twice the others' trouble, or, since another fault may have raised that, by far more of its networks. One network can watch
     * several titles, so where there is no other network, a title stands out still.
     */
    private static boolean standsOut(ViewRow row, ViewRow all) {
        double others = all.networks() - row.networks();
        if (others <= 0) {
            return row.cohort().kind() == Kind.TITLE;
        }
        double theirTrouble = (all.trouble() * all.networks() - row.trouble() * row.networks()) / others;
        double theirShare = (all.troubledNetworks() - row.troubledNetworks()) / others;
        return row.trouble() >= 2 * theirTrouble || row.troubledNetworks() / row.networks() >= theirShare + 1.0 / 3;
    }
}
