package hearthcast.core.reach;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Address;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.message.WelcomeEncoder;
import hearthcast.protocol.wire.Fields;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A home behind a Linux router, which gives each new flow the port of the newest that it remembers. */
class ReachTest implements Env, Directory {
    private static final long SHARD = Address.of(0x0c000001, 7_000);
    private static final long ORIGIN = Address.of(0x0c000003, 7_000);
    private static final long PEER = Address.of(0x0b000002, 4_000);
    private static final int PORT = 4_000;
    private static final int STRAY = 31_000;
    private static final int SECOND = 1_000_000;

    private record Flow(int port, long usedUs) {}

    private final Map<Long, Flow> flows = new LinkedHashMap<>();
    private final Queue<WelcomeDecoder> welcomes = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Reach reach = new Reach(
            new HomeLink(
                    this,
                    new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of()).credentials(HomeId.of(0, 0, 1)),
                    this,
                    Tuning.DEFAULT,
                    Witness.NONE,
                    new Counters<>(HomeCounter.class)),
            0);
    private int publicHost = 0x0d000001;
    private boolean symmetric;
    private int greetings;
    private int toLose;
    private long nowUs;
    private long wakeUs;

    @BeforeEach
    void settle() {
        run(60);
        greetings = 0;
    }

    @Test
    void aPortThatHasStrayedIsFoundAfterOneUnansweredPunchThoughAGreetingIsLost() {
        toLose = 2;
        stray();
        run(2);
        assertThat(reach.peerPort()).isEqualTo(STRAY);
    }

    @Test
    @ExpectedToFail(value = "the only witness can be asked once in 35 s", withExceptions = AssertionError.class)
    void aPortThatStraysJustAfterACheckIsFoundWithinTwentyFiveSeconds() {
        reach.onUnanswered(SHARD);
        run(1);
        for (int second = 0; second < 25; second++) {
            stray();
            run(1);
        }
        assertThat(reach.peerPort()).isEqualTo(STRAY);
    }

    @Test
    void aQueueThatTheShardShowsIsCheckedAtAnOrigin() {
        List<Long> queuesUs = new ArrayList<>();
        reach.measureQueue(queuesUs::add);
        nowUs += 3 * SECOND / 10;
        run(1);
        assertThat(greetings).isEqualTo(2);
        assertThat(queuesUs).containsExactly(0L);
    }

    @Test
    void theOldPortIsNamedAgainOnceTheRouterHasForgottenTheOther() {
        stray();
        run(40);
        assertThat(reach.peerPort()).isZero();
        greetings = 0;
        run(600);
        assertThat(greetings).isZero();
    }

    @Test
    void aRouterThatStaysOnItsNewPortIsNeverTakenForSymmetric() {
        stray();
        for (int turn = 0; turn < 400; turn++) {
            use(PEER);
            run(20);
            assertThat(reach.peerPort()).isEqualTo(STRAY);
        }
        assertThat(reach.router()).isEqualTo(Router.PORT_RESTRICTED);
    }

    @Test
    void aHomeThatHasMovedBehindASymmetricRouterLearnsThatInstead() {
        publicHost++;
        symmetric = true;
        flows.clear();
        reach.onUnanswered(SHARD);
        run(1);
        assertThat(reach.router()).isEqualTo(Router.SYMMETRIC);
        assertThat(reach.peerPort()).isZero();
    }

    @Test
    void peersThatAreSimplyGoneCostServersFewGreetings() {
        for (int second = 0; second < 70; second++) {
            reach.onUnanswered(SHARD);
            run(1);
        }
        assertThat(reach.peerPort()).isZero();
        assertThat(greetings).isBetween(2, 6);
    }

    @Test
    void neighboursAreToldFromHousematesByTheirRoutersOrFailingThatByTheirAddresses() {
        long lan = Address.of(0xc0a80102, PORT);
        long next = Address.of(0xc0a80103, PORT);
        assertThat(Punching.shareNetwork(lan, 7, next, 7)).isTrue();
        assertThat(Punching.shareNetwork(lan, 7, next, 8)).isFalse();
        assertThat(Punching.shareNetwork(lan, 7, next, 0)).isTrue();
        assertThat(Punching.shareNetwork(lan, 0, lan, 0)).isFalse();
        assertThat(Punching.shareNetwork(lan, 0, Address.of(0x0a000002, PORT), 8))
                .isFalse();
    }

    private void stray() {
        flows.put(PEER, new Flow(STRAY, nowUs));
        reach.onUnanswered(SHARD);
    }

    /** The home's beats keep its flow to the shard. */
    private void run(int seconds) {
        for (long endUs = nowUs + (long) seconds * SECOND; nowUs < endUs; nowUs += SECOND / 10) {
            use(SHARD);
            while (!welcomes.isEmpty()) {
                reach.onWelcome(welcomes.remove());
            }
            if (nowUs >= wakeUs) {
                wakeUs = Long.MAX_VALUE;
                reach.onWake();
            }
        }
    }

    private int use(long to) {
        flows.values().removeIf(flow -> nowUs - flow.usedUs > 30 * SECOND);
        int fresh = symmetric
                ? random.nextInt(1_024, 65_536)
                : flows.values().stream().map(Flow::port).reduce(PORT, (_, newer) -> newer);
        return flows.merge(to, new Flow(fresh, nowUs), (old, _) -> new Flow(old.port, nowUs)).port;
    }

    @Override
    public void send(long server, DirectBuffer hello, int length) {
        greetings++;
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[WelcomeEncoder.BLOCK_LENGTH]);
        WelcomeEncoder welcome =
                new WelcomeEncoder().wrap(buffer, 0).clockUs(nowUs).server(server);
        Fields.write(Address.of(publicHost, use(server)), welcome.seen());
        if (toLose-- <= 0) {
            welcomes.add(new WelcomeDecoder().wrap(buffer, 0, buffer.capacity(), WelcomeEncoder.SCHEMA_VERSION));
        }
    }

    @Override
    public long nowUs() {
        return nowUs;
    }

    @Override
    public long wallMs() {
        return 0;
    }

    @Override
    public void wakeAt(long atUs) {
        wakeUs = Math.min(wakeUs, atUs);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Topology topology() {
        return new Topology(
                List.of(new Region("east", List.of(SHARD), Region.UNLIMITED)), List.of(ORIGIN), List.of(), true);
    }

    @Override
    public Catalog catalog() {
        return Catalog.of(List.of());
    }
}
