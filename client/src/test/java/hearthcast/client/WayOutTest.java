package hearthcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.WayOut.Exit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A viewer that asks five times a second, with a round trip of one step. */
class WayOutTest implements WayOut.Network {
    private static final int STEP_MS = 20;
    private static final long FLOW_LASTS_US = 120_000_000;

    private final WayOut wayOut = new WayOut(this, 0);
    private final List<Exit> answers = new ArrayList<>();
    private Predicate<Exit> works = _ -> true;
    private long nowUs;
    private long usualUsedUs;
    private long usualIdleUs;
    private int greetings;
    private int ports;

    @Test
    void ipv6IsTakenWithinASecondAndLeftOnceIpv4Works() {
        works = Exit.IPV6::equals;
        ask(1);
        assertThat(wayOut.exit()).isEqualTo(Exit.IPV6);

        works = _ -> true;
        ask(2);
        assertThat(wayOut.exit()).isEqualTo(Exit.USUAL);
    }

    @Test
    void anotherPortIsUsedUntilTheRouterHasForgottenTheDeadFlow() {
        works = by -> by == Exit.OTHER_PORT ? ports > 1 : by == Exit.USUAL && usualIdleUs > FLOW_LASTS_US;
        ask(8);
        assertThat(wayOut.exit()).as("though the first new port was dead too").isEqualTo(Exit.OTHER_PORT);

        while (wayOut.exit() != Exit.USUAL) {
            assertThat(nowUs).isLessThan(3 * FLOW_LASTS_US);
            ask(1);
        }
    }

    @Test
    void anOutageMovesNothingAndCostsFewGreetings() {
        works = _ -> false;
        ask(600);
        assertThat(greetings).isLessThan(600 / 3);

        works = _ -> true;
        for (int second = 0; second < 20; second++) {
            ask(1);
            assertThat(wayOut.exit()).isEqualTo(Exit.USUAL);
        }
    }

    @Test
    void aLineThatLosesHalfItsRoundTripsKeepsItsWay() {
        SplittableRandom random = new SplittableRandom(1);
        works = _ -> random.nextBoolean();
        for (int second = 0; second < 3_600; second++) {
            ask(1);
            assertThat(wayOut.exit()).isEqualTo(Exit.USUAL);
        }
    }

    private void ask(int seconds) {
        for (int ms = 0; ms < seconds * 1_000; ms += STEP_MS) {
            nowUs += STEP_MS * 1_000;
            answers.forEach(by -> wayOut.onHeard(by, nowUs));
            answers.clear();
            if (ms % 200 == 0) {
                wayOut.onRequest(true, nowUs);
                send(wayOut.exit());
            }
            wayOut.onWake(nowUs);
        }
    }

    private void send(Exit by) {
        if (by == Exit.USUAL) {
            usualIdleUs = Math.max(usualIdleUs, nowUs - usualUsedUs);
            usualUsedUs = nowUs;
        }
        if (works.test(by)) {
            answers.add(by);
        }
    }

    @Override
    public void greet(Exit by, int turn) {
        greetings++;
        wayOut.onRequest(false, nowUs);
        send(by);
    }

    @Override
    public void renewOtherPort() {
        ports++;
    }

    @Override
    public void closeOtherPort() {}

    @Override
    public void wakeAt(long atUs) {}
}
