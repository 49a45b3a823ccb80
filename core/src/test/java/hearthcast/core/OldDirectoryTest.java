package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.message.WithdrawDecoder;
import hearthcast.protocol.wire.Sizes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a large fleet homes poll minutes apart, while servers hear of a change at once. */
class OldDirectoryTest {
    private final Stage stage = new Stage(SHARD_A);

    OldDirectoryTest() {
        stage.catalog = Stage.film(64);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
    }

    @Test
    void aHomeThatIsSentToAnOriginThatItHasNotHeardOfAsksForTheDirectoryAndPlaysFromTheOldOne() {
        stage.origin(5_000_000);
        stage.ownTopologies.put(50, stage.topology);
        stage.origin(5_000_000, List.of(ORIGIN, ORIGIN + 10));
        stage.start(
                ORIGIN + 10,
                env -> new Origin(env, () -> Stage.KEYS, stage, new EgressLimiter(1_000_000_000, env.nowUs())));
        stage.runMs(2_000);
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(stage.doubters).containsExactly(50);
    }

    @Test
    void boxesThatAreToldToRelayAnUnknownChannelAskForTheDirectoryAndThenServeItsFirstViewer() {
        Origin origin = stage.origin(20_000_000);
        Catalog withoutChannel = Catalog.of(List.of(stage.catalog.title(0)));
        IntStream.rangeClosed(1, 2).forEach(serial -> stage.ownCatalogs.put(serial, withoutChannel));
        stage.lend(2, 2);
        Home viewer = stage.viewer(50);
        for (int sequence = 10; sequence < 13; sequence++) {
            origin.onPublished(LIVE + sequence);
            stage.runMs(2_000);
            Ending ending = Ending.request(viewer, LIVE + sequence);
            stage.runMs(300);
            stage.doubters.forEach(stage.ownCatalogs::remove);
            stage.runMs(1_700);
            assertThat(ending.ends).containsExactly("PLAYED");
            assertThat(sequence == 10 || ending.centralBytes == 0)
                    .as("segment %d from relays", sequence)
                    .isTrue();
        }
    }

    @Test
    void aBoxThatIsToldToFillAShelfOfAnUnknownFilmAsksForTheDirectoryAndFillsIt() {
        stage.origin(20_000_000);
        stage.ownCatalogs.put(1, Catalog.of(List.of()));
        MemoryCache cache = new MemoryCache();
        stage.box(1, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), cache);
        stage.runUntil(() -> !stage.doubters.isEmpty(), 30_000);
        stage.ownCatalogs.clear();
        stage.runUntil(() -> !cache.put.isEmpty(), 3_000);
    }

    @Test
    void switchingUploadsOffEndsOpenGrantsAndMakesNoMore() {
        stage.ownTopologies.put(1, stage.topology);
        stage.lend(1, 2);
        Puppet holder = new Puppet(stage, 50);
        Granted granted = holder.meet(SEGMENT);
        Topology on = stage.topology;
        stage.topology = new Topology(on.regions(), on.origins(), on.ledgerGroups(), false);
        stage.runMs(100);

        assertThat(holder.bid(granted, SEGMENT).isLeased()).isFalse();
        assertThat(holder.list(SEGMENT, _ -> {})).isEmpty();
        stage.topology = on;
        stage.runMs(100);
        Granted later = holder.meet(SEGMENT);
        stage.runMs(5_000);
        assertThat(holder.bid(later, SEGMENT).isLeased()).isTrue();
    }

    @Test
    void aRevokedHomeLosesItsOpenGrantsEvenIfTheFirstWordOfThatIsLostAndOthersKeepTheirs() {
        stage.lend(1, 2);
        Puppet revoked = new Puppet(stage, 50);
        Puppet honest = new Puppet(stage, 51);
        Granted ended = revoked.meet(SEGMENT);
        Granted kept = honest.meet(SEGMENT);
        stage.lost = datagram -> datagram.type() == WithdrawDecoder.TEMPLATE_ID
                && stage.sent(datagram.type()).size() == 1;
        revoke(50);
        stage.runMs(1_500);

        assertThat(revoked.bid(ended, SEGMENT).isLeased()).isFalse();
        assertThat(honest.bid(kept, SEGMENT).isLeased()).isTrue();
    }

    @Test
    void theGrantsOnARevokedBoxEndThoughNeitherHomeHasHeard() {
        stage.lend(1, 2);
        Puppet holder = new Puppet(stage, 50);
        Granted granted = holder.meet(SEGMENT);
        revoke(1);
        stage.runMs(1_500);

        assertThat(holder.bid(granted, SEGMENT).isLeased()).isFalse();
    }

    @Test
    void aBoxThatHearsOfItsRevocationLendsNoMoreThoughItsShardHasForgottenItsGrants() {
        stage.lend(1, 2);
        Puppet holder = new Puppet(stage, 50);
        Granted granted = holder.meet(SEGMENT);
        stage.stop(SHARD_A);
        stage.revoked = Stage.id(1);

        assertThat(holder.bid(granted, SEGMENT).isLeased()).isFalse();
    }

    @Test
    void aViewerThatHearsOfARevocationAsksThatBoxForNothingMore() {
        stage.lend(1, 2);
        Home viewer = stage.viewer(50);
        Ending.request(viewer);
        stage.runMs(4_000);
        stage.stop(SHARD_A);
        stage.revoked = Stage.id(1);
        stage.unawareOfRevocations.add(1);
        stage.transport.transfers.clear();

        Ending.request(viewer, SEGMENT + 1);
        stage.runMs(4_000);

        assertThat(stage.transport.transfers).isEmpty();
    }

    @Test
    void aRevokedHomeLosesThoseFromBeforeItsShardRestartedWithinTheTimeThatRevokeWaits() {
        stage.lend(1, 2);
        Puppet revoked = new Puppet(stage, 50);
        Granted ended = revoked.meet(SEGMENT);
        stage.stop(SHARD_A);
        stage.shard(SHARD_A);
        revoke(50);
        stage.runMs((Sizes.GRANT_START_US + Sizes.GRANT_LIFE_US) / 1_000);

        assertThat(revoked.bid(ended, SEGMENT).isLeased()).isFalse();
    }

    @Test
    void aRevokedHomeThatTheDirectoryNoLongerNamesPlaysNothingThatItHadReadAheadUntilItIsLetBackIn() {
        stage.lend(8, 2);
        Home viewer = stage.viewer(50);
        viewer.readAhead(32_000_000);
        Ending.request(viewer);
        stage.runMs(4_000);
        revoke(50);
        stage.revoked = Stage.id(50);
        assertThat(Ending.request(viewer, SEGMENT + 1).ends).containsExactly("REVOKED");
        stage.revoked = -1;
        Ending later = Ending.request(viewer, SEGMENT + 1);
        stage.runMs(4_000);
        assertThat(later.ends).containsExactly("NO_SCHEDULER");

        stage.keys = Stage.KEYS;
        Ending restored = Ending.request(viewer, SEGMENT + 1);
        stage.runMs(4_000);
        assertThat(restored.ends).containsExactly("PLAYED");
    }

    @Test
    void aShardGoesOnThroughADirectoryFromBeforeItsRegion() {
        stage.lend(1, 2);
        Topology full = stage.topology;
        stage.ownTopologies.putAll(Map.of(1, full, 50, full));
        stage.topology = new Topology(List.of(), full.origins(), full.ledgerGroups(), true);

        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aChannelPlaysOnAfterItsSchedulerHasMoved() {
        Origin origin = stage.origin(20_000_000);
        stage.runMs(2_000);
        Home viewer = stage.viewer(50);
        for (int sequence = 0; sequence < 40; sequence++) {
            if (sequence == 2) {
                Topology old = stage.topology;
                Region moved = new Region("east", List.of(SHARD_B), Region.UNLIMITED);
                stage.topology = new Topology(List.of(moved), old.origins(), old.ledgerGroups(), true);
                stage.stop(SHARD_A);
                stage.shard(SHARD_B);
            }
            origin.onPublished(LIVE + sequence);
            Ending.request(viewer, LIVE + sequence);
            stage.runMs(4_000);
        }

        assertThat(viewer.counters().get(HomeCounter.PLAYED)).isEqualTo(40);
    }

    @Test
    void aHomeThatStillListsARetiredOriginPlaysFromTheOneThatHasTakenItsPlace() {
        stage.origin(5_000_000, List.of(ORIGIN + 10, ORIGIN));
        stage.ownTopologies.put(50, stage.topology);
        stage.transport.deadOrigins.add(ORIGIN + 10);
        stage.origin(5_000_000);
        stage.runMs(2_000);

        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(stage.transport.transfers).allMatch(bid -> bid.address == ORIGIN);
    }

    @Test
    void aHomeWhoseOnlyOriginHasMovedAsksForTheDirectoryAndPlays() {
        stage.origin(5_000_000, List.of(ORIGIN + 10));
        stage.ownTopologies.put(50, stage.topology);
        stage.origin(5_000_000);
        stage.runMs(2_000);

        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(300);
        stage.doubters.forEach(stage.ownTopologies::remove);
        stage.runMs(3_700);

        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aShardThatIsDownInANewerListIsNotTakenForOneOfTheHomes() {
        stage.origin(5_000_000);
        Topology old = stage.topology;
        stage.ownTopologies.put(50, old);
        Region grown = new Region("east", List.of(SHARD_A, SHARD_B), Region.UNLIMITED);
        stage.topology = new Topology(List.of(grown), old.origins(), old.ledgerGroups(), true);
        stage.runMs(4_000);

        Ending.request(stage.viewer(50));
        stage.runMs(100);

        assertThat(stage.doubters).containsExactly(50);
    }

    private void revoke(int serial) {
        stage.keys = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of(Stage.id(serial)));
    }
}
