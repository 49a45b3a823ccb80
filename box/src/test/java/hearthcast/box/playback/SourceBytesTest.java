package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.file;
import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.hls.Initialization;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.format.Samples;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each file of a title has the bytes that its source has, or the package is refused. */
class SourceBytesTest extends PackageStage {
    SourceBytesTest() throws IOException {
        keys = Input.Keys.ALL;
    }

    @Test
    void rangedFilesThatDifferOnlyInTheirQueriesKeepTheirOwnBytes() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok(master("en.m3u8", "fr.m3u8"));
            case "all.mp4" -> file(ask, media(ask.query()));
            default -> ok(playlist("", range(3, 0, "all.mp4?l=" + ask.name().substring(0, 2))));
        };
        publish(edition("/top.m3u8"));

        assertThat(played("en.m3u8")).containsExactly(media("l=en"));
        assertThat(played("fr.m3u8")).containsExactly(media("l=fr"));
    }

    @Test
    void aFileWithASignatureForEachRangeIsStoredOnce() throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist(
                        "", range(2, 0, "all.ts?sig=a"), range(2, 2, "all.ts?sig=b"), range(2, 4, "all.ts?sig=c")))
                : file(ask, media("video"));
        publish(edition("/v.m3u8"));

        assertThat(listed("v.m3u8")).containsOnly("all.ts");
        assertThat(cluster.text("show/all.ts")).isEqualTo(media("video"));
    }

    @Test
    void filesThatOnlyLookAlikeAreRefused() {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok(master("en.m3u8", "fr.m3u8"));
            case "all.mp4" -> file(ask, media(ask.query()) + "silence".repeat(10_000));
            default -> ok(playlist("", range(9, 0, "all.mp4?l=" + ask.name().substring(0, 2))));
        };

        assertThatThrownBy(() -> publish(edition("/top.m3u8")))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("a path of its own");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seg.ts?n=N&sig=SIG", "seg.ts?n=N&x=170000000SIG", "exp=SIG/N.ts"})
    void theSameBytesUnderNewSignaturesKeepTheirEdition(String uri) throws Exception {
        AtomicInteger readings = new AtomicInteger();
        cdn.script = ask -> {
            if (!ask.name().equals("v.m3u8")) {
                return ok(media((ask.name() + ask.query()).replaceAll("&.*", "")));
            }
            String signed = uri.replace("SIG", String.valueOf(readings.incrementAndGet()));
            return ok(playlist("", signed.replace("N", "1"), signed.replace("N", "2")));
        };

        Input input = new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access());

        assertThat(publish(new Edition(input)).id())
                .isEqualTo(publish(new Edition(input)).id());
        assertThat(played("v.m3u8")).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void eachPeriodHasItsOwnSegmentsWhereAQueryGivesTheirTimes() throws Exception {
        String period = """
                <Period duration="PT2S"><AdaptationSet mimeType="video/mp4"><Representation id="v">
                  <SegmentTemplate presentationTimeOffset="%d" duration="2" media="seg.m4s?t=$Time$"/>
                </Representation></AdaptationSet></Period>""";
        cdn.script = ask -> ok(
                ask.name().equals("m.mpd")
                        ? "<MPD>" + period.formatted(0) + period.formatted(2) + "</MPD>"
                        : media(ask.query()));
        publish(edition("/m.mpd"));

        List<String> played = new ArrayList<>();
        for (String after :
                List.of(cluster.text("show/m.mpd").split("media=\"", -1)).subList(1, 3)) {
            played.add(cluster.text("show/" + after.split("\"", 2)[0].replace("$Time$", played.isEmpty() ? "0" : "2")));
        }
        assertThat(played).containsExactly(media("t=0"), media("t=2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG/i.m3u8?token=T", "i.m3u8?l=LANG&token=T", "token=TLANG/i.m3u8?l=LANG&token=T"})
    void renewedUrlsStayWithTheirLanguageWhenTheTopPlaylistChangesItsOrder(String uri) throws Exception {
        AtomicInteger token = new AtomicInteger(1);
        cdn.script = ask -> {
            String language = (ask.path() + ask.query()).contains("fr") ? "fr" : "en";
            if (ask.name().equals("top.m3u8")) {
                return ok((token.get() == 1 ? Stream.of("en", "fr") : Stream.of("fr", "en"))
                        .map(one -> "#EXT-X-STREAM-INF:NAME=\"%s\"\n%s\n"
                                .formatted(one, uri.replace("LANG", one).replace("=T", "=" + token)))
                        .collect(Collectors.joining("", "#EXTM3U\n", "")));
            }
            return !ask.query().endsWith("token=" + token)
                    ? status(403)
                    : ok(
                            ask.name().equals("i.m3u8")
                                    ? playlist("", "a.ts?l=" + language + "&token=" + token)
                                    : media(language));
        };
        Edition edition = edition("/top.m3u8");
        token.incrementAndGet();
        publish(edition);

        assertThat(played(listed("top.m3u8").getFirst())).containsExactly(media("en"));
        assertThat(played(listed("top.m3u8").getLast())).containsExactly(media("fr"));
    }

    @Test
    void aFileThatIsReplacedByALargerOneIsRefused() throws Exception {
        AtomicInteger length = new AtomicInteger(8);
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", range(4, 0, "a.ts")))
                : file(ask, media("v".repeat(length.get())));
        write("a.ts", "old");
        List<Edition> editions = List.of(edition("/v.m3u8"), new Edition(write("v.m3u8", playlist("", "a.ts"))));
        length.incrementAndGet();
        write("a.ts", "a new one");

        for (Edition edition : editions) {
            assertThatThrownBy(() -> publish(edition))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("size");
        }
        assertThat(cluster.titles).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"old key, true", "new key, false"})
    void filesWithNewDatesAndTheSameSizesAreComparedWithWhatWasRead(String key, boolean isSame) throws Exception {
        write("k.key", "old key");
        Files.setLastModifiedTime(write("a.ts", "under old key"), FileTime.fromMillis(0));
        Edition edition = new Edition(write("v.m3u8", playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n", "a.ts")));
        write("k.key", key);
        write("a.ts", "under " + key);

        if (isSame) {
            publish(edition);
            assertThat(played("v.m3u8")).containsExactly("under old key");
        } else {
            assertThatThrownBy(() -> publish(edition))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("changed");
            assertThat(cluster.titles).isEmpty();
        }
    }

    @Test
    void aReplacementThatStandsStillHalfWayIsRefused() throws Exception {
        write("a.ts", "old a");
        Files.setLastModifiedTime(write("b.ts", "old b"), FileTime.fromMillis(0));
        Edition edition = new Edition(write("v.m3u8", playlist("", "a.ts", "b.ts")));
        write("b.ts", "new b");

        assertThatThrownBy(() -> publish(edition)).isInstanceOf(BadInput.class);
    }

    @Test
    void theSameBytesAtAnotherHostKeepTheirEdition() throws Exception {
        cdn.script = ask -> ok(ask.name().equals("v.m3u8") ? playlist("", "/media/a.ts") : media("video"));
        int id = publish(new Edition(new Input(List.of(cdn.url("/film/v.m3u8").toString()), cdn.access())))
                .id();
        try (Cdn other = new Cdn()) {
            other.script = cdn.script;
            Input moved = new Input(List.of(other.url("/film/v.m3u8").toString()), other.access());

            assertThat(publish(new Edition(moved)).id()).isEqualTo(id);
        }
    }

    @Test
    void serversMayDifferInTheirDatesAndManifestsIfTheSegmentsAreTheSame() throws Exception {
        AtomicInteger turn = new AtomicInteger();
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("# " + turn.incrementAndGet() + "\n", "a.ts"))
                : ok(media("video"), "ETag: " + turn.incrementAndGet());
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    @Test
    void theFileOfAnUnfinishedPlaylistMayGrow() throws Exception {
        write("a.ts", "one");
        Edition edition = new Edition(write("v.m3u8", "#EXTM3U\n#EXTINF:2,\n" + range(3, 0, "a.ts")));
        write("a.ts", "one two");
        publish(edition);

        assertThat(played("v.m3u8")).containsExactly("one");
    }

    @ParameterizedTest
    @CsvSource({"a.ts, text/plain, Try again later", "a.ts, video/mp2t, ''", "1, application/json, {\"error\": 1}"})
    void textIsNoSoundOrVideo(String name, String type, String body) {
        cdn.script = ask -> ask.name().equals("v.m3u8") ? ok(playlist("", name)) : ok(body, "Content-Type: " + type);

        assertThatThrownBy(() -> edition("/v.m3u8"))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("error message");
        assertThat(cdn.count(name)).isGreaterThan(1);
    }

    @Test
    void subtitlesMayBeTextOrEmpty() throws Exception {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "top.m3u8" -> master("v.m3u8") + "#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"s.m3u8\"\n";
                    case "v.m3u8" -> playlist("", "a.ts");
                    case "s.m3u8" -> playlist("", "1", "2");
                    case "1" -> "00:01.000 --> 00:02.000\nHello";
                    case "2" -> "";
                    default -> media("video");
                });
        publish(edition("/top.m3u8"));

        assertThat(played("s.m3u8")).containsExactly("00:01.000 --> 00:02.000\nHello", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Try again later", "Try again later\n", "{\"error\": \"busy\"}", "Dienst überlastet"})
    void anErrorTextIsNoSubtitles(String text) {
        serveSubtitles(text);

        assertThatThrownBy(() -> publish(edition("/top.m3u8")))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("error message");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WEBVTT",
                "\uFEFFWEBVTT\r\n\r\n",
                "\n\n",
                "NOTE nobody speaks\n",
                "första\n00:01.000 --> 00:02.000\nHej",
                "<?xml version=\"1.0\"?><tt/>",
                "[Script Info]",
                "0:00:01.000,0:00:02.000\nHello",
                "; Made by hand\n[Script Info]"
            })
    void subtitlesMayHaveAnyOfTheirFormats(String text) throws Exception {
        serveSubtitles(text);
        publish(edition("/top.m3u8"));

        assertThat(played("s.m3u8")).containsExactly(text);
    }

    @Test
    void anErrorTextIsNoHeaderOfSubtitles() {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "s.m3u8" -> playlist("#EXT-X-MAP:URI=\"head.vtt\"\n", "1.vtt");
                    case "1.vtt" -> "00:01.000 --> 00:02.000\nHello";
                    default -> "Try again later";
                });

        assertThatThrownBy(() -> edition("/s.m3u8")).hasMessageContainingAll("head.vtt", "error message");
    }

    @ParameterizedTest
    @CsvSource({
        "v.m3u8, Try later",
        "v.m3u8, ''",
        "video.mpd, '{\"error\":1}'",
        "audio.mpd, Try later",
        "text.mpd, Try later"
    })
    void anErrorTextIsNoInitialization(String top, String text) throws Exception {
        serveInitialization(text);
        assertThatThrownBy(() -> edition("/" + top)).hasMessageContainingAll("film.dash", "error message");

        serveInitialization(media("head"));
        publish(edition("/" + top));
        assertThat(cluster.text("show/film.dash")).isEqualTo(media("head"));
    }

    @Test
    void aHeaderOfSubtitlesNeedsNoExtension() throws Exception {
        serveInitialization("WEBVTT\n");
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/film.dash")).isEqualTo("WEBVTT\n");
    }

    private void serveInitialization(String text) {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "v.m3u8" -> playlist("#EXT-X-MAP:URI=\"film.dash\"\n", "1.dash");
                    case "film.dash" -> text;
                    case "1.dash" -> media("video");
                    default -> """
                            <MPD><Period duration="PT2S"><AdaptationSet contentType="%s"><Representation id="v">
                            <SegmentTemplate initialization="film.dash" media="$Number$.dash">
                            <SegmentTimeline><S d="2"/></SegmentTimeline></SegmentTemplate>
                            </Representation></AdaptationSet></Period></MPD>""".formatted(ask.name().replace(".mpd", ""));
                });
    }

    private void serveSubtitles(String text) {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "top.m3u8" -> master("v.m3u8") + "#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"s.m3u8\"\n";
                    case "v.m3u8" -> playlist("", "a.ts");
                    case "s.m3u8" -> playlist("", "1.vtt");
                    case "1.vtt" -> text;
                    default -> media("video");
                });
    }

    @ParameterizedTest
    @ValueSource(strings = {"The service is busy, so try again later", "Forbidden", "{\"error\":\"unavailable\"}"})
    void anErrorTextIsNoKey(String text) {
        serveKey("identity", text);

        assertThatThrownBy(() -> publish(edition("/v.m3u8")))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("error message");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "identity|sixteen byte key",
                "identity|sixteen byte key\n",
                "identity|000102030405060708090a0b0c0d0e0f\n",
                "identity|AAECAwQFBgcICQoLDA0ODw==",
                "org.w3.clearkey|{\"keys\": []}"
            })
    void aKeyMayBeText(String formatAndKey) throws Exception {
        String[] parts = formatAndKey.split("\\|", 2);
        serveKey(parts[0], parts[1], parts[1]);
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/k.key")).isEqualTo(parts[1]);
    }

    private void serveKey(String format, String text) {
        serveKey(format, text, "the real key, which is another");
    }

    private void serveKey(String format, String text, String used) {
        byte[] key = (used + " ".repeat(16)).getBytes(StandardCharsets.UTF_8);
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                ok(playlist("#EXT-X-KEY:METHOD=AES-128,KEYFORMAT=\"" + format + "\",URI=\"k.key\"\n", "a.ts"));
            case "k.key" -> ok(text);
            default -> ok(Samples.encrypted(Samples.packets(0), key, 0));
        };
    }

    @Test
    void anErrorTextOfAKeysLengthIsNoKey() {
        serveKey("identity", "Try again later\n");

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).isInstanceOf(BadInput.class);
    }

    @ParameterizedTest
    @CsvSource({
        "AES-128, ISO-8859-1, Accès refusé, 1",
        "SAMPLE-AES, ISO-8859-1, <p>Accès refusé</p>, 4",
        "SAMPLE-AES, UTF-8, 拒否, 100"
    })
    void anErrorTextIsNoKeyInAnyEncoding(String method, String charset, String text, int times) {
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(playlist("#EXT-X-KEY:METHOD=" + method + ",URI=\"k.key\"\n", "a.ts"));
            case "k.key" -> ok(text.repeat(times).getBytes(Charset.forName(charset)));
            default -> ok(Samples.encrypted(Samples.packets(0), new byte[16], 0));
        };

        assertThatThrownBy(() -> publish(edition("/v.m3u8")))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("--any-format");
    }

    @Test
    void aMissingLastDashSegmentIsNamedUnlessNextToNoneOfItIsPlayed() throws Exception {
        String mpd = """
                <MPD mediaPresentationDuration="PT%sS"><Period><AdaptationSet mimeType="video/mp4"><Representation id="v">
                  <SegmentTemplate duration="4" media="$Number$.m4s"/>
                </Representation></AdaptationSet></Period></MPD>""";
        write("1.m4s", "one");
        Path cut = write("cut.mpd", mpd.formatted("7.9"));

        assertThat(new Edition(cut).notices()).singleElement().asString().contains("2.m4s", "3900 ms");
        assertThat(new Edition(write("m.mpd", mpd.formatted("4.1"))).notices()).isEmpty();
        publish(new Edition(cut));
        assertThat(cluster.text("show/1.m4s")).isEqualTo("one");
    }

    @Test
    void aPeriodKeepsItsOwnSegmentsIfItsLinkIsLeftOut() throws Exception {
        String period = """
                <Period duration="PT2S" %s><AdaptationSet mimeType="video/mp4"><Representation id="v">
                <SegmentTemplate duration="2" startNumber="%d" media="$Number$.m4s"/></Representation></AdaptationSet></Period>""";
        String mpd = "<MPD>" + period.formatted("", 1) + period.formatted("xlink:href='https://ads.invalid/1'", 2)
                + "</MPD>";
        cdn.script = ask -> ok(ask.name().equals("m.mpd") ? mpd : media(ask.name()));
        Title title = publish(new Edition(new Input(List.of(cdn.url("/m.mpd").toString()), cdn.access())));

        assertThat(inOrder(title, 2)).containsExactly(media("1.m4s"), media("2.m4s"));
        assertThat(cluster.text("show/m.mpd")).doesNotContain("href");
    }

    @Test
    void aRangeWithoutALastByteGoesToItsFilesEnd() throws Exception {
        write("all.mp4", "onetwo!");
        Title title = publish(new Edition(write("m.mpd", """
                <MPD><Period duration="PT4S"><AdaptationSet><Representation><BaseURL>all.mp4</BaseURL>
                <SegmentList duration="2"><SegmentURL mediaRange="0-2"/><SegmentURL mediaRange="3-"/></SegmentList>
                </Representation></AdaptationSet></Period></MPD>""")));

        assertThat(inOrder(title, 2)).containsExactly("one", "two!");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<SegmentTemplate duration='2' media='$Number$.m4s' index='$Number$.side' bitstreamSwitching='v.side'/>",
                "<SegmentList duration='2'><SegmentURL media='1.m4s' index='1.side' indexRange='0-9'/></SegmentList>"
            })
    void anMpdNamesNoFileThatTheTitleLacks(String addressing) throws Exception {
        write("1.m4s", "video");
        Edition edition = new Edition(write(
                "m.mpd",
                "<MPD><Period duration='PT2S'><AdaptationSet><Representation>" + addressing
                        + "</Representation></AdaptationSet></Period></MPD>"));
        publish(edition);

        assertThat(cluster.text("show/m.mpd")).doesNotContain(".side", "indexRange");
        assertThat(edition.notices()).singleElement().asString().contains("index");
    }

    @Test
    void aDiscontinuityEndsAStretchThoughTheMapStays() throws Exception {
        for (String name : List.of("i.mp4", "1.m4s", "2.m4s", "ad.m4s", "3.m4s")) {
            write(name, name);
        }
        String cut = "#EXT-X-DISCONTINUITY\n";
        Title title = publish(new Edition(write(
                "v.m3u8", playlist("#EXT-X-MAP:URI=\"i.mp4\"\n", "1.m4s", "2.m4s", cut + "ad.m4s", cut + "3.m4s"))));

        assertThat(Initialization.stretches(title, 2, cluster.stored::get))
                .map(one -> one.segments().size())
                .containsExactly(2, 1, 1);
    }

    @Test
    void twoTopPlaylistsAreOneLadderOnlyIfTheyShareARung() throws Exception {
        List<String> tops = new ArrayList<>();
        for (List<Integer> rungs : List.of(List.of(400, 40), List.of(403, 43), List.of(800, 400))) {
            StringBuilder top = new StringBuilder("#EXTM3U\n");
            for (int kbps : rungs) {
                write(kbps + ".ts", "video " + kbps);
                write(kbps + ".m3u8", playlist("", kbps + ".ts"));
                top.append("#EXT-X-STREAM-INF:BANDWIDTH=%1$d000\n%1$d.m3u8\n".formatted(kbps));
            }
            tops.add(write("top" + tops.size() + ".m3u8", top.toString()).toString());
        }
        Title title = publish(new Edition(new Input(tops, SourceAccess.NONE)));

        assertThat(title.tracks().subList(2, 7)).map(Track::lower).containsExactly(3, Track.NONE, 5, Track.NONE, 2);
    }

    @Test
    void anMpdMayHaveManySignedUrls() throws Exception {
        write("a.m4s", "video");
        String segment = "<SegmentURL media=\"a.m4s?" + "p=1&amp;".repeat(101) + "\"/>";
        Title title = publish(new Edition(write(
                "m.mpd",
                "<MPD><Period><AdaptationSet><Representation><SegmentList duration=\"2\">" + segment.repeat(1000)
                        + "</SegmentList></Representation></AdaptationSet></Period></MPD>")));

        assertThat(cluster.text("show/a.m4s")).isEqualTo("video");
        assertThat(Initialization.of(title, 2, cluster.stored::get)).isEmpty();
    }

    @Test
    void aFileOfOnePeriodIsNoLowerRungOfAnother() throws Exception {
        StringBuilder mpd = new StringBuilder("<MPD>");
        for (List<String> period : List.of(List.of("60", "30"), List.of("59", "29"))) {
            mpd.append("<Period duration=\"PT2S\"><AdaptationSet mimeType=\"video/mp4\">");
            for (String kbps : period) {
                write(kbps + ".mp4", kbps);
                mpd.append(
                        "<Representation id=\"%1$s\" bandwidth=\"%1$s000\"><BaseURL>%1$s.mp4</BaseURL></Representation>"
                                .formatted(kbps));
            }
            mpd.append("</AdaptationSet></Period>");
        }
        Title title = publish(new Edition(write("m.mpd", mpd + "</MPD>")));

        assertThat(title.tracks().subList(2, 6)).map(Track::lower).containsExactly(3, Track.NONE, 5, Track.NONE);
    }

    @Test
    void aRenditionsOrderHasTheSegmentsThatItSharesOrRepeats() throws Exception {
        for (String name : List.of("logo", "ad", "lo", "hi")) {
            write(name + ".ts", name);
        }
        write("lo.m3u8", playlist("", "logo.ts", "lo.ts"));
        write("hi.m3u8", playlist("", "logo.ts", "ad.ts", "hi.ts", "ad.ts"));
        Title title = publish(new Edition(write("top.m3u8", master("lo.m3u8", "hi.m3u8"))));

        assertThat(inOrder(title, 2)).containsExactly("logo", "lo");
        assertThat(inOrder(title, 3)).containsExactly("logo", "ad", "hi", "ad");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPackageThatIsEncryptedAnewAfterItsPlaylistWasReadIsRefused(boolean isLocal) throws Exception {
        keys = Input.Keys.OPEN_FILES;
        AtomicInteger key = new AtomicInteger(1);
        Supplier<String> list =
                () -> playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/" + key + "\"\n", "a.ts");
        cdn.script = ask -> ok(ask.name().equals("a.ts") ? media("under " + key) : list.get(), "ETag: " + key);
        write("a.ts", "under 1");
        Edition edition = isLocal ? new Edition(write("v.m3u8", list.get())) : edition("/v.m3u8");
        key.set(2);
        write("v.m3u8", list.get());
        write("a.ts", "under 2");

        assertThatThrownBy(() -> publish(edition)).isInstanceOf(BadInput.class).hasMessageContaining("changed while");
    }

    @ParameterizedTest
    @CsvSource({"duration='1.92', 5", "duration='0.5', 20", "duration='2.0', 5", "timescale='10' duration='9.6', 10"})
    void aTemplatesDurationMayHaveAFraction(String duration, int segments) throws Exception {
        for (int number = 1; number <= segments; number++) {
            write(number + ".m4s", "video " + number);
        }
        publish(new Edition(write("m.mpd", """
                <MPD mediaPresentationDuration="PT9.6S"><Period><AdaptationSet><Representation id="v">
                <SegmentTemplate %s media="$Number$.m4s"/></Representation></AdaptationSet></Period></MPD>""".formatted(duration))));

        assertThat(cluster.text("show/" + segments + ".m4s")).isEqualTo("video " + segments);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/1\"\n"})
    void aSourceWithoutVersionsThatChangesBetweenTwoSegmentsIsRefused(String key) {
        keys = Input.Keys.OPEN_FILES;
        cdn.script = ask -> ok(
                ask.name().equals("v.m3u8")
                        ? playlist(key, "a.ts", "b.ts")
                        : media(cdn.count("b.ts") < 2 ? "old" : "new"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongFileWithANewETagAndTheSameBeginningAndSizeIsHeldToItsBytes(boolean isSame) throws Exception {
        AtomicInteger version = new AtomicInteger(1);
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", "a.ts"))
                : file(
                        ask,
                        TABLES + ("G" + (isSame ? "1" : version.toString()).repeat(187)).repeat(100),
                        "ETag: " + version);
        Edition edition = edition("/v.m3u8");
        Edition vouched = new Edition(new Input(
                List.of(cdn.url("/v.m3u8").toString()),
                cdn.access(),
                Input.Flag.PUBLIC_URLS,
                Input.Flag.SOURCE_VARIES));
        version.set(2);

        assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
        if (isSame) {
            publish(vouched);
            assertThat(cluster.text("show/a.ts")).endsWith("111");
        } else {
            assertThatThrownBy(() -> publish(vouched)).hasMessageContaining("changed while");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatIsReplacedUnreadIsRefusedThoughItsSizeAndSampleStay(boolean isLocal) throws Exception {
        AtomicInteger version = new AtomicInteger(1);
        String same = TABLES.repeat(100);
        cdn.script = ask ->
                ask.name().equals("v.m3u8") ? ok(playlist("", "a.ts")) : file(ask, same + version, "ETag: " + version);
        Files.setLastModifiedTime(write("a.ts", same + 1), FileTime.fromMillis(0));
        Edition edition = isLocal ? new Edition(write("v.m3u8", playlist("", "a.ts"))) : edition("/v.m3u8");
        version.set(2);
        write("a.ts", same + 2);

        assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
    }

    @Test
    void serversThatTakeTurnsMayEachHaveTheirOwnVersionsOfALongFile() throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", "a.ts"))
                : file(ask, TABLES.repeat(100), "ETag: " + cdn.count("a.ts") / 3 % 2);
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(TABLES.repeat(100));
    }

    @ParameterizedTest
    @CsvSource({"'EXTINF:2', 'EXTINF:3'", "'#EXT-X-ENDLIST', '#EXTINF:2,\nb.ts\n#EXT-X-ENDLIST'", "avc1, hvc1"})
    void aPackageWithoutKeysWhoseManifestsFollowItsSegmentsIsRefused(String before, String after) throws Exception {
        Map<String, String> texts = new ConcurrentHashMap<>(Map.of(
                "top.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:CODECS=\"avc1\"\nv.m3u8\n",
                "v.m3u8", playlist("", "a.ts"),
                "a.ts", media("new")));
        cdn.script = ask -> ok(texts.get(ask.name()));
        for (String name : texts.keySet()) {
            write(name, texts.get(name));
        }
        List<Edition> editions = List.of(edition("/top.m3u8"), new Edition(folder.resolve("top.m3u8")));
        for (String name : List.of("top.m3u8", "v.m3u8")) {
            write(name, texts.compute(name, (_, text) -> text.replace(before, after)));
        }

        for (Edition edition : editions) {
            assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "v.m3u8,         a.ts?lang=fr,     true",
        "v.m3u8,         a.ts?t=1&lang=fr, true",
        "v.m3u8?lang=fr, a.ts?QUERY,       true",
        "v.m3u8?t=1,     a.ts?t=1,         false",
        "v.m3u8,         a.ts?lang=en,     false"
    })
    void aPublicFileThatItsQueryChoosesHasANameThatLeadsToNoFallback(String list, String segment, boolean isChosen)
            throws Exception {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "top.m3u8" -> master(list);
                    case "v.m3u8" -> playlist("", segment.replace("QUERY", ask.query()));
                    default -> media(ask.query().contains("fr") ? "fr" : "en");
                });
        publish(edition("/top.m3u8"));
        new LiveStream(
                        new Input(List.of(cdn.url("/top.m3u8").toString()), cdn.access(), Input.Flag.PUBLIC_URLS),
                        0,
                        _ -> {})
                .start(cluster, "tv", 0);

        for (String title : List.of("show/", "tv/")) {
            URI at = URI.create(title + "top.m3u8");
            at = at.resolve(cluster.text(at.getPath())
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .findFirst()
                    .orElseThrow());
            assertThat(TrackLayout.hasOwnNames(at.getPath())).isEqualTo(list.contains("fr"));
            at = at.resolve(cluster.text(at.getPath())
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .findFirst()
                    .orElseThrow());
            assertThat(TrackLayout.hasOwnNames(at.getPath())).isEqualTo(isChosen);
            assertThat(cluster.text(at.getPath())).isEqualTo(media(isChosen ? "fr" : "en"));
        }
    }

    @Test
    void aScriptThatFailsWithoutAParameterIsSoonLeftInPeace() throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", "a.ts?start=0"))
                : ask.query().isEmpty() ? status(500) : ok(media("video"));
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/a.ts")).isEqualTo(media("video"));
        assertThat(cdn.asked)
                .filteredOn(ask -> ask.name().equals("a.ts") && ask.query().isEmpty())
                .hasSizeBetween(1, 6);
    }

    @Test
    void oneFailureDoesNotHideThatAQueryChooses() throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", "a.ts?lang=fr"))
                : cdn.count("a.ts") == 1 ? status(503) : ok(media("in " + ask.query()));
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/v.m3u8").lines()).doesNotContain("a.ts");
        assertThat(played("v.m3u8")).containsExactly(media("in lang=fr"));
    }

    @Test
    void aFileThatIsReplacedOnceItHasBeenReadIsRefused() {
        AtomicInteger version = new AtomicInteger(1);
        String same = media("same".repeat(5000));
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", "a.ts"))
                : file(
                        ask,
                        same + version,
                        "ETag: "
                                + (ask.header("Range").equals("bytes=0-" + same.length())
                                        ? version.getAndSet(2)
                                        : version.get()));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @Test
    void aSegmentPastItsPeriodsEndIsServedButNotPlayed() throws Exception {
        for (int number = 1; number <= 9; number++) {
            write(number + ".m4s", "video " + number);
        }
        String period = """
                <Period duration="PT4S"><AdaptationSet contentType="video"><Representation id="v">
                <SegmentTemplate timescale="1000" duration="2000" startNumber="%d" media="$Number$.m4s"/></Representation></AdaptationSet></Period>""";
        Title title =
                publish(new Edition(write("m.mpd", "<MPD>" + period.formatted(1) + period.formatted(6) + "</MPD>")));

        assertThat(inOrder(title, 2)).containsExactly("video 1", "video 2", "video 6", "video 7");
        assertThat(cluster.text("show/3.m4s")).isEqualTo("video 3");
    }

    private Stream<String> inOrder(Title title, int track) throws Exception {
        return PlayingOrder.of(title, track, cluster.stored::get).stream()
                .map(key -> new String(cluster.stored.get(key), StandardCharsets.UTF_8));
    }

    private static String range(int length, int offset, String uri) {
        return "#EXT-X-BYTERANGE:" + length + "@" + offset + "\n" + uri;
    }
}
