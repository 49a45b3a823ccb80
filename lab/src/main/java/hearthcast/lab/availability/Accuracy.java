package hearthcast.lab.availability;

/** Scores predictions in constant space. */
public final class Accuracy {
    /** For ranking, chances of leaving within about a thousandth of each other count as tied. */
    private static final int IGNORED_BITS = 13;

    private static final int BINS = bin(1) + 1;

    private final long[] stayedByBin = new long[BINS];
    private final long[] leftByBin = new long[BINS];
    private long scored;
    private long stayed;
    private double squaredError;
    private double predicted;

    void add(double pStays, boolean didStay) {
        (didStay ? stayedByBin : leftByBin)[bin(1 - pStays)]++;
        scored++;
        stayed += didStay ? 1 : 0;
        predicted += pStays;
        squaredError += Math.pow(pStays - (didStay ? 1 : 0), 2);
    }

    public long scored() {
        return scored;
    }

    /** The share of predictions after which the box stayed. This and the figures below are NaN where undefined. */
    public double stayRate() {
        return (double) stayed / (double) scored;
    }

    public double meanPrediction() {
        return predicted / (double) scored;
    }

    /** The chance that a box that stayed was rated above one that left. */
    public double auc() {
        double wins = 0;
        long saferStayers = 0;
        for (int bin = 0; bin < BINS; bin++) {
            wins += (double) leftByBin[bin] * ((double) saferStayers + (double) stayedByBin[bin] / 2);
            saferStayers += stayedByBin[bin];
        }
        return wins / ((double) stayed * (double) (scored - stayed));
    }

    public double brier() {
        return squaredError / (double) scored;
    }

    /** The Brier score of always guessing the average, known in hindsight. */
    public double brierOfAverage() {
        return stayRate() * (1 - stayRate());
    }

    /** How far the Brier score lies below that of the average, as a share of it. */
    public double brierSkill() {
        return 1 - brier() / brierOfAverage();
    }

    private static int bin(double pLeaves) {
        return Float.floatToRawIntBits((float) pLeaves) >>> IGNORED_BITS;
    }
}
