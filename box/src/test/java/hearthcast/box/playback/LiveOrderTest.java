package hearthcast.box.playback;

import static hearthcast.client.index.TrackLayout.FIRST_MEDIA_TRACK;
import static hearthcast.client.index.TrackLayout.INDEX_TRACK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.TermUnknown;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the viewer library lists of a live track that several editions have written. */
class LiveOrderTest extends EventStage {
    @ParameterizedTest
    @CsvSource({"top.m3u8, 0", "top.mpd, 0", "top.m3u8 top.mpd, 0", "top.m3u8, 9"})
    void aStandbysEditionComesAfterTheLastWhateverItsId(String manifests, int firstId) throws Exception {
        cluster.nextTitle.set(firstId);
        LiveChannel first = start(encoder, manifests, false);
        start(encoder, manifests, true);
        encodeFrom(0, 8);
        running.remove(first);
        cluster.isOutOfSight = _ -> false;
        cluster.nextTitle.set(1);
        encodeFrom(8, 20);

        assertThat(order()).extracting(SegmentKey::title).startsWith(firstId).endsWith(1);
        assertThat(played()).isEqualTo(moments("a 900 ", 0, 20));
    }

    @Test
    void aLongEventsPagesAreIncluded() throws Exception {
        for (int n = 0; n < 3000; n++) {
            encoder.write(n + ".ts", "video " + n);
        }
        list(2990, "");
        start(encoder, "v.m3u8", false);
        passSeconds(60);
        running.clear();
        list(3000, "#EXT-X-ENDLIST\n");
        passUntilEnded(start(encoder, "v.m3u8", false));

        assertThat(newestIndex().pages().files()).isNotEmpty();
        assertThat(order()).extracting(SegmentKey::title).startsWith(0).endsWith(1);
        assertThat(played()).isEqualTo(moments("video ", 0, 3000));
    }

    @Test
    void whatALaterEditionSendsAgainKeepsItsPlace() throws Exception {
        encoder.window = 100;
        encoder.isEvent = true;
        start(encoder, "top.m3u8", false);
        encodeFrom(0, 6);
        running.clear();
        cluster.stored.remove(SegmentKey.of(0, FIRST_MEDIA_TRACK, 2));
        encoder.segment(6, HIGH, LOW);
        startOnTheStagesClock("top.m3u8");
        encodeFrom(7, 8);

        assertThat(order()).extracting(SegmentKey::title).containsExactly(0, 0, 1, 0, 0, 0, 1, 1);
        assertThat(played()).isEqualTo(moments("a 900 ", 0, 8));
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, 3", "top.m3u8, 20", "top.mpd, 3", "top.mpd, 20", "top.m3u8 top.mpd, 3"})
    void aPastThatWasOutOfReachComesFirstThoughItsNumbersWereUsedAgain(String manifests, int segmentsWithoutIt)
            throws Exception {
        encoder.window = 100;
        encoder.isEvent = true;
        cluster.clocks = () -> Map.of(0, 5_000_000 + nowMs);
        startOnTheStagesClock(manifests);
        encodeFrom(0, 11);
        encoder.segment(11, HIGH);
        pass(2_000);
        running.clear();
        cluster.isOutOfSight = key -> SegmentKey.title(key) == 0;
        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.restart("b", 24);
        encoder.ladder(HIGH, LOW);
        encoder.window = 100;
        encoder.isEvent = true;
        startOnTheStagesClock(manifests);
        encodeFrom(0, segmentsWithoutIt);
        cluster.isOutOfSight = null;
        encodeFrom(segmentsWithoutIt, 25);

        assertThat(played().subList(0, 12)).isEqualTo(moments("a 900 ", 0, 12));
        assertThat(played().stream().skip(12)).isEqualTo(moments("b 900 ", 0, 25));
        assertThat(cluster.stored.get(SegmentKey.onTrack(order().getLast(), FIRST_MEDIA_TRACK + 1)))
                .asString(UTF_8)
                .isEqualTo("b 300 24");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdThatIsAiredAgainIsListedEachTime(boolean isTakenOver) throws Exception {
        List<String> names = List.of("ad", "one", "ad", "two", "ad", "three");
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n");
        for (String name : Set.copyOf(names)) {
            encoder.write(name + ".ts", "video " + name);
        }
        for (String name : names) {
            encoder.write(
                    "v.m3u8", playlist.append("#EXTINF:2,\n" + name + ".ts\n").toString());
            if (running.isEmpty() || (isTakenOver && name.equals("two"))) {
                running.clear();
                start(encoder, "v.m3u8", false);
            }
            pass(4_000);
        }

        assertThat(order()).doesNotHaveDuplicates();
        assertThat(played())
                .isEqualTo(names.stream().map(name -> "video " + name).toList());
    }

    @Test
    void whatAFileGainedComesAfterIt() throws Exception {
        airAFileThatGrows();
        airTheNext();

        assertThat(played()).containsExactly("video 0", "+", "video 1");
    }

    @Test
    void soDoesWhatAnEditionsLastFileGained() throws Exception {
        airAFileThatGrows();
        running.clear();
        start(encoder, "v.m3u8", false);
        airTheNext();

        assertThat(played()).containsExactly("video 0", "+", "video 1");
    }

    @Test
    void andWhatItGainedLateAfterThat() throws Exception {
        airAFileThatGrows();
        airTheNext();
        encoder.write("0.ts", "video 0+!");
        encoder.write("2.ts", "video 2");
        list(3, "");
        pass(4_000);

        assertThat(cluster.text("tv/0.ts")).isEqualTo("video 0+!");
        assertThat(String.join("", played())).isEqualTo("video 0+!video 1video 2");
    }

    @Test
    void andWhatTheVeryLastGained() throws Exception {
        airAFileThatGrows();
        list(1, "#EXT-X-ENDLIST\n");
        passUntilEnded(running.getFirst());

        assertThat(played()).containsExactly("video 0", "+");
    }

    @Test
    void andWhatItGainedBeforeItWasPaged() throws Exception {
        for (int n = 0; n < 1300; n++) {
            encoder.write(n + ".ts", "video " + n);
        }
        list(800, "");
        start(encoder, "v.m3u8", false);
        passSeconds(30);
        encoder.write("798.ts", "video 798+");
        list(801, "");
        pass(4_000);
        list(1300, "");
        passSeconds(60);

        long grown = SegmentKey.of(0, FIRST_MEDIA_TRACK, 798);
        assertThat(newestIndex().pages().files()).anyMatch(page -> page.has(grown));
        assertThat(played()).hasSize(1301).containsSequence("video 798", "+", "video 799");
    }

    @ParameterizedTest
    @CsvSource({
        "top.m3u8, 2, 8, 0",
        "top.m3u8, 0, 8, 0",
        "top.mpd, 2, 8, 0",
        "top.mpd, 0, 8, 0",
        "top.m3u8 top.mpd, 2, 8, 0",
        "top.m3u8, 2, 50, 9000"
    })
    void whatItsOwnPublisherSendsAgainInANewEditionIsListed(String manifests, int lost, int until, int tagChars)
            throws Exception {
        encoder.window = 100;
        encoder.tags = tagChars == 0 ? "" : "#EXT-X-VENDOR:" + "x".repeat(tagChars) + "\n";
        sendAgainInANewEdition(manifests, lost);
        encodeFrom(7, until);

        assertThat(newestIndex().pages().texts().isEmpty()).isEqualTo(tagChars == 0);
        assertThat(played()).isEqualTo(moments("a 900 ", 0, until));
    }

    @Test
    void andStaysListedOnceItHasLeftAnMpd() throws Exception {
        assertListedBehindTheWindow("top.mpd");
    }

    @Test
    @ExpectedToFail(value = "only its playlist gave it a place", withExceptions = AssertionError.class)
    void orAPlaylist() throws Exception {
        assertListedBehindTheWindow("top.m3u8");
    }

    private void assertListedBehindTheWindow(String manifest) throws Exception {
        encoder.window = 8;
        sendAgainInANewEdition(manifest, 2);
        encodeFrom(7, 20);

        assertThat(played()).isEqualTo(moments("a 900 ", 0, 20));
    }

    private void sendAgainInANewEdition(String manifests, int lost) throws IOException {
        startOnTheStagesClock(manifests);
        LiveChannel channel = running.getLast();
        encodeFrom(0, 6);
        cluster.stored.remove(SegmentKey.of(0, FIRST_MEDIA_TRACK, lost));
        cluster.crashedUnder = 0;
        encoder.segment(6, HIGH, LOW);
        for (long untilMs = nowMs + 7_000; nowMs < untilMs; nowMs += STEP_MS) {
            var _ = catchThrowableOfType(TermUnknown.class, () -> channel.poll(nowMs));
        }
    }

    private void airAFileThatGrows() throws IOException {
        encoder.write("0.ts", "video 0");
        list(1, "");
        start(encoder, "v.m3u8", false);
        pass(2_000);
        encoder.write("0.ts", "video 0+");
        pass(2_000);
    }

    private void airTheNext() throws IOException {
        encoder.write("1.ts", "video 1");
        list(2, "");
        pass(4_000);
    }

    private void startOnTheStagesClock(String manifests) {
        LiveEnv env = new LiveEnv(() -> Instant.parse("2026-01-01T00:00:02Z").plusMillis(nowMs), Runnable::run);
        Input input = new Input(encoder.manifests(manifests), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, false, env, notices::add));
    }

    private void encodeFrom(int first, int until) throws IOException {
        for (int segment = first; segment < until; segment++) {
            encode(segment, HIGH, LOW);
        }
    }

    private static List<String> moments(String prefix, int first, int until) {
        return IntStream.range(first, until).mapToObj(n -> prefix + n).toList();
    }

    private TitleIndex newestIndex() throws IOException {
        long last = SegmentKey.of(cluster.current("tv").id(), INDEX_TRACK, Integer.MAX_VALUE);
        return TitleIndex.fromBytes(cluster.stored.floorEntry(last).getValue());
    }

    private List<Long> order() throws Exception {
        return cluster.liveOrder("tv", List.of());
    }

    private List<String> played() throws Exception {
        return order().stream()
                .map(key -> new String(cluster.stored.get(key), UTF_8))
                .toList();
    }
}
