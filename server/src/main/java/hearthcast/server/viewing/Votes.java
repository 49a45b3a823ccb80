package hearthcast.server.viewing;

import hearthcast.client.viewing.ViewTally;
import java.util.function.ToDoubleFunction;

/**
 * Some networks' figures, in which each network has one vote.
 *
 * @param troubled how many of the networks are in trouble
 * @param trouble the sum of their troubles, each from 0 to 1
 * @param sums by {@link ViewFigure}
 * @param voters how many networks have each figure
 */
record Votes(double networks, double troubled, double trouble, double[] sums, double[] voters) {
    /** Of time stalled, of requests refused, or of the lowest rung missing. Viewers leave at far less, but one short stall in a sample is as much. */
    static final double NOTABLE_TROUBLE = 0.05;

    /** A lower rung may be the player's own choice, so by itself it only ranks. */
    private static final double TROUBLE_OF_DOWNGRADE = 0.02;

    static Votes none() {
        return new Votes(0, 0, 0, new double[ViewFigure.COUNT], new double[ViewFigure.COUNT]);
    }

    static Votes ofOneNetwork(ToDoubleFunction<ViewTally> tallies) {
        return ofFigures(figure -> figure.of(tallies));
    }

    /** For the votes that one network has cast at several schedulers. */
    Votes asOne() {
        return ofFigures(this::mean);
    }

    Votes plus(Votes other) {
        Votes sum = new Votes(
                networks + other.networks,
                troubled + other.troubled,
                trouble + other.trouble,
                sums.clone(),
                voters.clone());
        for (int at = 0; at < Math.min(sums.length, other.sums.length); at++) {
            sum.sums[at] += other.sums[at];
            sum.voters[at] += other.voters[at];
        }
        return sum;
    }

    /** Not a number if no network has it. */
    double mean(ViewFigure figure) {
        int at = figure.ordinal();
        return at < sums.length ? sums[at] / voters[at] : Double.NaN;
    }

    double meanTrouble() {
        return networks == 0 ? 0 : trouble / networks;
    }

    /**
     * Minus the logarithm of the chance of so much trouble, by Chernoff's bound, if networks have {@code usual} each. So many
     * networks that fare a little worse can outrank a few that fare badly.
     */
    double surprise(double usual) {
        double expected = networks * usual;
        return trouble <= expected ? 0 : trouble * Math.log(trouble / expected) - trouble + expected;
    }

    private static Votes ofFigures(ToDoubleFunction<ViewFigure> figures) {
        double[] sums = new double[ViewFigure.COUNT];
        double[] voters = new double[ViewFigure.COUNT];
        for (ViewFigure figure : ViewFigure.values()) {
            double value = figures.applyAsDouble(figure);
            if (!Double.isNaN(value)) {
                sums[figure.ordinal()] = value;
                voters[figure.ordinal()] = 1;
            }
        }
        double trouble = Math.max(
                Math.max(sums[ViewFigure.STALLED_RATIO.ordinal()], sums[ViewFigure.REFUSED_RATIO.ordinal()]),
                Math.max(
                        sums[ViewFigure.SHORTFALL_RATIO.ordinal()],
                        TROUBLE_OF_DOWNGRADE * sums[ViewFigure.DOWNGRADED_RATIO.ordinal()]));
        return new Votes(1, trouble >= NOTABLE_TROUBLE ? 1 : 0, trouble, sums, voters);
    }
}
