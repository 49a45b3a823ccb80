package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.wire.Outbound;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

class StandingQueueTest {
    private final StandingQueue backlog = new StandingQueue();
    private final Outbound outbound = new Outbound();
    private long nowUs = 60_000_000;

    @Test
    void queueAfterAShortStallIsAnswered() {
        for (int waitedMs = 40; waitedMs >= 0; waitedMs--) {
            hold(waitedMs, 1);
            assertThat(shedsAsk(false)).isFalse();
        }
    }

    @Test
    void standingQueueLosesItsStaleAsksButNoBeats() {
        hold(15, 120);

        assertThat(shedsAsk(false)).isTrue();
        assertThat(shedsAsk(true)).isTrue();
        assertThat(sheds(outbound.begin(new BeatEncoder()))).isFalse();
    }

    @Test
    void overloadedShardAnswersFreshAndUrgentAsksAndThenAllAgain() {
        hold(15, 120);

        hold(1, 10);
        assertThat(shedsAsk(false)).isFalse();
        hold(8, 10);
        assertThat(shedsAsk(false)).isTrue();
        assertThat(shedsAsk(true)).isFalse();
        hold(0, 1);
        hold(8, 10);
        assertThat(shedsAsk(false)).isFalse();
    }

    /** Asks come every 100 µs and take 70 to answer, or 5 to drop. Each is repeated after 13 ms. */
    @Test
    void repeatsDoNotMakeTheQueueAfterAStallStand() {
        record Sent(long atUs, int home, boolean isRepeat) {}
        long startUs = nowUs;
        long[] answeredUs = new long[10_000];
        List<Sent> arrivals = IntStream.range(0, 2 * answeredUs.length)
                .mapToObj(at -> new Sent(startUs + at / 2 * 100L + at % 2 * 13_000L, at / 2, at % 2 == 1))
                .sorted(Comparator.comparingLong(Sent::atUs))
                .toList();
        nowUs += 25_000;
        Question ask = new Question();
        for (Sent sent : arrivals) {
            if (!sent.isRepeat || answeredUs[sent.home] == 0 || answeredUs[sent.home] > sent.atUs) {
                nowUs = Math.max(nowUs, sent.atUs);
                backlog.onBatch((nowUs - sent.atUs) / 1_000, nowUs);
                assertThat(backlog.isShedding()).isFalse();
                ask.home = sent.home;
                ask.nowUs = nowUs;
                boolean isDropped = backlog.hasCrossedItsAnswer(ask);
                nowUs += isDropped ? 5 : 70;
                answeredUs[sent.home] = answeredUs[sent.home] == 0 && !isDropped ? nowUs : answeredUs[sent.home];
            }
        }

        assertThat(IntStream.range(0, answeredUs.length).mapToLong(home -> answeredUs[home] - startUs - home * 100L))
                .allMatch(tookUs -> tookUs > 0 && tookUs < 30_000);
    }

    @Test
    void aRepeatLongAfterItsAnswerIsAnsweredSinceThatMayBeLost() {
        Question ask = new Question();
        hold(8, 1);
        ask.nowUs = nowUs;
        assertThat(backlog.hasCrossedItsAnswer(ask)).isFalse();

        hold(8, 30);
        ask.nowUs = nowUs;
        assertThat(backlog.hasCrossedItsAnswer(ask)).isFalse();
    }

    private void hold(int waitedMs, int forMs) {
        for (int left = forMs; left > 0; left--) {
            nowUs += 1_000;
            backlog.onBatch(waitedMs, nowUs);
        }
    }

    private boolean shedsAsk(boolean urgent) {
        AskEncoder ask = outbound.begin(new AskEncoder());
        ask.flags().clear().urgent(urgent);
        return sheds(ask);
    }

    private boolean sheds(MessageEncoderFlyweight message) {
        boolean[] shed = {false};
        Env env = new Env() {
            @Override
            public void send(long address, DirectBuffer datagram, int length) {
                shed[0] = backlog.sheds(datagram, length, false);
            }

            @Override
            public long nowUs() {
                return nowUs;
            }

            @Override
            public long wallMs() {
                return 0;
            }

            @Override
            public void wakeAt(long atUs) {}

            @Override
            public RandomGenerator random() {
                return new SplittableRandom(1);
            }
        };
        outbound.send(env, 1, message, 1, 0, new Mac());
        return shed[0];
    }
}
