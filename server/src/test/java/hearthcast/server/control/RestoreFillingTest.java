package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.catalog.FillLimits;
import org.junit.jupiter.api.Test;

class RestoreFillingTest extends RestoreFixture {
    @Test
    void theLastHoursAndTheLastBudgetStayInForce() throws Exception {
        assertThatThrownBy(() -> control.setFillHours("nights")).hasMessageContaining("must look like");
        assertThatThrownBy(() -> control.setFillBudget(-1)).hasMessageContaining("negative");
        control.setFillBudget(1_000);
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only =
                cluster.follow(cluster.dir().spec().origins().getFirst())) {
            control.setFillBudget(FillLimits.UNLIMITED);
            long version = control.setFillHours("01:00-06:00 UTC");
            eventually("it has those", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        cluster.followAll(running);

        eventually(
                "the origin is heard",
                () -> !control.listing().settings().fillHours().isEmpty());
        assertThat(control.listing().fillLimits().bytesPerS()).isEqualTo(FillLimits.UNLIMITED);
        assertThat(control.listing().fillLimits().isOpenAt(0)).isFalse();
    }
}
