package hearthcast.lab.bench.placement;

import hearthcast.core.pool.RoundTrip;
import hearthcast.core.pool.Silence;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.AnswerDecoder;

/** What a home's pools share, as in the product's {@code Asker} and {@code Pools}: word of the shards, and an allowance of asks. */
final class Manners {
    /** A first guess at the round trip, and how long the product doubts a shard that was overdue or is said to be down. */
    private static final int FIRST_GUESS_US = 9_000;

    private static final long OVERDUE_US = 8_000_000;
    private static final long DOWN_US = 32_000_000;
    private static final long ASK_EVERY_US = 2_000_000;
    private static final int URGENT_ASKS = 4;
    private static final long YOUNG_US = 5_000_000;

    final RoundTrip roundTrip = new RoundTrip(FIRST_GUESS_US);
    final Silence silence = new Silence();
    long congestedUntilUs = Times.LONG_AGO;

    private long overdue;
    private long overdueUntilUs;
    private long down;
    private long downUntilUs;
    private long paidUs = Times.LONG_AGO;
    private long youngUs = Times.LONG_AGO;

    void suspect(int shard, long nowUs) {
        overdue = (nowUs < overdueUntilUs ? overdue : 0) | 1L << shard;
        overdueUntilUs = nowUs + OVERDUE_US;
    }

    /** Returns whether the home now tells its boxes to look for their shards. */
    boolean onAnswer(int shard, AnswerDecoder answer, long nowUs) {
        silence.onAnswer(shard, answer);
        overdue &= ~(1L << shard);
        down = answer.down() & ~(1L << shard);
        downUntilUs = nowUs + DOWN_US;
        congestedUntilUs = answer.flags().congested() ? nowUs + OVERDUE_US : congestedUntilUs;
        boolean warns = answer.flags().young() && nowUs - youngUs > YOUNG_US;
        youngUs = warns ? nowUs : youngUs;
        return warns;
    }

    boolean suspects(int shard, long nowUs) {
        return (((nowUs < overdueUntilUs ? overdue : 0) | (nowUs < downUntilUs ? down : 0)) >>> shard & 1) != 0;
    }

    void onAsked(long nowUs) {
        paidUs = Math.clamp(paidUs, nowUs, nowUs + URGENT_ASKS * ASK_EVERY_US) + ASK_EVERY_US;
    }

    void forgive(long nowUs) {
        paidUs = Math.min(paidUs, nowUs);
    }

    long mayAskUs(boolean dire) {
        return paidUs - (dire ? URGENT_ASKS : 1) * ASK_EVERY_US;
    }
}
