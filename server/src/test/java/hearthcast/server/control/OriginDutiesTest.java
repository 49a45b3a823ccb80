package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import org.junit.jupiter.api.Test;

/** A check of copies while an event is on air. */
class OriginDutiesTest {
    private static final long UNTIL_MS = 10_000;

    private final ClusterSpec spec = TestCluster.builder().build();
    private final ControlState state = new ControlState(() -> {});
    private final Command checked;

    OriginDutiesTest() {
        run(new Command.Found(spec, new Key(1, 2), ""), 1);
        run(new Command.Allocate(1), 2);
        run(new Command.Publish(new Title(0, "match", TestCluster.title(0, "").tracks(), true, 0, 0)), 3);
        checked = new Command.ApplyChecked(
                new Command.Apply(spec),
                OriginDuties.digest(spec, state.view().pages().values()),
                UNTIL_MS);
    }

    @Test
    void itHoldsUntilItsTime() {
        assertThat(run(checked, UNTIL_MS + 1)).isEqualTo(OriginDuties.CHANGED);
        assertThat(run(checked, UNTIL_MS)).isEmpty();
    }

    @Test
    void itDoesNotOutlastTheEvent() {
        run(new Command.EndStored(0), 4);

        assertThat(run(checked, 5)).isEqualTo(OriginDuties.CHANGED);
    }

    private String run(Command command, long atMs) {
        return state.apply(new ControlEntry(ControlEntry.FORMAT, ControlEntry.REPEATABLE, atMs, command), true)
                .refusal();
    }
}
