package hearthcast.core.predict;

import java.nio.ByteBuffer;

/**
 * A box's memory of when it was online, in constant space: time online and absences begun in each half hour of the day.
 *
 * <p>A box leaves without warning, so a departure is booked when it next comes online, at the moment it was last known
 * to be alive. Old days fade, so that a household's new routine replaces its old one.
 */
public final class UptimeHistory {
    private static final byte VERSION = 1;
    private static final int DAY_S = 86_400;
    private static final int BINS = 48;
    private static final int BIN_S = DAY_S / BINS;
    private static final int BYTES = 1 + 2 * Long.BYTES + (2 * BINS + 1) * Float.BYTES;
    private static final long NEVER = Long.MIN_VALUE;

    private static final int SAME_STAY_S = 2;

    /** A half-life of two weeks. */
    private static final double KEPT_PER_DAY = 0.95;

    // Imaginary evidence that keeps a short history from giving extreme figures.
    private static final double PRIOR_DEPARTURES = 0.5;
    private static final double PRIOR_ONLINE_S = DAY_S / 4.0;
    private static final double PRIOR_HABIT_ABSENCES = 0.5;

    /** A box that is back within this time had a blip, which says that it is unsteady but nothing about its routine. */
    private static final int LEAST_ABSENCE_S = 7_200;

    private static final double LEAST_REACH_BINS = 2.5;

    private final float[] onlineS = new float[BINS];
    private final float[] absences = new float[BINS];
    private float blips;
    private long sinceS = NEVER;
    private long aliveS = NEVER;

    /** The box came online. Unless that was a moment ago, any earlier stay ended when it was last {@link #alive}. */
    public void online(long wallS) {
        if (sinceS != NEVER) {
            if (wallS >= aliveS && wallS - aliveS <= SAME_STAY_S) {
                alive(wallS);
                return;
            }
            bookDeparture(wallS - aliveS);
            fade(wallS);
        }
        sinceS = wallS;
        aliveS = wallS;
    }

    /** The box is still online. A clock that has stepped back changes nothing. */
    public void alive(long wallS) {
        if (sinceS == NEVER) {
            online(wallS);
        } else if (wallS > aliveS) {
            fade(wallS);
            bookOnline(wallS - aliveS);
            aliveS = wallS;
        }
    }

    /** The outlook for the {@code horizonS} seconds from {@code wallS}. */
    public Outlook outlook(long wallS, int horizonS) {
        double allOnlineS = PRIOR_ONLINE_S;
        double allAbsences = PRIOR_DEPARTURES;
        for (int bin = 0; bin < BINS; bin++) {
            allOnlineS += onlineS[bin];
            allAbsences += absences[bin];
        }

        // A tent over the bins around the middle of the horizon: routines are kept only roughly.
        double middle = (Math.floorMod(wallS, DAY_S) + horizonS / 2.0) / BIN_S - 0.5;
        double reach = Math.min(LEAST_REACH_BINS + (double) horizonS / BIN_S, BINS / 2.0);
        double seen = PRIOR_HABIT_ABSENCES;
        double expected = PRIOR_HABIT_ABSENCES;
        for (int bin = (int) Math.ceil(middle - reach); bin < middle + reach; bin++) {
            double weight = 1 - Math.abs(bin - middle) / reach;
            seen += weight * absences[Math.floorMod(bin, BINS)];
            expected += weight * onlineS[Math.floorMod(bin, BINS)] * allAbsences / allOnlineS;
        }
        long uptimeS = sinceS == NEVER ? 0 : Math.max(0, wallS - sinceS);
        double perDay = (allAbsences + blips) / allOnlineS * DAY_S;
        return new Outlook((float) uptimeS, (float) perDay, (float) (seen / expected));
    }

    /** The share of its days on which the box has been away in the hour from this time of day. A short history errs towards none. */
    public double awayShare(long wallS) {
        double mostS = 0;
        for (float seconds : onlineS) {
            mostS = Math.max(mostS, seconds);
        }
        int bin = Math.floorMod(wallS, DAY_S) / BIN_S;
        return (mostS - (onlineS[bin] + onlineS[(bin + 1) % BINS]) / 2.0) / (mostS + BIN_S);
    }

    public byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(BYTES).put(VERSION).putLong(sinceS).putLong(aliveS);
        out.asFloatBuffer().put(onlineS).put(absences).put(blips);
        return out.array();
    }

    /** Bytes that are damaged, or of another version, give an empty history: it is only a hint, and grows back. */
    public static UptimeHistory fromBytes(byte[] bytes) {
        UptimeHistory history = new UptimeHistory();
        if (bytes.length != BYTES || bytes[0] != VERSION) {
            return history;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, 1, BYTES - 1);
        history.sinceS = in.getLong();
        history.aliveS = in.getLong();
        history.blips =
                in.asFloatBuffer().get(history.onlineS).get(history.absences).get();
        return history.isSane() ? history : new UptimeHistory();
    }

    private boolean isSane() {
        for (int bin = 0; bin < BINS; bin++) {
            if (!(onlineS[bin] >= 0 && absences[bin] >= 0 && Float.isFinite(onlineS[bin] + absences[bin]))) {
                return false;
            }
        }
        return blips >= 0 && Float.isFinite(blips) && sinceS <= aliveS && (int) (aliveS / DAY_S) == aliveS / DAY_S;
    }

    private void bookDeparture(long awayS) {
        if (awayS < LEAST_ABSENCE_S) {
            blips++;
        } else {
            absences[Math.floorMod(aliveS, DAY_S) / BIN_S]++;
        }
    }

    private void bookOnline(long durationS) {
        long days = durationS / DAY_S;
        if (days > 0) {
            float fadedS = (float) (BIN_S * (1 - Math.pow(KEPT_PER_DAY, (double) days)) / (1 - KEPT_PER_DAY));
            for (int bin = 0; bin < BINS; bin++) {
                onlineS[bin] += fadedS;
            }
        }
        int atS = Math.floorMod(aliveS, DAY_S);
        int endS = atS + (int) (durationS % DAY_S);
        while (atS < endS) {
            int stepS = Math.min(endS - atS, BIN_S - atS % BIN_S);
            onlineS[atS / BIN_S % BINS] += (float) stepS;
            atS += stepS;
        }
    }

    /** Ages the history by the midnights since the box was last alive. */
    private void fade(long wallS) {
        long days = Math.floorDiv(wallS, DAY_S) - Math.floorDiv(aliveS, DAY_S);
        if (days > 0) {
            float kept = (float) Math.pow(KEPT_PER_DAY, (double) days);
            blips *= kept;
            for (int bin = 0; bin < BINS; bin++) {
                onlineS[bin] *= kept;
                absences[bin] *= kept;
            }
        }
    }
}
