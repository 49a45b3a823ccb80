package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hearthcast.core.catalog.PartHeader.Role;
import hearthcast.core.catalog.SegmentKey;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
            passOn(Map.of());
            while (home.text("tv/top.mpd").contains("<ServiceDescription")) {
                Thread.sleep(20);
            }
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

    private InputStream begin(String media) throws Exception {
        part(3, 0, HIGH, Role.INNER, media);
        while (!home.text("tv/top.mpd").contains("<S d=\"2\" t=\"6\"/>")) {
            Thread.sleep(20);
        }
        InputStream growing = URI.create(home.url("tv/hearthcast-live/0/2/6.m4s"))
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream();
        assertThat(growing.readNBytes(media.length())).asString(UTF_8).isEqualTo(media);
        return growing;
    }
}
