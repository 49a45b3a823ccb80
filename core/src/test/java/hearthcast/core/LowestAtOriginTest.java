package hearthcast.core;

import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.LOW_BYTES;
import static hearthcast.core.Stage.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.protocol.auth.Rank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A home's lowest rung, where there is only an origin with little room. */
class LowestAtOriginTest {
    private final Stage stage = new Stage(Stage.SHARD_A);
    private final Ending ending = new Ending();

    LowestAtOriginTest() {
        stage.catalog = Stage.ladder(64);
        stage.shard(Stage.SHARD_A);
        stage.origin(100_000);
        stage.runMs(2_000);
    }

    @Test
    void whatCameOfItInATryForAnyRungIsKeptForTheNextRequest() {
        stage.transport.script = transfer -> {
            if (transfer.ticket.segment() == LOW) {
                transfer.flow(LOW_BYTES / 3);
            }
        };
        Home home = stage.viewer(50);
        home.request(SEGMENT, 2_000_000, true, true, ending);
        stage.runMs(2_000);
        int bids = stage.transport.transfers.size();

        home.request(LOW, 4_000_000, true, false, ending);
        stage.runMs(4_000);

        assertThat(ending.ends).hasSize(2).last().isEqualTo("PLAYED");
        assertThat(stage.transport.transfers.get(bids).first).isPositive();
    }

    @Test
    void oneThatIsAwaitedStopsBeingPoliteOnceTheOriginHasTurnedItAway() {
        Puppet other = new Puppet(stage, 60);
        other.list(SEGMENT, _ -> {});
        assertThat(other.bidAtOrigin(SEGMENT + 9, Rank.NEEDED).isLeased()).isTrue();

        stage.viewer(50).request(LOW, 4_000_000, false, false, ending);
        stage.runMs(1_000);

        List<Scripted> bids = stage.transport.transfers;
        assertThat(bids.getFirst().ticket.plea().rank()).isEqualTo(Rank.SOON);
        assertThat(bids.getLast().ticket.plea().rank()).isEqualTo(Rank.NEEDED);
    }
}
