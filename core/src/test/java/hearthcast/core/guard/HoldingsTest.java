package hearthcast.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HoldingsTest implements Holdings.Issuer {
    private static final int MOST = 3;

    private final Holdings holdings = new Holdings(1, this);
    private final Set<Integer> givenUp = new HashSet<>();
    private final List<Integer> withdrawn = new ArrayList<>();
    private long nowUs;

    @Test
    void aHomeLosesWhatItHasGivenUpAndThenItsOldestHoweverManyOthersCameBetween() {
        givenUp.add(2);
        for (int box = 1; box <= 6; box++) {
            grant(7, box);
            for (int other = 0; other < 3_000; other++) {
                grant(box * 10_000L + other, 0);
            }
        }
        assertThat(withdrawn).containsExactly(2, 1, 3);
    }

    @Test
    void grantsThatAreOverCountForNothing() {
        for (int round = 0; round < 2_000; round++) {
            nowUs += Sizes.GRANT_LIFE_US * 4L / 10;
            grant(7, round);
        }
        assertThat(withdrawn).isEmpty();
        grant(7, 2_000);
        assertThat(withdrawn).containsExactly(1_997);
    }

    @Test
    void answersOfSeveralGrantsLoseWhatSingleOnesWouldOverPagesThatAreUsedAgain() {
        Random random = new Random(1);
        LinkedHashMap<Integer, Long> overUs = new LinkedHashMap<>();
        for (int box = 1; box < 30_000; ) {
            nowUs += random.nextLong(Sizes.GRANT_LIFE_US * 2L / 3);
            holdings.onTick(nowUs);
            overUs.values().removeIf(untilUs -> untilUs <= nowUs);
            overUs.keySet().stream().filter(_ -> random.nextInt(4) == 0).forEach(givenUp::add);
            List<Integer> expected = new ArrayList<>();
            for (int left = 1 + random.nextInt(MOST); left > 0; left--, box++) {
                holdings.add(box, 0, -box, nowUs);
                overUs.put(box, nowUs + Sizes.GRANT_START_US + Sizes.GRANT_LIFE_US);
                if (overUs.size() > MOST) {
                    expected.add(overUs.keySet().stream()
                            .filter(givenUp::contains)
                            .findFirst()
                            .orElse(overUs.firstEntry().getKey()));
                    overUs.remove(expected.getLast());
                }
            }
            withdrawn.clear();
            holdings.end(7, MOST, nowUs);
            assertThat(withdrawn).isEqualTo(expected);
        }
    }

    @Override
    public boolean isGivenUp(int box, int number) {
        return givenUp.contains(box);
    }

    @Override
    public void withdraw(long account, int box, long startByUs) {
        assertThat(account).isEqualTo(7);
        assertThat(startByUs).isEqualTo(-box);
        withdrawn.add(box);
    }

    private void grant(long account, int box) {
        holdings.onTick(nowUs);
        holdings.add(box, 0, -box, nowUs);
        holdings.end(account, MOST, nowUs);
    }
}
