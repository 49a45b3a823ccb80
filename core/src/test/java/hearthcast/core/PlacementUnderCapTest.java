package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.cap.Floors;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Reservations;
import hearthcast.core.cap.Reserver;
import hearthcast.core.catalog.Topology;
import hearthcast.core.link.HomeLink;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Address;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.CapacityEncoder;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.PollDecoder;
import hearthcast.protocol.message.PollEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.protocol.wire.Sizes;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real shard and origin. The origin is taken to send all the content that it may. */
class PlacementUnderCapTest {
    private static final long SHARE = 100_000;
    private static final long FLOOR = 4_000;
    private static final int STEP_MS = 10;

    private final Stage stage = new Stage(Stage.SHARD_A);
    private final Map<Long, Long> floors = new HashMap<>(Map.of(Stage.SHARD_A, FLOOR));
    private final Deque<Long> lastSecond = new ArrayDeque<>();
    private Predicate<Stage.Datagram> isCut = _ -> false;
    private long contentBytesPerS;
    private long onTheWire;
    private long busiestSecond;
    private int nextSerial = 50;

    PlacementUnderCapTest() {
        stage.catalog = Stage.film(30);
        stage.topology = new Topology(stage.topology.regions(), List.of(Stage.ORIGIN), List.of(), true);
        stage.lost = datagram -> {
            if (Address.sameHost(datagram.from(), Stage.SHARD_A) && datagram.to() != Stage.ORIGIN) {
                onTheWire += datagram.bytes().length + ServerLink.HEADER_BYTES;
            }
            return isCut.test(datagram);
        };
    }

    @Test
    void anOriginLeavesRoomForWhatAShardSendsHomesAndLittleMore() {
        Shard shard = startShard();
        startOrigin();
        bytesPerSWith(0, 4);

        long sent = bytesPerSWith(200, 10);
        assertThat(sent).isGreaterThan(2 * FLOOR);
        assertThat(SHARE - contentBytesPerS).isBetween(sent, 4 * sent);
        assertThat(busiestSecond).isLessThanOrEqualTo(SHARE);
        assertThat(shard.counters().get(ShardCounter.ASKS_SHED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itStillDoesWhileTheShardIsCutOffFromItButNotOnceThatIsRemoved(boolean isOneWay) {
        cutOffAfterTenHomes(isOneWay);
        long sent = bytesPerSWith(10, 10);
        assertThat(SHARE - contentBytesPerS).isPositive().isGreaterThanOrEqualTo(sent);
        assertThat(busiestSecond).isLessThanOrEqualTo(SHARE);

        floors.clear();
        bytesPerSWith(0, 5);
        assertThat(contentBytesPerS).isEqualTo(SHARE);
    }

    @Test
    void andForACrowdThatComesDuringTheCut() {
        Shard shard = cutOffAfterTenHomes(false);
        long sent = bytesPerSWith(100, 2);
        assertThat(SHARE - contentBytesPerS).isGreaterThanOrEqualTo(sent);

        assertThat(bytesPerSWith(100, 4)).isBetween(FLOOR * 8 / 10, FLOOR);
        assertThat(shard.counters().get(ShardCounter.ASKS_SHED)).isPositive();
        assertThat(shard.counters().get(ShardCounter.ASKS_OVER_CAP)).isPositive();
        assertThat(busiestSecond).isLessThanOrEqualTo(SHARE);
    }

    @Test
    void andAfterTheOriginHasRestartedDuringIt() {
        startShard();
        startOrigin();
        bytesPerSWith(200, 6);
        isCut = datagram -> datagram.to() == Stage.ORIGIN;
        startOrigin();

        bytesPerSWith(200, 6);
        assertThat(busiestSecond).isLessThanOrEqualTo(SHARE);
        assertThat(contentBytesPerS).isEqualTo(SHARE - FLOOR);
    }

    @Test
    void whatAShardOf060TellsStillCountsAndTwiceWhileItIsSilent() {
        stage.shard(Stage.SHARD_A);
        startOriginThatHearsPollsOf060();
        bytesPerSWith(0, 4);

        long sent = bytesPerSWith(120, 10);
        long left = SHARE - contentBytesPerS;
        assertThat(sent).isGreaterThan(2 * FLOOR);
        assertThat(left).isBetween(sent, 4 * sent);

        isCut = datagram -> datagram.to() == Stage.ORIGIN;
        bytesPerSWith(0, 3);
        assertThat(SHARE - contentBytesPerS).isGreaterThan(left * 3 / 2);
    }

    @Test
    void withMoreHomesThatStopsAtHalfOfTheShare() {
        stage.shard(Stage.SHARD_A);
        startOriginThatHearsPollsOf060();
        bytesPerSWith(0, 4);

        long sent = bytesPerSWith(200, 10);
        long left = SHARE - contentBytesPerS;
        assertThat(sent).isGreaterThan(2 * FLOOR);
        assertThat(left).isBetween(sent, 4 * sent);

        isCut = datagram -> datagram.to() == Stage.ORIGIN;
        bytesPerSWith(0, 3);
        assertThat(SHARE - contentBytesPerS).isGreaterThanOrEqualTo(Math.min(left * 3 / 2 + 1, SHARE / 2));
    }

    @Test
    void anOriginOf060ThatAnswersNoRequestHoldsNoShardToItsFloorAndIsToldWhatThatSends() {
        Shard shard = startShard();
        long[] told = {0};
        stage.start(Stage.ORIGIN, env -> new Node() {
            private final ServerLink link = new ServerLink(env, () -> Stage.KEYS);

            @Override
            public void onDatagram(DirectBuffer datagram, int length, long from) {
                if (link.open(datagram, length, from) && link.inbound().type() == PollDecoder.TEMPLATE_ID) {
                    PollDecoder poll = link.inbound().read(new PollDecoder());
                    told[0] = poll.placementBytesPerS();
                    CapacityEncoder capacity = new CapacityEncoder();
                    MessageEncoderFlyweight shorter = cutBefore(CapacityEncoder.reservesEncodingOffset(), capacity);
                    link.begin(shorter);
                    capacity.stampUs(poll.stampUs()).origin(poll.origin()).wallMs(env.wallMs());
                    capacity.bytesPerS(SHARE).spareBytesPerS(SHARE).shards(1).down(0);
                    link.reply(shorter);
                }
            }

            @Override
            public void onWake() {}
        });
        bytesPerSWith(0, 1);

        long sent = bytesPerSWith(200, 10);
        assertThat(sent).isGreaterThan(2 * FLOOR);
        assertThat(told[0]).isGreaterThan(sent);
        assertThat(shard.counters().get(ShardCounter.ASKS_SHED)).isZero();
        assertThat(shard.counters().get(ShardCounter.NOW_CENTRAL_BYTES_PER_S)).isEqualTo(SHARE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stranger's beat", "member's beat", "join", "hello", "old ask", "new ask"})
    void oneHomeThatRepeatsItselfCostsOthersNoAnswers(String kind) {
        Shard shard = startShard();
        startOrigin();
        stage.lend(1, 2);
        flood(kind);
        stage.runMs(3_000);
        long shed = shard.counters().get(ShardCounter.ASKS_SHED);

        for (int serial = 100; serial < 110; serial++) {
            Puppet viewer = new Puppet(stage, serial);
            viewer.ask(Stage.SEGMENT, _ -> {});
            stage.runMs(300);
            assertThat(viewer.pass).isNotNull();
        }
        assertThat(shard.counters().get(ShardCounter.ASKS_SHED)).isEqualTo(shed);
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_MALFORMED)).isZero();
    }

    @Test
    void norKeepsBoxesFromAShardThatHasRestarted() {
        startShard();
        startOrigin();
        stage.lend(5, 2);
        Shard restarted = startShard();
        flood("stranger's beat");

        stage.runUntil(() -> restarted.counters().get(ShardCounter.TERMS) == 5, 10_000);
    }

    /** From now on, 4,000 times a second. */
    private void flood(String kind) {
        Puppet stranger = new Puppet(stage, 40);
        HomeLink link = kind.startsWith("member") ? stage.link(1) : stranger.link;
        long term = stage.term(1);
        repeat(
                switch (kind) {
                    case "stranger's beat", "member's beat" ->
                        () -> {
                            BeatEncoder beat = link.begin(new BeatEncoder()).term(term);
                            beat.clockUs(link.nowUs()).wantsAck((short) 1).leaving((short) 0);
                            beat.copiesCount(0);
                            link.send(Stage.SHARD_A, beat);
                        };
                    case "join" ->
                        () -> {
                            JoinEncoder join = link.begin(new JoinEncoder()).term(term);
                            join.candidates().router(Router.OPEN);
                            link.send(Stage.SHARD_A, join);
                        };
                    case "hello" ->
                        () -> link.sendPadded(Stage.SHARD_A, link.begin(new HelloEncoder()), Sizes.HELLO_BYTES);
                    case "old ask" -> {
                        stranger.ask(Stage.SEGMENT, ask -> ask.number(1_000));
                        yield () -> stranger.ask(Stage.SEGMENT, ask -> ask.number(1));
                    }
                    default -> () -> stranger.ask(Stage.SEGMENT, _ -> {});
                });
    }

    private void repeat(Runnable send) {
        send.run();
        stage.after(250, () -> repeat(send));
    }

    /** The message as a release without its last fields sends it. */
    private static MessageEncoderFlyweight cutBefore(int offset, MessageEncoderFlyweight message) {
        Set<String> lengths = Set.of("sbeBlockLength", "encodedLength");
        return (MessageEncoderFlyweight) Proxy.newProxyInstance(
                message.getClass().getClassLoader(),
                new Class<?>[] {MessageEncoderFlyweight.class},
                (_, method, arguments) ->
                        lengths.contains(method.getName()) ? offset : method.invoke(message, arguments));
    }

    private Shard cutOffAfterTenHomes(boolean isOneWay) {
        Shard shard = startShard();
        startOrigin();
        bytesPerSWith(10, 10);
        isCut = datagram -> (datagram.from() == Stage.ORIGIN && datagram.to() == Stage.SHARD_A)
                || (!isOneWay && datagram.from() == Stage.SHARD_A && datagram.to() == Stage.ORIGIN);
        return shard;
    }

    private Shard startShard() {
        Quota.Standing standing = new Quota.Standing(Stage.SHARD_A, FLOOR, List.of(Stage.ORIGIN));
        return stage.start(
                        Stage.SHARD_A,
                        host -> new Reserver<>(
                                host,
                                () -> Stage.KEYS,
                                new Quota(host::nowUs, 1),
                                () -> standing,
                                env -> new Shard(env, 0, 0, stage, () -> Stage.KEYS, Tuning.DEFAULT)))
                .core();
    }

    private void startOrigin() {
        stage.start(Stage.ORIGIN, this::origin);
    }

    /** It sends itself each poll again, without the last field. */
    private void startOriginThatHearsPollsOf060() {
        stage.start(Stage.ORIGIN, env -> new Node() {
            private final ServerLink link = new ServerLink(env, () -> Stage.KEYS);
            private final Origin origin = origin(env);

            @Override
            public void onDatagram(DirectBuffer datagram, int length, long from) {
                if (from != Stage.SHARD_A) {
                    origin.onDatagram(datagram, length, from);
                } else if (link.open(datagram, length, from) && link.inbound().type() == PollDecoder.TEMPLATE_ID) {
                    PollDecoder told = link.inbound().read(new PollDecoder());
                    PollEncoder poll = new PollEncoder();
                    MessageEncoderFlyweight shorter = cutBefore(PollEncoder.reservesEncodingOffset(), poll);
                    link.begin(shorter);
                    poll.stampUs(told.stampUs()).shard(told.shard()).origin(told.origin());
                    poll.unheralded(told.unheralded()).placementBytesPerS(told.placementBytesPerS());
                    link.sendToServer(Stage.ORIGIN, shorter);
                }
            }

            @Override
            public void onWake() {
                origin.onWake();
            }
        });
    }

    private Origin origin(Env env) {
        var share = new Reservations.Fixed(SHARE, new Floors(SHARE, floors), limit -> contentBytesPerS = limit);
        return new Origin(
                env,
                () -> Stage.KEYS,
                stage,
                new EgressLimiter(SHARE, env.nowUs()),
                new Reservations(env::nowUs, env.random().nextLong(), share));
    }

    /** What the shard sends while so many more homes ask. */
    private long bytesPerSWith(int homes, int seconds) {
        long atFirst = onTheWire;
        int steps = seconds * 1_000 / STEP_MS;
        for (int step = 0, asked = 0; step < steps; step++) {
            for (; asked * steps < homes * (step + 1); asked++) {
                Ending.request(stage.viewer(nextSerial++));
            }
            long before = onTheWire;
            stage.runMs(STEP_MS);
            lastSecond.add(onTheWire - before + contentBytesPerS * STEP_MS / 1_000);
            if (lastSecond.size() > 1_000 / STEP_MS) {
                lastSecond.remove();
            }
            busiestSecond = Math.max(
                    busiestSecond,
                    lastSecond.stream().mapToLong(Long::longValue).sum());
        }
        return (onTheWire - atFirst) / seconds;
    }
}
