package hearthcast.harness.world;

/**
 * The share of a line that the product's transport fills with content. A scenario without loss has ideal lines, whose
 * rates are content.
 */
public final class Goodput {
    /** What headers, tags and pulls leave. */
    private static final double CLEAN = 0.89;
    /** Fitted so that 1% loss at 100 ms leaves 75%. */
    private static final double COST_OF_LOSS = 18.7;

    private static final double REFERENCE_ROUND_TRIP_US = 100_000;

    private Goodput() {}

    /** What a line can carry at best, however many transfers share it. */
    public static double ofLine(double loss) {
        return loss == 0 ? 1 : CLEAN;
    }

    /** What a transfer makes of its share of a line. */
    public static double ofPath(double loss, int roundTripUs) {
        return ofLine(loss) / (1 + COST_OF_LOSS * loss * (1 + roundTripUs / REFERENCE_ROUND_TRIP_US) / 2);
    }
}
