package hearthcast.lab.world;

import hearthcast.lab.scenario.Scenario.BoxClass;
import java.util.random.RandomGenerator;

/** One class's times online (Weibull) and offline (exponential). Uses {@link StrictMath} so that all hosts agree. */
final class Churn {
    private static final double LONGEST_US = 1e17;

    private final double onlineShare;
    private final double inverseShape;
    private final double scaleS;
    private final double meanOfflineS;

    Churn(BoxClass type) {
        onlineShare = type.meanOnlineS() / (type.meanOnlineS() + type.meanOfflineS());
        inverseShape = 1 / type.onlineShape();
        scaleS = type.meanOnlineS() / gamma(1 + inverseShape);
        meanOfflineS = type.meanOfflineS();
    }

    /** The spell that covers an arbitrary instant in the steady state. */
    record Spell(boolean online, long ageUs, long leftUs) {}

    /** An arbitrary instant falls in long spells more often, so the spell's length is drawn weighted by length. */
    Spell steadyState(RandomGenerator random) {
        boolean online = random.nextDouble() < onlineShare;
        double lengthS = online
                ? scaleS * StrictMath.pow(gammaVariate(1 + inverseShape, random), inverseShape)
                : meanOfflineS * (exponential(random) + exponential(random));
        double passed = random.nextDouble();
        return new Spell(online, micros(lengthS * passed), micros(lengthS * (1 - passed)));
    }

    long spellUs(boolean online, RandomGenerator random) {
        double draw = exponential(random);
        return micros(online ? scaleS * StrictMath.pow(draw, inverseShape) : meanOfflineS * draw);
    }

    static double exponential(RandomGenerator random) {
        return -StrictMath.log(1 - random.nextDouble());
    }

    static long micros(double seconds) {
        return (long) Math.clamp(seconds * 1e6, 1, LONGEST_US);
    }

    /** Marsaglia and Tsang's method, for a shape of at least 1. */
    private static double gammaVariate(double shape, RandomGenerator random) {
        double d = shape - 1.0 / 3;
        while (true) {
            double normal = random.nextGaussian();
            double root = 1 + normal / StrictMath.sqrt(9 * d);
            double v = root * root * root;
            if (v > 0 && -exponential(random) < normal * normal / 2 + d - d * v + d * StrictMath.log(v)) {
                return d * v;
            }
        }
    }

    /** Stirling's series, after the recurrence has lifted the argument to where it is accurate. */
    private static double gamma(double argument) {
        double x = argument;
        double lifted = 1;
        for (; x < 20; x++) {
            lifted *= x;
        }
        double log = (x - 0.5) * StrictMath.log(x) - x + StrictMath.log(2 * Math.PI) / 2 + 1 / (12 * x);
        return StrictMath.exp(log) / lifted;
    }
}
