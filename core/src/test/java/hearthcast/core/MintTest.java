package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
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

        assertThat(mac.mintedBytes(lease.box(), lease.term(), lease.number(), lease.holder(), lease.mint()))
                .isBetween(3_000_000L, 3_375_000L);
    }

    @Test
    void aLedgerOfTheFirstVersionCreditsLeasesOnTheTitlesOfThatVersion() {
        Ticket lease = lease(0);

        ByteBuffer words = ByteBuffer.allocate(40).order(ByteOrder.LITTLE_ENDIAN);
        words.putLong(-4).putLong(lease.box()).putLong(lease.term());
        words.putLong(lease.number()).putLong(lease.holder());
        assertThat(lease.mint()).isEqualTo(mac.of(new UnsafeBuffer(words.array()), 40));
    }

    private Ticket lease(int largestBytes) {
        Track track = new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 1, Track.NONE, largestBytes);
        stage.catalog = Catalog.of(List.of(new Title(0, "film", List.of(track), false, 1, 0)));
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(13_000);
        Ending.request(stage.viewer(50));
        stage.runMs(10);
        return stage.leases.getLast();
    }
}
