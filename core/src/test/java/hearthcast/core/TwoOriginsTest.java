package hearthcast.core;

import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Homes turn to the origin that can serve them. The second sends no segments unless it is a mirror. */
class TwoOriginsTest {
    private static final long SECOND_ORIGIN = ORIGIN + 10;

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final List<Home> homes =
            IntStream.range(50, 62).mapToObj(stage::viewer).toList();

    TwoOriginsTest() {
        stage.catalog = Stage.film(16);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
    }

    @Test
    void aHomeReturnsToAnOriginThatStalledBeforeItBelievesOneThatRefills() {
        origins(100_000_000);
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);
        homes.forEach(Ending::request);
        stage.runMs(4_000);
        startSecond(100_000_000).lend(false);

        stage.transport.silentOrigins.add(ORIGIN);
        homes.forEach(home -> home.request(Stage.SEGMENT + 1, 6_000_000, false, true, new Ending()));
        stage.runMs(5_000);
        stage.transport.silentOrigins.clear();
        List<Ending> endings = homes.stream()
                .map(home -> Ending.request(home, Stage.SEGMENT + 2))
                .toList();
        stage.runMs(4_000);
        assertThat(endings).flatMap(ending -> ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void aChunkThatBothHaveSentCountsOnceAsCentral() {
        origins(100_000_000);
        stage.transport.mirrors.add(SECOND_ORIGIN);
        List<Scripted> transfers = stage.transport.transfers;
        stage.transport.script = transfer -> {
            if (transfer.address == transfers.getFirst().address) {
                transfer.flow(Stage.SEGMENT_BYTES / 20);
            }
        };
        Ending ending = Ending.request(homes.getFirst());
        stage.runUntil(() -> transfers.stream().filter(Scripted::isOpen).count() > 1, 3_500);
        Scripted slow = transfers.getFirst();
        Scripted rival = transfers.getLast();
        assertThat(rival.first).isLessThan(slow.end);

        rival.chunks = rival.end - rival.first - 1;
        stage.transport.script = Scripted::flow;
        slow.complete();
        stage.runMs(2_000);

        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(ending.centralBytes).isEqualTo(Stage.SEGMENT_BYTES);
    }

    @Test
    void anOriginThatStandsBackCostsNoRequest() {
        origins(100_000_000);
        stage.transport.mirrors.add(SECOND_ORIGIN);
        List<Ending> endings = new ArrayList<>();
        for (int sequence = 0; sequence < 16; sequence++) {
            if (sequence == 10) {
                stage.transport.emptyOrigins.add(SECOND_ORIGIN);
                startSecond(100_000_000).lend(false);
            }
            for (Home home : homes) {
                endings.add(Ending.request(home, Stage.SEGMENT + sequence));
            }
            stage.runMs(1_000);
        }
        stage.runMs(3_000);
        assertThat(endings).allMatch(ending -> ending.ends.equals(List.of("PLAYED")));
    }

    @Test
    void norDoesItWhileNoShardAnswers() {
        origins(100_000_000);
        stage.transport.mirrors.add(SECOND_ORIGIN);
        homes.forEach(Ending::request);
        stage.runMs(4_000);

        stage.stop(SHARD_A);
        stage.stop(SHARD_B);
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);
        Ending ending = new Ending();
        homes.forEach(home -> home.request(Stage.SEGMENT + 1, 4_000_000, false, false, ending));
        stage.runMs(4_000);

        assertThat(ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void anOriginThatDiesWhileNoShardAnswersCostsNoRequest() {
        origins(100_000_000);
        stage.transport.mirrors.add(SECOND_ORIGIN);
        homes.forEach(Ending::request);
        stage.runMs(4_000);

        stage.stop(SHARD_A);
        stage.stop(SHARD_B);
        stage.transport.deadOrigins.add(SECOND_ORIGIN);
        Ending ending = new Ending();
        homes.forEach(home -> home.request(Stage.SEGMENT + 1, 4_000_000, false, false, ending));
        stage.runMs(4_000);

        assertThat(ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void theOnlyOriginThatHasATitleIsWaitedForThroughEachOfItsStalls() {
        origins(100_000_000);
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);
        Ending ending = new Ending();
        for (int sequence = 0; sequence < 4; sequence++) {
            long segment = Stage.SEGMENT + sequence;
            stage.transport.silentOrigins.add(ORIGIN);
            homes.forEach(home -> home.request(segment, 6_000_000, false, false, ending));
            stage.runMs(2_500);
            stage.transport.silentOrigins.clear();
            stage.runMs(3_500);
        }

        assertThat(ending.ends).hasSize(4 * homes.size()).containsOnly("PLAYED");
    }

    @Test
    void originsThatAllStartTogetherAreNotBelievedToLackATitle() {
        Origin first = stage.origin(100_000_000, List.of(SECOND_ORIGIN, ORIGIN));
        Origin second = startSecond(100_000_000);
        stage.transport.mirrors.add(SECOND_ORIGIN);
        stage.runMs(2_000);
        homes.forEach(Ending::request);
        stage.runMs(4_000);

        stage.lost = datagram -> datagram.to() == ORIGIN || datagram.to() == SECOND_ORIGIN;
        stage.runMs(2_000);
        stage.lost = _ -> false;
        List.of(first, second).forEach(origin -> origin.lend(false));
        Ending ending = new Ending();
        homes.forEach(home -> home.request(Stage.SEGMENT + 1, 8_000_000, false, false, ending));
        stage.runMs(4_000);
        List.of(first, second).forEach(origin -> origin.lend(true));
        stage.runMs(4_000);

        assertThat(ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void anOriginThatStandsBackAgainAfterTheOthersStallCostsNoRequest() {
        origins(100_000_000);
        Origin second = startSecond(100_000_000);
        second.lend(false);
        stage.runMs(2_000);

        stage.lost = datagram -> datagram.to() == ORIGIN;
        stage.transport.silentOrigins.add(ORIGIN);
        stage.transport.mirrors.add(SECOND_ORIGIN);
        second.lend(true);
        homes.forEach(home -> home.request(Stage.SEGMENT, 20_000_000, false, false, new Ending()));
        stage.runMs(5_000);

        stage.lost = _ -> false;
        stage.transport.silentOrigins.clear();
        stage.transport.emptyOrigins.add(SECOND_ORIGIN);
        second.lend(false);
        Ending ending = new Ending();
        homes.forEach(home -> home.request(Stage.SEGMENT + 8, 20_000_000, false, false, ending));
        stage.runMs(20_000);
        assertThat(ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void whatOneOriginLacksWhileTheOtherIsDeadIsRefusedWithinTwoSeconds() {
        origins(100_000_000);
        stage.stop(SECOND_ORIGIN);
        stage.transport.deadOrigins.add(SECOND_ORIGIN);
        stage.transport.originLacks = _ -> true;
        homes.forEach(Ending::request);
        stage.runMs(4_000);

        Ending ending = new Ending();
        homes.forEach(home -> home.request(Stage.SEGMENT + 8, 20_000_000, false, false, ending));
        stage.runMs(2_000);
        assertThat(ending.ends).hasSize(homes.size()).containsOnly("UNAVAILABLE");
    }

    @Test
    void aStallIsWaitedOutThoughTheOtherOriginHasLongBeenDead() {
        origins(100_000_000);
        stage.stop(SECOND_ORIGIN);
        stage.transport.deadOrigins.add(SECOND_ORIGIN);
        stage.runMs(12_000);

        stage.lost = datagram -> datagram.to() == ORIGIN;
        stage.transport.silentOrigins.add(ORIGIN);
        stage.runMs(2_000);
        Ending ending = new Ending();
        homes.forEach(home -> home.request(Stage.SEGMENT, 20_000_000, false, false, ending));
        stage.runMs(3_000);
        stage.lost = _ -> false;
        stage.transport.silentOrigins.clear();
        stage.runMs(17_000);
        assertThat(ending.ends).hasSize(homes.size()).containsOnly("PLAYED");
    }

    @Test
    void homesLeaveAFullOriginForOneWithRoom() {
        origins(1_000_000);
        homes.forEach(Ending::request);
        stage.runMs(3_000);

        IntStream.range(70, 82).mapToObj(stage::viewer).forEach(Ending::request);
        stage.runMs(100);
        assertThat(stage.transport.transfers)
                .filteredOn(transfer -> transfer.ticket.holder() >= Stage.id(70))
                .isNotEmpty()
                .allMatch(transfer -> transfer.address == SECOND_ORIGIN);
    }

    @Test
    void homesLeaveAnOriginThatTricklesAndSaySo() {
        stage.transport.script = transfer -> transfer.flow(transfer.address == SECOND_ORIGIN ? 150_000 : 5_000_000);
        playLadder(0, 3);

        assertThat(playLadder(3, 20)).allMatch(ending -> ending.played >= 0 && SegmentKey.track(ending.played) == 0);
        assertThat(stage.outpacedOrigins).containsOnly(SECOND_ORIGIN);
    }

    @Test
    void theRequestThatFindsAnOriginTricklingIsFinishedByTheOther() {
        stage.transport.script = transfer -> transfer.flow(transfer.address == SECOND_ORIGIN ? 30_000 : 5_000_000);

        assertThat(playLadder(0, 2)).allMatch(ending -> ending.ends.equals(List.of("PLAYED")));
        assertThat(stage.outpacedOrigins).as("once may be a hiccup").isEmpty();
    }

    @Test
    void anOriginThatStallsAfterItsFirstBytesIsReportedToo() {
        stage.transport.script = transfer -> {
            if (transfer.address == SECOND_ORIGIN) {
                stage.after(50_000, () -> transfer.receive(1_000));
            } else {
                transfer.flow(5_000_000);
            }
        };

        assertThat(playLadder(0, 32)).allMatch(ending -> ending.ends.equals(List.of("PLAYED")));
        assertThat(stage.outpacedOrigins).containsOnly(SECOND_ORIGIN);
    }

    @Test
    void spellsOfAThinLineBlameNobodyAndDoNotExcuseAnOriginThatTricklesLater() {
        for (int spell = 0; spell < 3; spell++) {
            stage.transport.script = transfer -> transfer.flow(150_000);
            playLadder(8 * spell, 8 * spell + 3);
            stage.transport.script = transfer -> transfer.flow(5_000_000);
            playLadder(8 * spell + 3, 8 * spell + 8);
        }
        assertThat(stage.outpacedOrigins).isEmpty();

        stage.transport.script = transfer -> transfer.flow(transfer.address == SECOND_ORIGIN ? 100_000 : 5_000_000);
        playLadder(24, 26);
        assertThat(playLadder(26, 28)).allMatch(ending -> ending.played >= 0 && SegmentKey.track(ending.played) == 0);
    }

    @Test
    void aHomeWhoseOwnLineIsThinTriesTheOtherOnceAndBlamesNeither() {
        stage.transport.script = transfer -> transfer.flow(150_000);

        assertThat(playLadder(0, 30)).allMatch(ending -> ending.ends.equals(List.of("PLAYED")));
        assertThat(stage.outpacedOrigins).isEmpty();
        assertThat(stage.transport.transfers.stream()
                        .collect(Collectors.groupingBy(
                                transfer -> transfer.ticket.holder(),
                                Collectors.mapping(transfer -> transfer.address, Collectors.toList())))
                        .values())
                .allMatch(used -> IntStream.range(1, used.size())
                                .filter(at -> !used.get(at).equals(used.get(at - 1)))
                                .count()
                        <= 2);
    }

    @Test
    void andGoesBackToOneThatTricklesOnceTheOtherIsGone() {
        stage.transport.script = transfer -> transfer.flow(transfer.address == SECOND_ORIGIN ? 150_000 : 5_000_000);
        playLadder(0, 8);
        stage.transport.deadOrigins.add(ORIGIN);

        assertThat(playLadder(8, 14)).allMatch(ending -> ending.ends.equals(List.of("PLAYED")));
    }

    private List<Ending> playLadder(int from, int to) {
        if (from == 0) {
            stage.catalog = Stage.ladder(32);
            stage.transport.mirrors.add(SECOND_ORIGIN);
            origins(1_000_000_000);
        }
        List<Ending> endings = new ArrayList<>();
        for (int sequence = from; sequence < to; sequence++) {
            for (Home home : homes) {
                endings.add(Ending.request(home, Stage.SEGMENT + sequence));
            }
            stage.runMs(4_000);
        }
        return endings;
    }

    private void origins(long capBytesPerS) {
        stage.origin(capBytesPerS, List.of(SECOND_ORIGIN, ORIGIN));
        startSecond(capBytesPerS);
        stage.runMs(2_000);
    }

    private Origin startSecond(long capBytesPerS) {
        return stage.startOrigin(SECOND_ORIGIN, capBytesPerS);
    }
}
