package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.scheduler.BoxReport;
import hearthcast.core.scheduler.TitleReport;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.message.Router;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ExplanationTest {
    private static final FleetHealth QUIET = new FleetHealth(List.of());

    private final ServerSettings settings =
            SettingsRules.found(new Command.Found(TestCluster.builder().build(), new Key(1, 2), ""), 1);

    @Test
    void aTitleIsExplainedByItsWorstShard() {
        TitleReport well = new TitleReport(true, 64, 64, 3, 0, 10, false, 125_000);
        TitleReport bare = new TitleReport(true, 64, 64, 0, 0, 10, true, 0);

        assertThat(Explanation.ofTitle(title(0, "film"), false, settings, List.of(well, well), QUIET))
                .containsExactly(
                        "Nothing stands in its way.",
                        "20 boxes are lending and each shard has at least 3 copies of its parts. Central allows 2 Mbps.");
        assertThat(String.join(" ", Explanation.ofTitle(title(0, "film"), false, settings, List.of(well, bare), QUIET)))
                .contains("on no box", "1 of 2 shards");
        assertThat(Explanation.ofTitle(title(0, "film"), false, settings, List.of(bare), QUIET))
                .anyMatch(line -> line.startsWith("No origin"));
    }

    @Test
    void copiesOnBoxesThatNobodyCanReachStandInATitlesWay() {
        TitleReport well = new TitleReport(true, 64, 64, 3, 0, 10, false, 125_000);
        FleetHealth walled = new FleetHealth(List.of(
                new ServerStatus(List.of(), List.of(new ServerStatus.Sample("scheduler_boxes", Map.of(), 10)))));

        assertThat(Explanation.ofTitle(title(0, "film"), false, settings, List.of(well), walled))
                .satisfies(lines -> assertThat(lines.getFirst()).contains("symmetric routers"))
                .anyMatch(line -> line.contains("0% of them reachable"));
    }

    @Test
    void aBoxIsToldWhoCanReachIt() {
        BoxReport box = new BoxReport(true, true, false, 4, 0, 9, 1, 1, 1, Router.SYMMETRIC, true, Optional.empty());

        assertThat(Explanation.ofBox(7, settings, List.of(box)).get(1)).contains("symmetric", "It has IPv6");
    }

    @Test
    void aBoxIsExplainedByTheShardThatItLendsTo() {
        BoxReport left = new BoxReport(true, false, false, 4, 0, 9, 1, 1, 1, Router.OPEN, false, Optional.empty());
        BoxReport distrusted =
                new BoxReport(true, true, false, 4, 0, 9, 1, 0.05, 1, Router.OPEN, false, Optional.empty());

        assertThat(Explanation.ofBox(7, settings, List.of(left, distrusted)).getFirst())
                .contains("until its trust recovers");
        assertThat(Explanation.ofBox(7, settings, List.of(left)).getFirst()).contains("stopped lending");
        assertThat(Explanation.ofBox(7, settings, List.of()).getFirst()).contains("offline");
        assertThat(Explanation.ofBox(7, SettingsRules.apply(settings, new Command.Revoke(7, true), 2), List.of(left))
                        .getFirst())
                .contains("revoked");
    }
}
