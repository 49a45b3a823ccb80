package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.box.Offer;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.message.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of two boxes a shard names, where they differ in one thing. */
class ScoreTest {
    private static final int DRAWS = 400;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private int homes = 100;

    @Test
    void boxesThatAreAlikeShareTheWork() {
        stage.lend(2, 2);
        assertThat(shareOfTheFirst()).isBetween(0.42, 0.58);
    }

    @Test
    void aFasterBoxGetsMore() {
        stage.lend(2, 2);
        stage.box(2, new Offer(2, 4 * Stage.UPLINK_BYTES_PER_S, 1L << 40), MemoryCache.full(stage.catalog));
        stage.runMs(13_000);
        assertThat(shareOfTheFirst()).isBetween(0.01, 0.35);
    }

    @Test
    void aBoxThatIsLessTrustedGetsLess() {
        stage.lend(2, 2);
        Puppet viewer = new Puppet(stage, 50);
        for (Granted granted : viewer.list(SEGMENT, _ -> {})) {
            if (granted.grant.box() == Stage.id(1)) {
                viewer.review(granted, Outcome.CORRUPT, 0);
            }
        }
        assertThat(shareOfTheFirst()).isBetween(0.01, 0.35);
    }

    @Test
    void aBoxThatSeldomStaysGetsLess() {
        UptimeHistory flapping = new UptimeHistory();
        long nowS = stage.env(SHARD_A).wallMs() / 1_000;
        for (long atS = nowS - 86_400; atS < nowS - 60; atS += 60) {
            flapping.online(atS);
            flapping.alive(atS + 50);
        }
        Offer offer = new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40);
        stage.home(1, new Home.Box(offer, MemoryCache.full(stage.catalog), flapping, new MemoryReceiptStore()));
        stage.box(2, 2);
        stage.runMs(13_000);
        assertThat(shard.explainBox(Stage.id(1)).lending()).isTrue();
        assertThat(shareOfTheFirst()).isLessThan(0.35);
    }

    @Test
    void aVerdictOnOneGrantCountsOnceEvenWhenTwoHomesTakeTurns() {
        stage.lend(1, 2);
        List<Puppet> liars = List.of(new Puppet(stage, 50), new Puppet(stage, 51));
        liars.forEach(liar -> liar.grant(SEGMENT));
        liars.forEach(liar -> liar.review(liar.grants.getFirst(), Outcome.SILENT, 0));
        stage.runMs(100);
        double trust = shard.explainBox(Stage.id(1)).trust();
        for (int turn = 0; turn < 10; turn++) {
            liars.forEach(liar -> liar.review(liar.grants.getFirst(), Outcome.SILENT, 0));
        }
        stage.runMs(100);
        assertThat((double) shard.explainBox(Stage.id(1)).trust()).isGreaterThanOrEqualTo(trust);
    }

    @ParameterizedTest
    @CsvSource({"true, 2500000, 5", "false, 2500000, 7", "true, 300000, 7"})
    void aModestAskerGetsFewerBoxesIfTheyAreFast(boolean modest, int uplinkBytesPerS, int named) {
        for (int serial = 1; serial <= 12; serial++) {
            stage.box(serial, new Offer(2, uplinkBytesPerS, 1L << 40), MemoryCache.full(stage.catalog));
        }
        stage.runMs(13_000);

        assertThat(new Puppet(stage, 50)
                        .list(SEGMENT, ask -> ask.count((short) 7).flags().modest(modest)))
                .hasSize(named);
    }

    /** Slowly enough that neither runs out of grants. */
    private double shareOfTheFirst() {
        int first = 0;
        for (int draw = 0; draw < DRAWS; draw++) {
            stage.runMs(90);
            first += new Puppet(stage, homes++).grant(SEGMENT).grant.box() == Stage.id(1) ? 1 : 0;
        }
        return (double) first / DRAWS;
    }
}
