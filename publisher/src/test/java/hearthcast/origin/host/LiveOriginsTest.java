package hearthcast.origin.host;

import static hearthcast.origin.host.TwoOrigins.SEGMENT_BYTES;
import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hearthcast.client.directory.BusyTitles;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.publisher.upload.Superseded;
import hearthcast.publisher.upload.TermUnknown;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What two origins do for a live edition while they restart and lose their disks. */
class LiveOriginsTest {
    private static final String CLEAN_STOP = "segments/terms/clean-stop.json";

    @TempDir
    static Path folder;

    private static TwoOrigins cluster;
    private OriginClient publisher;

    @BeforeAll
    static void start() throws Exception {
        cluster = new TwoOrigins(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void connect() throws IOException {
        cluster.startBoth();
        publisher = OriginClient.open(cluster.dir);
    }

    @AfterEach
    void purge() throws IOException {
        publisher.close();
        cluster.control.purge("tv");
    }

    @Test
    void anOriginThatLostTheTermTakesNothingFromTheOvertakenPublisher() throws Exception {
        int tv = list();
        eventually("it is claimed", () -> {
            publisher.putUnlisted(List.of(cluster.sign(SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 0))));
            return publisher.fence().claim(tv) != null;
        });
        long key = SegmentKey.of(tv, TrackLayout.FIRST_MEDIA_TRACK, 0);
        List<Segment> late = List.of(cluster.sign(key));
        cluster.stopAndWipe(0);
        cluster.stop(1);
        cluster.start(0);
        publisher = cluster.reopen(publisher, tv);

        assertThatThrownBy(() -> publisher.putInTerm(late, 0)).isInstanceOf(TermUnknown.class);
        cluster.start(1);
        publisher = cluster.reopen(publisher, tv);
        assertThatThrownBy(() -> publisher.putInTerm(late, 0)).isInstanceOf(Superseded.class);
        assertThat(cluster.file(0, key)).doesNotExist();
        assertThat(cluster.file(1, key)).doesNotExist();
    }

    @Test
    void anAnnouncementEndsWhenTheOriginsHaveTheEventsEnd() throws Exception {
        int tv = list(1, 100);
        byte[] end = new TitleIndex("v.m3u8", Map.of("v.m3u8", "#EXT-X-ENDLIST\n"), Map.of(), List.of()).toBytes();
        cluster.awaitDirectory(0);
        assertThat(announced()).isEqualTo(100);

        publisher.putUnlisted(List.of(
                Signer.of(cluster.dir.manifestSigningKey()).sign(SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 0), end)));

        eventually("no audience is expected", () -> announced() == 0);
    }

    @Test
    void anAnnouncementGoesOnWithItsProgrammeAndNoFurther() throws Exception {
        list(1, 100);
        list(1, 0);
        assertThat(announced()).isEqualTo(100);

        list(2, 0);
        assertThat(announced()).isZero();
    }

    @Test
    void anEditionIsLostOnlyIfEveryKeeperSaysSo() throws Exception {
        int tv = list();
        eventually("both have nothing of it", () -> publisher.isLost(tv));

        cluster.stop(1);

        assertThat(publisher.isLost(tv)).isFalse();
    }

    @Test
    void keepersDoNotSpeakForAnEditionThatTheyKnowToBeReplaced() throws Exception {
        int tv = list();
        eventually("both answer", () -> publisher.fence().isCurrentAtAllKeepers(tv));

        int next = list();
        cluster.awaitDirectory(0);

        assertThat(publisher.fence().isCurrentAtAllKeepers(tv)).isFalse();
        eventually("both speak for the next", () -> publisher.fence().isCurrentAtAllKeepers(next));
    }

    @Test
    void aPublisherGoesOnInItsEditionWhenEveryOriginHasRestartedCleanly() throws Exception {
        int tv = onAir();
        for (int restarts = 0; restarts < 2; restarts++) {
            cluster.stop(0);
            cluster.stop(1);
            cluster.startBoth();
        }

        eventually("its upload is taken", () -> failureOfIndex(tv, 2) == null);
    }

    @Test
    void disksFromACleanStopBeforeATakeoverDoNotLetTheOvertakenPublisherBackIn() throws Exception {
        int tv = onAir();
        cluster.stop(0);
        cluster.stop(1);
        List<byte[]> stops = List.of(
                Files.readAllBytes(cluster.data(0, CLEAN_STOP)), Files.readAllBytes(cluster.data(1, CLEAN_STOP)));
        cluster.startBoth();
        try (OriginClient standby = OriginClient.open(cluster.dir)) {
            eventually(
                    "it is claimed",
                    () -> failureOfIndex(tv, 2) == null && standby.fence().claim(tv) != null);
        }
        for (int origin = 0; origin < 2; origin++) {
            cluster.stop(origin);
            Files.delete(cluster.data(origin, "segments/terms/" + tv));
            Files.write(cluster.data(origin, CLEAN_STOP), stops.get(origin));
        }
        cluster.startBoth();

        awaitLastingDoubt(tv);
    }

    @Test
    void anOriginThatDidNotStopCleanlyLeavesThePublisherInDoubt() throws Exception {
        int tv = onAir();
        cluster.stop(0);
        cluster.stop(1);
        Files.delete(cluster.data(1, CLEAN_STOP));
        cluster.start(0);
        eventually("the other is missed", () -> failureOfIndex(tv, 3) instanceof TermUnknown doubt && doubt.mayPass());
        cluster.start(1);

        awaitLastingDoubt(tv);
    }

    @Test
    void aStandbyCanTellACleanRestartFromACrash() throws Exception {
        int tv = onAir();
        assertThat(publisher.fence().areRestarting(tv)).isFalse();
        cluster.stop(0);
        cluster.stop(1);
        cluster.start(0);
        publisher = cluster.reopen(publisher, tv);
        eventually("it is seen to restart", () -> publisher.fence().areRestarting(tv));
        assertThat(publisher.fence().haveCrashed(tv)).isFalse();

        cluster.stop(0);
        Files.delete(cluster.data(0, CLEAN_STOP));
        cluster.start(0);
        publisher = cluster.reopen(publisher, tv);
        assertThat(publisher.fence().areRestarting(tv)).isFalse();
        eventually("it is seen to have crashed", () -> publisher.fence().haveCrashed(tv));
    }

    @Test
    void oneOriginThatVouchesRulesOutEarlierAndLaterClaims() throws Exception {
        int tv = onAir();
        eventually(
                "it is claimed",
                () -> failureOfIndex(tv, 2) == null && publisher.fence().claim(tv) != null);
        cluster.stop(1);

        assertThat(publisher.fence().closeToClaims(tv, 0)).isFalse();
        assertThat(publisher.fence().closeToClaims(tv, 1)).isTrue();
        assertThatThrownBy(() -> cluster.admin.send(
                        cluster.origin(0), "PUT", OriginRoutes.TERM + "?term=2&title=" + tv, new byte[0]))
                .hasMessageEndingWith("is going on in a new edition");
        cluster.stop(0);
        cluster.start(0);
        publisher = cluster.reopen(publisher, tv);
        assertThat(publisher.fence().closeToClaims(tv, 1))
                .as("its disk may be old")
                .isFalse();
    }

    private int onAir() throws Exception {
        int tv = list();
        assertThat(publisher.allAnswer()).isTrue();
        publisher.putUnlisted(List.of(cluster.sign(SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 0))));
        assertThat(failureOfIndex(tv, 1)).isNull();
        return tv;
    }

    private Throwable failureOfIndex(int tv, int sequence) {
        return catchThrowable(() ->
                publisher.putInTerm(List.of(cluster.sign(SegmentKey.of(tv, TrackLayout.INDEX_TRACK, sequence))), 0));
    }

    private void awaitLastingDoubt(int tv) throws Exception {
        eventually(
                "it needs a new edition", () -> failureOfIndex(tv, 3) instanceof TermUnknown doubt && !doubt.mayPass());
        assertThat(cluster.file(0, SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 3)))
                .doesNotExist();
        assertThat(cluster.file(1, SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 3)))
                .doesNotExist();
    }

    @Test
    void aSegmentThatOneOriginConfirmedAloneOutlivesThatOrigin() throws Exception {
        int tv = list();
        long key = SegmentKey.of(tv, TrackLayout.FIRST_MEDIA_TRACK, 0);
        cluster.stop(1);
        publisher.putUnlisted(List.of(cluster.sign(SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 0))));
        publisher.putInTerm(List.of(cluster.sign(key)), 0);

        cluster.stopAndWipe(0);
        cluster.start(1);

        eventually("the other origin has it", () -> Files.exists(cluster.file(1, key)));
        assertThat(publisher.read(key).content()).isEqualTo(TwoOrigins.content(key));
    }

    /** Nothing that was lately uploaded counts after a restart, just as it does not some minutes after the end. */
    @Test
    void anEarlierEditionIsInUseForAsLongAsThePublishedOneListsItsSegments() throws Exception {
        int slidOut = list();
        int inherited = list();
        int tv = list();
        Piece piece = new Piece(0, 1, TrackLayout.FIRST_MEDIA_TRACK, 0).inheritedFrom(inherited);
        byte[] index = new TitleIndex("v.m3u8", Map.of(), Map.of("0.ts", List.of(piece)), List.of()).toBytes();
        cluster.awaitDirectory(0);
        assertThat(busy()).as("without an index it cannot tell").contains(slidOut, inherited);

        cluster.stop(1);
        publisher.put(List.of(Signer.of(cluster.dir.manifestSigningKey())
                .sign(SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 0), index)));
        cluster.stop(0);
        cluster.start(0);
        cluster.awaitDirectory(0);
        assertThat(busy()).contains(inherited).doesNotContain(slidOut);
    }

    private static int[] busy() throws IOException {
        return cluster.admin.get(cluster.origin(0), BusyTitles.PATH, int[].class);
    }

    private static int announced() throws IOException {
        return cluster.control.listing().titleNamed("tv").announcedViewers();
    }

    private static int list() throws IOException {
        return list(0, 0);
    }

    private static int list(long programme, int viewers) throws IOException {
        int id = cluster.control.begin("tv", "", false);
        Track track = new Track(600, SEGMENT_BYTES, 4_000, 0, Track.NONE);
        cluster.control.commit(
                new Title(id, "tv", List.of(track, track, track), true, 0, viewers).withProgramme(programme));
        return id;
    }
}
