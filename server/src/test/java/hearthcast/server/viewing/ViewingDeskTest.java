package hearthcast.server.viewing;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewSample;
import hearthcast.core.isp.IspTable;
import hearthcast.protocol.auth.HomeId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ViewingDeskTest {
    private final AtomicInteger filed = new AtomicInteger();
    private final List<Runnable> errands = new ArrayList<>();
    private final ViewingDesk desk = new ViewingDesk(
            new ViewingDesk.Names(id -> "title-" + id, _ -> "region-" + Math.min(0, filed.incrementAndGet())),
            () -> IspTable.of(new TreeMap<>()),
            () -> 0,
            errands::add);

    @Test
    void theThreadThatHearsASampleFilesNone() {
        tell(3 * ViewingDesk.BATCH);
        assertThat(filed).hasValue(0);

        errands.forEach(Runnable::run);
        assertThat(filed).hasValue(3 * ViewingDesk.BATCH);
    }

    @Test
    void aReaderSeesWhatIsStillInTheTray() {
        tell(1);

        assertThat(desk.diaryOf(HomeId.of(0, 0, 1))).hasSize(1);
    }

    @Test
    void aTrayThatNobodyEmptiesStopsGrowing() {
        tell(1_000 * ViewingDesk.BATCH);
        errands.forEach(Runnable::run);

        assertThat(filed.get()).isBetween(ViewingDesk.BATCH, 100 * ViewingDesk.BATCH);
    }

    private void tell(int homes) {
        List<Stint> stints = List.of(ViewingFleet.stint(1, 0));
        ViewSample sample = new ViewSample("0.8.0", 300_000, stints, stints);
        for (int serial = 1; serial <= homes; serial++) {
            desk.hear(HomeId.of(0, 0, serial), ViewingFleet.address(1, 1), sample);
        }
    }
}
