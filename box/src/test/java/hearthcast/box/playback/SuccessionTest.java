package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Players get what the encoder made, once and in step, however its playlists reach whichever publisher. */
class SuccessionTest extends ChannelStage {
    private static final String GAP = "gap";

    private record Seen(String content, long discontinuities, Piece piece) {}

    @AutoClose
    private final Cdn cdn = new Cdn();

    private final LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(1_000_000 + nowMs), Runnable::run);
    private volatile int newest;

    SuccessionTest() throws IOException {}

    /** Each with an encoder that restarts at once, and one that is down for a while. {@code -DfirstSeed=7 -DlastSeed=1006} runs others. */
    static Stream<Arguments> seeds() {
        return IntStream.rangeClosed(Integer.getInteger("firstSeed", 1), Integer.getInteger("lastSeed", 6))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, 0), Arguments.of(seed, 3)));
    }

    /** Each act of 20 segments has pictures, then a slate, gaps or a restart. The publisher is replaced in all but the restarts. */
    @ParameterizedTest
    @MethodSource("seeds")
    void throughLagLoopsGapsRestartsAndTakeoversPlayersGetEachSegmentOnce(int seed, int segmentsDown) throws Exception {
        Random random = new Random(seed);
        String[] made = new String[180];
        int[] runStart = new int[made.length];
        boolean[] replaces = new boolean[made.length];
        for (int act = 0, start = 0; act < made.length; act += 20) {
            int kind = act == 0 || act == made.length - 20 ? 0 : random.nextInt(4);
            int until = act + 7 + random.nextInt(12);
            replaces[act + 6 + random.nextInt(12)] = kind != 3 && act < made.length - 20;
            for (int n = act; n < act + 20; n++) {
                boolean isOdd = n >= act + 5 && n < until;
                start = kind == 3 && n == act + 8 ? n : start;
                runStart[n] = start;
                made[n] = isOdd && kind == 1 ? "slate" : isOdd && kind == 2 ? GAP : "s" + n;
            }
        }
        Random mirrors = new Random(seed);
        cdn.script = ask -> {
            if (ask.name().endsWith(".ts")) {
                return Cdn.ok(Cdn.media(ask.name().replace(".ts", "")));
            }
            int last = Math.max(0, newest - (mirrors.nextInt(3) == 0 ? 1 + mirrors.nextInt(3) : 0));
            int first = Math.max(runStart[last], last - 7);
            return Cdn.ok(playlist(first - runStart[last], first, last, n -> made[n]));
        };
        Input input = new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access(), Input.Flag.PUBLIC_URLS);
        NavigableMap<Long, String> played = new TreeMap<>();

        replacePublisher(input, false);
        for (int n = 0; n < made.length; n++) {
            for (int down = 0; n > 0 && runStart[n] == n && down < segmentsDown; down++) {
                play(played);
            }
            newest = n;
            if (replaces[n]) {
                replacePublisher(input, random.nextBoolean());
            }
            play(played);
        }

        assertThat(played).hasSizeGreaterThan(made.length - 5);
        assertThat(String.join(" ", made)).startsWith(String.join(" ", played.values()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"once", "always", "unstated"})
    void aWindowThatSlidesUnderTheSameNumberIsNotPlayedAgain(String stuck) throws Exception {
        NavigableMap<Long, String> played = new TreeMap<>();
        for (int n = 0; n < 20; n++) {
            int first = Math.max(0, n - 5);
            String text = playlist(stuck.equals("once") ? Math.max(1, first) : 0, first, n, k -> "s" + k);
            encoder.write("s" + n + ".ts", "s" + n);
            encoder.write("v.m3u8", stuck.equals("unstated") ? text.replace("#EXT-X-MEDIA-SEQUENCE:0\n", "") : text);
            if (n % 10 == 0) {
                replacePublisher(local("v.m3u8"), n > 0);
            }
            play(played);
        }

        assertThat(played.values())
                .containsExactlyElementsOf(
                        IntStream.range(0, 20).mapToObj(n -> "s" + n).toList());
    }

    /** No mirror has lagged before. One lists the run's last segment only once another has shown the restart, or never does. */
    @ParameterizedTest
    @CsvSource({"2, s0 s1 s2 s3 s4 s5 s6 s7 s8", "3, s0 s1 s2 s3 s4 s5 s6 s7 s8", "1000, s0 s1 s2 s3 s4 s6 s7 s8"})
    void aRunsLastSegmentIsPlayedIfAMirrorNamesItAndTheBreakIsMarkedInAnyCase(int lookThatLags, String expected)
            throws Exception {
        AtomicInteger looksSinceRestart = new AtomicInteger();
        cdn.script = ask -> Cdn.ok(
                ask.name().endsWith(".ts")
                        ? Cdn.media(ask.name().replace(".ts", ""))
                        : newest == 6 && looksSinceRestart.incrementAndGet() == lookThatLags
                                ? playlist(0, 0, 5, n -> "s" + n)
                                : playlist(0, newest < 6 ? 0 : 6, newest == 5 ? 4 : newest, n -> "s" + n));
        replacePublisher(
                new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access(), Input.Flag.PUBLIC_URLS), false);
        NavigableMap<Long, String> played = new TreeMap<>();
        for (int n = 0; n < 9; n++) {
            newest = n;
            play(played);
        }

        assertThat(played.values()).containsExactly(expected.split(" "));
        assertThat(window("v.m3u8").values())
                .allMatch(one -> one.discontinuities == (one.content.compareTo("s6") < 0 ? 0 : 1));
    }

    @Test
    void aRestartedPublisherKnowsAFetchedLadderInAnotherSession() throws Exception {
        Random sessions = new Random(1);
        cdn.script = ask -> Cdn.ok(
                switch (ask.name()) {
                    case "top.m3u8" ->
                        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\n" + sessions.nextInt(1 << 30) + "/v.m3u8\n";
                    case "v.m3u8" -> playlist(0, 0, newest, n -> "s" + n);
                    default -> Cdn.media(ask.name());
                });
        Input input = new Input(List.of(cdn.url("/top.m3u8").toString()), cdn.access());
        replacePublisher(input, false);
        pass(SEGMENT_MS);
        long programme = cluster.current("tv").programme();

        newest = 1;
        replacePublisher(input, false);
        pass(SEGMENT_MS);

        assertThat(cluster.current("tv").id()).isOne();
        assertThat(cluster.current("tv").programme()).isEqualTo(programme);
        assertThat(currentIndex().playlists().keySet())
                .isEqualTo(index().playlists().keySet());
    }

    @Test
    void aSuccessorKnowsSegmentsWhoseNamesHaveAFreshToken() throws Exception {
        cdn.script = ask -> Cdn.ok(
                ask.name().endsWith(".ts")
                        ? Cdn.media(ask.name().split("-", 2)[0])
                        : playlist(0, 0, newest, n -> "s" + n + "-" + newest));
        Input input = new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access());
        for (int n = 0; n < 4; n++) {
            newest = n;
            replacePublisher(input, false);
            pass(SEGMENT_MS);
        }

        assertThat(window("v.m3u8").values()).hasSize(4).allMatch(one -> one.discontinuities == 0);
    }

    @Test
    void aSuccessorsWindowOfNothingButGapsDoesNotGoBack() throws Exception {
        NavigableMap<Long, String> played = new TreeMap<>();
        for (int n = 0; n < 8; n++) {
            int first = Math.max(0, n - 2);
            encoder.write("s" + n + ".ts", "s" + n);
            encoder.write("v.m3u8", playlist(first, first, n, k -> k < 3 ? "s" + k : GAP));
            if (n < 2) {
                replacePublisher(local("v.m3u8"), false);
            }
            play(played);
        }

        assertThat(played).hasSize(8);
    }

    /** The seeded test leaves out these steps, since behind its mirrors no publisher may ever see the old run's end. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPublisherMayDieAtAnyStepAroundItsEncodersRestart(boolean standby) throws Exception {
        for (int dies = 2; dies < 9; dies++) {
            encoder = new ScriptedEncoder(folder.resolve("dies" + dies), "");
            cluster.titles.clear();
            NavigableMap<Long, String> played = new TreeMap<>();
            for (int n = 0; n < 12; n++) {
                int start = n < 5 ? 0 : 5;
                int first = Math.max(0, n - start - 3);
                encoder.write((n - start) + ".ts", "s" + n);
                encoder.write("v.m3u8", playlist(first, first, n - start, Integer::toString));
                if (n == dies) {
                    running.removeFirst();
                }
                if (n == 0 || n == (standby ? 1 : dies)) {
                    running.add(
                            new LiveChannel(cluster, "tv", local("v.m3u8"), 3000, n > 0 && standby, env, notices::add));
                }
                play(played);
            }
            running.clear();

            assertThat(played.values())
                    .as("it died at %d", dies)
                    .containsExactlyElementsOf(
                            IntStream.range(0, 12).mapToObj(n -> "s" + n).toList());
        }
    }

    @Test
    void anAdThatComesAgainDuringAnOutageIsNotTakenForThePlayersLastSegment() throws Exception {
        IntFunction<String> made = n -> n == 3 || n == 22 ? "ad" : "s" + n;
        for (int n = 0; n < 24; n++) {
            encoder.write(made.apply(n) + ".ts", made.apply(n));
        }
        encoder.write("v.m3u8", playlist(0, 0, 3, made));
        replacePublisher(local("v.m3u8"), false);
        pass(STEP_MS);

        nowMs += 20L * SEGMENT_MS;
        encoder.write("v.m3u8", playlist(20, 20, 23, made));
        replacePublisher(local("v.m3u8"), false);
        pass(SEGMENT_MS);

        assertThat(window("v.m3u8").values())
                .extracting(one -> one.content + " after " + one.discontinuities)
                .endsWith("s20 after 1", "s21 after 1", "ad after 1", "s23 after 1");
    }

    /** The rungs write their playlists in turn, and at any of those steps one publisher dies and the next starts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rungsCountAlikeThoughEncoderAndPublisherRestartTogether(boolean standby) throws Exception {
        List<String> apart = new ArrayList<>();
        for (int dies = 8; dies < 14; dies++) {
            for (int starts = dies; starts < 17; starts++) {
                encoder = new ScriptedEncoder(folder.resolve(dies + "-" + starts), "a");
                encoder.ladder(HIGH, LOW);
                cluster.titles.clear();
                running.clear();
                for (int step = 0; step < 28; step++) {
                    if (step == 10) {
                        encoder.restart("b", 10);
                    }
                    encoder.segment((step < 10 ? step : step - 10) / 2, step % 2 == 0 ? HIGH : LOW);
                    if (step == dies) {
                        running.clear();
                    }
                    if (step == 1 || step == starts) {
                        replacePublisher(local("top.m3u8"), standby && step > 1);
                    }
                    pass(step % 2 == 0 ? 2 * STEP_MS : SEGMENT_MS - 2 * STEP_MS);
                }
                Seen high = window("900.m3u8").lastEntry().getValue();
                Seen low = window("300.m3u8").lastEntry().getValue();
                assertThat(List.of(high.content, low.content)).containsExactly("b 900 8", "b 300 8");
                if (high.discontinuities != low.discontinuities) {
                    apart.add("died at %d, started at %d: %d and %d"
                            .formatted(dies, starts, high.discontinuities, low.discontinuities));
                }
            }
        }

        assertThat(apart).isEmpty();
    }

    /** One rung's playlist reaches further back than the other's. */
    @ParameterizedTest
    @CsvSource({
        "paused, 5, 300, 1",
        "paused, 5, 900, 1",
        "paused, 30, 300, 1",
        "paused, 30, 300, 40",
        "paused, 30, 900, 40",
        "paused, 2000, 300, 3",
        "restarted, 8, 300, 1",
        "restarted, 5, 300, 4",
        "restarted, 2000, 300, 3"
    })
    void rungsStayInStepThroughAnOutage(String how, int missed, int longer, int by) throws Exception {
        replacePublisher(local("top.m3u8"), false);
        for (int n = 0; n < 6 + missed; n = n == 5 ? Math.max(6, missed - 50) : n + 1) {
            for (int rung : List.of(HIGH, LOW)) {
                encoder.window = 4 + (rung == longer ? by : 0);
                encoder.segment(n, rung);
            }
            pass(n < 6 ? SEGMENT_MS : 0);
        }
        nowMs += (long) Math.min(missed, 100) * SEGMENT_MS;
        if (how.equals("restarted")) {
            replacePublisher(local("top.m3u8"), false);
        }
        pass(SEGMENT_MS);

        for (int n = 2 + missed; n < 6 + missed; n++) {
            Seen high = find(HIGH, n);
            Seen low = find(LOW, n);
            assertThat(low.piece.sequence()).isEqualTo(high.piece.sequence());
            assertThat(low.discontinuities).isEqualTo(high.discontinuities);
        }
        assertThat(cluster.text("tv/" + longer + "-" + (1 + missed) + ".m4s"))
                .isEqualTo("a " + longer + " " + (1 + missed));
    }

    private Seen find(int rung, int segment) throws IOException {
        return window(rung + ".m3u8").values().stream()
                .filter(one -> one.content.equals("a " + rung + " " + segment))
                .findFirst()
                .orElseThrow();
    }

    private Input local(String manifest) {
        return new Input(encoder.manifests(manifest), SourceAccess.NONE);
    }

    private void replacePublisher(Input input, boolean standby) {
        running.clear();
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
    }

    private static String playlist(int stated, int first, int last, IntFunction<String> content) {
        StringBuilder text =
                new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + stated + "\n");
        IntStream.rangeClosed(first, last)
                .mapToObj(content)
                .forEach(name ->
                        text.append(name.equals(GAP) ? "#EXT-X-GAP\n" : "").append("#EXTINF:2,\n" + name + ".ts\n"));
        return text.toString();
    }

    /** For one segment's time. A number has to keep its content, and the playlist must not go back. */
    private void play(NavigableMap<Long, String> played) throws IOException {
        for (int step = 0; step < SEGMENT_MS / STEP_MS; step++) {
            pass(STEP_MS);
            window("v.m3u8")
                    .forEach((number, one) -> assertThat(played.computeIfAbsent(number, _ -> one.content))
                            .isEqualTo(one.content));
            assertThat(window("v.m3u8").lastKey()).isEqualTo(played.lastKey());
        }
    }

    private TitleIndex currentIndex() throws IOException {
        long end = SegmentKey.of(cluster.current("tv").id(), TrackLayout.INDEX_TRACK, Integer.MAX_VALUE);
        return TitleIndex.fromBytes(cluster.stored.floorEntry(end).getValue());
    }

    private NavigableMap<Long, Seen> window(String path) throws IOException {
        TitleIndex index = currentIndex();
        NavigableMap<Long, Seen> window = new TreeMap<>();
        long number = 0;
        long gap = -1;
        long discontinuities = 0;
        for (String line : index.playlists().get(path).lines().toList()) {
            String[] tag = line.split(":", 2);
            switch (tag[0]) {
                case "#EXT-X-MEDIA-SEQUENCE" -> number = Long.parseLong(tag[1]);
                case "#EXT-X-DISCONTINUITY-SEQUENCE" -> discontinuities = Long.parseLong(tag[1]);
                case "#EXT-X-DISCONTINUITY" -> discontinuities++;
                case "#EXT-X-GAP" -> gap = number;
                default -> {
                    if (!line.startsWith("#") && number == gap) {
                        window.put(number++, new Seen(GAP, discontinuities, null));
                    } else if (!line.startsWith("#")) {
                        Piece piece = index.files()
                                .get(line.replace("?hearthcast-version=", "//"))
                                .getFirst();
                        byte[] bytes = cluster.stored.get(
                                piece.key(cluster.current("tv").id()));
                        window.put(
                                number++, new Seen(new String(bytes, UTF_8).replace("\0", ""), discontinuities, piece));
                    }
                }
            }
        }
        return window;
    }
}
