package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.PartRecord;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.TrackParts;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.PublishedNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a low-latency source becomes at the origins. Its part target is a minute, so that no wait runs out on a busy machine. */
class PublishedPartsTest extends ChannelStage {
    private static final int TRACK = 2;
    private static final String HEAD = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PART-INF:PART-TARGET=60\n";

    private String playlist = HEAD;

    @BeforeEach
    void upgrade() {
        cluster.takesParts = true;
    }

    @Test
    void partsGoOutWhileThePublisherIsHeldUpAndItsNextIndexStatesThem() throws Exception {
        goOnAir();
        assertThat(cluster.current("tv").track(Track.partsOf(TRACK)).segmentMs())
                .isEqualTo(60_000);
        assertThat(TrackParts.in(index())).containsEntry(TRACK, new TrackParts(60_000_000, List.of(), 1, 0));

        segment("b");
        part("c0");
        awaitParts("1.0 INNER b0", "1.1 LAST b1", "2.0 INNER c0");
        assertThat(track(TRACK)).containsOnlyKeys(0);

        pass(SEGMENT_MS);
        assertThat(track(TRACK)).containsEntry(1, "b0b1");
        assertThat(text("v.m3u8")).as("what a home that knows no parts serves").doesNotContain("PART");
        var stated = new TrackParts.Stated(2, 1_000_000, false);
        var parted = new TrackParts.Parted(1, 0, List.of(stated, stated));
        assertThat(TrackParts.in(index())).containsEntry(TRACK, new TrackParts(60_000_000, List.of(parted), 2, 2));
    }

    @Test
    void theNextSegmentsPartsLeaveTheLineToAWholeOneThatIsOnItsWay() throws Exception {
        goOnAir();
        segment("b");
        awaitParts("1.0 INNER b0", "1.1 LAST b1");
        var slowUpload = new FutureTask<>(() -> {
            part("c0");
            Thread.sleep(300);
            return parts();
        });
        cluster.failsToStore = key -> {
            if (key == SegmentKey.of(0, TRACK, 1)) {
                slowUpload.run();
            }
            return false;
        };

        pass(SEGMENT_MS);

        assertThat(slowUpload.resultNow()).hasSize(2);
        awaitParts("1.0 INNER b0", "1.1 LAST b1", "2.0 INNER c0");
    }

    @Test
    void noIndexLeadsToPartsThatTheRunBeforeARestartHadMadeAhead() throws Exception {
        goOnAir();
        segment("b");
        part("c0");
        awaitParts("1.0 INNER b0", "1.1 LAST b1", "2.0 INNER c0");

        playlist = HEAD;
        segment("x");
        pass(SEGMENT_MS);
        part("y0");

        eventually("it is read", () -> parts().contains("2.0 INNER y0"));
        int next = TrackParts.in(index()).get(TRACK).nextPart();
        assertThat(parts().subList(next, parts().size())).containsExactly("2.0 INNER y0");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void anotherRunOfTheEncoderLeavesTheUnfinishedSegmentItsNumber(boolean hasAnotherPublisher, boolean areForgotten)
            throws Exception {
        LiveChannel first = goOnAir();
        part("b0");
        awaitParts("1.0 INNER b0");

        if (hasAnotherPublisher) {
            running.remove(first);
            start(encoder, "v.m3u8", true);
            pass(SEGMENT_MS);
        }
        if (areForgotten) {
            cluster.signedParts.forEach(cluster.stored::remove);
        }
        playlist = HEAD;
        segment("x");
        segment("y");
        pass(3 * SEGMENT_MS);

        String text = text("v.m3u8");
        Playlist before = PublishedNames.read("v.m3u8", text.split("#EXT-X-DISCONTINUITY\n", 2)[0]);
        assertThat(before.number("EXT-X-MEDIA-SEQUENCE") + before.segments().size())
                .as("the new run's first number")
                .isEqualTo(2);
        assertThat(text).containsSubsequence("#EXT-X-DISCONTINUITY", "y.m4s");
        var kept = before.segments().getLast();
        assertThat(
                        kept.reference() == null || text.contains("#EXT-X-GAP")
                                ? "a gap"
                                : cluster.text("tv/" + kept.reference().path()) + " " + kept.durationMs())
                .isEqualTo(areForgotten ? "a gap" : "b0 1000");
        assertThat(index().notes()).containsEntry(TrackParts.NEXT_NOTE + "v.m3u8", text.contains("x.m4s") ? "4" : "3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyGatewayGivesAPartOfAnUnfinishedSegmentAfterOriginsHaveForgottenIt(boolean hasAnotherPublisher)
            throws Exception {
        LiveChannel first = goOnAir();
        part("b0");
        awaitParts("1.0 INNER b0");
        if (hasAnotherPublisher) {
            running.remove(first);
            start(encoder, "v.m3u8", true);
            pass(SEGMENT_MS);
        }
        playlist = HEAD;
        segment("x");
        segment("y");
        pass(3 * SEGMENT_MS);
        cluster.signedParts.forEach(cluster.stored::remove);

        assertThat(cluster.text("tv/hearthcast-part-2-1-0.m4s")).isEqualTo("b0");
        assertThat(cluster.get("tv/hearthcast-part-2-1-1.m4s").statusCode()).isEqualTo(404);
    }

    @Test
    void andAnyPartOfTheLastTwoMinutesEvenAfterTheEnd() throws Exception {
        goOnAir();
        segment("b");
        awaitParts("1.0 INNER b0", "1.1 LAST b1");
        pass(SEGMENT_MS);
        for (int later = 0; later < 55; later++) {
            segment("later" + later);
            pass(SEGMENT_MS);
        }
        cluster.signedParts.forEach(cluster.stored::remove);
        assertThat(cluster.text("tv/hearthcast-part-2-1-1.m4s")).isEqualTo("b1");
        assertThat(cluster.get("tv/hearthcast-part-2-1-2.m4s").statusCode()).isEqualTo(404);

        encoder.write("v.m3u8", playlist + "#EXT-X-ENDLIST\n");
        pass(10_000);
        assertThat(index().hasEnded()).isTrue();
        cluster.restartGateway();
        assertThat(cluster.text("tv/hearthcast-part-2-1-1.m4s")).isEqualTo("b1");
        assertThat(cluster.get("tv/hearthcast-part-2-57-0.m4s").statusCode())
                .as("the last hint")
                .isEqualTo(404);
    }

    @Test
    void anOlderOneIsNotDeniedWhileItsSegmentIsListed() throws Exception {
        goOnAir();
        for (int later = 0; later < 70; later++) {
            segment("later" + later);
            pass(SEGMENT_MS);
        }

        assertThat(PartRecord.in(index()).get(TRACK)).hasSize(60);
        assertThat(cluster.get("tv/hearthcast-part-2-1-1.m4s").statusCode()).isEqualTo(503);
    }

    @ParameterizedTest
    @CsvSource({"true, 02.1, PT2.6S", "true, 03, PT3S", "false, 02.1, PT2.1S"})
    void aLowLatencyMpdsNextRunLeavesNoSmallHole(boolean isChunked, String restartS, String start) throws Exception {
        for (String atS : List.of("00", restartS)) {
            encoder.write("0.m4s", "from " + atS);
            encoder.write("i.mp4", "for " + atS);
            encoder.write("v.mpd", """
                    <MPD type='dynamic' availabilityStartTime='2026-01-01T00:00:%sZ' minimumUpdatePeriod='PT2S'>
                    <Period id='p'><AdaptationSet contentType='video'><Representation id='v' bandwidth='1000'>
                    <SegmentTemplate availabilityTimeComplete='%s' initialization='i.mp4' media='$Time$.m4s'>
                    <SegmentTimeline><S t='0' d='2'/></SegmentTimeline></SegmentTemplate>
                    </Representation></AdaptationSet></Period></MPD>""".formatted(atS, !isChunked));
            if (running.isEmpty()) {
                start(encoder, "v.mpd", false);
            }
            pass(3 * SEGMENT_MS);
        }

        assertThat(text("v.mpd")).contains("<Period id=\"1\" start=\"" + start + "\"");
    }

    @Test
    void aClusterWithOlderServersGetsWholeSegmentsUntilTheyAreUpgraded() throws Exception {
        cluster.takesParts = false;
        goOnAir();
        segment("b");
        pass(SEGMENT_MS);
        assertThat(cluster.current("tv").hasParts()).isFalse();
        assertThat(cluster.signedParts).isEmpty();
        assertThat(notices).anyMatch(notice -> notice.startsWith("Low latency waits"));

        cluster.takesParts = true;

        eventually("they are listed", () -> {
            pass(SEGMENT_MS);
            return cluster.current("tv").hasParts();
        });
    }

    @Test
    void aLongEventsPlaylistHasItsPagesAndItsPartsHoweverItsNumbersAreWritten() throws Exception {
        playlist = HEAD.replace("DURATION:2", "DURATION:2.0")
                + "#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-MEDIA-SEQUENCE:7 #first\n";
        for (int number = 0; number < 300; number++) {
            Files.writeString(encoder.folder.resolve(number + ".m4s"), "old " + number);
            playlist += "#EXTINF:2," + "x".repeat(1_000) + "\n" + number + ".m4s\n";
        }
        goOnAir();
        pass(5 * SEGMENT_MS);
        assertThat(index().pages().texts()).isNotEmpty();
        segment("b");
        eventually("its parts have come", () -> parts().size() == 2);
        pass(SEGMENT_MS);
        part("c0");

        String text = cluster.text("tv/v.m3u8?_HLS_msn=309&_HLS_part=0");

        assertThat(text.replaceAll("x{1000}|part-2-[0-9]+-", ""))
                .containsSubsequence(
                        "CAN-BLOCK-RELOAD",
                        "\n0.m4s",
                        "\n150.m4s",
                        "\na.m4s",
                        "hearthcast-1.m4s",
                        "\nb.m4s",
                        "=1,URI=\"hearthcast-0.m4s");
    }

    @Test
    void aStandbySignsNoKeyThatTheOtherPublisherHasOrStillMay() throws Exception {
        LiveChannel first = goOnAir();
        LiveChannel standby = start(encoder, "v.m3u8", true);
        pass(SEGMENT_MS);
        running.remove(first);
        segment("b");
        awaitParts("1.0 INNER b0", "1.1 LAST b1");
        pass(3 * SEGMENT_MS);
        assertThat(states.get(standby)).isEqualTo(LiveChannel.State.PUBLISHING);

        part("c0");

        eventually("both have signed it", () -> cluster.signedParts.size() == 4);
        assertThat(cluster.signedParts).doesNotHaveDuplicates();
        awaitParts("1.0 INNER b0", "1.1 LAST b1", "2.0 INNER c0", "2.0 INNER c0");
        int next = TrackParts.in(index()).get(TRACK).nextPart();
        assertThat(cluster.stored.lastKey()).isEqualTo(SegmentKey.of(0, Track.partsOf(TRACK), next));
    }

    @ParameterizedTest
    @CsvSource({"true, PUBLISHING", "false, STANDING_BY"})
    void aStandbyTakesOverAsSoonAsItHasASegmentWhosePartsStopped(boolean haveStopped, LiveChannel.State state)
            throws Exception {
        LiveChannel first = goOnAir();
        LiveChannel standby = start(encoder, "v.m3u8", true);
        pass(2 * STEP_MS);
        segment("b");
        awaitParts("1.0 INNER b0", "1.1 LAST b1");
        pass(STEP_MS);
        running.remove(first);
        TitleIndex last = index();
        // With parts of a quarter of a second.
        long key = cluster.stored.floorKey(SegmentKey.of(0, TrackLayout.INDEX_TRACK, Integer.MAX_VALUE));
        var notes = TrackParts.notes(last.playlists(), Map.of(TRACK, new TrackParts(250_000, List.of(), 2, 50)));
        cluster.stored.put(
                key + 1,
                last.with(last.playlists(), last.files(), notes, last.pages()).toBytes());

        for (int place = 0; place < 4; place++) {
            if (place == 0 || !haveStopped) {
                var header = new PartHeader(2, place, 250_000, false, PartHeader.Role.INNER);
                cluster.stored.put(SegmentKey.of(0, Track.partsOf(TRACK), 50 + place), header.before(new byte[1]));
            }
            pass(SEGMENT_MS / 4);
        }
        segment("c");
        pass(3 * STEP_MS);

        assertThat(states.get(standby)).isEqualTo(state);
    }

    @Test
    void partsThatDoNotAddUpAreNoLongerOfferedUntilTheyDo() throws Exception {
        goOnAir();
        for (String name : List.of("b", "c", "d")) {
            part(name + "0");
            finish(name, "rewritten " + name);
            pass(SEGMENT_MS);
        }
        assertThat(TrackParts.in(index())).isEmpty();
        assertThat(track(TRACK)).containsEntry(3, "rewritten d");
        assertThat(notices).anyMatch(notice -> notice.startsWith("v.m3u8 goes on in whole segments"));

        part("e0");
        eventually("it is read", () -> parts().contains("4.0 INNER e0"));
        finish("e", "e0e1");
        pass(SEGMENT_MS);

        assertThat(TrackParts.in(index()).get(TRACK).recent())
                .map(TrackParts.Parted::sequence)
                .containsExactly(4);
    }

    private LiveChannel goOnAir() throws IOException {
        cluster.clocks = () -> Map.of(0, nowMs);
        segment("a");
        LiveChannel channel = start(encoder, "v.m3u8", false);
        pass(SEGMENT_MS);
        return channel;
    }

    private void segment(String name) throws IOException {
        part(name + "0");
        finish(name, name + "0" + name + "1");
    }

    private void part(String name) throws IOException {
        list(written(name));
    }

    private void finish(String name, String whole) throws IOException {
        Files.writeString(encoder.folder.resolve(name + ".m4s"), whole);
        list(written(name + "1") + "#EXTINF:2,\n" + name + ".m4s\n");
    }

    private String written(String part) throws IOException {
        Files.writeString(encoder.folder.resolve(part), part);
        return "#EXT-X-PART:DURATION=1,URI=\"" + part + "\"\n";
    }

    private void list(String lines) throws IOException {
        playlist += lines;
        Path draft = Files.writeString(encoder.folder.resolve("draft"), playlist);
        Files.move(draft, encoder.folder.resolve("v.m3u8"), StandardCopyOption.ATOMIC_MOVE);
    }

    private void awaitParts(String... expected) throws Exception {
        eventually("the parts have come", () -> parts().size() >= expected.length);
        assertThat(parts()).containsExactly(expected);
    }

    private List<String> parts() {
        return cluster.stored.tailMap(SegmentKey.of(0, Track.partsOf(TRACK), 0)).values().stream()
                .map(content -> {
                    PartHeader header = PartHeader.of(content);
                    String media = new String(PartHeader.media(content), UTF_8);
                    return "%d.%d %s %s".formatted(header.segment(), header.place(), header.role(), media);
                })
                .toList();
    }
}
