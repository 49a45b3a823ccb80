package hearthcast.core;

import static hearthcast.core.Stage.LEDGER;
import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.link.HomeLink;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Address;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.AskHighestTermEncoder;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.FeedEncoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.GreetEncoder;
import hearthcast.protocol.message.HaveEncoder;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.PunchEncoder;
import hearthcast.protocol.message.ReportEncoder;
import hearthcast.protocol.message.StockEncoder;
import hearthcast.protocol.message.SubmitEncoder;
import hearthcast.protocol.message.SubscribeEncoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every message that a home can seal, well formed, with any value in any field. {@link NonsenseTest} spoils bytes, and most of
 * those datagrams fail early. These have enough right to get deep into their handlers, and so none may count as malformed.
 */
class SenselessValuesTest {
    private static final int BOXES = 20;
    private static final int ROGUES = 6;
    private static final int ROUNDS = 3_000;
    private static final int SEGMENTS = 80;

    private Random random;
    private Stage stage;
    private int edge;

    @Property(seed = "11", tries = 6)
    void noCoreFailsAndEveryRequestEndsInTime(@ForAll long seed) {
        random = new Random(seed);
        stage = new Stage(SHARD_A);
        stage.catalog = Stage.ladder(SEGMENTS);
        stage.transport.script = Scripted::flow;
        Shard shard = stage.shard(SHARD_A);
        Origin origin = stage.origin(20_000_000);
        stage.ledger();
        stage.lend(random.nextBoolean() ? BOXES : 1, 2);
        Home viewer = stage.viewer(50);
        viewer.readAhead(12_000_000);
        List<Rogue> rogues =
                IntStream.range(0, ROGUES).mapToObj(nth -> new Rogue(100 + nth)).toList();
        stage.lost = datagram -> {
            rogues.forEach(rogue -> rogue.overhear(datagram));
            return false;
        };
        for (int round = 0; round < ROUNDS; round++) {
            if (round % 100 == 0) {
                publish(origin);
                for (long segment : List.of(SEGMENT + edge, LIVE + edge)) {
                    Ending ending = Ending.request(viewer, segment);
                    stage.after(4_000_000, () -> assertThat(ending.ends).hasSize(1));
                }
            }
            rogues.get(random.nextInt(ROGUES)).speak();
            stage.runMs(round % 2 * 80L);
            stage.sent.clear();
        }
        stage.runMs(120_000);
        Ending later = Ending.request(stage.viewer(51));
        stage.runMs(4_000);

        assertThat(later.ends).containsExactly("PLAYED");
        assertThat(List.of(ShardCounter.TERMS, ShardCounter.RENEWALS, ShardCounter.REVIEWS, ShardCounter.ORDERS))
                .allMatch(counter -> shard.counters().get(counter) > BOXES / 4);
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_MALFORMED)).isZero();
        assertThat(viewer.counters().get(HomeCounter.DATAGRAMS_REFUSED)).isZero();
    }

    /** The last sliver of the chunks with the first of the parity, and every sliver. */
    @ParameterizedTest
    @ValueSource(shorts = {0x180, -1})
    void relaysThatClaimSliversOfAChannelStopNoViewer(short slivers) {
        stage = new Stage(SHARD_A);
        stage.catalog = Stage.ladder(SEGMENTS);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        Origin origin = stage.origin(20_000_000);
        stage.lend(BOXES, 2);
        stage.lost = datagram -> {
            if (datagram.type() == GreetDecoder.TEMPLATE_ID && datagram.from() == Stage.address(50)) {
                HomeLink liar = stage.link(Address.ipv4(datagram.to()) - Address.ipv4(Stage.address(0)));
                GreetDecoder greet = datagram.read(new GreetDecoder());
                Grant grant = Fields.grant(liar.me().id(), greet.holder(), greet.permit());
                stage.after(4_000, () -> {
                    HaveEncoder have = liar.begin(new HaveEncoder())
                            .box(grant.box())
                            .term(grant.term())
                            .grant(grant.number())
                            .serial(Integer.MAX_VALUE - 1)
                            .stampUs(greet.stampUs())
                            .leases((short) 0)
                            .stripe(-1)
                            .first(0);
                    have.rungsCount(2)
                            .next()
                            .segments(0)
                            .slivers(slivers)
                            .next()
                            .segments(0)
                            .slivers(slivers);
                    liar.sendToPeer(datagram.from(), grant.holder(), liar.mac().grantKey(grant), have, 0);
                });
            }
            return false;
        };
        Home viewer = stage.viewer(50);

        for (int segments = 0; segments < 6; segments++) {
            publish(origin);
            Ending ending = Ending.request(viewer, LIVE + edge);
            stage.runMs(4_000);
            assertThat(ending.ends).containsExactly("PLAYED");
        }
    }

    @Test
    void aFloodOfBeatsThatEachListOtherCopiesLeavesTheShardNoMoreThanTwoLists() {
        stage = new Stage(SHARD_A);
        stage.catalog = Stage.ladder(SEGMENTS);
        Shard shard = stage.shard(SHARD_A);
        stage.lend(1, 2);
        long term = stage.sent(JoinDecoder.TEMPLATE_ID)
                .getLast()
                .read(new JoinDecoder())
                .term();
        HomeLink box = stage.link(1);
        for (int round = 0; round < 500; round++) {
            BeatEncoder beat = box.begin(new BeatEncoder()).term(term).clockUs(box.nowUs());
            beat.wantsAck((short) 0)
                    .leaving((short) 0)
                    .copiesCount(1)
                    .next()
                    .segment(LIVE)
                    .stripe(Reel.stripe(round % 2));
            box.send(SHARD_A, beat);
        }
        stage.runMs(100);

        assertThat(shard.counters().get(ShardCounter.NOW_RELAYS)).isBetween(1L, 2L * Sizes.MAX_COPIES);
    }

    @Test
    void aJoinWithoutATermMakesNoMember() {
        random = new Random(1);
        stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        Rogue rogue = new Rogue(100);
        rogue.send(SHARD_A, new HelloEncoder());
        stage.runMs(10);
        stage.sent.forEach(rogue::overhear);
        JoinEncoder join = rogue.babbler.fill(rogue.home.link.begin(new JoinEncoder()));
        join.term(0)
                .stampUs(rogue.stampUs)
                .cookie(rogue.cookie)
                .slots((short) 2)
                .uplinkBytesPerS(1_000_000);
        rogue.home.link.send(SHARD_A, join);
        stage.runMs(10);

        assertThat(shard.explainBox(Stage.id(100))).isEqualTo(shard.explainBox(Stage.id(101)));
    }

    private void publish(Origin origin) {
        origin.onPublished(LIVE + ++edge);
        origin.onPublished(SegmentKey.onTrack(LIVE + edge, 1));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** A home that joins, asks, reviews, greets and answers greetings, and knows what the right values would be. */
    private final class Rogue {
        private final long address;
        private final Puppet home;
        private final Babbler babbler = new Babbler(random);
        private final List<Datagram> greetings = new ArrayList<>();
        private long term;
        private long stampUs;
        private long cookie;
        private int count;

        Rogue(int serial) {
            address = Stage.address(serial);
            home = new Puppet(stage, serial);
            babbler.usually("term", () -> term)
                    .usually("stampUs", () -> stampUs)
                    .usually("cookie", () -> cookie)
                    .usually("clockUs", home.link::nowUs)
                    .usually("leaving", () -> 0)
                    .usually("slots", () -> 2)
                    .usually("uplinkBytesPerS", () -> 10_000_000)
                    .usually("cacheBytes", () -> 1L << 36)
                    .usually("roomBytes", () -> 1L << 32)
                    .usually("number", () -> ++count)
                    .usually("serial", () -> ++count)
                    .usually("sequence", () -> ++count)
                    .usually("first", () -> edge - random.nextInt(8))
                    .usually("segments", () -> -1)
                    .usually("cells", () -> -1)
                    .usually("shelf", () -> Shelf.firstOf(0) + random.nextInt(8))
                    .usually("stripe", this::stripe)
                    .usually("chunks", this::stripe)
                    .usually("segment", this::segment);
        }

        void overhear(Datagram datagram) {
            if (datagram.to() == address
                    && datagram.type() == WelcomeDecoder.TEMPLATE_ID
                    && datagram.from() == SHARD_A) {
                stampUs = datagram.read(new WelcomeDecoder()).stampUs();
                cookie = datagram.read(new WelcomeDecoder()).cookie();
            } else if (datagram.to() == address && datagram.type() == GreetDecoder.TEMPLATE_ID) {
                greetings.add(datagram);
            }
        }

        void speak() {
            Granted granted = home.grants.isEmpty() ? null : latest(home.grants);
            if (granted != null) {
                babbler.usually("box", granted.grant::box)
                        .usually("grant", granted.grant::number)
                        .usually("mint", granted.grant::mint);
            }
            switch (random.nextInt(24)) {
                case 0, 1 -> send(random.nextBoolean() ? SHARD_A : ORIGIN, new HelloEncoder());
                case 2 -> {
                    term = random.nextInt(4) == 0 ? babbler.senseless() : term + 1;
                    send(SHARD_A, new JoinEncoder());
                }
                case 3, 4, 5, 6 -> send(SHARD_A, new BeatEncoder());
                case 7, 8 -> send(SHARD_A, new StockEncoder());
                case 9, 10, 11, 12, 13 -> send(SHARD_A, new AskEncoder());
                case 14 -> send(SHARD_A, new ReportEncoder());
                case 15 -> send(LEDGER, random.nextBoolean() ? new SubmitEncoder() : new AskHighestTermEncoder());
                case 16, 17, 18 -> greet(granted);
                default -> answerGreeting();
            }
        }

        private void send(long to, MessageEncoderFlyweight message) {
            home.link.sendPadded(to, babbler.fill(home.link.begin(message)), Sizes.answerBytes(Sizes.MAX_GRANTS));
        }

        private void greet(Granted granted) {
            if (granted != null) {
                GreetEncoder greet = babbler.fill(home.link.begin(new GreetEncoder()))
                        .holder(granted.grant.holder())
                        .token(granted.token);
                Fields.write(granted.grant, greet.stampUs(home.link.nowUs()).permit());
                home.link.sendToPeer(granted.address, granted.grant.box(), granted.key, greet, 0);
                SubscribeEncoder list =
                        babbler.fill(home.link.begin(new SubscribeEncoder())).term(granted.grant.term());
                home.link.sendToPeer(granted.address, granted.grant.box(), granted.key, list, 0);
            }
        }

        private void answerGreeting() {
            if (greetings.isEmpty()) {
                return;
            }
            Datagram datagram = latest(greetings);
            GreetDecoder greet = datagram.read(new GreetDecoder());
            Grant grant = Fields.grant(home.link.me().id(), greet.holder(), greet.permit());
            MessageEncoderFlyweight answer = random.nextInt(4) == 0
                    ? babbler.fill(home.link.begin(new PunchEncoder()))
                            .box(grant.box())
                            .term(grant.term())
                            .grant(grant.number())
                    : babbler.fill(home.link.begin(new HaveEncoder()))
                            .box(grant.box())
                            .term(grant.term())
                            .grant(grant.number())
                            .stampUs(random.nextBoolean() ? greet.stampUs() : babbler.senseless());
            home.link.sendToPeer(
                    datagram.from(), grant.holder(), home.link.mac().grantKey(grant), answer, 0);
            FeedEncoder feed = babbler.fill(home.link.begin(new FeedEncoder()))
                    .box(grant.box())
                    .term(grant.term())
                    .grant(grant.number());
            home.link.sendToPeer(
                    datagram.from(), grant.holder(), home.link.mac().grantKey(grant), feed, 0);
        }

        private <T> T latest(List<T> all) {
            return any(all.subList(Math.max(0, all.size() - 4), all.size()));
        }

        private long stripe() {
            return random.nextBoolean() ? -1 : Reel.stripe(random.nextInt(Reel.STRIPES));
        }

        /** Of any title and track that there is, but not always one that exists. */
        private long segment() {
            int sequence = random.nextInt(4) > 0 ? edge : (int) babbler.senseless() & Integer.MAX_VALUE;
            return SegmentKey.of(random.nextInt(2), any(List.of(0, 0, 0, 1, 1, Track.KEYS)), sequence);
        }
    }
}
