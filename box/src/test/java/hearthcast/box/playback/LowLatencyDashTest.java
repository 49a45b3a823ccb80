package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.TrackParts;
import hearthcast.core.catalog.PartHeader.Role;
import hearthcast.core.catalog.SegmentKey;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a player of low-latency DASH gets. */
class LowLatencyDashTest extends PartedStage {
    @BeforeEach
    void play() throws Exception {
        goOnAir("top.mpd");
        assertThat(home.text("tv/hearthcast-live/0/2/4.m4s")).isEqualTo("a 900 2");
    }

    @Test
    void aSegmentIsNamedOnceItHasBegunAndSentAsItGrows() throws Exception {
        assertThat(home.text("tv/top.mpd"))
                .containsSubsequence(
                        "<Location>",
                        "<ServiceDescription",
                        "<Period",
                        "availabilityTimeComplete=\"false\"",
                        "<UTCTiming")
                .doesNotContain("t=\"6\"");

        try (InputStream growing = begin("a ")) {
            part(3, 1, HIGH);
            part(3, 2, HIGH);
            assertThat(growing.readNBytes("900 3".length())).asString(UTF_8).isEqualTo("900 3");
            list(3);
            assertThat(growing.read()).isEqualTo(-1);
        }
        assertThat(home.asked).doesNotContain(SegmentKey.of(0, TOP_TRACK, 3));
    }

    @Test
    void aSegmentWhoseFileGoesOnAfterItsLastPartIsSentToItsEnd() throws Exception {
        try (InputStream growing = begin("a ")) {
            part(3, 1, HIGH, Role.LAST, "900 ");
            assertThat(growing.readNBytes("900 ".length())).asString(UTF_8).isEqualTo("900 ");
            list(3, 2, 2);
            assertThat(growing.readAllBytes()).asString(UTF_8).isEqualTo("3");
        }
    }

    @Test
    void aSegmentWhosePartsBreakOffIsFinishedFromTheWhole() throws Exception {
        try (InputStream growing = begin("a ")) {
            part(3, 1, HIGH, Role.BROKEN, "");
            list(3);
            assertThat(growing.readAllBytes()).asString(UTF_8).isEqualTo("900 3");
        }
    }

    @Test
    void soIsOneThatASuccessorListsOnlyInItsSecondIndex() throws Exception {
        try (InputStream growing = begin("a ")) {
            stateNoParts();
            list(3, 2, 2);

            assertThat(growing.readAllBytes()).asString(UTF_8).isEqualTo("900 3");
        }
    }

    @Test
    void aSegmentThatDoesNotGoOnAsItBeganIsNotTakenForWhole() throws Exception {
        try (InputStream growing = begin("b ")) {
            part(3, 1, HIGH, Role.BROKEN, "");
            list(3);
            assertThatIOException().isThrownBy(growing::readAllBytes);
        }
    }

    @Test
    void norIsOneWhosePartsAllCameIfItsNameThenGetsOtherBytes() throws Exception {
        try (InputStream growing = begin("b ")) {
            part(3, 1, HIGH);
            part(3, 2, HIGH);
            var _ = growing.readNBytes("900 3".length());
            list(3, 2, 2);
            assertThatIOException().isThrownBy(growing::readAllBytes);
        }
    }

    @Test
    void aSegmentThatTheChannelEndsWithoutIsNotTakenForWhole() throws Exception {
        try (InputStream growing = begin("a ")) {
            part(3, 1, HIGH, Role.BROKEN, "");
            end();
            assertThatIOException().isThrownBy(growing::readAllBytes);
        }
    }

    @Test
    void aPlayerThatAsksAgainForAnAbandonedSegmentIsToldThatThereIsNothingInIt() throws Exception {
        begin("a ").close();
        part(3, 1, HIGH, Role.BROKEN, "");
        end();
        while (home.text("tv/top.mpd").contains("<ServiceDescription")) {
            Thread.sleep(20);
        }

        assertThat(home.get("tv/hearthcast-live/0/2/6.m4s").statusCode()).isEqualTo(204);
        assertThat(home.text("tv/hearthcast-live/0/2/4.m4s")).isEqualTo("a 900 2");
    }

    @Test
    void aSegmentIsGivenUpAsSoonAsALaterPeriodIsListedWhateverItsNumbers() throws Exception {
        try (InputStream growing = begin("a ")) {
            restart();
            assertThatIOException().isThrownBy(growing::readAllBytes);
        }
        assertThat(home.get("tv/hearthcast-live/0/2/6.m4s").statusCode()).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({"4, true", "3, false"})
    void aGrowingSegmentIsListedOnlyIfItsPeriodGoesOn(String chunked, boolean isListed) throws Exception {
        IntStream.of(TOP_TRACK, LOW_TRACK).forEach(track -> notes.put(TrackParts.CHUNKED_NOTE + track, chunked));
        list(3);
        home.text("tv/hearthcast-live/0/2/6.m4s");
        part(4, 0, HIGH);
        home.text("tv/hearthcast-part-2-4-0.m4s");

        String mpd = home.text("tv/top.mpd");
        assertThat(mpd).contains("availabilityTimeOffset");
        assertThat(mpd.contains("t=\"8\"")).isEqualTo(isListed);
    }

    @Test
    void aGrowingSegmentStaysListedThoughItsPartsAreNoLongerStated() throws Exception {
        begin("a ").close();
        stateNoParts();

        assertThat(home.text("tv/top.mpd")).contains("<S d=\"2\" t=\"6\"/>");
    }

    @Test
    void aPeriodBeforeEvenASmallHoleHasAnEnd() throws Exception {
        restart();
        while (!home.text("tv/top.mpd").contains("id=\"1\"")) {
            Thread.sleep(20);
        }
        assertThat(home.text("tv/top.mpd")).contains("<Period duration=\"PT5.5S\" id=\"0\"", "start=\"PT7S\"");
    }

    @Test
    void anAutomaticStreamsSegmentGrowsOnTheRungThatCame() throws Exception {
        String stream = "tv/hearthcast-live/0/2/hearthcast-auto-%d.m4s?hearthcast-auto=mp4";
        assertThat(home.text(stream.formatted(4))).isEqualTo("init aa 900 2");
        part(3, 0, LOW);
        try (InputStream growing = open(stream.formatted(6))) {
            assertThat(growing.readNBytes("init aa ".length())).asString(UTF_8).isEqualTo("init aa ");
            part(3, 0, HIGH);
            part(3, 1, HIGH, LOW);
            assertThat(growing.readNBytes("300 ".length())).asString(UTF_8).isEqualTo("300 ");
            part(3, 2, LOW, Role.BROKEN, "");
            list(3, 2, 2);
            assertThat(growing.readAllBytes()).asString(UTF_8).isEqualTo("3");
        }
    }

    @Test
    void aGatewayThatHasJustStartedSendsASegmentThatAnotherListedAsItGrew() throws Exception {
        begin("a ").close();
        home.restartGateway();

        try (InputStream growing = connect("tv/hearthcast-live/0/2/6.m4s")) {
            assertThat(growing.readNBytes(2)).asString(UTF_8).isEqualTo("a ");
            part(3, 1, HIGH);
            part(3, 2, HIGH);
            list(3);
            assertThat(growing.readAllBytes()).asString(UTF_8).isEqualTo("900 3");
        }
        assertThat(home.get("tv/hearthcast-live/0/2/7.m4s").statusCode()).isEqualTo(404);
    }

    @Test
    void andKnowsOneThatWasAbandoned() throws Exception {
        begin("a ").close();
        restart();
        home.restartGateway();

        assertThat(home.get("tv/hearthcast-live/0/2/6.m4s").statusCode()).isEqualTo(204);
    }

    @Test
    void aNameFarAheadDoesNotChangeWhichRungIsFollowed() throws Exception {
        assertThat(home.get("tv/hearthcast-part-3-999999999-0.m4s").statusCode())
                .isEqualTo(404);
        part(3, 0, HIGH);

        assertThat(home.text("tv/hearthcast-part-2-3-0.m4s")).isEqualTo("a ");
        assertThat(home.text("tv/top.mpd")).contains("<S d=\"2\" t=\"6\"/>");
    }

    /** The new run begins a second after the last whole segment, and its parts are stated under the old numbers. */
    private void restart() throws IOException {
        encoder.restart("b", 7);
        encode(0, HIGH, LOW);
        TrackParts old = new TrackParts(667_000, List.of(), 3, 3 * PARTS);
        passOn(Map.of(TOP_TRACK, old, LOW_TRACK, old));
    }

    /** Returns once the gateway has that index, which is the second. */
    private void stateNoParts() throws Exception {
        passOn(Map.of());
        while (!home.asked.contains(SegmentKey.of(0, TrackLayout.INDEX_TRACK, 1))) {
            home.text("tv/top.mpd");
        }
    }

    private InputStream open(String path) throws Exception {
        while (!home.text("tv/top.mpd").contains("<S d=\"2\" t=\"6\"/>")) {
            Thread.sleep(20);
        }
        return connect(path);
    }

    private InputStream connect(String path) throws IOException {
        return URI.create(home.url(path)).toURL().openConnection(Proxy.NO_PROXY).getInputStream();
    }

    private InputStream begin(String media) throws Exception {
        part(3, 0, HIGH, Role.INNER, media);
        InputStream growing = open("tv/hearthcast-live/0/2/6.m4s");
        assertThat(growing.readNBytes(media.length())).asString(UTF_8).isEqualTo(media);
        return growing;
    }
}
