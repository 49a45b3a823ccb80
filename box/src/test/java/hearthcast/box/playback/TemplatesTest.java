package hearthcast.box.playback;

import static hearthcast.server.source.Cdn.media;
import static hearthcast.server.source.Cdn.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.core.catalog.Title;
import hearthcast.server.publish.Edition;
import hearthcast.server.publish.Input;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
