package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.box.Offer;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Balance;
import hearthcast.core.scheduler.BoxReport;
import hearthcast.core.scheduler.Hearing;
import hearthcast.core.scheduler.Months;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.BeatDecoder;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.WelcomeDecoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** How boxes join shards, stay on their rosters and move between them. */
class MembershipTest {
    private static final long BOX = Stage.id(1);
    private static final int MANY = 2_200;

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final List<Long> addresses = List.of(SHARD_A, SHARD_B);
    private final List<Shard> shards = new ArrayList<>(List.of(stage.shard(SHARD_A), stage.shard(SHARD_B)));
    private final int home = stage.homeShard(1);

    @Test
    void aBoxThatHasJustStartedWaitsOutTheLeasesThatItMayHaveIssued() {
        stage.box(1, 1);
        stage.runMs(Tuning.DEFAULT.maxLeaseUs() / 1_000);
        assertThat(stage.sent(JoinDecoder.TEMPLATE_ID)).isEmpty();
        stage.runMs(2_000);
        assertThat(report(home).lending()).isTrue();
        assertThat(report(home).shelves()).isOne();
    }

    @Test
    void beatsCarryWhatABoxSaysOfServersToWhoeverWantsIt() {
        Set<List<Long>> heard = new HashSet<>();
        stage.words = List.of(7L, -1L);
        shards.get(home).passWordsTo(new Hearing() {
            @Override
            public boolean wants(long address) {
                return true;
            }

            @Override
            public void hear(long box, long address, List<Long> words) {
                assertThat(box).isEqualTo(BOX);
                heard.add(words);
            }
        });
        stage.lend(1, 1);
        stage.runMs(30_000);

        assertThat(heard).containsExactly(stage.words);
    }

    @Test
    void theBeatOfAnEarlierReleaseHasNoWords() {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
        BeatEncoder beat = new BeatEncoder().wrap(buffer, 0);
        beat.copiesCount(1).next().segment(1);
        BeatDecoder read = new BeatDecoder()
                .wrap(
                        new UnsafeBuffer(buffer, 0, beat.limit()),
                        0,
                        BeatEncoder.BLOCK_LENGTH,
                        BeatEncoder.SCHEMA_VERSION);

        assertThat(Hearing.wordsOf(read)).isEmpty();
    }

    @Test
    void beatsAndJoinsThatWaitedInABufferDoNotKeepABoxThatHasGone() {
        stage.lend(1, 1);
        stage.lost = _ -> true;
        stage.runMs(40_000);
        assertThat(stage.sent(BeatDecoder.TEMPLATE_ID)).isNotEmpty();
        stage.sent(BeatDecoder.TEMPLATE_ID).forEach(stage::deliver);
        stage.sent(JoinDecoder.TEMPLATE_ID).forEach(stage::deliver);
        assertThat(report(home).lending()).isFalse();
    }

    @Test
    void aRestartedShardTakesNoJoinMeantForItsPredecessorAndSoonHasTheBoxBack() {
        stage.lend(1, 1);
        shards.set(home, stage.shard(addresses.get(home)));
        stage.lost = _ -> true;
        stage.sent(JoinDecoder.TEMPLATE_ID).forEach(stage::deliver);
        assertThat(report(home).known()).isFalse();
        stage.lost = _ -> false;
        stage.runMs(19_500);
        assertThat(report(home).lending()).isTrue();
    }

    @Test
    @Timeout(value = 120, threadMode = SEPARATE_THREAD)
    void aLateCopyOfAJoinNeverReopensATerm() {
        Home box = stage.box(1, 1);
        while (!report(home).lending()) {
            stage.runMs(10);
        }
        Datagram join = stage.sent(JoinDecoder.TEMPLATE_ID).getLast();
        stage.runMs(10);
        stage.lost = datagram -> datagram.type() == HelloDecoder.TEMPLATE_ID;
        box.advertise(new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40));
        stage.runMs(1);
        long stampUs = join.read(new JoinDecoder()).stampUs();
        stage.sent(WelcomeDecoder.TEMPLATE_ID).stream()
                .filter(welcome -> welcome.read(new WelcomeDecoder()).stampUs() == stampUs)
                .forEach(stage::deliver);
        stage.runMs(10);
        long terms = shards.get(home).counters().get(ShardCounter.TERMS);
        stage.deliver(join);
        assertThat(shards.get(home).counters().get(ShardCounter.TERMS)).isEqualTo(terms);
    }

    @Test
    void aBoxThatCannotHearItsShardMovesOnAndComesHomeAfterwards() {
        stage.lend(1, 1);
        stage.lost = datagram -> datagram.from() == addresses.get(home);
        stage.runMs(30_000);
        assertThat(report(1 - home).lending()).isTrue();
        stage.lost = _ -> false;
        stage.runMs(60_000);
        assertThat(report(home).lending()).isTrue();
        assertThat(report(1 - home).lending()).isFalse();
    }

    @Test
    void aBoxThatHasLeftStopsCountingAsAHolderWithinAMinuteAndCountsAgainOnItsReturn() {
        stage.lend(1, 1);
        assertThat(shards.get(home).explainTitle(0).leastCopies()).isOne();
        stage.lost = _ -> true;
        stage.runMs(60_000);
        assertThat(shards.get(home).explainTitle(0).leastCopies()).isZero();
        stage.lost = _ -> false;
        stage.runMs(6_000);
        assertThat(shards.get(home).explainTitle(0).leastCopies()).isOne();
    }

    @Test
    void aBoxWhoseClockStoodStillWhileItSleptIsSoonAtWorkAgain() {
        stage.lend(1, 1);
        stage.sleep(Stage.address(1), 20_000_000);
        stage.runMs(35_000);
        for (int second = 0; second < 30; second++) {
            assertThat(report(home).lending()).isTrue();
            stage.runMs(1_000);
        }
    }

    @Test
    void aBoxBeginsANewTermBeforeItsGrantsRunOutOfNumbers() throws ReflectiveOperationException {
        Accounts accounts = stage.ledger();
        stage.transport.script = Scripted::flow;
        stage.lend(1, 1);
        Months.skipToGrant(shards.get(home), BOX, Run.grant(Integer.MAX_VALUE) - 1);
        stage.runMs(20_000);
        for (int serial = 50; serial < 55; serial++) {
            Ending ending = Ending.request(stage.viewer(serial));
            stage.runMs(4_000);
            assertThat(ending.ends).containsExactly("PLAYED");
        }
        stage.runMs(120_000);

        List<Balance> balances = new ArrayList<>();
        accounts.forEach(balances::add);
        assertThat(balances).extracting(Balance::bytes).containsExactly(5L * Stage.SEGMENT_BYTES);
    }

    @Test
    void aChangedOfferReachesTheShardAtOnce() {
        Home box = stage.box(1, 2);
        stage.runMs(13_000);
        box.advertise(new Offer(1, 2_500_000, 1L << 30));
        stage.runMs(1_000);
        assertThat(report(home).slots()).isOne();
        assertThat(report(home).lending()).isTrue();
    }

    @Test
    void aDrainingShardsBoxesMoveOn() {
        stage.lend(1, 1);
        shards.get(home).drain(true);
        stage.runMs(45_000);
        assertThat(report(home).lending()).isFalse();
        assertThat(report(1 - home).lending()).isTrue();
    }

    @Test
    void aLargeShardSpendsLittleOnIdleBoxesAndKeepsThemThroughout() {
        startMany();
        for (int second = 0; second < 110; second++) {
            stage.runMs(1_000);
            assertThat(lendingTo(0) + lendingTo(1)).isEqualTo(MANY);
        }
        int datagrams = stage.sent(BeatDecoder.TEMPLATE_ID).size()
                + stage.sent(AckDecoder.TEMPLATE_ID).size();
        assertThat((double) datagrams / MANY / 110).as("a second for each box").isLessThan(1.27 / 7);
    }

    @Test
    void manyBoxesThatCannotHearTheirShardAllLeaveIt() {
        startMany();
        stage.lost = datagram -> datagram.from() == SHARD_A;
        stage.runMs(42_000);
        assertThat(lendingTo(1)).isEqualTo(MANY);
    }

    @Test
    void manyBoxesReturnToARestartedShardInTime() {
        startMany();
        shards.set(0, stage.shard(SHARD_A));
        stage.runMs(19_500);
        assertThat(IntStream.rangeClosed(1, MANY).filter(serial -> stage.homeShard(serial) == 0))
                .allMatch(
                        serial -> shards.getFirst().explainBox(Stage.id(serial)).lending());
    }

    @Test
    void theyKeepTheirTurnsWhenViewersWarnThemOfARestart() {
        startMany();
        stage.runMs(90_000);
        Puppet viewer = new Puppet(stage, MANY + 1);
        Puppet.Granted granted = viewer.meet(Stage.SEGMENT);
        long box = Stage.address((int) HomeId.serial(granted.grant.box()));
        BooleanSupplier hasBeaten =
                () -> stage.sent(BeatDecoder.TEMPLATE_ID).stream().anyMatch(beat -> beat.from() == box);
        stage.sent.clear();
        stage.runUntil(hasBeaten, 30_000);
        stage.runMs(6_100);

        stage.sent.clear();
        viewer.greet(granted, greet -> greet.shardIsYoung((short) 1));
        stage.runMs(11_000);

        assertThat(hasBeaten.getAsBoolean()).isFalse();
    }

    private void startMany() {
        stage.lend(MANY, 1);
        stage.runMs(17_000);
        stage.sent.clear();
    }

    private BoxReport report(int shard) {
        return shards.get(shard).explainBox(BOX);
    }

    private long lendingTo(int shard) {
        return IntStream.rangeClosed(1, MANY)
                .filter(serial -> shards.get(shard).explainBox(Stage.id(serial)).lending())
                .count();
    }
}
