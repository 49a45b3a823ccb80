package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.hls.Initialization;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An on-demand MPD's templates lead to the right segments. */
class TemplatesTest extends PackageStage {
    TemplatesTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "Episode #1, Episode #1",
        "Who?, Who?",
        "v\\s, v/s",
        "50%25, 50%25",
        "a%2Fb, a%2Fb",
        "a%20b, a b",
        "a ~1~, a ~1~"
    })
    void aLocalOneMayNameItsFilesUnescaped(String written, String onDisk) throws Exception {
        write(onDisk + "_1.m4s", "one");
        write(onDisk + "_2.m4s", "two");
        publish(new Edition(write("m.mpd", mpd(period(4, written + "_$Number$.m4s")))));

        String served = cluster.text("show/m.mpd").replaceFirst("(?s).* media=\"([^\"#]*).*", "$1");
        assertThat(cluster.text("show/" + served.replace("$Number$", "2"))).isEqualTo("two");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aSegmentThatTwoPeriodsReachIsPlayedOnce(int boundaryS) throws Exception {
        for (int number = 1; number <= 4; number++) {
            write(number + ".m4s", "" + number);
        }
        String periods = period(boundaryS, "$Number$.m4s") + """
                <Period start="PT%dS" duration="PT%dS"><AdaptationSet><Representation id="v">
                <SegmentTemplate media="$Number$.m4s" startNumber="3" presentationTimeOffset="%d">
                <SegmentTimeline><S t="4" d="2" r="1"/></SegmentTimeline></SegmentTemplate>
                </Representation></AdaptationSet></Period>""".formatted(boundaryS, 8 - boundaryS, boundaryS);
        Title title = publish(new Edition(write("m.mpd", mpd(periods))));

        assertThat(PlayingOrder.of(title, 2, cluster.stored::get))
                .map(key -> new String(cluster.stored.get(key), StandardCharsets.UTF_8))
                .containsExactly("1", "2", "3", "4");
    }

    /** Each period is its offset and its length in ms. The file has four segments of 2 s, and one of 20 ms. */
    @ParameterizedTest
    @CsvSource({
        "0+4000 4000+4000, 12345",
        "0+3000 3000+3000 6000+2000, 12345",
        "0+4017 3983+4000, 12345",
        "0+2000 6000+2000, 145",
        "4000+2000 0+8000, 312345",
        "0+8000 0+8000, 1234512345",
        "0+8020 20000+2000, 12345",
        "20000+2000 22000+2000, 12345",
        "2000+2000, 12345"
    })
    void periodsThatShareAnIndexedFileEachPlayTheirPartOfIt(String periods, String played) throws Exception {
        ByteBuffer file = ByteBuffer.allocate(97).putInt(92).put("sidx".getBytes(StandardCharsets.UTF_8));
        file.putInt(0).putInt(1).putInt(1000).putLong(0).putInt(5);
        List.of(2000, 2000, 2000, 2000, 20)
                .forEach(ms -> file.putInt(1).putInt(ms).putInt(0));
        Files.write(
                folder.resolve("v.mp4"),
                file.put("12345".getBytes(StandardCharsets.UTF_8)).array());

        assertThat(playedOfOneFile(periods, "indexRange='0-91'")).isEqualTo(played);
        assertThat(cluster.text("show/v.mp4")).endsWith("12345");
    }

    @Test
    void periodsThatShareAFileWithoutAnIndexPlayItOnce() throws Exception {
        write("v.mp4", "film");

        assertThat(playedOfOneFile("0+4000 4000+4000", "")).isEqualTo("film");
    }

    @ParameterizedTest
    @CsvSource({
        "0:0123 2:0123 4:0123, film",
        "0:base 2:whole 4:whole, film",
        "0:0123 2:0123 3:0123, filmfilm", // The last goes back by a second.
        "0:base 2:whole 3:whole, filmfilm",
        "0:whole 2:whole, film",
        "0:0123 0:0123, filmfilm",
        "0:base 0:whole, filmfilm",
        "0:01 2:23, film",
        "0:0123 2:23, film",
        "0:0123 0:23, filmlm"
    })
    void periodsThatEachListAllOfAFilePlayItOnceUnlessTheyBeginAlike(String periods, String played) throws Exception {
        write("v.mp4", "film");
        StringBuilder all = new StringBuilder();
        for (String period : periods.split(" ", -1)) {
            String[] parts = period.split(":", 2);
            String urls = parts[1].equals("whole")
                    ? "<SegmentURL media='v.mp4'/>"
                    : parts[1].replaceAll("[0-9]", "<SegmentURL mediaRange='$0-$0'/>");
            String list =
                    "<SegmentList duration='1' presentationTimeOffset='%s'>%s</SegmentList>".formatted(parts[0], urls);
            all.append("<Period duration='PT2S'><AdaptationSet><Representation id='v'><BaseURL>v.mp4</BaseURL>")
                    .append(parts[1].equals("base") ? "" : list)
                    .append("</Representation></AdaptationSet></Period>");
        }

        assertThat(playedOf(all.toString())).isEqualTo(played);
    }

    @Test
    void anInitializationThatNamesNoFileIsOfItsListsOnlyOne() throws Exception {
        write("s.mp4", "headtext");

        assertThat(playedOf("""
                <Period duration='PT2S'><AdaptationSet><Representation id='s'><SegmentList>
                <Initialization range='0-3'/><SegmentURL media='s.mp4'/>
                </SegmentList></Representation></AdaptationSet></Period>""")).isEqualTo("headtext");
        assertThat(cluster.text("show/m.mpd")).contains("sourceURL=\"s.mp4\"");
    }

    @Test
    void noPartOfTheMpdIsPublishedAsASegment() throws Exception {
        String text = mpd("""
                <Period duration='PT2S'><AdaptationSet contentType='text'><Representation id='s'><SegmentList duration='1'>
                <SegmentURL media='s.mp4'/><SegmentURL mediaRange='0-11'/>
                </SegmentList></Representation></AdaptationSet></Period>""");
        cdn.script = ask -> ok(ask.name().equals("m.mpd") ? text : media("subtitles"));

        Title title = publish(edition("/m.mpd"));

        assertThat(PlayingOrder.of(title, 2, cluster.stored::get))
                .noneMatch(key -> new String(cluster.stored.get(key), StandardCharsets.UTF_8).contains("<MPD>"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<BaseURL>m.mpd</BaseURL>"})
    void rangesOfTheMpdItselfAreRefused(String base) {
        String periods = "<Period duration='PT2S'><AdaptationSet><Representation id='s'>" + base
                + "<SegmentList><SegmentURL mediaRange='0-11'/></SegmentList></Representation></AdaptationSet></Period>";
        cdn.script = _ -> ok(mpd(periods));

        assertThatThrownBy(() -> playedOf(periods)).isInstanceOf(BadInput.class);
        assertThatThrownBy(() -> publish(edition("/m.mpd"))).isInstanceOf(BadInput.class);
    }

    @Test
    void aRepresentationWhoseIdBeginsWithAnothersHasItsOwnInitialization() throws Exception {
        for (String id : List.of("1", "10")) {
            write("i" + id + ".m4s", "head " + id);
            write("s" + id + "00001.m4s", "part " + id);
        }
        Title title = publish(new Edition(write("m.mpd", mpd("""
                <Period duration='PT2S'><AdaptationSet>
                <SegmentTemplate duration='2' initialization='i$RepresentationID$.m4s' media='s$RepresentationID$$Number%05d$.m4s'/>
                <Representation id='1' bandwidth='1000'/><Representation id='10' bandwidth='2000'/>
                </AdaptationSet></Period>"""))));

        assertThat(List.of(
                        Initialization.of(title, 2, cluster.stored::get),
                        Initialization.of(title, 3, cluster.stored::get)))
                .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
                .containsExactlyInAnyOrder("head 1", "head 10");
    }

    private String playedOfOneFile(String periods, String index) throws Exception {
        StringBuilder all = new StringBuilder();
        for (String period : periods.split(" ", -1)) {
            String[] times = period.split("\\+", 2);
            all.append("""
                    <Period duration='PT%sS'><AdaptationSet><Representation id='v'><BaseURL>v.mp4</BaseURL>
                    <SegmentBase timescale='1000' presentationTimeOffset='%s' %s/>
                    </Representation></AdaptationSet></Period>""".formatted(Integer.parseInt(times[1]) / 1000.0, times[0], index));
        }
        return playedOf(all.toString());
    }

    private String playedOf(String periods) throws Exception {
        Title title = publish(new Edition(write("m.mpd", mpd(periods))));
        return PlayingOrder.of(title, 2, cluster.stored::get).stream()
                .map(key -> new String(cluster.stored.get(key), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
    }

    @Test
    void rungsThatDifferOnlyByQueryAreNeverSwappedBetweenTwoManifests() {
        String dash = mpd(period(2, "$Number$.m4s?r=low"));
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "m.mpd" -> dash;
                    case "top.m3u8" -> master("high.m3u8", "low.m3u8");
                    case "high.m3u8", "low.m3u8" ->
                        playlist("", "1.m4s?r=" + ask.name().replace(".m3u8", ""));
                    default -> media(ask.query().equals("r=low") ? "l" : "h");
                });
        List<String> tops =
                List.of(cdn.url("/top.m3u8").toString(), cdn.url("/m.mpd").toString());

        assertThatThrownBy(() -> publish(new Edition(new Input(tops, cdn.access()))))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("a path of its own");
    }

    private static String mpd(String periods) {
        return "<MPD>" + periods + "</MPD>";
    }

    private static String period(int seconds, String media) {
        return """
                <Period duration="PT%dS"><AdaptationSet><Representation id="v">
                <SegmentTemplate timescale="1000" duration="2000" media="%s"/></Representation></AdaptationSet></Period>""".formatted(seconds, media);
    }
}
