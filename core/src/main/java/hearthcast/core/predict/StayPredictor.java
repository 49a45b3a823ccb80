package hearthcast.core.predict;

/**
 * The chance that a box stays online for one horizon more, learned from the boxes that stayed and left.
 *
 * <p>The log-odds of leaving are a prior plus a learned correction. The prior takes the box's own departure rate and
 * habit at face value, and lets the rate fall with uptime as a Weibull law does (Stutzbach and Rejaie, IMC 2006). The
 * correction is a sum of surfaces, one for each pair of features, interpolated on a grid over their logarithms and
 * fitted by AdaGrad. It starts at zero, so a new predictor is already sensible. A last term follows how many more boxes
 * have just left than the rest expected, so that a power cut moves that term and not what was learned.
 *
 * <p>One thread owns an instance. No call allocates. A prediction takes one exponential, and a lesson two.
 */
public final class StayPredictor {
    private static final double LN_2 = Math.log(2);
    private static final double LOG2_DAY_S = Math.log(86_400) / LN_2;
    private static final double WEIBULL_SHAPE = 0.6;

    /** Grid points along each feature. */
    private static final int KNOTS = 12;

    private static final int SURFACE = KNOTS * KNOTS;
    private static final int BIAS = 3 * SURFACE + 3 * KNOTS;
    private static final int TERMS = 3 * 4 + 3 * 2 + 1;

    private static final float STEP = 0.02f;
    private static final float LEAST_EVIDENCE = 1;

    /** Evidence stops counting here, so that the predictor keeps following a fleet that changes. */
    private static final float MOST_EVIDENCE = 1_000;

    /** The fleet's present departure rate is judged from about this many departures, seen or expected. */
    private static final double RECENT_DEPARTURES = 160;

    /** How much of a recent excess of departures is expected to last for another horizon. */
    private static final double PERSISTENCE = 0.5;

    private static final Axis EXCESS = new Axis(-4, 12);
    private static final Axis UPTIME = new Axis(5, 22);
    private static final Axis RATE = new Axis(-5, 8);
    private static final Axis HABIT = new Axis(-4, 5);

    private final int horizonS;
    private final double log2HorizonDays;
    private final float[] weights = new float[BIAS + 1];
    private final float[] evidence = new float[BIAS + 1];

    // The weights that the latest outlook touched, and by how much.
    private final int[] touched = new int[TERMS];
    private final float[] shares = new float[TERMS];
    private int terms;

    private double recentlyLeft = RECENT_DEPARTURES / 2;
    private double recentlyExpected = RECENT_DEPARTURES / 2;

    /** What recent departures multiply every box's odds of leaving by. */
    private double excess = 1;

    public StayPredictor(int horizonS) {
        if (horizonS <= 0) {
            throw new IllegalArgumentException("the horizon must be positive");
        }
        this.horizonS = horizonS;
        this.log2HorizonDays = Math.log(horizonS) / LN_2 - LOG2_DAY_S;
    }

    public double pStays(Outlook outlook) {
        return pStays(outlook.uptimeS(), outlook.departuresPerDay(), outlook.habit());
    }

    /** Takes the parts of an {@link Outlook}. Any floats will do: a box may send anything. */
    public double pStays(float uptimeS, float departuresPerDay, float habit) {
        return 1 / (1 + excess * usualOdds(uptimeS, departuresPerDay, habit));
    }

    /** Call one horizon after the outlook was taken, for boxes that stayed and left alike. */
    public void learn(Outlook outlook, boolean stayed) {
        learn(outlook.uptimeS(), outlook.departuresPerDay(), outlook.habit(), stayed);
    }

    public void learn(float uptimeS, float departuresPerDay, float habit, boolean stayed) {
        double odds = usualOdds(uptimeS, departuresPerDay, habit);
        double pLeaves = 1 - 1 / (1 + excess * odds);
        int left = stayed ? 0 : 1;
        double kept = 1 - (left + pLeaves) / RECENT_DEPARTURES;
        recentlyLeft = recentlyLeft * kept + left;
        recentlyExpected = recentlyExpected * kept + odds / (1 + odds);
        excess = Math.exp(PERSISTENCE * LN_2 * EXCESS.log2((float) (recentlyLeft / recentlyExpected)));

        // What happens in a crisis says little about ordinary times.
        float step = STEP / (float) Math.max(1, excess);
        float surprise = (float) (left - pLeaves);
        for (int i = 0; i < terms; i++) {
            int at = touched[i];
            float gradient = surprise * shares[i];
            evidence[at] = Math.min(MOST_EVIDENCE, evidence[at] + gradient * gradient);
            weights[at] += step * gradient / (float) Math.sqrt(LEAST_EVIDENCE + evidence[at]);
        }
    }

    /** The odds of leaving in ordinary times. Leaves behind which weights it used. */
    private double usualOdds(float uptimeS, float departuresPerDay, float habit) {
        float logUptime = UPTIME.log2(uptimeS);
        float logRate = RATE.log2(departuresPerDay);
        float logHabit = HABIT.log2(habit);
        locate(UPTIME.place(logUptime), RATE.place(logRate), HABIT.place(logHabit));

        double logAgeInStays = UPTIME.log2(uptimeS + horizonS / 2f) + logRate - LOG2_DAY_S;
        double logOdds = LN_2 * (log2HorizonDays + logRate + logHabit + (WEIBULL_SHAPE - 1) * (logAgeInStays + 1));
        for (int i = 0; i < terms; i++) {
            logOdds += weights[touched[i]] * shares[i];
        }
        return Math.exp(logOdds);
    }

    private void locate(float uptime, float rate, float habit) {
        terms = 0;
        touchSurface(0, uptime, rate);
        touchSurface(SURFACE, uptime, habit);
        touchSurface(2 * SURFACE, rate, habit);
        touchLine(3 * SURFACE, uptime, 1);
        touchLine(3 * SURFACE + KNOTS, rate, 1);
        touchLine(3 * SURFACE + 2 * KNOTS, habit, 1);
        touch(BIAS, 1);
    }

    private void touchSurface(int first, float row, float column) {
        int below = (int) row;
        touchLine(first + below * KNOTS, column, 1 - (row - below));
        touchLine(first + (below + 1) * KNOTS, column, row - below);
    }

    private void touchLine(int first, float place, float share) {
        int below = (int) place;
        touch(first + below, share * (1 - (place - below)));
        touch(first + below + 1, share * (place - below));
    }

    private void touch(int weight, float share) {
        touched[terms] = weight;
        shares[terms++] = share;
    }

    /** The range of one feature, in powers of two. */
    private record Axis(int least, int most) {
        private static final int ONE_BITS = Float.floatToRawIntBits(1);
        private static final float PER_MANTISSA = 1f / (1 << 23);

        /** A float's bits are its logarithm to within 0.09, which is close enough and costs nothing. */
        float log2(float value) {
            return value > 0
                    ? Math.clamp((Float.floatToRawIntBits(value) - ONE_BITS) * PER_MANTISSA, least, most)
                    : least;
        }

        /** A position on the grid, short of its last point. */
        float place(float log2) {
            return (log2 - least) * (KNOTS - 1.001f) / (most - least);
        }
    }
}
