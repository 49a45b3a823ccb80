package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.gateway.GatewayCounter;
import hearthcast.client.directory.Played.Count;
import hearthcast.client.index.Browser;
import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.PartRecord;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackParts;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.common.io.Crc;
import hearthcast.core.catalog.PartHeader.Role;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a player of low-latency HLS gets. */
class LowLatencyHlsTest extends PartedStage {
    @BeforeEach
    void play() throws Exception {
        goOnAir("top.m3u8");
        home.text("tv/hearthcast-part-2-2-0.m4s");
    }

    @Test
    void aPlaylistListsThePartsThatTheIndexStatesAndThoseThatAreNewer() throws Exception {
        part(3, 0, HIGH);

        assertThat(home.text("tv/900.m3u8?t=1"))
                .containsSubsequence(
                        "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=2.251\n#EXT-X-PART-INF:PART-TARGET=0.667\n",
                        "900-1.m4s",
                        "#EXT-X-PART:DURATION=0.667,URI=\"hearthcast-part-2-2-0.m4s?t=1\",INDEPENDENT=YES\n",
                        "hearthcast-part-2-2-2.m4s?t=1\"\n#EXTINF",
                        "900-2.m4s",
                        "#EXT-X-PART:DURATION=0.667,URI=\"hearthcast-part-2-3-0.m4s?t=1\",INDEPENDENT=YES\n",
                        "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"hearthcast-part-2-3-1.m4s?t=1\"\n")
                .endsWith("#EXT-X-RENDITION-REPORT:URI=\"300.m3u8?t=1\",LAST-MSN=3,LAST-PART=0\n");
        assertThat(home.text("tv/hearthcast-part-2-2-1.m4s")).isEqualTo("900 ");
    }

    @Test
    void aReportNamesEachPlaylistAsTheTopOneDid() throws Exception {
        String[] page = {"User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN};
        List<String> variants = new String(home.get("tv/top.m3u8?t=1", page).body(), UTF_8)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList();

        assertThat(variants).hasSize(3);
        for (String own : variants) {
            String text = new String(home.get("tv/" + own, page).body(), UTF_8);
            variants.stream()
                    .filter(other -> !other.equals(own))
                    .forEach(other -> assertThat(text).contains("REPORT:URI=\"" + other + "\""));
        }
    }

    @Test
    void aBlockingReloadAndAHintAreHeldUntilTheirPart() throws Exception {
        part(3, 0, HIGH);
        var reload = heldFor(partKey(3, 1, HIGH), () -> home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=1"));
        var hinted = heldFor(partKey(3, 1, HIGH), () -> home.text("tv/hearthcast-part-2-3-1.m4s"));
        assertThat(reload).isNotDone();
        part(3, 1, HIGH);

        assertThat(reload.get()).contains("0.667,URI=\"hearthcast-part-2-3-1.m4s\"");
        assertThat(hinted.get()).isEqualTo("900 ");
    }

    @Test
    void aPlaceBeyondASegmentsLastMeansTheNextOnesFirst() throws Exception {
        var reload = heldFor(partKey(3, 0, HIGH), () -> home.text("tv/900.m3u8?_HLS_msn=2&_HLS_part=3"));
        part(3, 0, HIGH);

        assertThat(reload.get()).contains("0.667,URI=\"hearthcast-part-2-3-0.m4s\"");
    }

    @Test
    void aSegmentWithoutPartsIsListedWhole() throws Exception {
        var reload = heldFor(partKey(3, 0, HIGH), () -> home.text("tv/900.m3u8?_HLS_msn=3"));
        part(3, 0, HIGH, Role.BROKEN, "");
        list(3);

        assertThat(reload.get()).contains("900-3.m4s");
        assertThat(home.text("tv/900-3.m4s")).isEqualTo("a 900 3");
    }

    @Test
    void aPlaylistThatHasLeaptAheadOverlapsThePlayersLast() throws Exception {
        for (int segment = 3; segment <= 6; segment++) {
            list(segment);
        }

        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=1"))
                .containsSubsequence("part-2-1-0", "900-3.m4s", "900-6.m4s");
        assertThat(home.text("tv/hearthcast-part-2-1-1.m4s")).isEqualTo("900 ");
    }

    @Test
    void aPartThatWasListedIsServedForAsLongAsItsSegmentThoughTheOriginsHaveForgottenIt() throws Exception {
        assertThat(home.text("tv/900.m3u8")).contains("hearthcast-part-2-1-1.m4s");
        home.stored.remove(partKey(1, 1, HIGH));
        for (int segment = 3; segment < 20; segment++) {
            list(segment);
            home.text("tv/900.m3u8?_HLS_msn=" + segment);
        }
        assertThat(home.text("tv/900.m3u8?_HLS_msn=19")).contains("900-19.m4s").doesNotContain("part-2-1-");

        assertThat(home.text("tv/hearthcast-part-2-1-1.m4s")).isEqualTo("900 ");
    }

    @Test
    void soAreTheLastOnesOfAChannelThatHasLongStoodStill() throws Exception {
        home.stillFor = _ -> Duration.ofSeconds(50);
        home.hangs = key -> SegmentKey.track(key) == Track.partsOf(TOP_TRACK);
        home.restartGateway();

        assertThat(home.text("tv/hearthcast-part-2-2-1.m4s")).isEqualTo("900 ");
        assertThat(home.text("tv/900-1.m4s")).isEqualTo("a 900 1");
    }

    @Test
    void soAreAllThoseOfAnAutomaticStreamThatNobodyFollowedAtTheTime() throws Exception {
        for (int segment = 3; segment < 10; segment++) {
            list(segment);
        }
        home.text("tv/900.m3u8?_HLS_msn=9");

        assertThat(home.text("tv/hearthcast-auto-part-2-2-0.m4s")).isEqualTo("init aa ");
        assertThat(home.text("tv/hearthcast-auto-part-2-2-1.m4s")).isEqualTo("900 ");
    }

    @Test
    void andThoseFromBeforeATakeover() throws Exception {
        running.clear();
        start(encoder, "top.m3u8", true);
        for (int segment = 3; segment < 9; segment++) {
            encode(segment, HIGH, LOW);
        }
        list(9);
        home.text("tv/900.m3u8?_HLS_msn=9");

        assertThat(home.text("tv/hearthcast-part-2-2-1.m4s")).isEqualTo("900 ");
        assertThat(home.text("tv/hearthcast-auto-part-2-2-0.m4s")).isEqualTo("init aa ");
    }

    @Test
    void partsCountAsPlayedBytesByWhereTheyCameFromEvenInAWholeSegment() throws Exception {
        long before = home.played.counts().getOrDefault(Count.PEER, 0L);
        home.isCentral = key -> key == partKey(2, 2, HIGH);

        home.text("tv/hearthcast-part-2-2-1.m4s");
        home.text("tv/hearthcast-part-2-2-2.m4s");
        home.text("tv/900-1.m4s");

        assertThat(home.played.counts().getOrDefault(Count.PEER, 0L) - before).isEqualTo("900 a 900 1".length());
        assertThat(home.played.counts().getOrDefault(Count.CENTRAL, 0L)).isOne();
        assertThat(home.played.counts().getOrDefault(Count.CACHE, 0L)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"'a ', 200", "'b ', 503"})
    void afterATakeoverTheHintedPartIsTheRestOfItsSegmentUnlessThatIsAnother(String first, int status)
            throws Exception {
        part(3, 0, HIGH, Role.INNER, first);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("PART,URI=\"hearthcast-part-2-3-1.m4s");

        list(3, 2, 2);
        var hinted = home.get("tv/hearthcast-part-2-3-1.m4s");

        assertThat(hinted.statusCode()).isEqualTo(status);
        assertThat(new String(hinted.body(), UTF_8).equals("900 3")).isEqualTo(status == 200);
        assertThat(home.text("tv/hearthcast-part-2-3-0.m4s")).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({"2, 0.666, true", "3, 0.667, true", "3, 0.667, false"})
    void aSegmentThatWasSeenGrowingIsListedWholeWithItsPartsThoughNoIndexStatesThem(
            int came, String lastS, boolean goesOnInParts) throws Exception {
        IntStream.range(0, came).forEach(place -> part(3, place, HIGH));
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=" + (came - 1))).contains("part-2-3-0");

        if (goesOnInParts) {
            list(3, 2, 2);
        } else {
            encode(3, HIGH, LOW);
            passOn(Map.of());
        }

        int last = Math.min(came, PARTS - 1);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3"))
                .containsSubsequence(
                        "900-2.m4s",
                        "part-2-3-0",
                        "DURATION=%s,URI=\"hearthcast-part-2-3-%d.m4s\"\n#EXTINF:2,\n900-3.m4s".formatted(lastS, last));
        assertThat(home.text("tv/hearthcast-part-2-3-" + last + ".m4s")).isEqualTo("3");
    }

    @Test
    void aLongRestIsListedInPartsThatKeepToTheTarget() throws Exception {
        part(3, 0, HIGH);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("part-2-3-0");
        list(3, 2, 2);

        assertThat(home.text("tv/900.m3u8?_HLS_msn=3"))
                .containsSubsequence(
                        "900-2.m4s",
                        "part-2-3-0",
                        "DURATION=0.667,URI=\"hearthcast-part-2-3-1-0of2.m4s\"\n",
                        "DURATION=0.666,URI=\"hearthcast-part-2-3-1-1of2.m4s\"\n#EXTINF:2,\n900-3.m4s");
        assertThat(home.text("tv/hearthcast-part-2-3-1-0of2.m4s") + home.text("tv/hearthcast-part-2-3-1-1of2.m4s"))
                .isEqualTo("900 3");
    }

    @Test
    void theNextRunsSegmentIsNotListedWithThePartsThatWereMadeForItsNumber() throws Exception {
        part(3, 0, HIGH);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("part-2-3-0");
        encoder.restart("b", 7);
        encode(0, HIGH, LOW);
        passOn(Map.of());

        assertThat(home.text("tv/900.m3u8?_HLS_msn=3"))
                .contains("#EXT-X-DISCONTINUITY\n")
                .doesNotContain("part-2-3-");
    }

    @Test
    void theTargetStaysWhileNoPartsAreStated() throws Exception {
        encode(3, HIGH, LOW);
        TrackParts exact = new TrackParts(666_667, List.of(), 4, 4 * PARTS);
        passOn(Map.of(TOP_TRACK, exact, LOW_TRACK, exact));
        String head = "PART-HOLD-BACK=2.251\n#EXT-X-PART-INF:PART-TARGET=0.667\n";
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3")).contains("900-3.m4s", head);
        encode(4, HIGH, LOW);
        passOn(Map.of());

        assertThat(home.text("tv/900.m3u8?_HLS_msn=4")).contains("900-4.m4s", head);
    }

    @Test
    void aLastSegmentThatAPageGetsOnlyWithTheEndKeepsItsPartsMeanwhile() throws Exception {
        part(3, 0, HIGH);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("part-2-3-0");
        notes.put(TitleIndex.ENDING_NOTE + "900.m3u8", "");
        list(3);

        var page =
                home.get("tv/900.m3u8?_HLS_msn=3&_HLS_part=2", "User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN);
        assertThat(new String(page.body(), UTF_8))
                .containsSubsequence("900-1.m4s", "part-2-2-0", "part-2-2-2", "900-2.m4s", "part-2-3-0", "part-2-3-2")
                .doesNotContain("900-3.m4s", "PRELOAD-HINT");
    }

    @Test
    void aReportNamesNoPartThatTheOtherRenditionHasYetToMake() throws Exception {
        encode(3, HIGH, LOW);
        var halves = List.of(new Stated(3, 1_000_000, true), new Stated(4, 1_000_000, false));
        passOn(Map.of(
                TOP_TRACK, new TrackParts(667_000, List.of(), 4, 4 * PARTS),
                LOW_TRACK, new TrackParts(1_000_000, List.of(new Parted(3, 3 * PARTS, halves)), 4, 4 * PARTS)));
        part(4, 0, HIGH);
        part(4, 1, HIGH);

        assertThat(home.text("tv/900.m3u8?_HLS_msn=4&_HLS_part=1")).endsWith("LAST-MSN=4,LAST-PART=0\n");
    }

    @Test
    void aHeldReloadGoesToTheFallbackOnceTheHomeIsCutOff() throws Exception {
        home.fallbacks.put(0, FallbackUrl.parse("https://cdn.example/tv/top.m3u8"));
        home.text("tv/900.m3u8");
        home.isCutOff = true;

        assertThat(home.send("GET", "tv/900.m3u8?_HLS_msn=3&_HLS_part=0").statusCode())
                .isEqualTo(302);
    }

    @Test
    void aPartOfSuchASegmentThatRelaysHaveDroppedIsCutFromIt() throws Exception {
        String large = "x".repeat(5 << 20);
        part(3, 0, HIGH);
        // This pushes the first out of the gateway's memory.
        part(3, 1, HIGH, Role.LAST, large);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=1")).contains("part-2-3-1");
        home.hangs = key -> key == partKey(3, 0, HIGH);

        encoder.segment(3, HIGH, LOW);
        encoder.write("900-3.m4s", "a " + large);
        pass(ScriptedEncoder.SEGMENT_MS);
        passOn(Map.of());
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3")).contains("900-3.m4s");

        assertThat(home.text("tv/hearthcast-part-2-3-0.m4s")).isEqualTo("a ");
    }

    @Test
    void afterASegmentWithoutPartsAReloadForAllOfTheNextEndsAtItsFirstPart() throws Exception {
        list(3, 2, 2);
        home.text("tv/900.m3u8?_HLS_msn=3");
        part(4, 0, HIGH, LOW);
        long beganNs = System.nanoTime();

        assertThat(home.text("tv/900.m3u8?_HLS_msn=4")).contains("part-2-4-0");
        assertThat(Duration.ofNanos(System.nanoTime() - beganNs))
                .as("it is otherwise held for three segments")
                .isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void directivesThatCannotBeMetAreRefusedAtOnce() throws Exception {
        for (String query : "_HLS_part=0 _HLS_msn=x _HLS_msn=-1 _HLS_msn=5 _HLS_msn=3&_HLS_part=9".split(" ", -1)) {
            assertThat(home.get("tv/900.m3u8?" + query).statusCode()).as(query).isEqualTo(400);
        }
        assertThat(home.get("tv/hearthcast-part-2-99-0.m4s").statusCode()).isEqualTo(404);
        assertThat(home.get("tv/hearthcast-part-2-2-3.m4s").statusCode()).isEqualTo(404);
    }

    @Test
    void aReloadOfAChannelThatStandsStillEndsInTheOldPlaylist() throws Exception {
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("900-2.m4s", "CAN-BLOCK-RELOAD");
    }

    @Test
    void aPlainReloadOfAChannelThatStandsStillLeavesOutTheOpenSegment() throws Exception {
        part(3, 0, HIGH);
        String blocking = "tv/900.m3u8?_HLS_msn=3&_HLS_part=0";
        assertThat(home.text(blocking)).contains("part-2-3-0");
        Thread.sleep(2_000);

        long askedNs = System.nanoTime();
        assertThat(home.text("tv/900.m3u8")).contains("part-2-2-2").doesNotContain("part-2-3-");
        assertThat(Duration.ofNanos(System.nanoTime() - askedNs))
                .as("it has waited for a standby")
                .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        assertThat(home.text(blocking)).contains("part-2-3-0");
    }

    @Test
    void theEndReleasesWhatIsHeld() throws Exception {
        var reload = heldFor(partKey(3, 0, HIGH), () -> home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0"));
        var hinted = heldFor(partKey(3, 0, HIGH), () -> home.get("tv/hearthcast-part-2-3-0.m4s"));
        end();

        assertThat(reload.get()).endsWith("#EXT-X-ENDLIST\n").doesNotContain("PRELOAD-HINT");
        assertThat(hinted.get().statusCode()).isEqualTo(404);
    }

    @Test
    void otherPlayersGetWholeSegmentsThatAreMadeOfParts() throws Exception {
        assertThat(home.get("tv/900.m3u8", "User-Agent", "VLC/3.0").body())
                .asString(UTF_8)
                .contains("900-2.m4s")
                .doesNotContain("PART");
        assertThat(home.text("tv/900-2.m4s")).isEqualTo("a 900 2");
        assertThat(home.asked).noneMatch(key -> SegmentKey.track(key) == TOP_TRACK);
    }

    @Test
    void theWholeSegmentStandsInForAPartThatIsLostOrDiffers() throws Exception {
        home.stored.remove(partKey(2, 1, HIGH));
        part(1, 1, HIGH, Role.INNER, "999 ");

        assertThat(home.text("tv/hearthcast-part-2-2-1.m4s")).isEqualTo("900 ");
        assertThat(home.text("tv/900-2.m4s")).isEqualTo("a 900 2");
        assertThat(home.text("tv/900-1.m4s")).isEqualTo("a 900 1");
    }

    @Test
    void aLateRungIsListedByTheLowestButNeverGivenItsBytes() throws Exception {
        part(3, 0, HIGH, LOW);
        part(3, 1, LOW);
        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=1")).contains("0.667,URI=\"hearthcast-part-2-3-1.m4s\"");

        var late = heldFor(partKey(3, 2, LOW), () -> home.text("tv/hearthcast-part-2-3-1.m4s"));
        list(3);
        assertThat(late.get()).isEqualTo("900 ");
    }

    @Test
    void anAutomaticStreamKeepsToTheRungThatASegmentBeganOn() throws Exception {
        part(3, 0, LOW);
        assertThat(home.text("tv/hearthcast-auto-900.m3u8?_HLS_msn=3&_HLS_part=0"))
                .contains(
                        "900-init.mp4?hearthcast-auto", "hearthcast-auto-900-2.m4s", "hearthcast-auto-part-2-3-0.m4s");
        part(3, 0, HIGH);
        part(3, 1, HIGH, LOW);

        assertThat(home.text("tv/hearthcast-auto-part-2-3-0.m4s")).isEqualTo("init aa ");
        assertThat(home.text("tv/hearthcast-auto-part-2-3-1.m4s")).isEqualTo("300 ");

        home.restartGateway();
        assertThat(home.get("tv/hearthcast-auto-part-2-3-1.m4s").statusCode()).isEqualTo(503);
    }

    @Test
    void itsSecondPartNeedsNoFirstIfTheSegmentBeganAfterTheGateway() throws Exception {
        list(3);
        part(4, 0, HIGH, LOW);
        part(4, 1, HIGH, LOW);

        String second = home.text("tv/hearthcast-auto-part-2-4-1.m4s");

        assertThat(second).isIn("900 ", "300 ");
        assertThat(home.text("tv/hearthcast-auto-part-2-4-0.m4s")).isEqualTo("init aa ");
        assertThat(home.text("tv/hearthcast-auto-part-2-4-1.m4s")).isEqualTo(second);
    }

    @Test
    void norDoesItLoseItsRungWhenOtherTitlesPushOutTheChannel() throws Exception {
        part(3, 0, LOW);
        assertThat(home.text("tv/hearthcast-auto-part-2-3-0.m4s")).isEqualTo("init aa ");
        part(3, 0, HIGH);
        part(3, 1, HIGH, LOW);
        encoder.write("film.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n900-1.m4s\n#EXT-X-ENDLIST\n");
        home.nextTitle.set(1);
        for (int film = 0; film < 9; film++) {
            home.publish(encoder.folder.resolve("film.m3u8"), "film" + film);
            assertThat(home.text("film" + film + "/film.m3u8")).contains("900-1.m4s");
        }

        assertThat(home.text("tv/hearthcast-auto-part-2-3-1.m4s")).isEqualTo("300 ");
    }

    @ParameterizedTest
    @CsvSource({"'a ', 200, 200", "'b ', 503, 404"})
    void aGatewayThatSawNoneOfAnUnconfirmedSegmentGoesByItsRecord(String first, int listed, int hinted)
            throws Exception {
        record(PartRecord.empty(3, 3 * PARTS).with(new Stated(2, 667_000, true), Crc.of(first.getBytes(UTF_8))));
        list(3, 2, 2);
        home.restartGateway();

        assertThat(home.get("tv/hearthcast-part-2-3-0.m4s").statusCode()).isEqualTo(listed);
        assertThat(home.get("tv/hearthcast-part-2-3-1.m4s").statusCode()).isEqualTo(hinted);
        assertThat(home.text("tv/hearthcast-part-2-3-1.m4s").equals("900 3")).isEqualTo(hinted == 200);
        assertThat(home.get("tv/hearthcast-part-2-3-2.m4s").statusCode()).isEqualTo(404);
    }

    @Test
    void aPlayerThatIsFarBehindHasOnlyTheLowestRungFollowedForItsPlaylist() throws Exception {
        home.restartGateway();
        home.text("tv/900-1.m4s");
        part(3, 0, HIGH, LOW);

        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("0.667,URI=\"hearthcast-part-2-3-0.m4s\"");
        assertThat(home.asked).doesNotContain(partKey(3, 0, HIGH));

        assertThat(home.text("tv/hearthcast-part-2-3-0.m4s")).isEqualTo("a ");
        assertThat(home.count(GatewayCounter.STEERED_DOWN)).isZero();
    }

    @Test
    void onlyAShortageSteersAPlayerDown() throws Exception {
        String part = "tv/hearthcast-part-2-2-0.m4s";
        assertThat(home.get(part).headers().firstValue("CMSD-Dynamic").orElseThrow())
                .doesNotContain("mb=");
        assertThat(home.count(GatewayCounter.STEERED_DOWN)).isZero();

        home.rungsDown = 1;
        assertThat(home.get(part).headers().firstValue("CMSD-Dynamic").orElseThrow())
                .contains("mb=");
        assertThat(home.count(GatewayCounter.STEERED_DOWN)).isOne();
    }
}
