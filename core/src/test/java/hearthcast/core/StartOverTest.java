package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Viewers far behind a channel's edge, where no relay has anything. */
class StartOverTest {
    private final Stage stage = new Stage(Stage.SHARD_A);
    private Origin origin;
    private long edge = Stage.LIVE + 199;

    @BeforeEach
    void begin() {
        stage.catalog = Stage.ladder(1);
        stage.transport.script = ScriptedTransport.Scripted::flow;
        stage.shard(Stage.SHARD_A);
        origin = stage.origin(20_000_000);
        stage.ledger();
        stage.lend(10, 2);
        publish();
    }

    @Test
    void onceOneHomeHasStartedOverTheOthersTakeNothingFromTheOrigin() {
        assertThat(watch(50, 20, 36).subList(2, 36)).allMatch(ending -> ending.centralBytes == 0);
        stage.runMs(120_000);
        stage.transport.transfers.clear();

        assertThat(watch(51, 20, 36))
                .allMatch(ending -> ending.centralBytes == 0 && SegmentKey.track(ending.played) == 0);
    }

    @Test
    void aRunThatIsPartlyOutOfTheWindowIsCopiedAsFarAsItIsThere() {
        stage.transport.originLacks = segment -> SegmentKey.sequence(segment) < 24;
        watch(50, 24, 8);
        stage.runMs(30_000);
        stage.transport.transfers.clear();

        assertThat(watch(51, 24, 8)).allMatch(ending -> ending.centralBytes == 0);
        assertThat(stage.transport.transfers).noneMatch(bid -> stage.transport.originLacks.test(bid.ticket.segment()));
    }

    @Test
    void aHomeThatHasPausedFollowsTheChannelWithoutAnyBidForWhatIsToCome() {
        List<Long> early = new ArrayList<>();
        stage.fetchingWith = segment -> {
            if (SegmentKey.sequence(segment) > SegmentKey.sequence(edge)) {
                early.add(segment);
            }
            return stage.transport;
        };

        assertThat(watch(50, 180, 60).subList(20, 60))
                .filteredOn(ending -> ending.centralBytes > 0)
                .hasSizeLessThan(4);
        assertThat(early).isEmpty();
    }

    @Test
    void aRunFromBeforeTheLowestRungWasAddedIsCopiedOnTheRungThatItHas() {
        stage.transport.originLacks = segment -> SegmentKey.track(segment) == 1 && SegmentKey.sequence(segment) < 100;
        watch(50, 16, 8);
        stage.runMs(30_000);

        assertThat(watch(51, 16, 8)).allMatch(ending -> ending.centralBytes == 0);
    }

    private List<Ending> watch(int serial, int from, int count) {
        Home viewer = stage.viewer(serial);
        viewer.readAhead(12_000_000);
        List<Ending> endings = new ArrayList<>();
        for (int sequence = from; sequence < from + count; sequence++) {
            endings.add(new Ending());
            viewer.onPublished(edge);
            viewer.request(Stage.LIVE + sequence, 4_000_000, sequence == from, false, endings.getLast());
            publish();
        }
        assertThat(endings).allMatch(ending -> ending.ends.equals(List.of("PLAYED")));
        return endings;
    }

    private void publish() {
        origin.onPublished(++edge);
        origin.onPublished(SegmentKey.onTrack(edge, 1));
        stage.runMs(4_000);
    }
}
