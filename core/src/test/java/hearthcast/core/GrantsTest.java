package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.Accounts;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.PermitDecoder;
import hearthcast.protocol.message.PermitEncoder;
import hearthcast.protocol.wire.Fields;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a box lets the holder of a grant do, with or without a scheduler. */
class GrantsTest {
    private final Stage stage = new Stage(SHARD_A);
    private Home box;
    private Puppet holder;

    @BeforeEach
    void lend() {
        stage.catalog = Stage.ladder(40);
        stage.shard(SHARD_A);
        box = stage.box(1, 1);
        holder = new Puppet(stage, 50);
        stage.runMs(13_000);
    }

    @Test
    void transfersOutliveEverySchedulerAndAreAllCredited() {
        Accounts accounts = stage.ledger();
        stage.transport.script = Scripted::flow;
        Home viewer = stage.viewer(51);
        for (int sequence = 0; sequence < Shelf.RUN; sequence++) {
            Ending ending = Ending.request(viewer, SEGMENT + sequence);
            stage.runMs(10);
            stage.stop(SHARD_A);
            stage.runMs(3_990);
            assertThat(ending.played).isEqualTo(SEGMENT + sequence);
        }
        assertThat(stage.receipts).map(Receipt::bytes).containsExactly(Shelf.RUN * Stage.SEGMENT_BYTES);
        Ending beyond = Ending.request(viewer, SEGMENT + Shelf.RUN);
        stage.runMs(4_000);
        assertThat(beyond.ends).containsExactly("NO_SCHEDULER");
        stage.runMs(30_000);
        assertThat(accounts.bytes()).isEqualTo((long) Shelf.RUN * Stage.SEGMENT_BYTES);
    }

    @Test
    void aGrantIsVoidIfItIsFirstPresentedLate() {
        stage.lost = datagram -> datagram.type() == NoticeDecoder.TEMPLATE_ID;
        Granted late = holder.grant(SEGMENT);
        Granted prompt = holder.meet(SEGMENT);
        stage.runMs(3_100);
        assertThat(leases(late, SEGMENT)).isFalse();
        assertThat(leases(prompt, SEGMENT)).isTrue();
    }

    @Test
    void aGrantIsVoidIfItIsPresentedAgainAfterItsHolderHasLeft() {
        Granted granted = holder.meet(SEGMENT);
        assertThat(leases(granted, SEGMENT)).isTrue();
        holder.greet(granted, greet -> greet.stage(hearthcast.protocol.message.Stage.LEFT));
        stage.runMs(3_100);
        stage.sent(GreetDecoder.TEMPLATE_ID).forEach(stage::deliver);
        stage.sent(NoticeDecoder.TEMPLATE_ID).forEach(stage::deliver);
        granted.leases = 0;
        assertThat(leases(granted, SEGMENT)).isFalse();
        assertThat(box.counters().get(HomeCounter.RUNS)).isOne();
    }

    @Test
    void aGrantIsVoidOnceItsBoxHasRestarted() {
        Granted granted = holder.meet(SEGMENT);
        stage.box(1, 1);
        for (int second = 0; second < 10; second++) {
            assertThat(leases(granted, SEGMENT)).isFalse();
            stage.runMs(1_000);
        }
    }

    @Test
    void aGrantIsVoidIfAnyBitOfItIsAltered() {
        stage.lost = datagram -> datagram.type() == NoticeDecoder.TEMPLATE_ID;
        Granted granted = holder.grant(SEGMENT);
        long refused = box.counters().get(HomeCounter.DATAGRAMS_REFUSED);
        UnsafeBuffer permit = new UnsafeBuffer(new byte[PermitEncoder.ENCODED_LENGTH]);
        for (int bit = 0; bit < permit.capacity() * Byte.SIZE; bit++) {
            Fields.write(granted.grant, new PermitEncoder().wrap(permit, 0));
            permit.byteArray()[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Grant altered = Fields.grant(Stage.id(1), Stage.id(50), new PermitDecoder().wrap(permit, 0));
            holder.greet(granted, greet -> Fields.write(altered, greet.permit()));
        }
        holder.greet(granted, greet -> greet.holder(Stage.id(51)));
        stage.runMs(10);
        assertThat(stage.sent(HaveDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(box.counters().get(HomeCounter.DATAGRAMS_REFUSED) - refused)
                .isEqualTo(permit.capacity() * Byte.SIZE + 1);
        assertThat(leases(granted, SEGMENT)).isTrue();
    }

    @Test
    void aGrantCoversOnlyItsOwnRunOnItsRungAndBelow() {
        Granted top = holder.meet(SEGMENT + Shelf.RUN + 4);
        for (long other : new long[] {
            SEGMENT + Shelf.RUN - 1, SEGMENT + 2 * Shelf.RUN, LIVE + Shelf.RUN, SegmentKey.of(0, Track.KEYS, Shelf.RUN)
        }) {
            assertThat(leases(top, other)).as(SegmentKey.format(other)).isFalse();
        }
        assertThat(leases(top, LOW + 2 * Shelf.RUN - 1)).isTrue();

        Granted low = vouched(holder.grant(SEGMENT).grant, 1, LOW);
        assertThat(leases(low, SEGMENT)).isFalse();
        assertThat(leases(low, LOW)).isTrue();
    }

    @Test
    void aGrantEarnsNoMoreThanWasGranted() {
        Granted granted = holder.meet(SEGMENT);
        long mint = granted.grant.mint();
        for (int turn = 0; turn < 2 * Run.MAX_LEASES; turn++) {
            granted.leases = turn % Run.MAX_LEASES;
            Bid bid = holder.bid(granted, SEGMENT);
            if (bid.isLeased()) {
                bid.prove(Stage.SEGMENT_BYTES);
            }
        }
        assertThat(stage.receipts)
                .map(Receipt::number)
                .isEqualTo(IntStream.range(0, Run.leases(mint))
                        .mapToObj(index -> Run.number(granted.grant.number(), index))
                        .toList());
    }

    @Test
    void aGrantIsWorthLessThanThreeTimesItsRun() {
        long mint = holder.grant(SEGMENT).grant.mint();
        assertThat(Run.leases(mint) * Run.leaseBytes(mint)).isLessThan(3L * Shelf.RUN * Stage.SEGMENT_BYTES);
    }

    @Test
    void aGrantEndsAtItsLastInstantHoweverBusyItIsKept() {
        Granted granted = holder.meet(SEGMENT);
        for (int second = 0; second < granted.grant.lifeUs() / 1_000_000 + 4; second++) {
            assertThat(second % 10 != 0 || leases(granted, SEGMENT)).isTrue();
            holder.greet(granted, _ -> {});
            stage.runMs(1_000);
        }
        assertThat(leases(granted, SEGMENT)).isFalse();
    }

    @Test
    void aBoxNeitherLeasesNorFetchesASegmentPastTheEndOfItsTitle() {
        Granted real = holder.meet(SEGMENT + 32);
        int later = 0;
        for (int sequence : new int[] {40, 32 + Shelf.RUN * Shelf.STRIPES, Integer.MAX_VALUE - 20}) {
            long missing = SEGMENT + sequence;
            assertThat(leases(vouched(real.grant, ++later, missing), missing)).isFalse();
            box.onLost(missing);
        }
        assertThat(box.counters().get(HomeCounter.RUNS)).isEqualTo(4);
        assertThat(box.counters().get(HomeCounter.ASKS)).isZero();
        assertThat(leases(real, SEGMENT + 32)).isTrue();
    }

    /** A grant such as a shard could have made, so many after this one. */
    private Granted vouched(Grant real, int later, long segment) {
        Grant grant = new Grant(
                real.box(),
                real.term(),
                real.number() + later,
                real.holder(),
                0,
                segment,
                real.startByUs(),
                real.lifeUs(),
                real.mint());
        holder.grants.add(new Granted(grant, stage.link(1).mac().grantKey(grant), Stage.address(1)));
        return holder.grants.getLast();
    }

    /** Greets the box, bids, and gives the slot back. */
    private boolean leases(Granted granted, long segment) {
        holder.greet(granted, _ -> {});
        stage.runMs(10);
        Bid bid = holder.bid(granted, segment);
        if (bid.isLeased()) {
            bid.upload.end(Proof.NONE);
        }
        return bid.isLeased();
    }
}
