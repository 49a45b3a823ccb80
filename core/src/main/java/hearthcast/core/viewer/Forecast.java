package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.pool.Pools;
import java.util.List;

/**
 * The viewer's one controller for an overloaded fleet. Like a player's robust MPC (Yin et al., SIGCOMM 2015), it asks whether what
 * is missing and what is owed would come in time at a cautious estimate of the supply. Boxes serve promises first, and reading
 * ahead with what is left over, so there is an estimate for each.
 *
 * <ul>
 *   <li><b>Delay:</b> how much longer than planned promises take, for each byte. That grows smoothly with the load, and a promise
 *       that is still open counts at once.
 *   <li><b>Intake:</b> what the home gets while it wants more. All homes' intakes add up to what the fleet can send, so promises
 *       that stay within them cannot overbook it.
 * </ul>
 *
 * <p>A home on a lower rung learns nothing of the top, so it forgets its delay by chance, and soonest while no box is full. Homes
 * that all see the same load would otherwise swing together. The values come from the runs in journal/forecast.md.
 */
final class Forecast {
    /** A promise must have time for so many times the delay. */
    private static final double MARGIN = 2;

    /** A delay that first fails that test counts for so much more, or the next segment would try again. */
    private static final double OVERSHOOT = 1.3;

    /** No one fetch shows a delay of more than so many times a request's time, for a segment of the top rung. */
    private static final double MOST_DELAY = 4;

    /** A request that found room and still crawled counts as this share of its time late: for a try, two in a row fail the test. */
    private static final double TRY_CRAWLED = 0.3;

    private static final double LOWEST_CRAWLED = 0.75;

    /** The mean time for a delay to halve by itself. */
    private static final double HALF_LIFE_US = 30_000_000;

    /** While fetches find room, it falls to this share about this often. */
    private static final double EASED_SHARE = 0.4;

    private static final double EASING_US = 6_000_000;

    /** The intake is a mean over about so much waiting. */
    private static final double WINDOW_US = 8_000_000;

    /** A shortage lasts once this share of upper rungs is lost, as a mean over about so many. */
    private static final double MOST_LOST = 0.2;

    private static final double TRIES = 4;

    /** The fleet then has no slack for a further loss of boxes, so only this share of the intake is counted on. */
    private static final double LASTING_SHARE = 0.5;

    private final Pools home;
    private double delayUsPerByte;
    private double openUsPerByte;
    private double halfLifeUs = HALF_LIFE_US;
    private long notedUs;
    private double intakeBytes;
    private double intakeUs;
    private double lostShare;

    Forecast(Pools home) {
        this.home = home;
    }

    /** Whether a promise of so many bytes would be kept in this time, in spite of the delay. */
    boolean keeps(double bytes, long timeUs) {
        double delayUs = Math.max(openUsPerByte, delayUsPerByte()) * bytes;
        double plannedUs = Math.max(1e6 * home.line.seconds(bytes), Fetch.PROMISED_SPAN_SHARE * (double) timeUs);
        return delayUs == 0 || plannedUs + MARGIN * delayUs < (double) timeUs;
    }

    /** Whether the intake would bring so many bytes in this time. */
    boolean brings(double bytes, long timeUs) {
        return bytes < (mostlyWins() ? 1 : LASTING_SHARE) * intakeBytes * (double) timeUs / Math.max(1, intakeUs);
    }

    /** Whether its upper rungs have lately come in, so that full boxes are chance or a passing shortage. */
    boolean mostlyWins() {
        return lostShare < MOST_LOST;
    }

    /** @param fetches all that are under way, or have just become whole */
    void onReviewed(List<Fetch> fetches, long elapsedUs) {
        double bytes = 0;
        long waitedUs = 0;
        openUsPerByte = 0;
        for (Fetch fetch : fetches) {
            bytes += fetch.takeNewBytes();
            waitedUs = fetch.active ? elapsedUs : waitedUs;
            if (fetch.must && !fetch.isDone() && fetch.pool.reel.top() > 0) {
                openUsPerByte = Math.max(openUsPerByte, fetch.delayUsPerByte());
            }
        }
        double kept = StrictMath.exp(-(double) waitedUs / WINDOW_US);
        intakeBytes = kept * intakeBytes + bytes;
        intakeUs = kept * intakeUs + (double) waitedUs;
    }

    /** A fetch is whole, or has been given up. Returns whether it showed an overload. */
    boolean onEnded(Fetch fetch, long allowedUs) {
        Reel reel = fetch.pool.reel;
        lostShare += fetch.rung > 0 ? ((fetch.isDone() ? 0 : 1) - lostShare) / TRIES : 0;
        boolean hadRoom = fetch.isDone() && (fetch.rung == reel.top() || fetch.turnedAway() + fetch.stuck == 0);
        boolean eases = hadRoom && home.random().nextDouble(EASING_US) < (double) reel.periodUs();
        delayUsPerByte = delayUsPerByte() * (eases ? EASED_SHARE : 1);
        notedUs = home.nowUs();
        boolean wasKept = keeps(fetch.bytes(), allowedUs);
        double shown = Math.min(shownUsPerByte(fetch, allowedUs), MOST_DELAY * (double) allowedUs / reel.bytes(reel.top()));
        // Squares add up, so that one long delay counts for more than many short ones.
        delayUsPerByte = StrictMath.hypot(delayUsPerByte, shown);
        boolean isOverload = shown > 0 && !keeps(fetch.bytes(), allowedUs);
        if (isOverload && wasKept && fetch.must) {
            delayUsPerByte *= OVERSHOOT;
            halfLifeUs = HALF_LIFE_US * (0.2 + 0.8 * home.random().nextExponential());
        }
        return isOverload;
    }

    private static double shownUsPerByte(Fetch fetch, long allowedUs) {
        double promised = fetch.delayUsPerByte();
        boolean crawled = fetch.requested && !fetch.isDone() && fetch.activeUs > 0 && !fetch.isHindered();
        return promised == 0 && crawled
                ? (fetch.rung == 0 ? LOWEST_CRAWLED : TRY_CRAWLED) * (double) allowedUs / fetch.bytes()
                : promised;
    }

    private double delayUsPerByte() {
        return delayUsPerByte == 0 ? 0 : delayUsPerByte * StrictMath.pow(0.5, (double) (home.nowUs() - notedUs) / halfLifeUs);
    }
}
