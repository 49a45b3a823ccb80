package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Browser;
import hearthcast.client.index.FallbackUrl;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the URLs that a live player has lead it later on. */
class ChannelPlayerTest extends ChannelStage {
    private static final String STEERING = "tv/hearthcast-steering.json";

    private String entry = "top.m3u8";

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void aPlayerOfAnEndedChannelChangesRungWithinItsEdition(boolean tunesInBeforeTheEnd, boolean boxRestarts)
            throws Exception {
        goOnAir();
        String early = tunesInBeforeTheEnd ? lastUri("top.m3u8") : null;
        encoder.end(HIGH, LOW);
        pass(10_000);
        while (!cluster.text("tv/900.m3u8").contains("ENDLIST")) {
            Thread.sleep(10);
        }
        String rung = early != null ? early : lastUri("top.m3u8");

        encoder.restart("b", 60);
        encoder.segment(2, HIGH, LOW);
        encoder.end(HIGH, LOW);
        cluster.publish(encoder.folder.resolve("top.m3u8"), "tv");
        if (boxRestarts) {
            cluster.restartGateway();
        }

        assertThat(cluster.text("tv/" + lastUri(rung))).isEqualTo("a 300 2");
        assertThat(cluster.text("tv/" + lastUri(lastUri("top.m3u8")))).isEqualTo("b 300 2");
    }

    @Test
    void aPlayerThatFollowedATakeoverStaysWithItsEndThroughARestart() throws Exception {
        running.remove(goOnAir());
        String rung = lastUri("top.m3u8");

        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.ladder(HIGH, LOW);
        goOnAir();
        encoder.end(HIGH, LOW);
        pass(10_000);
        assertThat(cluster.text("tv/" + rung)).contains("ENDLIST");

        encoder.restart("next", 60);
        encoder.segment(2, HIGH, LOW);
        encoder.end(HIGH, LOW);
        cluster.publish(encoder.folder.resolve("top.m3u8"), "tv");
        assertThat(cluster.text("tv/" + lastUri(rung))).as("before the restart").isEqualTo("b 300 2");
        cluster.restartGateway();

        assertThat(cluster.text("tv/" + lastUri(rung))).as("after the restart").isEqualTo("b 300 2");
    }

    @Test
    void anEndThatCameBetweenTwoReloadsIsNotPassed() throws Exception {
        goOnAir();
        String rung = lastUri("top.m3u8");
        encoder.end(HIGH, LOW);
        pass(10_000);
        replaceWith("b");
        Thread.sleep(250); // Reloads that are closer together share an index.

        assertThat(cluster.text("tv/" + lastUri(rung))).isEqualTo("a 300 2");
    }

    @ParameterizedTest
    @CsvSource({
        "true, false, false",
        "true, true, false",
        "false, false, false",
        "false, true, false",
        "false, true, true"
    })
    void aPlayerKeepsItsNumbersAtAnEndWhenTheNextProgrammeBegins(
            boolean sawTheEnd, boolean anotherTunesIn, boolean boxRestarts) throws Exception {
        goOnAir();
        String rung = "tv/" + lastUri("top.m3u8");
        cluster.text(rung);
        replaceWith("b");
        String followed = cluster.text(rung);
        assertThat(followed).containsSubsequence("MEDIA-SEQUENCE:0\n", "300-2.m4s", "DISCONTINUITY\n");
        encoder.end(HIGH, LOW);
        pass(10_000);
        Thread.sleep(250);
        if (sawTheEnd) {
            assertThat(cluster.text(rung)).isEqualTo(followed + "#EXT-X-ENDLIST\n");
        }

        replaceWith("c");
        if (anotherTunesIn) {
            assertThat(cluster.text("tv/" + lastUri(lastUri("top.m3u8")))).isEqualTo("c 300 2");
        }
        if (boxRestarts) {
            cluster.restartGateway();
        }

        assertThat(cluster.text(rung)).isEqualTo(followed + "#EXT-X-ENDLIST\n");
        assertThat(cluster.text("tv/" + lastUri(lastUri("top.m3u8")))).isEqualTo("c 300 2");
    }

    @Test
    void aPlayerIsNumberedOnIntoAnEditionThatCameAndEndedBetweenTwoReloads() throws Exception {
        goOnAir();
        String rung = "tv/" + lastUri("top.m3u8");
        cluster.text(rung);
        replaceWith("b");
        encoder.end(HIGH, LOW);
        pass(10_000);
        replaceWith("c");

        assertThat(cluster.text(rung))
                .containsSubsequence("MEDIA-SEQUENCE:0\n", "300-2.m4s", "DISCONTINUITY\n", "ENDLIST");
    }

    @ParameterizedTest
    @CsvSource({"300000, 0", "0, 300000"})
    void anEndIsFoundOnEitherSideOfALeapOfIds(int before, int after) throws Exception {
        goOnAir();
        String rung = lastUri("top.m3u8");
        IntStream.range(0, before).forEach(_ -> cluster.begin("other", "", false));
        replaceWith("b");
        encoder.end(HIGH, LOW);
        pass(10_000);
        IntStream.range(0, after).forEach(_ -> cluster.begin("other", "", false));
        replaceWith("c");

        assertThat(cluster.text("tv/" + lastUri(rung))).isEqualTo("b 300 2");
    }

    @Test
    void onlyAProgrammesNewestIndexIsAskedForHoweverManyEditionsItHas() throws Exception {
        goOnAir();
        String rung = lastUri("top.m3u8");
        for (int edition = 1; edition <= 12; edition++) {
            replaceWith("e" + edition);
        }
        cluster.refuses = key -> SegmentKey.title(key) % 5 == 0;
        cluster.restartGateway();
        cluster.asked.clear();

        assertThat(cluster.text("tv/" + lastUri(rung))).isEqualTo("e12 300 2");
        assertThat(cluster.asked).allMatch(key -> SegmentKey.title(key) == 12);
    }

    @Test
    void anEndWhoseIndexIsOutOfReachIsNotPassed() throws Exception {
        goOnAir();
        String rung = lastUri("top.m3u8");
        encoder.end(HIGH, LOW);
        pass(10_000);
        replaceWith("b");
        cluster.refuses = key -> SegmentKey.title(key) == 0;
        cluster.restartGateway();

        assertThat(cluster.get("tv/" + rung).statusCode()).isEqualTo(503);
    }

    @Test
    void aPublisherThatHasYetToHearThatItIsReplacedWritesNoEnd() throws Exception {
        ScriptedEncoder old = encoder;
        LiveEnv atOnce = new LiveEnv(InstantSource.system(), Runnable::run);
        LiveChannel replaced =
                new LiveChannel(cluster, "tv", Input.of(old.folder.resolve("top.m3u8")), 0, false, atOnce, _ -> {});
        running.add(replaced);
        encode(0, HIGH, LOW);
        String rung = lastUri("top.m3u8");
        cluster.isOutOfSight = _ -> false; // So it cannot be shut out.
        replaceWith("b");

        old.end(HIGH, LOW);
        State state = pollAlone(replaced);

        assertThat(index().hasEnded()).isFalse();
        assertThat(state).isEqualTo(State.WITHDRAWN);
        assertThat(cluster.text("tv/" + lastUri(rung))).isEqualTo("b 300 2");
    }

    @Test
    void aReplacedPublisherWritesNoEndThoughControlIsAwayForAMoment() throws Exception {
        ScriptedEncoder old = encoder;
        LiveChannel replaced = goOnAir();
        cluster.isOutOfSight = _ -> false;
        replaceWith("b");
        long backMs = nowMs + 5000;
        cluster.control = () -> {
            if (nowMs < backMs) {
                throw new IOException("control is electing a leader");
            }
        };

        old.end(HIGH, LOW);

        assertThat(pollAlone(replaced)).isEqualTo(State.WITHDRAWN);
        assertThat(index().hasEnded()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChannelEndsWithoutControl(boolean hangs) throws Exception {
        LiveChannel channel = goOnAir();
        CompletableFuture<Void> back = new CompletableFuture<>();
        cluster.control = () -> {
            if (hangs) {
                back.join();
            }
            throw new IOException("control is down");
        };

        encoder.end(HIGH, LOW);
        State state = pollAlone(channel);
        back.complete(null);

        assertThat(state).isEqualTo(State.ENDED);
        assertThat(index().hasEnded()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlayerIsNotThrownBackToALateEndOfAnEditionThatItHasLeft(boolean boxRestarts) throws Exception {
        ScriptedEncoder old = encoder;
        LiveChannel replaced = goOnAir();
        String rung = "tv/" + lastUri("top.m3u8");
        cluster.text(rung);
        cluster.isOutOfSight = _ -> false;
        replaceWith("b");
        String followed = cluster.text(rung);

        cluster.control = () -> {
            throw new IOException("control is out of this publisher's reach");
        };
        old.end(HIGH, LOW);
        assertThat(pollAlone(replaced)).as("while an origin is away too").isEqualTo(State.PUBLISHING);
        assertThat(cluster.text(rung)).isEqualTo(followed);
        cluster.isOutOfSight = null; // All its origins answer, and have yet to hear of the next edition.
        assertThat(pollAlone(replaced)).isEqualTo(State.ENDED);
        if (boxRestarts) {
            cluster.restartGateway();
        }
        while (!cluster.text("tv/300.m3u8?hearthcast-edition=0").contains("ENDLIST")) {
            Thread.sleep(10);
        }

        assertThat(cluster.text(rung)).isEqualTo(followed).doesNotContain("ENDLIST");
    }

    @Test
    void theNextProgrammeIsWholeForAViewerWhoLeftTheLastBeforeItsEnd() throws Exception {
        goOnAir();
        String left = "tv/" + lastUri("top.m3u8");
        cluster.text(left);
        endAndBeginNext();

        String next = cluster.text("tv/" + lastUri("top.m3u8"));

        assertThat(next).contains("MEDIA-SEQUENCE:0\n", "300-0.m4s", "300-3.m4s");
        assertThat(cluster.text(left)).contains("ENDLIST");
    }

    @Test
    void theNextProgrammeIsWholeThoughTheLastWasUnpublished() throws Exception {
        goOnAir();
        int last = cluster.titles.get("tv").id();
        cluster.text("tv/" + lastUri("top.m3u8"));
        endAndBeginNext();
        cluster.editions.remove(last);

        assertThat(cluster.text("tv/" + lastUri("top.m3u8"))).contains("MEDIA-SEQUENCE:0\n", "300-0.m4s");
    }

    @Test
    void aViewerWhoTunesInAfterATakeoverLeavesOthersTheirNumbers() throws Exception {
        goOnAir();
        String rung = "tv/" + lastUri("top.m3u8");
        cluster.text(rung);
        replaceWith("b");
        cluster.text("tv/" + lastUri("top.m3u8"));

        assertThat(cluster.text(rung)).containsSubsequence("MEDIA-SEQUENCE:0\n", "300-2.m4s", "DISCONTINUITY\n");
    }

    @Test
    void aPlayerOfALonePlaylistIsNotLedPastAnEndBetweenTwoReloads() throws Exception {
        entry = "300.m3u8";
        goOnAir();
        String kept = cluster.get("tv/300.m3u8?token=a").uri().getRawQuery();
        endAndBeginNext();
        cluster.text("tv/300.m3u8");

        assertThat(cluster.text("tv/300.m3u8?" + kept)).contains("ENDLIST", "300-2.m4s?token=a\n");
        assertThat(cluster.text("tv/" + lastUri("300.m3u8?" + kept))).isEqualTo("a 300 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Lavf/59.27.100", "VLC/3.0.21", "Mozilla/5.0"})
    void aKnownPlayerThatStartsAtARungIsNotLedPastAnEnd(String agent) throws Exception {
        goOnAir();
        String kept = cluster.get("tv/300.m3u8?token=a", "User-Agent", agent, "Referer", cluster.url(""))
                .uri()
                .getRawQuery();
        endAndBeginNext();

        assertThat(cluster.text("tv/300.m3u8?" + kept)).contains("ENDLIST");
    }

    @Test
    void anUnknownPlayerThatStartsAtARungIsNotLedPastAnEndBetweenTwoReloads() throws Exception {
        goOnAir();
        String kept = cluster.get("tv/300.m3u8?token=a").uri().getRawQuery();
        endAndBeginNext();

        assertThat(cluster.text("tv/300.m3u8?" + kept)).contains("ENDLIST");
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "300.m3u8"})
    void aPlayerThatReloadsItsFirstUrlGetsTheEndOnceAndNobodyElseDoes(String published) throws Exception {
        entry = published;
        goOnAir();
        cluster.text("tv/300.m3u8");
        cluster.text("tv/300.m3u8");
        endAndBeginNext();

        assertThat(cluster.get("tv/300.m3u8", "User-Agent", "another").body())
                .asString(UTF_8)
                .contains("300-3.m4s");
        assertThat(cluster.text("tv/300.m3u8")).contains("ENDLIST").doesNotContain("300-3.m4s");
        assertThat(cluster.text("tv/300.m3u8")).contains("300-3.m4s");
    }

    @Test
    void aClientThatReloadsAnMpdsFirstUrlGetsTheEndOnceAndNobodyElseDoes() throws Exception {
        entry = "top.mpd";
        goOnAir();
        for (String agent : List.of("reloader", "reloader", "follower", "follower", "once")) {
            mpd("User-Agent", agent);
        }
        cluster.get("tv/" + location("top.mpd"), "User-Agent", "follower");
        endAndBeginNext();

        for (String agent : List.of("follower", "once", "newcomer")) {
            assertThat(mpd("User-Agent", agent)).as(agent).contains(newestProgramme());
        }
        assertThat(mpd("User-Agent", "reloader")).contains("\"static\"", "hearthcast-edition=0");
        assertThat(mpd("User-Agent", "reloader")).contains(newestProgramme());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ffmpegStaysAtAnMpdsEndUntilItIsStartedAgain(boolean sawTheEnd) throws Exception {
        String[] opens = {"User-Agent", "Lavf/59.27.100", "Range", "bytes=0-"};
        String[] reloads = {"User-Agent", "Lavf/59.27.100"};
        entry = "top.mpd";
        goOnAir();
        mpd(opens);
        encoder.end(HIGH, LOW);
        pass(10_000);
        while (sawTheEnd && !mpd(reloads).contains("\"static\"")) {
            Thread.sleep(10);
        }
        replaceWith("b");

        assertThat(mpd(reloads)).contains("\"static\"", "hearthcast-edition=0");
        assertThat(mpd(reloads)).contains("\"static\"", "hearthcast-edition=0");
        assertThat(mpd(opens)).contains(newestProgramme());
        assertThat(mpd(reloads)).contains(newestProgramme());
    }

    @Test
    void aPlayerThatKeptItsProgrammesIdStartsAfreshAtItsFirstUrl() throws Exception {
        entry = "300.m3u8";
        goOnAir();
        for (int start = 0; start < 2; start++) {
            cluster.get("tv/300.m3u8?" + cluster.get("tv/300.m3u8").uri().getRawQuery());
        }
        endAndBeginNext();

        assertThat(cluster.text("tv/300.m3u8")).contains("300-3.m4s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ffmpegIsStoppedAtAnMpdsEndBySegmentsWithNoContent(boolean hasNextBegun) throws Exception {
        String[] ffmpeg = {"User-Agent", "Lavf/59.27.100"};
        String segment = "tv/hearthcast-live/0/2/%d.m4s?hearthcast-edition=0";
        entry = "top.mpd";
        goOnAir();
        assertThat(cluster.get(segment.formatted(6), ffmpeg).statusCode()).isEqualTo(404);
        encoder.end(HIGH, LOW);
        pass(10_000);
        if (hasNextBegun) {
            replaceWith("b");
        }
        cluster.restartGateway();

        assertThat(cluster.get(segment.formatted(4), ffmpeg).statusCode()).isEqualTo(200);
        assertThat(cluster.get(segment.formatted(3), ffmpeg).statusCode()).isEqualTo(404);
        assertThat(cluster.get(segment.formatted(6), ffmpeg).statusCode()).isEqualTo(204);
        assertThat(cluster.get(segment.formatted(6)).statusCode()).isEqualTo(404);
    }

    @Test
    void aHomesFirstPlayerGetsTheDeepWindowIfItTunesInDuringAnOutage() throws Exception {
        entry = "top.mpd";
        goOnAir();
        cluster.stillFor = _ -> Duration.ofMinutes(10);

        assertThat(mpd("User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN))
                .contains("PT86400S", "<Period duration=");
    }

    @Test
    void aBoxWhoseCalendarIsAheadSeesNoOutage() throws Exception {
        LiveEnv longAgo = new LiveEnv(InstantSource.fixed(Instant.parse("2026-01-01T00:00:04Z")), Runnable::run);
        encoder.segment(0, HIGH, LOW);
        running.add(new LiveChannel(
                cluster, "tv", Input.of(encoder.folder.resolve("top.mpd")), 0, false, longAgo, _ -> {}));
        encode(1, HIGH, LOW);

        assertThat(mpd("User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN)).contains("<Period id=");
        assertThat(mpd("User-Agent", "libmpv")).contains("<Period id=");
    }

    @Test
    void anMpdEndsInTwoStepsThoughItsBoxRestartsAcrossTheEnd() throws Exception {
        entry = "top.mpd";
        goOnAir();
        String updates = location("top.mpd");
        encoder.end(HIGH, LOW);
        pass(10_000);
        cluster.restartGateway();

        assertThat(cluster.text("tv/" + updates))
                .contains("\"dynamic\"", "mediaPresentationDuration", "minimumUpdatePeriod")
                .contains("availabilityStartTime=\"2026-01-01T00:00:00Z\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPageGetsTheEndWithTheSegmentThatTheEncoderGaveItWith(boolean cameTogether) throws Exception {
        goOnAir();
        String rung = "tv/" + lastUri("top.m3u8");
        encoder.segment(3, HIGH, LOW);
        pass(cameTogether ? 0 : 1_000);
        encoder.end(HIGH, LOW);
        pass(1_000);
        cluster.restartGateway();

        assertThat(cluster.text(rung)).endsWith("300-3.m4s\n");
        assertThat(forPage(rung)).endsWith(cameTogether ? "300-2.m4s\n" : "300-3.m4s\n");

        pass(10_000);
        assertThat(forPage(rung)).endsWith("300-3.m4s\n#EXT-X-ENDLIST\n");
    }

    @Test
    void aPlayersReportsAreNoToken() throws Exception {
        goOnAir();
        assertThat(cluster.text("tv/300.m3u8?token=a&CMCD=bl%3D2100")).endsWith("300-2.m4s?token=a\n");
    }

    @Test
    void aRequestThatNamesNoProgramIsNotRedirected() throws Exception {
        entry = "300.m3u8";
        goOnAir();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port())) {
            socket.getOutputStream()
                    .write("GET /tv/300.m3u8 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .contains("300-2.m4s");
        }
    }

    @Test
    void onlyThoseWhoWatchedAnMpdGetItsEndInTwoSteps() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.mpd", false);
        encode(1, HIGH, LOW);
        String updates = location("top.mpd?a=$1&b=2");
        encoder.end(HIGH, LOW);
        pass(10_000);
        Thread.sleep(250);

        assertThat(updates).startsWith("top.mpd?a=$1&b=2&hearthcast-programme=");
        assertThat(cluster.text("tv/" + updates)).contains("\"dynamic\"", "mediaPresentationDuration");
        assertThat(cluster.text("tv/top.mpd")).contains("\"static\"");
    }

    @Test
    void aPlayerOfAnMpdIsNotLedPastAnEndBetweenTwoReloads() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.mpd", false);
        encode(1, HIGH, LOW);
        String updates = location("top.mpd");
        encoder.end(HIGH, LOW);
        pass(10_000);
        running.clear();
        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.ladder(HIGH, LOW);
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.mpd", false);
        pass(STEP_MS);
        encode(1, HIGH, LOW);
        Thread.sleep(250);

        assertThat(cluster.text("tv/" + updates)).contains("mediaPresentationDuration");
        assertThat(cluster.text("tv/top.mpd")).doesNotContain("mediaPresentationDuration");
    }

    @Test
    void theNextProgrammeIsWholeForAViewerOfALonePlaylist() throws Exception {
        entry = "300.m3u8";
        goOnAir();
        cluster.text("tv/300.m3u8");
        endAndBeginNext();

        assertThat(cluster.text("tv/300.m3u8")).contains("300-0.m4s", "300-3.m4s");
    }

    @Test
    void onlyAMediaPlaylistWithNoTopPlaylistRedirectsToItsProgramme() throws Exception {
        running.remove(goOnAir());
        assertThat(cluster.send("GET", "tv/300.m3u8").statusCode()).isEqualTo(200);

        start(encoder, "300.m3u8", false);
        encode(3, LOW);

        assertThat(cluster.send("GET", "tv/300.m3u8").headers().firstValue("Location"))
                .hasValue("./300.m3u8?hearthcast-programme="
                        + cluster.current("tv").programme());
    }

    @Test
    void aPlayerOfAProgrammeThatIsReplacedBeforeItsEndIsNotLedIntoTheNext() throws Exception {
        running.remove(goOnAir());
        String rung = lastUri("top.m3u8");

        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.ladder(HIGH, LOW);
        encoder.segment(0, HIGH, LOW);
        encoder.end(HIGH, LOW);
        cluster.publish(encoder.folder.resolve("top.m3u8"), "tv");

        assertThat(cluster.get("tv/" + rung).statusCode()).isEqualTo(404);
        assertThat(cluster.text("tv/" + lastUri(lastUri("top.m3u8")))).isEqualTo("b 300 0");
    }

    @Test
    void aProgrammeThatThisHomeCannotKnowOfIsNotSaidToBeGone() throws Exception {
        goOnAir();
        assertThat(cluster.get("tv/300.m3u8?hearthcast-programme=7").statusCode())
                .isEqualTo(404);

        cluster.isCatalogUnsure = true;
        assertThat(cluster.get("tv/300.m3u8?hearthcast-programme=7").statusCode())
                .isEqualTo(503);
    }

    @Test
    void aChannelThatNamesNoProgrammeIsFollowedThroughItsEditions() throws Exception {
        goOnAir();
        cluster.list(cluster.current("tv").withProgramme(0));
        String rung = lastUri("top.m3u8");
        replaceWith("b");
        assertThat(cluster.text("tv/" + lastUri(rung))).isEqualTo("b 300 2");

        endAndBeginNext();
        assertThat(cluster.text("tv/" + rung)).contains("ENDLIST");
    }

    @Test
    void aLiveViewerThatIsOnlyAdvisedDownKeepsTheFallback() throws Exception {
        goOnAir();
        cluster.fallbacks.put(cluster.titles.get("tv").id(), FallbackUrl.parse("https://cdn.example/tv/top.m3u8"));
        cluster.rungsDown = 1;
        assertThat(cluster.text("tv/300-2.m4s")).isEqualTo("a 300 2");
        assertThat(cluster.text(STEERING)).contains("fallback");

        cluster.refuses = _ -> true;
        cluster.retryAfterMs = 60_000;
        assertThat(cluster.get("tv/300-1.m4s").statusCode()).isEqualTo(503);
        assertThat(cluster.text(STEERING)).doesNotContain("fallback");
    }

    private LiveChannel goOnAir() throws Exception {
        encoder.segment(0, HIGH, LOW);
        LiveChannel channel = start(encoder, entry, false);
        for (int segment = 1; segment < 3; segment++) {
            encode(segment, HIGH, LOW);
        }
        return channel;
    }

    private void replaceWith(String name) throws Exception {
        running.clear();
        encoder = new ScriptedEncoder(folder.resolve(name), name);
        encoder.ladder(HIGH, LOW);
        goOnAir();
    }

    private void endAndBeginNext() throws Exception {
        encoder.end(HIGH, LOW);
        pass(10_000);
        replaceWith("b");
        encode(3, HIGH, LOW);
        Thread.sleep(250); // Reloads that are closer together share an index.
    }

    /** Runs a publisher for longer than it holds an end back, with no check of the catalogue. */
    private State pollAlone(LiveChannel channel) throws IOException {
        State state = State.PUBLISHING;
        for (long untilMs = nowMs + 10_000; state == State.PUBLISHING && nowMs < untilMs; nowMs += STEP_MS) {
            state = channel.poll(nowMs);
        }
        return state;
    }

    private String mpd(String... headers) throws Exception {
        return new String(cluster.get("tv/top.mpd", headers).body(), UTF_8);
    }

    private String newestProgramme() {
        return "hearthcast-programme=" + cluster.current("tv").programme() + "</Location>";
    }

    private String forPage(String playlist) throws Exception {
        return new String(
                        cluster.get(playlist, "User-Agent", "Mozilla/5.0", "Origin", Browser.ORIGIN)
                                .body(),
                        UTF_8)
                .replaceAll("\\?.*", "");
    }

    /** Where an MPD has its players fetch updates, under the title. */
    private String location(String mpd) throws Exception {
        Matcher found = Pattern.compile("<Location>\\./(.*)</Location>").matcher(cluster.text("tv/" + mpd));
        assertThat(found.find()).as("the MPD has a Location").isTrue();
        return found.group(1).replace("&amp;", "&");
    }

    private String lastUri(String playlist) throws Exception {
        return new String(cluster.get("tv/" + playlist).body(), UTF_8)
                .lines()
                .filter(line -> !line.startsWith("#"))
                .toList()
                .getLast();
    }
}
