package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.box.Offer;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.auth.Plea;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.transfer.Transfer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a warm fleet, one viewer plays a run that no box has. The origin has no room for its top rung. */
class NewTitleTest {
    private static final long NEW_RUN = SEGMENT + Shelf.RUN;
    private static final int VIEWER = 500;

    private final Stage stage = new Stage(SHARD_A);

    NewTitleTest() {
        stage.catalog = Stage.ladder(2 * Shelf.RUN);
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.lost = datagram -> datagram.type() == FillDecoder.TEMPLATE_ID;
        stage.transport.script = transfer -> {
            if (SegmentKey.track(transfer.ticket.segment()) == 0) {
                transfer.finish(Transfer.End.TURNED_AWAY);
            } else {
                transfer.flow();
            }
        };
        for (int serial = 1; serial <= 20; serial++) {
            MemoryCache cache = new MemoryCache();
            cache.saveShelf(Shelf.of(SEGMENT), Shelf.cells(Shelf.of(SEGMENT), stage.catalog));
            stage.box(serial, new Offer(1, Stage.UPLINK_BYTES_PER_S, 1L << 40), cache);
        }
        stage.runMs(60_000);
        IntStream.range(1_000, 1_040).forEach(serial -> new Puppet(stage, serial).list(SEGMENT, _ -> {}));
        stage.order(1, NEW_RUN);
        Home viewer = stage.viewer(VIEWER);
        viewer.readAhead(20_000_000);
        for (long segment = NEW_RUN; segment < NEW_RUN + 6; segment++) {
            viewer.request(SegmentKey.onTrack(segment, 1), 4_000_000, false, false, new Ending());
            viewer.outlook(segment + 1);
            stage.runMs(4_000);
        }
    }

    @Test
    void whatItIsPromisedNextGoesAheadOfOtherTries() {
        assertThat(pleasForTheTop(VIEWER))
                .anyMatch(plea -> plea.rank() == Rank.COPY)
                .noneMatch(plea -> plea.rank() == Rank.COPY && plea.dueUs() > 12_000_000);
    }

    @Test
    void theCopyThatWasOrderedForItDoesNot() {
        assertThat(pleasForTheTop(1)).isNotEmpty().noneMatch(plea -> plea.rank().isAbove(Rank.SOON));
    }

    private List<Plea> pleasForTheTop(int serial) {
        return stage.transport.transfers.stream()
                .map(each -> each.ticket)
                .filter(ticket -> ticket.isCentral() && ticket.holder() == Stage.id(serial))
                .filter(ticket -> SegmentKey.track(ticket.segment()) == 0)
                .map(ticket -> ticket.plea())
                .toList();
    }
}
