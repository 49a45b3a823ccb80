package hearthcast.transport.peer;

/**
 * How long a holder waits for a source before it repeats itself. It follows how long sources have lately taken, or a
 * long or crowded way would carry every ticket and proof several times over.
 */
final class RepeatDelay {
    private static final int LEAST_US = 120_000;

    /** Leaves several repeats before a source gives the slot away. */
    private static final int MOST_US = 500_000;

    private long answerUs;

    /** From a ticket's first sending, since a repeat's answer cannot be told from a late one. */
    void onAnswer(long tookUs) {
        answerUs += (Math.min(tookUs, MOST_US) - answerUs) / 2;
    }

    int us() {
        return Math.clamp(answerUs * 3 / 2, LEAST_US, MOST_US);
    }
}
