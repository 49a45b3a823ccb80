package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.box.playback.MemoryCluster;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.viewer.Refusal;
import hearthcast.publisher.channel.LiveStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OpenTitleTest {
    private static final byte[] INDEX = new TitleIndex("live.m3u8", Map.of(), Map.of(), List.of()).toBytes();

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private final Segments segments = new Segments(cluster);
    private final Playback playback = new Playback(0, Nonce.NONE, cluster, segments, _ -> {});
    private long nowNs;

    @Test
    void theLastLiveIndexIsServedForAsLongAsASchedulerSaysThatItIsTheNewest() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        Contents first = open.currentIndex(new Patience(), false);

        for (int reload = 0; reload < 10; reload++) {
            nowNs += Duration.ofSeconds(4).toNanos();
            assertThat(open.currentIndex(new Patience(), false)).isSameAs(first);
            assertThat(open.knownIndex()).isSameAs(first);
        }

        cluster.stored.clear();
        nowNs += Duration.ofSeconds(16).toNanos();
        assertThatThrownBy(() -> open.currentIndex(new Patience(), false)).isInstanceOf(Unavailable.class);
    }

    @Test
    void aChannelWhoseKeepersAreOutOfReachCountsAsHiddenButKeepsItsOldPlaylist() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        Caller caller = new Caller("", 0);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        cluster.areKeepersOutOfReach = true;
        Contents first = reload(open);
        nowNs += Duration.ofSeconds(8).toNanos();
        reload(open);
        assertThat(open.isHiddenFrom(caller)).isFalse();

        nowNs += Duration.ofSeconds(8).toNanos();
        assertThat(reload(open)).isSameAs(first);
        assertThat(open.isHiddenFrom(caller)).isTrue();

        cluster.areKeepersOutOfReach = false;
        nowNs += Duration.ofSeconds(8).toNanos();
        reload(open);
        assertThat(open.isHiddenFrom(caller)).isFalse();
    }

    @Test
    void theNewestIndexThatShardsNameIsFetchedThoughTooFewKeepersVouchForIt() throws Exception {
        cluster.list(channel(1));
        OpenTitle open = new OpenTitle(channel(1), cluster, indexes(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        reload(open);
        cluster.stored.put(
                SegmentKey.of(0, 0, 4),
                new TitleIndex("live.m3u8", Map.of(), Map.of(), List.of(), true, 0, Map.of()).toBytes());
        cluster.areKeepersOutOfReach = true;
        nowNs += Duration.ofSeconds(8).toNanos();

        assertThat(reload(open).index().hasEnded()).isTrue();
    }

    @Test
    void aHiddenChannelsOldPlaylistIsRefusedAfterTenMinutesWithoutWordThatItIsTheNewest() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        Contents first = reload(open);
        // The encoder is down for an hour, in full sight.
        nowNs += Duration.ofHours(1).toNanos();
        assertThat(reload(open)).isSameAs(first);

        cluster.areKeepersOutOfReach = true;
        for (int reloads = 0; reloads < 75; reloads++) {
            nowNs += Duration.ofSeconds(8).toNanos();
            assertThat(reload(open)).isSameAs(first);
        }
        nowNs += Duration.ofSeconds(8).toNanos();
        assertThatThrownBy(() -> reload(open)).isInstanceOf(Unavailable.class);

        cluster.areKeepersOutOfReach = false;
        nowNs += Duration.ofSeconds(8).toNanos();
        assertThat(reload(open)).isSameAs(first);
    }

    @Test
    void theTenMinutesDoNotBeginAgainWhenAHiddenChannelIsOpenedAgain() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        cluster.stillFor = _ -> Duration.ofMinutes(11);
        cluster.areKeepersOutOfReach = true;
        reload(open);
        nowNs += Duration.ofSeconds(16).toNanos();

        assertThatThrownBy(() -> reload(open)).isInstanceOf(Unavailable.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "NO_SCHEDULER"})
    void noFileIsKnownToBeAbsentWhileNobodyCanTellWhetherTheChannelHasGoneOn(Refusal why) throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        reload(open);
        open.requireAllNames();

        cluster.areKeepersOutOfReach = true;
        cluster.whyOutOfReach = why;
        nowNs += Duration.ofSeconds(1).toNanos();
        open.certainIndex(new Patience());
        assertThatThrownBy(open::requireAllNames).isInstanceOf(Unavailable.class);

        cluster.areKeepersOutOfReach = false;
        nowNs += Duration.ofSeconds(1).toNanos();
        open.certainIndex(new Patience());
        open.requireAllNames();
    }

    @ParameterizedTest
    @CsvSource({"false, 404", "true, 503"})
    void aPlayerIsToldThatANameDoesNotExistOnlyByAHomeThatCanTell(boolean isCutOff, int status) throws Exception {
        cluster.list(channel(1));
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        cluster.areKeepersOutOfReach = isCutOff;

        assertThat(cluster.get("live/9.ts").statusCode()).isEqualTo(status);
    }

    @Test
    void noFileIsKnownToBeAbsentWhileANewerIndexCannotBeHad() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        open.currentIndex(new Patience(), false);
        open.requireNewest();

        cluster.stored.put(SegmentKey.of(0, 0, 1), new byte[1]);
        nowNs += Duration.ofSeconds(4).toNanos();
        open.currentIndex(new Patience(), false);
        assertThatThrownBy(open::requireNewest).isInstanceOf(Unavailable.class);
    }

    @Test
    void aTrackThatARestoreHasTakenAwayNoLongerCountsInAShortage() throws Exception {
        cluster.list(channel(3));
        cluster.stored.put(SegmentKey.of(0, 2, 0), new byte[1]);
        playback.fetch(new Piece(0, 1, 2, 0), Player.OTHER, new Patience(), new Memory(1).tryTake("", 1));
        segments.onShortage();
        cluster.list(channel(2));

        assertThat(playback.surplusUs()).isZero();
    }

    @Test
    void aLongWindowIsFollowedByDeltasAndFetchedWholeAgainWhenTheyDoNotLeadOn(@TempDir Path dir) throws Exception {
        Path playlist = dir.resolve("live.m3u8");
        encode(playlist, 5);
        LiveStream stream = new LiveStream(playlist, 0, _ -> {});
        Title title = stream.start(cluster, "live", 0);
        OpenTitle open = new OpenTitle(title, cluster, indexes(), segments, Map.of(), () -> nowNs);
        for (int count : List.of(250, 490, 491, 492)) {
            publish(stream, playlist, count);
        }
        open.currentIndex(new Patience(), false);

        cluster.asked.clear();
        publish(stream, playlist, 493);
        publish(stream, playlist, 494);
        assertThat(open.currentIndex(new Patience(), false).index().toBytes())
                .isEqualTo(newestWhole().getValue());
        assertThat(cluster.asked).singleElement().matches(key -> cluster.stored.get(key).length < 1_000);

        for (int count = 495; count < 505; count++) {
            publish(stream, playlist, count);
        }
        cluster.stillFor = key -> Duration.ofSeconds(SegmentKey.track(key) == TrackLayout.DELTA_TRACK ? 30 : 0);
        assertThat(open.currentIndex(new Patience(), false).index().files()).hasSize(504);
        assertThat(open.indexAge()).hasSeconds(30);

        // As a successor goes on that knows of no deltas.
        cluster.stored.put(newestWhole().getKey() + 1, INDEX);
        nowNs += Duration.ofSeconds(5).toNanos();
        assertThat(open.currentIndex(new Patience(), false).index().files()).isEmpty();
    }

    @Test
    void aShardIsAskedOnceRelaysBringEachIndexEverLater() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, indexes(), segments, Map.of(), () -> nowNs);
        long probe = SegmentKey.whole(0);
        for (int number = 0; number < 20; number++) {
            cluster.stored.put(
                    (long) number,
                    new TitleIndex("", Map.of(), Map.of(), List.of(), false, 1 + 4_000L * number, Map.of()).toBytes());
            nowNs += Duration.ofSeconds(number < 10 ? 4 : 5).toNanos();
            assertThat(cluster.asked).doesNotContain(probe);
            open.currentIndex(new Patience(), false);
        }
        assertThat(cluster.asked).contains(probe);
    }

    @Test
    void anIndexIsNotServedForLongOnceANewerOneCannotBeHad() throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        Contents first = reload(open);
        cluster.stored.put(SegmentKey.of(0, 0, 1), INDEX);

        for (int reload = 0; reload < 10; reload++) {
            nowNs += Duration.ofSeconds(4).toNanos();
            if (reload < 3) {
                assertThat(reload(open)).isSameAs(first);
            } else {
                assertThatThrownBy(() -> reload(open)).isInstanceOf(Unavailable.class);
            }
        }
        cluster.refuses = _ -> false;
        nowNs += Duration.ofSeconds(1).toNanos();
        assertThat(reload(open)).isNotSameAs(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIndexIsServedThroughAnOutageThatCameJustAfterTheNextButNotWhileTheChannelGoesOn(boolean hasStopped)
            throws Exception {
        OpenTitle open = new OpenTitle(channel(1), cluster, onlyTheFirst(), segments, Map.of(), () -> nowNs);
        cluster.stored.put(SegmentKey.of(0, 0, 0), INDEX);
        Contents first = reload(open);
        cluster.refusal = Refusal.UNAVAILABLE;
        cluster.stillFor = _ -> hasStopped ? Duration.ofNanos(nowNs).minusSeconds(4) : Duration.ZERO;

        for (int number = 1; number < 10; number++) {
            nowNs += Duration.ofSeconds(4).toNanos();
            cluster.stored.put(SegmentKey.of(0, 0, hasStopped ? 1 : number), INDEX);
            if (hasStopped || number < 4) {
                assertThat(reload(open)).isSameAs(first);
            } else {
                assertThatThrownBy(() -> reload(open)).isInstanceOf(Unavailable.class);
            }
        }
        assertThat(open.isHiddenFrom(new Caller("", 0))).isTrue();
        assertThatThrownBy(open::requireNewest).isInstanceOf(Unavailable.class);
    }

    @Test
    void reloadsAreAnsweredAfterAWholeIndexHasFailedBehindItsDelta(@TempDir Path dir) throws Exception {
        Path playlist = dir.resolve("live.m3u8");
        encode(playlist, 5);
        LiveStream stream = new LiveStream(playlist, 0, _ -> {});
        Title title = stream.start(cluster, "live", 0);
        OpenTitle open = new OpenTitle(title, cluster, indexes(), segments, Map.of(), () -> nowNs / 10);
        for (int count : List.of(250, 490, 491, 492)) {
            publish(stream, playlist, count);
        }
        Contents first = open.currentIndex(new Patience(), true);
        for (int count = 493; count < 505; count++) {
            publish(stream, playlist, count);
        }

        cluster.refuses = key -> SegmentKey.track(key) == 0;
        assertThat(open.currentIndex(new Patience(), true)).isSameAs(first);
        cluster.refuses = _ -> true;
        nowNs += Duration.ofSeconds(10).toNanos();
        assertThat(open.currentIndex(new Patience(), true)).isSameAs(first);

        cluster.refuses = _ -> false;
        nowNs += Duration.ofSeconds(10).toNanos();
        assertThat(open.currentIndex(new Patience(), true).index().files()).hasSize(504);
    }

    @Test
    void aDeltaThatCannotBeHadIsNotExplainedAwayByOlderWordOfWholeIndexes(@TempDir Path dir) throws Exception {
        Path playlist = dir.resolve("live.m3u8");
        encode(playlist, 5);
        LiveStream stream = new LiveStream(playlist, 0, _ -> {});
        Title title = stream.start(cluster, "live", 0);
        OpenTitle open = new OpenTitle(title, cluster, indexes(), segments, Map.of(), () -> nowNs);
        for (int count : List.of(250, 490, 491, 492)) {
            publish(stream, playlist, count);
        }
        reload(open);
        publish(stream, playlist, 493);
        cluster.stored.remove(newestWhole().getKey());
        cluster.refuses = _ -> true;
        nowNs += Duration.ofSeconds(5).toNanos();
        reload(open);

        assertThatThrownBy(open::requireNewest).isInstanceOf(Unavailable.class);
    }

    private static Contents reload(OpenTitle open) throws Unavailable, InterruptedException {
        Contents contents = open.currentIndex(new Patience(), false);
        open.requireUsefulPlaylists(new Caller("", 0));
        open.requireRecentWord(new Caller("", 0));
        return contents;
    }

    private Map.Entry<Long, byte[]> newestWhole() {
        return cluster.stored.floorEntry(SegmentKey.whole(0));
    }

    private void publish(LiveStream stream, Path playlist, int count) throws IOException {
        encode(playlist, count);
        nowNs += Duration.ofSeconds(3).toNanos();
        stream.poll(cluster, nowNs / 1_000_000);
    }

    private static void encode(Path playlist, int count) throws IOException {
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        for (int number = 0; number < count; number++) {
            Path file = playlist.resolveSibling(number + ".ts");
            if (!Files.exists(file)) {
                byte[] content = new byte[200 + number];
                new Random(number).nextBytes(content);
                Files.write(file, content);
            }
            text.append("#EXTINF:2,\n" + number + ".ts\n");
        }
        Files.writeString(playlist, text);
    }

    private Indexes onlyTheFirst() {
        cluster.list(channel(1));
        cluster.refuses = key -> SegmentKey.sequence(key) > 0;
        return indexes();
    }

    private Indexes indexes() {
        return new Indexes(cluster, segments, new Memory(1 << 20), 1 << 26);
    }

    private static Title channel(int tracks) {
        return new Title(0, "live", Collections.nCopies(tracks, new Track(8, 4_000, 4_000, 0, Track.NONE)), true, 0, 0);
    }
}
