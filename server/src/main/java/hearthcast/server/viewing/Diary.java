package hearthcast.server.viewing;

import com.fasterxml.jackson.annotation.JsonIgnore;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewTally;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One home's own word on its last few minutes. It says what a household watches, so only the admin token reads it.
 *
 * @param ageMs since it was told
 * @param minutes the one in which it was told comes first
 */
public record Diary(long home, long ageMs, String isp, String release, List<Stint> minutes) {
    /** The minute that has only just begun says little by itself. */
    private static final int LATEST_MINUTES = 2;

    /** From 0 to 1, in the latest minutes in which it watched. */
    public double trouble() {
        return Votes.ofOneNetwork(sumOf(latest())).trouble();
    }

    @JsonIgnore
    public boolean isInTrouble() {
        return trouble() >= Votes.NOTABLE_TROUBLE;
    }

    /** Whether it has lately watched this title. Null stands for any. */
    public boolean isOf(@Nullable String title, IntFunction<@Nullable String> names) {
        return title == null || latest().stream().anyMatch(minute -> title.equals(names.apply(minute.title())));
    }

    public List<Stint> latest() {
        List<Stint> latest = new ArrayList<>(LATEST_MINUTES);
        for (int at = 0; at < minutes.size() && latest.size() < LATEST_MINUTES; at++) {
            if (!minutes.get(at).isEmpty()) {
                latest.add(minutes.get(at));
            }
        }
        return latest;
    }

    /** Not a number if these minutes have nothing to tell it by. */
    public static double figure(ViewFigure figure, List<Stint> minutes) {
        return figure.of(sumOf(minutes));
    }

    private static ToDoubleFunction<ViewTally> sumOf(List<Stint> minutes) {
        return tally -> {
            double sum = 0;
            for (Stint minute : minutes) {
                sum += minute.get(tally);
            }
            return sum;
        };
    }
}
