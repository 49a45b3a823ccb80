package hearthcast.server.viewing;

import hearthcast.client.viewing.ViewTally;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** What an operator is shown of viewing. Each is a ratio of tallies, held to what can happen, so that a liar's weighs no more than a bad one. */
public enum ViewFigure {
    STALLED_RATIO(1, 1, "The share of viewers' time spent waiting with no picture."),
    REFUSED_RATIO(1, 1, "The share of players' requests that were refused."),
    DOWNGRADED_RATIO(1, 1, "The share of segments that were below the top rung, whoever chose that."),
    RUNG_BYTES_PER_SECOND(125, 100_000, "The mean rung."),
    STALLS_PER_SECOND(1_000, 1.0 / 1_000, "Times that a buffer ran dry, for each viewer."),
    START_SECONDS(1e-3, 60_000, "The mean time to the first picture."),
    BEHIND_LIVE_SECONDS(1e-3, 60_000, "The mean delay of live viewers who have not paused."),
    SHORTFALL_RATIO(
            1,
            1,
            "The share of the lowest rung's rate that does not arrive. Viewers stall once their buffers are spent.");

    static final int COUNT = values().length;

    private final double scale;
    private final double most;
    private final String help;

    /** @param most in the tallies' units */
    ViewFigure(double scale, double most, String help) {
        this.scale = scale;
        this.most = most;
        this.help = help;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    String help() {
        return help;
    }

    /** Not a number if it has no denominator. */
    double of(ToDoubleFunction<ViewTally> tallies) {
        double requests = tallies.applyAsDouble(ViewTally.REQUESTS);
        double over = switch (this) {
            case STALLED_RATIO, SHORTFALL_RATIO, STALLS_PER_SECOND -> tallies.applyAsDouble(ViewTally.WATCHED_MS);
            case REFUSED_RATIO -> requests;
            case DOWNGRADED_RATIO, RUNG_BYTES_PER_SECOND -> requests - tallies.applyAsDouble(ViewTally.REFUSED);
            case START_SECONDS -> tallies.applyAsDouble(ViewTally.STARTS);
            case BEHIND_LIVE_SECONDS -> tallies.applyAsDouble(ViewTally.LIVE_SEGMENTS);
        };
        ViewTally counted = switch (this) {
            case STALLED_RATIO -> ViewTally.STALLED_MS;
            case SHORTFALL_RATIO -> ViewTally.SHORTFALL_MS;
            case REFUSED_RATIO -> ViewTally.REFUSED;
            case DOWNGRADED_RATIO -> ViewTally.DOWNGRADED;
            case RUNG_BYTES_PER_SECOND -> ViewTally.RUNGS_KBPS;
            case STALLS_PER_SECOND -> ViewTally.STALLS;
            case START_SECONDS -> ViewTally.START_MS;
            case BEHIND_LIVE_SECONDS -> ViewTally.BEHIND_LIVE_MS;
        };
        return over > 0 ? scale * Math.min(most, tallies.applyAsDouble(counted) / over) : Double.NaN;
    }
}
