package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Reel;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Some boxes are behind lines that hold every packet up, while the rest are prompt. */
class LateBoxesTest {
    private static final long LATE_US = 600_000;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Set<Long> late = new HashSet<>();
    private int homes = 100;

    @BeforeEach
    void holdUp() {
        stage.catalog = Stage.ladder(100);
        stage.lost = datagram -> {
            boolean isLate = late.contains(datagram.from()) || late.contains(datagram.to());
            if (isLate) {
                stage.after(LATE_US, () -> stage.deliver(datagram));
            }
            return isLate;
        };
    }

    @Test
    void aShardNamesALateBoxNoMoreUntilItIsPromptAgain() {
        stage.lend(3, 2);
        late.add(Stage.address(1));
        for (int second = 0; second < 30; second++) {
            assertThat(complainOfAll()).as("after %d s", second).hasSize(second == 0 ? 3 : 2);
        }
        late.clear();
        stage.runMs(6_000);
        assertThat(complainOfAll()).hasSize(3);
    }

    @Test
    void aShardFindsALateBoxByItsBeatsBeforeAnyViewerHasMetIt() {
        stage.lend(60, 2);
        late.add(Stage.address(1));
        stage.runMs(2 * Tuning.DEFAULT.beatUs() / 1_000);
        assertThat(IntStream.rangeClosed(1, 60)
                        .filter(serial -> shard.explainBox(Stage.id(serial)).doubted()))
                .containsExactly(1);
    }

    @Test
    void aRelayThatStaysLateIsDismissed() {
        Origin origin = stage.origin(20_000_000);
        stage.transport.script = Scripted::flow;
        stage.lend(60, 2);
        origin.onPublished(Stage.LIVE);
        stage.runMs(1_000);
        long relay = new Puppet(stage, 99).grant(Stage.LIVE).address;
        late.add(relay);
        stage.runMs(Tuning.DEFAULT.beatUs() / 1_000 + 8_000);
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .filteredOn(order -> order.read(new OrderDecoder()).stripe() == Reel.DISMISSED)
                .isNotEmpty()
                .allMatch(order -> order.to() == relay);
    }

    @Test
    void aShardWhoseOwnLinkIsLateKeepsItsBoxes() {
        stage.lend(3, 2);
        Puppet viewer = new Puppet(stage, 50);
        List<Granted> grants = viewer.list(SEGMENT, _ -> {});
        late.add(SHARD_A);
        grants.forEach(granted -> viewer.review(granted, Outcome.UNANSWERED, 0));
        stage.runMs(2_000);
        assertThat(grants)
                .hasSize(3)
                .noneMatch(granted -> shard.explainBox(granted.grant.box()).doubted());
    }

    @Test
    void aViewerThatHasPromptBoxesNeitherBidsAtLateOnesNorTakesThemForAJam() {
        stage.lend(6, 2);
        stage.transport.script = Scripted::flow;
        late.addAll(List.of(Stage.address(1), Stage.address(2)));
        Home viewer = stage.viewer(50);
        for (int sequence = 0; sequence < 12; sequence++) {
            Ending ending = new Ending();
            viewer.request(SEGMENT + sequence, 4_000_000, false, true, ending);
            stage.runMs(4_000);
            assertThat(ending.played).isEqualTo(SEGMENT + sequence);
        }
        assertThat(stage.sent(GreetDecoder.TEMPLATE_ID)).anyMatch(greeting -> late.contains(greeting.to()));
        assertThat(stage.leases).noneMatch(lease -> lease.box() == Stage.id(1) || lease.box() == Stage.id(2));
    }

    /** Returns the boxes that were named, a second later. */
    private List<Granted> complainOfAll() {
        Puppet viewer = new Puppet(stage, homes++);
        List<Granted> grants = viewer.list(SEGMENT, _ -> {});
        grants.forEach(granted -> viewer.review(granted, Outcome.UNANSWERED, 0));
        stage.runMs(1_000);
        return grants;
    }
}
