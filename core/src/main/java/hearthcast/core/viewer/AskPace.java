package hearthcast.core.viewer;

import java.util.random.RandomGenerator;

/** When one fetch may ask again: at once while shards answer, and ever later while none does or there is congestion. */
public final class AskPace {
    /** So many asks in a row may go unanswered before the next one waits longer: each shard of a route, once. */
    private static final int PROMPT_ASKS = 3;

    private static final long FIRST_PAUSE_US = 12_000;
    private static final long MOST_PAUSE_US = 600_000;

    /** In congestion, even the first pause is this many doublings longer. */
    private static final int RESTRAINED_DOUBLINGS = 3;

    private final Congestion congestion;
    private final RandomGenerator random;
    private long dueUs;
    private long quietUntilUs;
    private int asks;
    private int unanswered;
    private int overdue;

    public AskPace(Congestion congestion, RandomGenerator random) {
        this.congestion = congestion;
        this.random = random;
    }

    /** Starts on another fetch, for the placement benchmark, whose viewers make no garbage. */
    public void restart() {
        dueUs = 0;
        quietUntilUs = 0;
        asks = 0;
        unanswered = 0;
        overdue = 0;
    }

    public long dueUs() {
        return dueUs;
    }

    boolean hasAsked() {
        return asks > 0;
    }

    /** How many asks were answered late or never. */
    public int overdue() {
        return overdue;
    }

    public void onAsk(long answerWithinUs, long nowUs) {
        asks++;
        unanswered++;
        int doublings = congestion.isRestrained() ? asks + RESTRAINED_DOUBLINGS : unanswered - PROMPT_ASKS;
        long mostUs = Math.min(MOST_PAUSE_US, FIRST_PAUSE_US << Math.clamp(doublings, 0, Byte.SIZE));
        long pauseUs = doublings < 0 ? 0 : random.nextLong(mostUs / 2, mostUs);
        quietUntilUs = congestion.isRestrained() ? nowUs + pauseUs : 0;
        dueUs = nowUs + Math.max(pauseUs, answerWithinUs);
    }

    public void onOverdue() {
        overdue++;
    }

    /** {@code settles} if the fetch now waits for no other answer. */
    public void onAnswer(boolean settles, long nowUs) {
        unanswered = 0;
        if (settles) {
            dueUs = Math.max(nowUs, quietUntilUs);
        }
    }

    /** Every choice has been tried. */
    public void rest(int aboutUs, long nowUs) {
        dueUs = nowUs + random.nextInt(aboutUs / 2, aboutUs * 3 / 2 + 1);
    }
}
