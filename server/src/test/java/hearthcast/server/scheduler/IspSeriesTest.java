package hearthcast.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.core.isp.IspPair;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IspSeriesTest {
    @Test
    void labelsAreBoundedAndGoToTheBusiest() {
        Metrics metrics = new Metrics();
        IspSeries series = new IspSeries(metrics);
        for (int pair = 0; pair < 2_500; pair++) {
            series.add(Map.of(new IspPair("isp-" + pair % 50, "isp-" + pair / 50), 10L));
        }
        series.add(Map.of(new IspPair("late", "late"), 1_000_000L));

        assertThat(metrics.samples().stream()
                        .flatMap(sample -> sample.labels().values().stream())
                        .distinct())
                .hasSizeLessThanOrEqualTo(IspSeries.MOST_NAMED + 1)
                .contains(IspPair.OTHERS);
        assertThat(metrics.samples())
                .contains(new Sample(IspSeries.BYTES, Map.of("from", "late", "to", "late"), 1_000_000));
    }
}
