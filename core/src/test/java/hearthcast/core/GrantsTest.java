package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Receipt;
import hearthcast.core.auth.Run;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Fields;
import hearthcast.wire.PermitDecoder;
import hearthcast.wire.PermitEncoder;
import hearthcast.wire.RequestDecoder;
import hearthcast.wire.StatusDecoder;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a box lets the holder of a grant do, with or without a scheduler. */
class GrantsTest {
    private final Stage stage = new Stage(SHARD_A);
    private Home box;
    private Puppet holder;

    @BeforeEach
    void lend() {
        stage.catalog = Stage.catalog(
                new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 40, 1, Stage.SEGMENT_BYTES),
                new Track(400, Stage.SEGMENT_BYTES / 10, 4_000, 40, Track.NONE, Stage.SEGMENT_BYTES / 10));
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
        assertThat(stage.receipts).hasSize(Shelf.RUN);
        Ending beyond = Ending.request(viewer, SEGMENT + Shelf.RUN);
        stage.runMs(4_000);
        assertThat(beyond.ends).containsExactly("NO_SCHEDULER");
        stage.runMs(30_000);
        assertThat(accounts.receipts()).isEqualTo(Shelf.RUN);
    }

    @Test
    void aGrantIsVoidIfItIsFirstPresentedLate() {
        Puppet.Run late = holder.run(SEGMENT);
        Puppet.Run prompt = holder.run(SEGMENT);
        holder.request(prompt, SEGMENT, 0, 0);
        stage.runMs(3_100);
        assertThat(holder.lease(late, SEGMENT)).isNull();
        assertThat(holder.lease(prompt, SEGMENT)).isNotNull();
    }

    @Test
    void aGrantIsVoidIfItIsPresentedAgainAfterItsRunHasEnded() {
        Puppet.Run run = holder.run(SEGMENT);
        assertThat(holder.lease(run, SEGMENT)).isNotNull();
        stage.runMs(60_000);
        stage.sent(RequestDecoder.TEMPLATE_ID).forEach(stage::deliver);
        assertThat(holder.lease(run, SEGMENT)).isNull();
        assertThat(holder.leases).hasSize(1);
        assertThat(box.counters().get(HomeCounter.RUNS)).isOne();
    }

    @Test
    void aGrantIsVoidOnceItsBoxHasRestarted() {
        Puppet.Run run = holder.run(SEGMENT);
        stage.box(1, 1);
        for (int second = 0; second < 10; second++) {
            assertThat(holder.lease(run, SEGMENT)).isNull();
            stage.runMs(1_000);
        }
    }

    @Test
    void aGrantIsVoidIfAnyBitOfItIsAltered() {
        Puppet.Run run = holder.run(SEGMENT);
        UnsafeBuffer permit = new UnsafeBuffer(new byte[PermitEncoder.ENCODED_LENGTH]);
        for (int bit = 0; bit < permit.capacity() * Byte.SIZE; bit++) {
            Fields.write(run.grant(), new PermitEncoder().wrap(permit, 0));
            permit.byteArray()[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Grant altered = Fields.grant(Stage.id(1), Stage.id(50), new PermitDecoder().wrap(permit, 0));
            holder.request(run.with(altered), SEGMENT, 0, Chunks.COUNT);
        }
        Fields.write(run.grant(), new PermitEncoder().wrap(permit, 0));
        Grant stolen = Fields.grant(Stage.id(1), Stage.id(51), new PermitDecoder().wrap(permit, 0));
        assertThat(holder.lease(run.with(stolen), SEGMENT)).isNull();
        assertThat(stage.sent(StatusDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(box.counters().get(HomeCounter.LEASES_FORGED)).isEqualTo(permit.capacity() * Byte.SIZE + 1);
        assertThat(holder.lease(run, SEGMENT)).isNotNull();
    }

    @Test
    void aGrantCoversOnlyItsOwnSegmentsOnItsRungAndBelow() {
        Puppet.Run top = holder.run(SEGMENT + 4);
        for (long other :
                new long[] {SEGMENT + 3, SEGMENT + Shelf.RUN, Stage.LIVE + 4, SegmentKey.of(0, Track.KEYS, 4)}) {
            assertThat(holder.lease(top, other)).as(SegmentKey.format(other)).isNull();
        }
        assertThat(holder.lease(top, SegmentKey.of(0, 1, Shelf.RUN - 1))).isNotNull();
        holder.request(top, SEGMENT, 0, 0);

        Puppet.Run low = holder.run(SegmentKey.of(0, 1, 0));
        assertThat(holder.lease(low, SEGMENT)).isNull();
        assertThat(holder.lease(low, SegmentKey.of(0, 1, 0))).isNotNull();
    }

    @Test
    void aRunEarnsNoMoreThanWasGranted() {
        Puppet.Run run = holder.run(SEGMENT);
        long mint = run.grant().mint();
        for (int turn = 0; turn < 2 * Run.MAX_LEASES; turn++) {
            Ticket ticket = holder.lease(run, SEGMENT);
            if (ticket != null) {
                long proof = holder.link.mac().proof(mint, ticket.number(), Stage.SEGMENT_BYTES);
                box.open(ticket, 0, Chunks.COUNT, () -> {}).end(Stage.SEGMENT_BYTES, proof);
            }
        }
        assertThat(stage.receipts)
                .map(Receipt::number)
                .isEqualTo(IntStream.range(0, Run.leases(mint))
                        .mapToObj(index -> Run.number(run.grant().number(), index))
                        .toList());
        assertThat(Run.leases(mint) * Run.leaseBytes(mint)).isLessThan(3L * Shelf.RUN * Stage.SEGMENT_BYTES);
    }

    @Test
    void aRunEndsAtItsLastInstantHoweverBusyItIsKept() {
        Puppet.Run run = holder.run(SEGMENT);
        for (int second = 0; second < run.grant().lifeUs() / 1_000_000 + 4; second++) {
            holder.request(run, SEGMENT, 0, 0);
            stage.runMs(1_000);
        }
        assertThat(holder.lease(run, SEGMENT)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void aBoxNeitherLeasesNorRelaysASegmentPastTheEndOfItsTitle(int stripe) {
        Grant real = holder.run(SEGMENT + 32).grant();
        int number = real.number();
        for (int sequence : new int[] {40, 32 + Shelf.RUN * Shelf.STRIPES, Integer.MAX_VALUE - 20}) {
            long missing = SEGMENT + sequence;
            Grant wrong = new Grant(
                    real.box(),
                    real.term(),
                    ++number,
                    real.holder(),
                    0,
                    missing,
                    4,
                    stripe,
                    real.startByUs(),
                    real.lifeUs(),
                    real.mint());
            Puppet.Run run = new Puppet.Run(wrong, stage.link(1).mac().grantKey(wrong), Stage.address(1));
            assertThat(holder.lease(run, missing)).isNull();
            box.onLost(missing);
        }
        assertThat(box.counters().get(HomeCounter.RUNS)).isEqualTo(3);
        assertThat(box.counters().get(HomeCounter.ASKS)).isZero();
        assertThat(holder.lease(holder.runs.getFirst(), SEGMENT + 32)).isNotNull();
    }
}
