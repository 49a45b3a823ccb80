package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On-demand packages behind the habits of CDNs and ad servers. */
class CdnTest {
    private static final String VIDEO = """
            <AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="9000">
              <SegmentTemplate duration="2" media="$Number$.m4s"/>
            </Representation></AdaptationSet>""";

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @AutoClose
    final Cdn cdn = new Cdn();

    CdnTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/keys/get?id=1",
                "/k.key",
                "keys/get?id=1",
                "keys/1",
                "key.php",
                "k.key?id=1",
                "get?t=1",
                "?key=1"
            })
    void aKeyServerIsNeverAskedAndStaysTheOneToAsk(String uri) throws Exception {
        serve(Map.of("/v.m3u8", playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"" + uri + "\"\n", "a.ts?t=1")));
        publish("/v.m3u8");

        String path = uri.startsWith("?") ? "/v.m3u8" + uri : uri.replaceFirst("^/?", "/");
        assertThat(cluster.text("show/v.m3u8")).contains("URI=\"" + cdn.url(path) + "\"");
        assertThat(cluster.stored.keySet()).noneMatch(key -> SegmentKey.track(key) == TrackLayout.KEY_TRACK);
        assertThat(cdn.asked)
                .allMatch(ask -> ask.name().equals("a.ts")
                        || ask.query().isEmpty() && ask.name().equals("v.m3u8"));
    }

    @Test
    void aKeyFileInThePackageIsCopiedOnlyIfAskedWhereverItRedirects() throws Exception {
        serve(Map.of("/show/v.m3u8", playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"k.key?t=2\"\n", "a.ts?t=1")));
        Input input = new Input(
                List.of(cdn.url("/show/v.m3u8").toString()), cdn.access(), Input.Keys.ALL, Input.Flag.PUBLIC_URLS);
        new EditionUpload(cluster, (_, _) -> {}).publish(new Edition(input), "show");
        assertThat(cluster.text("show/k.key")).isEqualTo(media("/show/k.key"));

        var plain = cdn.script;
        cdn.script = ask -> ask.path().equals("/show/k.key") ? status(302, "Location: /keys/k.key") : plain.apply(ask);
        assertThatThrownBy(() -> publish("/show/v.m3u8"))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("--copy-keys");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.ts?TOKEN", "/TOKEN/a.ts", "a.ts;id=TOKEN", "a-TOKEN.ts", "cookie", "redirect"})
    void aTokenThatExpiresDuringTheUploadIsRenewed(String place) throws Exception {
        AtomicInteger token = new AtomicInteger(1);
        cdn.script = ask -> {
            String valid = "s3cret" + token;
            if (!ask.name().equals("v.m3u8")) {
                return (ask.path() + ask.query() + ask.header("Cookie")).contains(valid)
                        ? ok(media("video"))
                        : status(403);
            }
            return switch (place) {
                case "cookie" -> ok(playlist("", "a.ts"), "Set-Cookie: pass=" + valid);
                case "redirect" ->
                    ask.query().isEmpty() ? status(302, "Location: ?" + valid) : ok(playlist("", "a.ts"));
                default -> ok(playlist("", place.replace("TOKEN", valid)));
            };
        };
        Edition edition = new Edition(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access()));
        token.incrementAndGet();
        new EditionUpload(cluster, (_, _) -> {}).publish(edition, "show");

        String uri = cluster.text("show/v.m3u8")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .findFirst()
                .orElseThrow();
        assertThat(cluster.text("show/" + uri)).isEqualTo(media("video"));
        assertThat(uri).isEqualTo("hearthcast-files/1.ts");
    }

    @Test
    void aTokenInAVariableReachesTheSourceAndPlayersBringTheirOwnToTheKeyServer() throws Exception {
        String key = "#EXT-X-KEY:METHOD=AES-128,URI=\"/key?u={$t}\"\n";
        cdn.script = ask -> switch (ask.name() + "?" + ask.query()) {
            case "top.m3u8?t=s3cret" -> ok("""
                    #EXTM3U
                    #EXT-X-DEFINE:QUERYPARAM="t"
                    #EXT-X-DEFINE:NAME="s",VALUE="s3ssion"
                    #EXT-X-STREAM-INF:BANDWIDTH=1
                    v.m3u8?{$s}
                    """);
            case "v.m3u8?s3ssion" ->
                ok(playlist("#EXT-X-DEFINE:IMPORT=\"t\"\n#EXT-X-DEFINE:IMPORT=\"s\"\n" + key, "a.ts?{$t}-{$s}"));
            case "a.ts?s3cret-s3ssion" -> ok(media("video"));
            default -> status(400);
        };
        publish("/top.m3u8?t=s3cret");

        assertThat(cluster.text("show/top.m3u8")).doesNotContain("DEFINE");
        assertThat(cluster.text("show/v.m3u8"))
                .contains("#EXT-X-DEFINE:QUERYPARAM=\"t\"\n#EXT-X-KEY", cdn.url("/key") + "?u={$t}")
                .doesNotContain("s3");
        assertThat(cluster.text("show/a.ts")).isEqualTo(media("video"));
    }

    @Test
    void aTokenThatAnMpdHasPlayersAddIsAddedAndHidden() throws Exception {
        String descriptor = """
                <EssentialProperty schemeIdUri="urn:mpeg:dash:urlparam:2014">
                  <up:UrlQueryInfo queryTemplate="$querypart$" queryString="t=s3cret"/>
                </EssentialProperty>""";
        cdn.script = ask -> ask.name().equals("m.mpd")
                ? ok(mpd(descriptor + "<Period>" + VIDEO + "</Period>"))
                : ask.query().equals("t=s3cret") ? ok(media("video")) : status(403);
        publish("/m.mpd");

        assertThat(cluster.text("show/2.m4s")).isEqualTo(media("video"));
        assertThat(cluster.text("show/m.mpd")).doesNotContain("s3cret");
    }

    @Test
    void eachFileComesFromABaseUrlThatHasIt() throws Exception {
        String bases =
                "<BaseURL>https://barred.invalid/</BaseURL><BaseURL>%s</BaseURL><BaseURL>%s</BaseURL><BaseURL>%s</BaseURL>"
                        .formatted(cdn.url("/down/"), cdn.url("/a/"), cdn.url("/b/"));
        cdn.script = ask -> switch (ask.path()) {
            case "/m.mpd" -> ok(mpd(bases + "<Period><BaseURL>v/</BaseURL>" + VIDEO + "</Period>"));
            case "/a/v/1.m4s", "/b/v/2.m4s" -> ok(media(ask.path()));
            default -> status(ask.path().startsWith("/down/") ? 503 : 404);
        };
        publish("/m.mpd");

        assertThat(cluster.text("show/m.mpd"))
                .contains("media=\"down/v/$Number$.m4s")
                .doesNotContain("BaseURL");
        assertThat(cluster.text("show/down/v/1.m4s")).isEqualTo(media("/a/v/1.m4s"));
        assertThat(cluster.text("show/down/v/2.m4s")).isEqualTo(media("/b/v/2.m4s"));
    }

    @Test
    void anMpdsFilesMayLieAtItsLocation() throws Exception {
        cdn.script = ask -> ask.path().equals("/old/m.mpd")
                ? ok(mpd("<Location>/new/m.mpd</Location><Period>" + VIDEO + "</Period>"))
                : ask.path().startsWith("/new/") ? ok(media("video")) : status(404);
        publish("/old/m.mpd");

        assertThat(cluster.text("show/2.m4s")).isEqualTo(media("video"));
    }

    @Test
    void remoteElementsArePublishedInTheirPlaceAndOtherLinksLeadToTheSource() throws Exception {
        serve(Map.of("/m.mpd", mpd("""
                        <Period xlink:href="ads/break.xml" xlink:actuate="onRequest"/>
                        <Period xlink:href="urn:mpeg:dash:resolve-to-zero:2013"/>
                        <UTCTiming schemeIdUri="urn:mpeg:dash:utc:http-iso:2014" value="/time"/>"""), "/ads/break.xml", """
                <?xml version="1.0"?>
                <Period duration="PT2S"><BaseURL>one/</BaseURL>%s</Period>
                <Period duration="PT2S"><BaseURL>two/</BaseURL><AdaptationSet xlink:href="set.xml"/></Period>""".formatted(VIDEO), "/ads/set.xml", VIDEO));
        publish("/m.mpd");

        assertThat(cluster.text("show/m.mpd"))
                .contains("value=\"" + cdn.url("/time"))
                .doesNotContain("href");
        assertThat(cluster.text("show/one/1.m4s")).isEqualTo(media("/one/1.m4s"));
        assertThat(cluster.text("show/two/1.m4s")).isEqualTo(media("/two/1.m4s"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <Period xlink:href="none.xml"/>                                          | no such file: none.xml
            <Period xlink:href="loop.xml"/>                                          | lead in a circle
            <Period xlink:href="m.mpd"/>                                             | is no Period
            <Period xlink:href="../secret.xml"/>                                     | leads outside
            <Period><EventStream><InsertPresentation url="ad.mpd"/></EventStream></Period> | ad.mpd would not be found
            """)
    void aLinkThatWouldFailIsRefused(String body, String message) throws Exception {
        Files.writeString(folder.resolve("loop.xml"), "<Period xlink:href=\"loop.xml\"/>");
        Path mpd = Files.writeString(folder.resolve("m.mpd"), mpd(body));

        assertThatThrownBy(() -> new Edition(mpd)).isInstanceOf(BadInput.class).hasMessageContaining(message);
    }

    @Test
    void aFetchedPlaylistsAdsStayAtTheSourceAndALocalOnesArePublished() throws Exception {
        String ad = "#EXT-X-DATERANGE:ID=\"1\",X-ASSET-URI=\"ad.m3u8\"\n";
        serve(Map.of("/show/v.m3u8", playlist(ad + "#EXT-X-DATERANGE:ID=\"2\",X-ASSET-LIST=\"../ads?n=2\"\n", "a.ts")));
        publish("/show/v.m3u8");
        assertThat(cluster.text("show/v.m3u8"))
                .contains("\"" + cdn.url("/show/ad.m3u8") + "\"", "\"" + cdn.url("/ads?n=2") + "\"");

        Files.writeString(folder.resolve("a.ts"), "film");
        Files.writeString(folder.resolve("b.ts"), "ad");
        Files.writeString(folder.resolve("ad.m3u8"), playlist(ad, "b.ts"));
        cluster.publish(Files.writeString(folder.resolve("v.m3u8"), playlist(ad, "a.ts")), "local");
        assertThat(cluster.text("local/ad.m3u8")).contains("\nb.ts\n");
        assertThat(cluster.text("local/b.ts")).isEqualTo("ad");
    }

    @Test
    void anErrorPageIsAskedForAgainAndThenRefused() throws Exception {
        AtomicInteger pages = new AtomicInteger(1);
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist("", "a.ts"))
                : ok(
                        pages.getAndDecrement() > 0
                                ? "<html>Later</html>"
                                : media("a segment that is longer than the page"));
        publish("/v.m3u8");
        assertThat(cluster.text("show/a.ts")).isEqualTo(media("a segment that is longer than the page"));

        pages.set(99);
        assertThatThrownBy(() -> publish("/v.m3u8"))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll("a.ts", "web page");
    }

    @Test
    void aTokenIsRenewedFromAListingThatHasGainedAnAd() throws Exception {
        AtomicInteger token = new AtomicInteger(1);
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(playlist(token.get() == 1 ? "" : "#EXTINF:2,\nad/a.ts\n", "a.ts?token=" + token))
                : ask.query().equals("token=" + token) ? ok(media(ask.path())) : status(403);
        List<String> top = List.of(cdn.url("/v.m3u8").toString());
        Edition edition = new Edition(new Input(top, cdn.access(), Input.Flag.PUBLIC_URLS, Input.Flag.SOURCE_VARIES));
        token.incrementAndGet();
        new EditionUpload(cluster, (_, _) -> {}).publish(edition, "show");

        assertThat(cluster.text("show/a.ts")).isEqualTo(media("/a.ts"));
    }

    @Test
    void aPlaylistsUrlMayWorkOnlyOnce() throws Exception {
        cdn.script = ask -> !ask.name().equals("v.m3u8")
                ? ok(media("video"))
                : cdn.count("v.m3u8") == 1 ? ok(playlist("", "a.ts")) : status(410);
        publish("/v.m3u8");

        assertThat(cluster.text("show/a.ts")).isEqualTo(media("video"));
    }

    @Test
    void anUnderscoreInAHostsNameIsNamedAsTheCause() {
        assertThatThrownBy(() -> Input.url("http://my_cdn.invalid/v.m3u8")).hasMessageContaining("underscore");
    }

    /** Any other file holds its own path. */
    private void serve(Map<String, String> files) {
        cdn.script = ask -> ok(files.getOrDefault(ask.path(), media(ask.path())));
    }

    private Edition edition(String path) {
        return new Edition(new Input(List.of(cdn.url(path).toString()), cdn.access(), Input.Flag.PUBLIC_URLS));
    }

    private void publish(String path) throws Exception {
        new EditionUpload(cluster, (_, _) -> {}).publish(edition(path), "show");
    }

    private static String playlist(String tags, String uri) {
        return "#EXTM3U\n" + tags + "#EXTINF:2,\n" + uri + "\n#EXT-X-ENDLIST\n";
    }

    private static String mpd(String body) {
        return "<MPD mediaPresentationDuration=\"PT4S\">" + body + "</MPD>";
    }
}
