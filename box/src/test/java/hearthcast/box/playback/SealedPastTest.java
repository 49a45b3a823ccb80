package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.upload.TermUnknown;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A publisher keeps a long event's past only as pages, and players cannot tell. */
class SealedPastTest extends ChannelStage {
    private static final Instant START = Instant.parse("2026-01-01T00:00:02Z");

    /** Enough for pages of both kinds to be all that is left of some segments. */
    private static final int LONG = 2_000;

    private static final int AT_ONCE = 100;

    private final LiveEnv env = new LiveEnv(() -> START.plusMillis(nowMs), Runnable::run);

    /** The encoder's text for each segment of its run, and the bytes of those of all runs. */
    private final List<String> listed = new ArrayList<>();

    private final List<String> filmed = new ArrayList<>();
    private String header = "#EXT-X-PLAYLIST-TYPE:EVENT\n";
    private String padding = "#EXT-X-VENDOR:" + "x".repeat(200) + "\n";
    private String run = "a";
    private boolean isOneFile;
    private int first;

    @Test
    void anUpdateCostsNoMoreAsTheEventGrows() throws Throwable {
        padding = "";
        publisher(false);
        air(LONG);
        long early = bytesToPoll(() -> film(1));

        air(3 * 2_048 - 1);

        assertThat(bytesToPoll(() -> film(1))).isLessThan(2 * early);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRecordingIsTheEncodersAndIsSentOnce(boolean inRanges) throws Exception {
        isOneFile = inRanges;
        LiveChannel channel = publisher(false);
        air(LONG / 2);
        header += "#EXT-X-DATERANGE:ID=\"ad\",START-DATE=\"2026-01-01T00:40:00Z\"\n";
        air(LONG / 2);
        write("#EXT-X-ENDLIST\n");
        pass(5_000);

        assertThat(states).containsEntry(channel, State.ENDED);
        assertThat(cluster.current("tv").id()).isZero();
        assertWhole();
        String text = cluster.text("tv/v.m3u8");
        assertThat(text).containsOnlyOnce("ID=\"ad\"").containsOnlyOnce("#EXT-X-PROGRAM-DATE-TIME");
        assertThat(outline(text)).isEqualTo(outline(Files.readString(encoder.folder.resolve("v.m3u8"))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartedEncoderMayUseItsNamesAgain(boolean inRanges) throws Exception {
        isOneFile = inRanges;
        publisher(false);
        air(LONG);

        run = "b";
        listed.clear();
        Files.deleteIfExists(encoder.folder.resolve("all.m4s"));
        air(1);
        pass(4_000);
        air(LONG / 2);

        assertWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWindowThatWasStillGrowingSlidesAfterAll(boolean saysSo) throws Exception {
        header = "";
        isOneFile = !saysSo;
        publisher(false);
        air(LONG);

        for (int left = 3; left > 0; left--) {
            first += 10;
            filmed.subList(0, 10).clear();
            air(10);
        }

        assertWhole();
        assertThat(cluster.text("tv/v.m3u8")).contains("#EXT-X-MEDIA-SEQUENCE:30\n");
        assertThat(notices).noneMatch(notice -> notice.contains("started over"));
    }

    @Test
    void whatTheOriginsLoseOfItIsSentAgain() throws Exception {
        publisher(false);
        air(LONG);

        cluster.stored
                .keySet()
                .removeIf(key -> SegmentKey.track(key) == 1
                        || (SegmentKey.track(key) == 2 && SegmentKey.sequence(key) % 50 == 0));
        pass(30_000);
        air(1);

        assertWhole();
    }

    @Test
    void itOutlastsALeapOnEmptyDisksAndATakeover() throws Exception {
        publisher(false);
        air(LONG);
        cluster.standBy(0);
        cluster.crashedUnder = 0;
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) != 0);
        film(1);
        while (cluster.current("tv").id() == 0) {
            try {
                pass(STEP_MS);
            } catch (TermUnknown _) {
                nowMs += 1_000;
            }
        }
        pass(10_000);
        air(LONG / 2);
        running.clear();
        publisher(false);
        air(1);
        air(LONG / 4);

        assertWhole();
        assertThat(segments(cluster.text("tv/v.m3u8?hearthcast-start=0&hearthcast-programme="
                        + cluster.current("tv").programme())))
                .as("for those who were watching")
                .hasSize(filmed.size() - LONG - 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "loss", "slide"})
    void anMpdsIsSealedToo(String change) throws Throwable {
        running.add(new LiveChannel(
                cluster,
                "tv",
                new Input(encoder.manifests("v.mpd"), SourceAccess.NONE),
                3000,
                false,
                env,
                notices::add));
        airMpd(LONG, "");
        if (change.equals("none")) {
            long early = bytesToPoll(() -> filmMpd(1, ""));
            airMpd(3 * 2_048 - 1, "");
            assertThat(bytesToPoll(() -> filmMpd(1, ""))).isLessThan(2 * early);
        } else if (change.equals("loss")) {
            cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) == 2 && SegmentKey.sequence(key) % 50 == 0);
            pass(30_000);
        } else {
            for (int left = 6; left > 0; left--) {
                airMpd(AT_ONCE, "timeShiftBufferDepth='PT198S'");
            }
            assertThat(cluster.stored.keySet().stream()
                            .filter(key -> SegmentKey.track(key) == 2)
                            .count())
                    .as("origins keep no more than the window")
                    .isLessThan(500);
        }

        List<String> urls =
                List.copyOf(new FollowingPlayer(cluster, "v.mpd").reload().values());
        assertThat(urls.size())
                .isBetween(change.equals("slide") ? 100 : filmed.size(), change.equals("slide") ? 102 : filmed.size());
        for (int back = 0; back < urls.size(); back += 49) {
            assertThat(FollowingPlayer.get(cluster, urls.reversed().get(back)))
                    .isEqualTo(filmed.reversed().get(back));
        }
    }

    private void airMpd(int segments, String depth) throws IOException {
        for (int left = segments; left > 0; left -= AT_ONCE) {
            filmMpd(Math.min(left, AT_ONCE), depth);
            pass(2 * STEP_MS);
        }
    }

    private void filmMpd(int segments, String depth) throws IOException {
        for (int left = segments; left > 0; left--) {
            encoder.write(filmed.size() + ".m4s", "a " + filmed.size());
            filmed.add("a " + filmed.size());
        }
        nowMs = Math.max(nowMs, 2_000L * (filmed.size() - 1));
        encoder.write("v.mpd", """
                <MPD type='dynamic' availabilityStartTime='2026-01-01T00:00:00Z' minimumUpdatePeriod='PT2S' %s>
                  <Period id='p'><AdaptationSet contentType='video'>
                    <SegmentTemplate startNumber='0' media='$Number$.m4s'>
                      <SegmentTimeline><S t='0' d='2' r='%d'/></SegmentTimeline>
                    </SegmentTemplate><Representation id='900' bandwidth='900000'/>
                  </AdaptationSet></Period>
                </MPD>
                """.formatted(depth, filmed.size() - 1));
    }

    private long bytesToPoll(Executable filming) throws Throwable {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        filming.execute();
        long index = cluster.stored.floorKey(SegmentKey.of(0, 1, 0) - 1);
        long before = threads.getCurrentThreadAllocatedBytes();
        running.getLast().poll(nowMs);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(cluster.stored).containsKey(index + 1);
        return bytes;
    }

    private LiveChannel publisher(boolean standby) throws IOException {
        if (listed.isEmpty()) {
            film(1);
        }
        running.add(new LiveChannel(
                cluster,
                "tv",
                new Input(encoder.manifests("v.m3u8"), SourceAccess.NONE),
                3000,
                standby,
                env,
                notices::add));
        pass(STEP_MS);
        return running.getLast();
    }

    private void air(int segments) throws IOException {
        for (int left = segments; left > 0; left -= AT_ONCE) {
            film(Math.min(left, AT_ONCE));
            nowMs += 2_000;
            pass(2 * STEP_MS);
        }
    }

    /** With a new map and a discontinuity now and then, and a date only at first. */
    private void film(int segments) throws IOException {
        for (int left = segments; left > 0; left--) {
            int n = listed.size();
            String content = "%s %6d".formatted(run, n);
            String tags = padding + (n == 0 ? "#EXT-X-PROGRAM-DATE-TIME:2026-01-01T00:00:00Z\n" : "");
            if (n % 700 == 0) {
                encoder.write(n + ".mp4", "map " + run + n);
                tags += (n == 0 ? "" : "#EXT-X-DISCONTINUITY\n") + "#EXT-X-MAP:URI=\"" + n + ".mp4\"\n";
            }
            if (isOneFile) {
                Files.writeString(
                        encoder.folder.resolve("all.m4s"),
                        content,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND);
            } else {
                encoder.write(n + ".m4s", content);
            }
            listed.add(tags + "#EXTINF:2,\n"
                    + (isOneFile
                            ? "#EXT-X-BYTERANGE:8" + (n % 10 == 0 ? "@" + 8 * n : "") + "\nall.m4s\n"
                            : n + ".m4s\n"));
            filmed.add(content);
        }
        write("");
    }

    private void write(String end) throws IOException {
        encoder.write(
                "v.m3u8",
                listed.stream()
                        .skip(first)
                        .collect(Collectors.joining(
                                "",
                                "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + (isOneFile ? 0 : first)
                                        + "\n" + header + (first > 0 ? "#EXT-X-MAP:URI=\"0.mp4\"\n" : ""),
                                end)));
    }

    private void assertWhole() throws Exception {
        List<Item> segments = segments(cluster.text("tv/v.m3u8"));
        assertThat(segments).hasSameSizeAs(filmed).noneMatch(Item::gap);
        for (int at : IntStream.range(0, filmed.size())
                .filter(at -> at % 50 == 0 || at == filmed.size() - 1)
                .toArray()) {
            Item one = segments.get(at);
            long from = one.reference().offset();
            byte[] content = cluster.get("tv/" + one.line().text(), "Range", "bytes=" + from + "-" + (from + 7))
                    .body();
            assertThat(new String(content, UTF_8)).as(one.line().text()).isEqualTo(filmed.get(at));
        }
    }

    private static List<Item> segments(String text) {
        return PublishedNames.read("v.m3u8", text).items().stream()
                .filter(item -> item.line().isUri())
                .toList();
    }

    /** Each segment's bytes and map, and where the discontinuities are. */
    private static List<String> outline(String text) {
        List<String> outline = new ArrayList<>(text.lines()
                .filter(line -> line.matches("#EXT-X-DISCONTINUITY|[^#].*"))
                .toList());
        PublishedNames.read("v.m3u8", text)
                .segments()
                .forEach(one -> outline.add(
                        one.reference().offset() + " " + one.initialization().path()));
        return outline;
    }
}
