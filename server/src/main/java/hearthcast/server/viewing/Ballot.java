package hearthcast.server.viewing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up one cohort's votes at one scheduler, and keeps the worst apart. One thread owns it. */
final class Ballot {
    /** Any other network is then at most a fifth of this scheduler's votes, and no worse than these. */
    private static final int LISTED_APART = 4;

    record Vote(long network, double watchedMs, Votes votes) {}

    private final List<Vote> worst = new ArrayList<>();
    private final double[] sums = new double[ViewFigure.COUNT];
    private final double[] voters = new double[ViewFigure.COUNT];
    private double networks;
    private double troubled;
    private double trouble;
    private double watchedMs;

    /** Each network's, once. */
    void add(Vote vote) {
        watchedMs += vote.watchedMs;
        if (worst.size() < LISTED_APART) {
            worst.add(vote);
            return;
        }
        Vote best = vote;
        for (int at = 0; at < LISTED_APART; at++) {
            best = worst.get(at).votes.trouble() < best.votes.trouble() ? worst.set(at, best) : best;
        }
        networks += best.votes.networks();
        troubled += best.votes.troubled();
        trouble += best.votes.trouble();
        for (int at = 0; at < sums.length; at++) {
            sums[at] += best.votes.sums()[at];
            voters[at] += best.votes.voters()[at];
        }
    }

    ViewWindow.Count count(Cohort cohort) {
        Map<Long, Votes> apart = new HashMap<>();
        worst.forEach(vote -> apart.put(vote.network, vote.votes));
        return new ViewWindow.Count(
                cohort,
                watchedMs / (1_000.0 * ViewWindow.WINDOW_S),
                apart,
                new Votes(networks, troubled, trouble, sums, voters));
    }
}
