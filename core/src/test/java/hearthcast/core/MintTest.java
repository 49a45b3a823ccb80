package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.auth.Worth;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a shard's leases are worth at the ledger. */
class MintTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Mac mac = new Mac();

    MintTest() {
        mac.useMasterKey(Stage.KEYS, 0);
    }

    @Test
    void aLeaseIsWorthItsTracksLargestSegment() {
        Ticket lease = lease(3_000_000);

        assertThat(mac.isRunMint(lease.box(), lease.term(), Run.grant(lease.number()), lease.holder(), lease.mint()))
                .isTrue();
        assertThat(Run.leaseBytes(lease.mint())).isBetween(3_000_000L, 3_375_000L);
        assertThat(Run.isForCopy(lease.mint())).isFalse();
    }

    @Test
    void aLeaseOnATitleOfTheFirstVersionIsWorthTheLargestSegmentThatCanBeSigned() {
        assertThat(Run.leaseBytes(lease(0).mint())).isEqualTo(Worth.UNKNOWN_SEGMENT_BYTES);
    }

    @Test
    void aDeliveryLeavesTheBoxAReceiptWithItsHoldersProof() {
        Ticket lease = lease(3_000_000);
        stage.transport.transfers.getLast().complete();
        stage.runMs(10);

        long proof = stage.link(50).mac().totalProof(lease.mint(), lease.number(), Stage.SEGMENT_BYTES);
        assertThat(stage.receipts)
                .containsExactly(new Receipt(
                        Stage.id(1),
                        lease.term(),
                        lease.number(),
                        Stage.id(50),
                        0,
                        Stage.SEGMENT_BYTES,
                        lease.mint(),
                        proof,
                        Receipt.TOTAL));
    }

    private Ticket lease(int largestBytes) {
        Track track = new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 1, Track.NONE, largestBytes);
        stage.catalog = Catalog.of(List.of(new Title(0, "film", List.of(track), false, 1, 0)));
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(13_000);
        Ending.request(stage.viewer(50));
        stage.runMs(LEASE_MS);
        return stage.leases.getLast();
    }
}
