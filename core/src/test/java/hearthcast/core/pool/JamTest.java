package hearthcast.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JamTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Jam jam = new Jam(random, new Strain(random));
    private long nowUs;
    private long boxes;

    @BeforeEach
    void learnTheUsualTrip() {
        for (int trip = 0; trip < 10; trip++) {
            greet(8_000, false);
        }
    }

    @Test
    void aReplyThatMayHaveWaitedAtTheHomeItselfIsNoJam() {
        greet(1_500_000, true);
        assertThat(jam.isOn(nowUs)).isFalse();
        greet(1_500_000, false);
        assertThat(jam.isOn(nowUs)).isTrue();
    }

    @Test
    void twoSlowTripsLengthenNoWaitButAThirdDoes() {
        greet(150_000, false);
        greet(150_000, false);
        assertThat(jam.graceUs(nowUs)).isZero();
        greet(150_000, false);
        assertThat(jam.graceUs(nowUs)).isPositive();
    }

    @Test
    void boxesThatHaveLeftAreNoJamUnlessAQueueStands() {
        for (int box = 0; box < 20; box++) {
            jam.onSilent(false, nowUs);
        }
        assertThat(jam.isOn(nowUs)).isFalse();
        for (int trip = 0; trip < 3; trip++) {
            greet(150_000, false);
        }
        jam.onSilent(false, nowUs);
        assertThat(jam.isOn(nowUs)).isTrue();
    }

    @Test
    void aShardThatIsLateByAMomentWhileBoxesLeaveIsNoJam() {
        jam.onBlocked(13_000, nowUs);
        jam.onHeard(nowUs + 7_000);
        jam.onSilent(false, nowUs + 2_000_000);
        assertThat(jam.isOn(nowUs + 2_000_000)).isFalse();

        jam.onBlocked(13_000, nowUs + 3_000_000);
        jam.onHeard(nowUs + 3_200_000);
        jam.onSilent(false, nowUs + 4_000_000);
        assertThat(jam.isOn(nowUs + 4_000_000)).isTrue();
    }

    @Test
    void aBoxThatAnswersAfterAFreezeIsNoJam() {
        greet(9_000_000, false);
        jam.onLeased(++boxes, 8_000, false, nowUs + 1_500_000);
        greet(1_500_000, false);
        assertThat(jam.isOn(nowUs)).isFalse();
    }

    /** No later bid has overtaken it, as in world 930064. */
    @Test
    void aBoxThatThawsAfterFiveSecondsIsNoJam() {
        nowUs += 5_000_000;
        greet(5_000_000, false);
        greet(8_000, false);
        assertThat(jam.isOn(nowUs)).isFalse();
    }

    @Test
    void oneBoxThatIsAlwaysLateIsNoJamButASecondIs() {
        for (int trip = 0; trip < 5; trip++) {
            nowUs += 2_000_000;
            jam.onGreeted(-1, 1_500_000, false, nowUs);
            jam.onSilent(false, nowUs);
        }
        assertThat(jam.isOn(nowUs)).isFalse();
        assertThat(jam.graceUs(nowUs)).isZero();
        greet(1_500_000, false);
        assertThat(jam.isOn(nowUs)).isTrue();
    }

    @Test
    void aCrowdThatMetTheSameLongJamReturnsEvenly() {
        int early = 0;
        for (int home = 0; home < 200; home++) {
            Jam own = new Jam(random, new Strain(random));
            own.onGreeted(++boxes, 8_000, false, 1_000_000);
            for (int second = 10; second <= 30; second++) {
                own.onGreeted(++boxes, 4_000_000, false, second * 1_000_000L);
            }
            early += own.isOn(44_000_000) ? 0 : 1;
        }
        assertThat(early).isBetween(70, 130);
    }

    private void greet(long tookUs, boolean homeIsBusy) {
        nowUs += 2_000_000;
        jam.onGreeted(++boxes, tookUs, homeIsBusy, nowUs);
    }
}
