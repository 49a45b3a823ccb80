package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Topology;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that still answers homes, but has lost touch with the others, has no final word. */
class CutOffServersTest {
    private static final long SECOND_ORIGIN = ORIGIN + 10;
    private static final long THIRD_ORIGIN = ORIGIN + 20;

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final List<Home> homes =
            IntStream.range(50, 62).mapToObj(stage::viewer).toList();

    CutOffServersTest() {
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
    }

    @Test
    void everyHomeLearnsTheEdgeWhileOneSchedulerCannotHearTheOrigin() {
        stage.lost = datagram -> datagram.from() == ORIGIN && datagram.to() == SHARD_A;
        Origin origin = stage.origin(20_000_000);
        stage.runMs(1_000);
        origin.onPublished(LIVE + 7);
        stage.runMs(100);

        assertThat(probe()).allMatch(ending -> ending.ends.equals(List.of("NOT_PUBLISHED")));
        assertThat(homes).allMatch(home -> home.liveEdge(SegmentKey.rendition(LIVE)) == 7);
    }

    @ParameterizedTest
    @CsvSource({"1000000, NOT_PUBLISHED, 7", "0, NO_SCHEDULER, -1"})
    void withItsRegionsSchedulersGoneAHomeLearnsTheEdgeFromAnotherRegionIfItMayUseOne(
            long inboundBytesPerS, String end, int edge) {
        long west = SHARD_B + 100;
        stage.topology = new Topology(
                List.of(
                        new Region("east", List.of(SHARD_A, SHARD_B), inboundBytesPerS),
                        new Region("west", List.of(west), Region.UNLIMITED)),
                List.of(),
                stage.topology.ledgerGroups(),
                true);
        stage.start(west, env -> new Shard(env, 1, 0, stage, () -> Stage.KEYS, Tuning.DEFAULT));
        stage.stop(SHARD_A);
        stage.stop(SHARD_B);
        Origin origin = stage.origin(20_000_000);
        stage.runMs(1_000);
        origin.onPublished(LIVE + 7);

        List<Ending> endings = probe();
        stage.runMs(600);
        assertThat(homes).allMatch(home -> home.liveEdge(SegmentKey.rendition(LIVE)) == edge);
        stage.runMs(4_000);
        assertThat(endings).allMatch(ending -> ending.ends.equals(List.of(end)));
    }

    @Test
    void serversThatStayUpThroughARestoreForgetTheEdgeOfAnIdsEarlierEdition() {
        Origin origin = stage.origin(20_000_000);
        stage.runMs(1_000);
        origin.onPublished(LIVE + 700);
        stage.runMs(100);

        stage.catalog = Catalog.of(stage.catalog.titles().stream()
                .map(title -> title.withNonce(new Nonce(1, 1)))
                .toList());
        stage.runMs(3_000);
        origin.onPublished(LIVE + 7);
        stage.runMs(100);

        probe();
        assertThat(homes)
                .extracting(home -> home.liveEdge(SegmentKey.rendition(LIVE)))
                .containsOnly(7);
    }

    @Test
    void aChannelThatHasNotBegunCostsOneAskOfEachScheduler() {
        assertThat(probe()).allMatch(ending -> ending.ends.equals(List.of("NOT_PUBLISHED")));
        assertThat(homes).allMatch(home -> home.counters().get(HomeCounter.ASKS) == 2);
    }

    @Test
    void anOriginThatGetsNoNewSegmentsCostsNoLiveRequest() {
        Origin origin = origins(SECOND_ORIGIN);
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);
        watch(origin, 1_500_000);
    }

    @Test
    void twoOriginsThatHomesCannotReachCostNoRequest() {
        watch(origins(SECOND_ORIGIN, THIRD_ORIGIN), 4_000_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {90, -90})
    void aHomeThatStartsWithAFarCalendarIsAnswered(long yearsAhead) {
        stage.origin(20_000_000);
        stage.runMs(1_000);
        stage.aheadMs.put(Stage.address(70), yearsAhead * 365 * 86_400_000);
        Ending ending = Ending.request(stage.viewer(70));
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void theOnlyOriginThatHasATitleIsWaitedForThroughAStall() {
        stage.catalog = Stage.film(16);
        origins(SECOND_ORIGIN);
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);
        homes.forEach(Ending::request);
        stage.runMs(4_000);

        stage.transport.script = _ -> {};
        List<Ending> endings = homes.stream()
                .map(home -> Ending.request(home, Stage.SEGMENT + 1))
                .toList();
        stage.runMs(2_500);
        stage.transport.script = Scripted::flow;
        stage.transport.transfers.forEach(Scripted::flow);
        stage.runMs(1_500);
        assertThat(endings).flatMap(ending -> ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void whatOneOriginLacksWhileTheOtherStaysSilentIsUnavailableInTheEnd() {
        stage.catalog = Stage.film(16);
        origins(SECOND_ORIGIN);
        stage.transport.originLacks = _ -> true;
        List<Ending> endings = homes.stream().map(Ending::request).toList();
        stage.runMs(4_000);
        assertThat(endings).flatMap(ending -> ending.ends).hasSize(homes.size()).containsOnly("UNAVAILABLE");
    }

    @Test
    void anOriginThatHasLongBeenSilentDelaysNoRefusal() {
        stage.catalog = Stage.film(16);
        origins(SECOND_ORIGIN);
        stage.transport.originLacks = _ -> true;
        homes.forEach(Ending::request);
        stage.runMs(8_000);

        List<Ending> endings = homes.stream()
                .map(home -> Ending.request(home, Stage.SEGMENT + 1))
                .toList();
        stage.runMs(2_000);
        assertThat(endings).flatMap(ending -> ending.ends).hasSize(homes.size()).containsOnly("UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aFilmThatOneOriginHasIsFoundHoweverManyLackIt(int lacking) {
        stage.catalog = Stage.film(16);
        long[] others = IntStream.rangeClosed(1, lacking)
                .mapToLong(nth -> ORIGIN + 10L * nth)
                .toArray();
        origins(others);
        stage.transport.lacksAt = (address, _) -> address != ORIGIN;

        List<Ending> endings = homes.stream().map(Ending::request).toList();
        stage.runMs(4_000);

        assertThat(endings).flatMap(ending -> ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void aLiveSegmentIsFoundAtAnOriginThatNoShardHears() {
        stage.lost = datagram -> datagram.from() == ORIGIN;
        Origin origin = origins(SECOND_ORIGIN);
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);

        watch(origin, 4_000_000);
    }

    @Test
    void anOriginAnswersTheShorterAskOfTheLastRelease() {
        stage.leaveOutFrom(AskDecoder.TEMPLATE_ID, AskDecoder.outsidersEncodingOffset());
        origins(SECOND_ORIGIN);
        Puppet home = new Puppet(stage, 60);
        home.shard = ORIGIN;

        home.ask(Stage.LIVE, ask -> ask.chunks(0).count((short) 0));
        stage.runMs(100);

        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID)).anyMatch(answer -> answer.from() == ORIGIN);
    }

    @Test
    void oneOriginsWordDoesNotMakeAShardDown() {
        stage.lost = datagram -> datagram.from() == SHARD_B && datagram.to() == ORIGIN;
        origins(SECOND_ORIGIN);
        stage.runMs(2_000);

        probe();

        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID))
                .isNotEmpty()
                .allMatch(answer -> answer.read(new AnswerDecoder()).down() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 9})
    void theSmallSideOfASplitNeitherDeniesASegmentNorTakesAnOldOneForTheNewest(int count) {
        List<Origin> keepers = keepersAfterASplit(count, Math.min(2, count - 1));
        for (int sequence = 1; sequence < 6; sequence++) {
            keepers.getLast().onPublished(LIVE + sequence);
            stage.runMs(4_000);
        }

        for (int round = 0; round < 10; round++) {
            assertThat(askAboutTheEdge(LIVE)).containsOnly("UNAVAILABLE");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void norDoesItOnceItsSchedulersHaveRestarted(int count) {
        Origin beyond = keepersAfterASplit(count, count - 1).getLast();
        beyond.onPublished(LIVE + 5);
        stage.runMs(20_000);

        restartShards();

        assertThat(askAboutTheEdge(LIVE)).containsOnly("UNAVAILABLE");
    }

    @Test
    void anOriginTellsThatTheEdgeOfSchedulersThatHaveRestartedIsCurrent() {
        Origin near = keepersAfterASplit(2, 1).getFirst();
        stage.runMs(20_000);
        near.onPublished(LIVE + 1);

        restartShards();

        assertThat(probe()).allMatch(ending -> ending.ends.equals(List.of("NOT_PUBLISHED")));
        assertThat(homes).allMatch(home -> home.liveEdge(SegmentKey.rendition(LIVE)) == 1);
    }

    private void restartShards() {
        for (long shard : List.of(SHARD_A, SHARD_B)) {
            stage.stop(shard);
            stage.shard(shard);
        }
        stage.runMs(1_000);
    }

    @Test
    void nobodyCanTellTheEdgeWhileNoOriginIsHeard() {
        keepersAfterASplit(1, 1).getLast().onPublished(LIVE + 1);
        stage.runMs(20_000);

        assertThat(askAboutTheEdge(LIVE + 1)).doesNotContain("NOT_PUBLISHED");
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "3, 1", "9, 1"})
    void mostOfItsKeepersCanTellThatAChannelStandsStill(int count, int cutOff) {
        keepersAfterASplit(count, cutOff);
        stage.runMs(20_000);

        assertThat(askAboutTheEdge(LIVE + 1)).containsOnly("NOT_PUBLISHED");
    }

    /** All have a channel's first segment, which the homes have played. Then the last few are cut off from everyone. */
    private List<Origin> keepersAfterASplit(int count, int cutOff) {
        List<Long> addresses =
                IntStream.range(0, count).mapToObj(nth -> ORIGIN + 10L * nth).toList();
        List<Origin> origins = new ArrayList<>(List.of(stage.origin(100_000_000, addresses)));
        for (long address : addresses.subList(1, count)) {
            origins.add(stage.start(
                    address,
                    env -> new Origin(env, () -> Stage.KEYS, stage, new EgressLimiter(100_000_000, env.nowUs()))));
        }
        stage.transport.mirrors.addAll(addresses);
        stage.transport.originLacks = segment -> segment != LIVE;
        stage.runMs(2_000);
        List<Origin> keepers = origins.subList(0, Math.min(3, count));
        keepers.forEach(keeper -> keeper.onPublished(LIVE));
        homes.forEach(home -> Ending.request(home, LIVE));
        stage.runMs(4_000);
        List<Long> lost = addresses.subList(keepers.size() - cutOff, keepers.size());
        stage.lost = datagram -> lost.contains(datagram.from());
        stage.transport.silentOrigins.addAll(lost);
        return keepers;
    }

    /** How every home's requests end: for the newest segment from this one, and for the channel's second. */
    private List<String> askAboutTheEdge(long from) {
        Ending ending = new Ending();
        for (Home home : homes) {
            home.requestNewest(from, 4_000_000, ending);
            home.request(LIVE + 1, 4_000_000, false, false, ending);
        }
        stage.runMs(4_000);
        assertThat(ending.ends).hasSize(2 * homes.size());
        return ending.ends;
    }

    private List<Ending> probe() {
        List<Ending> endings = homes.stream()
                .map(home -> Ending.request(home, SegmentKey.whole(LIVE)))
                .toList();
        stage.runMs(100);
        return endings;
    }

    /** The others tell shards that they can send, and serve nobody. */
    private Origin origins(long... others) {
        Origin sound = stage.origin(
                100_000_000,
                IntStream.rangeClosed(0, others.length)
                        .mapToObj(at -> at == others.length ? ORIGIN : others[at])
                        .toList());
        for (long other : others) {
            stage.start(
                    other,
                    env -> new Origin(env, () -> Stage.KEYS, stage, new EgressLimiter(100_000_000, env.nowUs())));
        }
        stage.runMs(2_000);
        return sound;
    }

    private void watch(Origin origin, int timeUs) {
        for (int sequence = 0; sequence < 60; sequence++) {
            origin.onPublished(LIVE + sequence);
            for (Home home : homes) {
                home.request(LIVE + sequence, timeUs, false, false, new Ending());
            }
            stage.runMs(4_000);
        }
        assertThat(homes)
                .extracting(home -> home.counters().get(HomeCounter.PLAYED))
                .containsOnly(60L);
    }
}
