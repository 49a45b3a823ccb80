package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.link.HomeLink;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.HaveEncoder;
import hearthcast.protocol.wire.Fields;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A viewer that keeps a channel's index fresh, as a gateway does for a player that reloads. */
class FollowerTest {
    private static final int PERIOD_MS = 2_000;
    private static final int VIEWER = 50;

    private final Stage stage = new Stage(Stage.SHARD_A);
    private Origin origin;
    private Home viewer;
    private long published = Stage.LIVE + 99;
    private long held = Stage.LIVE - 1;

    @BeforeEach
    void begin() {
        Track index = new Track(16, 3_200, PERIOD_MS, 0, Track.NONE, 3_200);
        stage.catalog = Catalog.of(List.of(stage.catalog.title(0), new Title(1, "match", List.of(index), true, 0, 0)));
        stage.transport.script = ScriptedTransport.Scripted::complete;
        stage.shard(Stage.SHARD_A);
        origin = stage.origin(20_000_000);
        stage.ledger();
        viewer = stage.viewer(VIEWER);
    }

    @Test
    void relaysBringEveryIndexAndAShardIsAskedOnlyForNewGrants() {
        settle();
        long before = asks();
        for (int period = 0; period < 100; period++) {
            Ending ending = publishAndReload();
            assertThat(ending.played).isEqualTo(published);
            assertThat(ending.centralBytes).isZero();
        }
        assertThat(asks() - before).isLessThanOrEqualTo(5);
    }

    @Test
    void withoutBoxesEveryIndexComesFromTheOrigin() {
        stage.runMs(3_000);
        for (int period = 0; period < 10; period++) {
            assertThat(publishAndReload().played).isEqualTo(published);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theIndexMovesOnWhileNoSchedulerHearsTheOrigin(boolean wasFollowing) {
        stage.runMs(3_000);
        if (wasFollowing) {
            publishAndReload();
        }
        stage.lost = datagram -> datagram.from() == Stage.ORIGIN && datagram.to() == Stage.SHARD_A;
        publishAndReload();

        for (int period = 0; period < 100; period++) {
            assertThat(publishAndReload().played).isEqualTo(published);
        }
    }

    @Test
    void aChannelThatStandsStillSendsNoViewerToAnOriginThatSchedulersHear() {
        settle();
        for (int period = 0; period < 20; period++) {
            assertThat(reload(PERIOD_MS).ends).containsExactly("NOT_PUBLISHED");
        }

        assertThat(stage.sent(AskDecoder.TEMPLATE_ID))
                .noneMatch(ask -> ask.from() == Stage.address(VIEWER) && ask.to() == Stage.ORIGIN);
    }

    @Test
    void relaysThatKeepTheNewsToThemselvesCostOneReload() {
        settle();
        stage.lost = datagram -> isNews(datagram);
        publishAndReload();
        for (int period = 0; period < 10; period++) {
            assertThat(publishAndReload().played).isEqualTo(published);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, Integer.MAX_VALUE - 120})
    void relaysThatClaimWhatDoesNotExistHoldNobodyUpAndSendNobodyToAnOrigin(int ahead) {
        settle();
        for (int period = 0; period < 10; period++) {
            int old = stage.sent.size();
            origin.onPublished(++published);
            stage.runMs(500);
            for (Stage.Datagram have : List.copyOf(stage.sent.subList(old, stage.sent.size()))) {
                if (isNews(have)) {
                    stage.deliver(shifted(have, ahead));
                }
            }
            stage.transport.transfers.clear();
            assertThat(reload(1_500).played).isEqualTo(published);
            assertThat(stage.transport.transfers)
                    .noneMatch(bid -> bid.ticket.isCentral()
                            && bid.ticket.holder() == Stage.id(VIEWER)
                            && bid.ticket.segment() > published);
        }
    }

    @Test
    void aChannelThatStandsStillIsAskedAboutEverLessAndGoesOnAtOnce() {
        settle();
        long before = asks();
        for (int second = 0; second < 60; second++) {
            assertThat(reload(1_000).ends).containsExactly("NOT_PUBLISHED");
        }
        assertThat(asks() - before).isBetween(5L, 20L);
        assertThat(publishAndReload().played).isEqualTo(published);
    }

    @Test
    void theIndexStaysFreshWithoutAScheduler() {
        settle();
        stage.lost = datagram -> datagram.from() == Stage.address(VIEWER) && datagram.to() == Stage.SHARD_A;
        for (int period = 0; period < 20; period++) {
            assertThat(publishAndReload().played).isEqualTo(published);
        }
    }

    @Test
    void aRequestFromTheStartGetsTheNewestAndNotTheLastThatWasHeardOf() {
        List<Track> tracks = stage.catalog.title(1).tracks();
        List<Title> channels = IntStream.range(1, 4)
                .mapToObj(id -> new Title(id, "tv" + id, tracks, true, 0, 0))
                .toList();
        stage.catalog = Catalog.of(channels);
        stage.runMs(3_000);
        for (int newest = 0; newest < 40; newest++) {
            for (Title channel : channels) {
                origin.onPublished(SegmentKey.of(channel.id(), 0, newest));
                Ending ending = new Ending();
                viewer.requestNewest(SegmentKey.of(channel.id(), 0, 0), 2_000_000, ending);
                stage.runMs(PERIOD_MS / channels.size());
                assertThat(SegmentKey.sequence(ending.played)).isBetween(Math.max(0, newest - 1), newest);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 70})
    void anIndexThatWasHalfFetchedBeforeAnOutageMakesWayForTheNewest(int periods) {
        stage.transport.originLacks = segment -> segment <= published - 64;
        stage.runMs(3_000);
        publishAndReload();
        stage.transport.script = transfer -> {
            transfer.receive(1_600);
            stage.lost = datagram -> datagram.from() == Stage.address(VIEWER);
            stage.transport.silentOrigins.add(Stage.ORIGIN);
        };
        for (int period = 0; period < periods; period++) {
            assertThat(publishAndReload().played).isEqualTo(-1);
        }

        stage.transport.script = ScriptedTransport.Scripted::complete;
        stage.lost = _ -> false;
        stage.transport.silentOrigins.clear();
        long lastMissed = published;
        List<Long> played =
                IntStream.range(0, 3).mapToObj(_ -> publishAndReload().played).toList();
        assertThat(played).allMatch(index -> index == -1 || index >= lastMissed).endsWith(published);
    }

    @Test
    void aRequestThatRunsOutOfTimeIsNotToldThatAKnownSegmentIsUnpublished() {
        stage.runMs(3_000);
        publishAndReload();
        for (int timeUs = 1_000; timeUs < 20_000; timeUs += 250) {
            for (int period = 0; period < 2; period++) {
                origin.onPublished(++published);
                stage.runMs(PERIOD_MS);
            }
            Ending ending = new Ending();
            viewer.requestNewest(Stage.LIVE, timeUs, ending);
            stage.runMs(100);
            assertThat(ending.ends).as("in %d us", timeUs).hasSize(1).doesNotContain("NOT_PUBLISHED");
        }
    }

    private void settle() {
        stage.lend(6, 2);
        for (int period = 0; period < 3; period++) {
            publishAndReload();
        }
    }

    private Ending publishAndReload() {
        origin.onPublished(++published);
        stage.runMs(PERIOD_MS / 2);
        return reload(PERIOD_MS / 2);
    }

    private Ending reload(int thenMs) {
        Ending ending = new Ending();
        viewer.requestNewest(held + 1, 2_000_000, ending);
        stage.runMs(thenMs);
        held = Math.max(held, ending.played);
        return ending;
    }

    private long asks() {
        return viewer.counters().get(HomeCounter.ASKS);
    }

    private static boolean isNews(Stage.Datagram datagram) {
        return datagram.to() == Stage.address(VIEWER) && datagram.type() == HaveDecoder.TEMPLATE_ID;
    }

    /** The same word from the same box, properly sealed, for segments so much later. */
    private Stage.Datagram shifted(Stage.Datagram datagram, int by) {
        HaveDecoder have = datagram.read(new HaveDecoder());
        HomeLink box = stage.link((int) HomeId.serial(have.box()));
        Grant grant = stage.sent(GreetDecoder.TEMPLATE_ID).stream()
                .filter(greeting -> greeting.to() == datagram.from())
                .map(greeting -> greeting.read(new GreetDecoder()))
                .map(greet -> Fields.grant(have.box(), greet.holder(), greet.permit()))
                .filter(one -> one.is(have.term(), have.grant()))
                .findFirst()
                .orElseThrow();
        HaveEncoder lie = box.begin(new HaveEncoder())
                .box(have.box())
                .term(have.term())
                .grant(have.grant())
                .token(have.token())
                .serial(have.serial() + 1_000)
                .stampUs(have.stampUs())
                .leases(have.leases())
                .stripe(have.stripe())
                .viewers(have.viewers())
                .first(have.first() + by);
        lie.rungsCount(1).next().segments(have.rungs().next().segments());
        box.sendToPeer(datagram.to(), grant.holder(), box.mac().grantKey(grant), lie, 0);
        return stage.sent.getLast();
    }
}
