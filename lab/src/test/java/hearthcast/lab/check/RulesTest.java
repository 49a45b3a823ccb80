package hearthcast.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Holds the sweeps against the definitions, tried at every instant. */
class RulesTest {
    @Property(tries = 2_000, seed = "1")
    void slotsBreakExactlyWhenSomeInstantIsOverbooked(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Findings findings = new Findings();
        SlotRule rule = new SlotRule(findings, Naming.NUMBERS);
        int error = random.nextInt(3);
        int[] slotsAt = new int[200];
        for (int at = 0; at < slotsAt.length; at++) {
            slotsAt[at] = at == 0 ? 0 : slotsAt[at - 1];
            if (at == 5 || random.nextInt(40) == 0) {
                slotsAt[at] = random.nextInt(1, 4);
                rule.slots(7, at, slotsAt[at]);
            }
        }
        int[] heldAt = new int[slotsAt.length];
        for (int lease = random.nextInt(12); lease > 0; lease--) {
            int from = random.nextInt(4, 150);
            int until = from + random.nextInt(30);
            rule.lease(lease, 7, 8, from, until);
            if (random.nextBoolean()) {
                int spent = from + random.nextInt(30);
                rule.spent(lease, 7, spent);
                until = Math.min(until, spent);
            }
            for (int at = from + error; at < until - error; at++) {
                heldAt[at]++;
            }
        }
        boolean overbooked = false;
        for (int at = 4; at < 190; at++) {
            int most = 0;
            for (int near = at - error; near <= at + error; near++) {
                most = Math.max(most, slotsAt[near]);
            }
            overbooked |= heldAt[at] > most;
        }
        rule.judge(random.nextInt(200), error);
        rule.judge(Long.MAX_VALUE, error);
        assertThat(findings.of(Promise.SLOTS).count() > 0).isEqualTo(overbooked);
    }

    @Property(tries = 500, seed = "1")
    void theBusiestWindowIsFoundWhereverItStarts(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        CapRule rule = new CapRule(new Findings(), 1);
        List<long[]> rows = new ArrayList<>();
        for (int row = 0; row < 30; row++) {
            rows.add(new long[] {random.nextInt(-50, 50), random.nextInt(100)});
            rule.egress(rows.getLast()[0], rows.getLast()[1]);
        }
        rule.judge(random.nextInt(-50, 50), 10);
        rule.judge(Long.MAX_VALUE, 10);
        long busiest = LongStream.range(-60, 50)
                .map(from -> rows.stream()
                        .filter(row -> row[0] >= from && row[0] < from + 10)
                        .mapToLong(row -> row[1])
                        .sum())
                .max()
                .orElseThrow();
        assertThat(rule.busiestBytes()).isEqualTo(busiest);
    }
}
