package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Router;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live match among homes behind every kind of router, during which a scheduler dies. */
class MixedRoutersTest {
    private static final int BOXES = 80;
    private static final int VIEWERS = 20;
    private static final List<Router> KINDS =
            List.of(Router.OPEN, Router.RESTRICTED, Router.PORT_RESTRICTED, Router.PORT_RESTRICTED, Router.SYMMETRIC);
    private static final List<Set<Router>> CANNOT_CONNECT =
            List.of(Set.of(Router.SYMMETRIC), Set.of(Router.SYMMETRIC, Router.PORT_RESTRICTED));

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final Map<Long, Router> routers = new HashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyGrantNamesABoxThatWasOrderedToRelayAndThatItsHolderCanReach(int seed) {
        Map<Datagram, Long> sentUs = new HashMap<>();
        stage.lost = datagram -> {
            sentUs.put(datagram, stage.nowUs);
            return false;
        };
        watch(new SplittableRandom(seed));

        Map<Long, Long> orderedUs = stage.sent(OrderDecoder.TEMPLATE_ID).stream()
                .collect(Collectors.toMap(this::receiver, sentUs::get, Math::min));
        int grants = 0;
        for (Datagram answer : stage.sent(AnswerDecoder.TEMPLATE_ID)) {
            for (AnswerDecoder.GrantsDecoder grant :
                    answer.read(new AnswerDecoder()).grants()) {
                long box = Stage.address((int) HomeId.serial(grant.box()));
                assertThat(CANNOT_CONNECT).doesNotContain(EnumSet.of(routers.get(box), routers.get(receiver(answer))));
                assertThat(orderedUs.get(box)).isLessThanOrEqualTo(sentUs.get(answer) + 1_000_000);
                grants++;
            }
        }
        assertThat(grants).isGreaterThan(4 * VIEWERS);
    }

    private void watch(SplittableRandom random) {
        for (int serial = 1; serial <= BOXES + VIEWERS; serial++) {
            Router kind = KINDS.get(random.nextInt(KINDS.size()));
            routers.put(Stage.address(serial), kind);
            stage.routers.add(kind, serial);
        }
        stage.catalog = Stage.ladder(1);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        Origin origin = stage.origin(20_000_000);
        List<Home> viewers = IntStream.rangeClosed(BOXES + 1, BOXES + VIEWERS)
                .mapToObj(stage::viewer)
                .toList();
        stage.lend(BOXES, 2);
        stage.after(random.nextInt(20_000_000, 40_000_000), () -> stage.stop(SHARD_B));
        for (int edge = 100; edge < 120; edge++) {
            long segment = LIVE + edge;
            origin.onPublished(segment);
            origin.onPublished(SegmentKey.onTrack(segment, 1));
            viewers.forEach(
                    viewer -> stage.after(random.nextInt(1_000_000, 3_000_000), () -> Ending.request(viewer, segment)));
            stage.runMs(4_000);
        }
    }

    private long receiver(Datagram datagram) {
        return stage.routers.inbound(datagram.from(), datagram.to());
    }
}
