package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Input.Flag;
import hearthcast.publisher.read.Input.Keys;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No token of the publisher's, and no key that it guards, reaches a home unless the operator says so. */
class SourceSecretsTest extends PackageStage {
    /** A plain word, so that nothing in its looks gives it away. */
    private static final String TOKEN = "opensesame";

    private static final String KEY = "0123456789abcde\0";
    private static final String VIDEO = """
            <AdaptationSet mimeType="video/mp4"><Representation id="v">
            <SegmentTemplate duration="2" initialization="opensesame/i-opensesame.mp4" index="opensesame.sidx"
              bitstreamSwitching="opensesame.mp4" media="opensesame/opensesame-$Number$.m4s?opensesame"/>
            </Representation></AdaptationSet>""";

    SourceSecretsTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.ts?t=T",
                "T/a.ts",
                "1-T.ts",
                "a.T",
                "a.ts;id=T",
                "/T/a.ts",
                "../T/T",
                "a.ts#T",
                "{$t}.ts",
                "#EXT-X-MAP:URI=\"T.mp4\",URI=\"T\"\na.ts",
                "#EXT-X-GAP\nhttp://T.invalid/T.ts\n#EXTINF:2,\na.ts",
                "#EXTINF:2,T\na.ts",
                "# T\na.ts",
                "#EXT-X-VENDOR:/beacon?t=T\na.ts",
                "#EXT-X-PREFETCH:T.ts\na.ts",
                "#EXT-X-INDEPENDENT-SEGMENTS:T\na.ts",
                "#EXT-X-CUE-OUT:DURATION=4,PASS=T\na.ts",
                "#EXT-X-DATERANGE:ID=\"1\",X-PASS=\"T\"\na.ts",
                "#EXT-X-DATERANGE:ID=\"1\",X-ASSET-URI=/ads/T\na.ts",
                "#EXT-X-DATERANGE:ID=\"1\",X-ASSET-LIST=\"/ads?t=T\na.ts",
                "#EXT-X-DATERANGE:ID=\"1\",X-ASSET-LIST=\"https://ads.invalid/T\"\na.ts",
                "#EXT-X-SESSION-DATA:DATA-ID=\"a\",VALUE=\"T\"\na.ts",
                "#EXT-X-SESSION-DATA:DATA-ID=\"a\",URI=\"/T.json\"\na.ts",
                "#EXT-X-CONTENT-STEERING:SERVER-URI=\"/steer?T\"\na.ts",
                "#EXT-X-KEY:METHOD=NONE,URI=\"T\"\na.ts",
                "#EXT-X-KEY:METHOD=AES-128,URI=\"T.key\"\na.ts"
            })
    void noHomeLearnsATokenWhereverAPlaylistHasIt(String segment) throws Exception {
        String lines = segment.replaceAll("\\bT\\b", TOKEN);
        String list = playlist("#EXT-X-DEFINE:NAME=\"t\",VALUE=\"" + TOKEN + "\"\n", lines);
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "top.m3u8" ->
                        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,PASS=%1$s\n%1$s/%1$s.m3u8\n".formatted(TOKEN);
                    case TOKEN + ".m3u8" -> list;
                    case TOKEN + ".key" -> KEY;
                    default -> media("video");
                });
        Input input = input("/film/top.m3u8", segment.contains(".key") ? Keys.ALL : Keys.OPEN_FILES, Set.of());
        publish(new Edition(input));
        assertThat(cluster.text("show/" + listed(listed("top.m3u8").getFirst()).getLast()))
                .isEqualTo(media("video"));
        assertThat(whatHomesGet()).doesNotContain(TOKEN);

        cluster.stored.clear();
        new LiveStream(input, 0, _ -> {}).start(cluster, "tv", 0);
        assertThat(whatHomesGet()).contains("#EXTINF").doesNotContain(TOKEN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <v:Beacon to="T">T</v:Beacon>                                               |
            <?pass T?>T                                                                 |
            <ProgramInformation moreInformationURL="T"><Source>T</Source></ProgramInformation> |
            <UTCTiming schemeIdUri="urn:mpeg:dash:utc:http-iso:2014" value="/time?T"/>  |
            <Metrics><Reporting dvb:reportingUrl="https://log.invalid/T"/></Metrics>    |
            <PatchLocation>T</PatchLocation><Location>m.mpd?T</Location>                |
            <SupplementalProperty schemeIdUri="urn:vendor:session" value="T" pass="T"/> |
            | <EventStream schemeIdUri="urn:vast"><Event messageData="T"><![CDATA[<a>T</a>]]></Event></EventStream>
            | <EventStream><Event><InsertPresentation url="https://ads.invalid/T"/></Event></EventStream>
            | <AssetIdentifier schemeIdUri="urn:mpeg:x" value="T"/><AdaptationSet href="T"><BaseURL>T/</BaseURL></AdaptationSet>
            | <Initialization sourceURL="T"/><Representation><BaseURL>T</BaseURL></Representation>
            <SegmentTemplate media="T"/>                                                |
            | <AdaptationSet xlink:href="https://ads.invalid/T"/>
            """)
    void norWhereverAnMpdHasIt(String inRoot, String inPeriod) throws Exception {
        String mpd = "<MPD mediaPresentationDuration=\"PT4S\">%s<Period>%s%s</Period></MPD>"
                .formatted(inRoot == null ? "" : inRoot, inPeriod == null ? "" : inPeriod, VIDEO)
                .replaceAll("\\bT\\b", TOKEN);
        cdn.script =
                ask -> ok(ask.name().equals("m.mpd") ? mpd : media(ask.name().replace(TOKEN, "")));
        publish(new Edition(input("/m.mpd")));
        String template = SeenMpd.all(SeenMpd.of(cluster.text("show/m.mpd")).root(), "SegmentTemplate")
                .getFirst()
                .getAttribute("media");
        assertThat(template).contains("$Number$.m4s");
        assertThat(cluster.text("show/" + template.replace("$Number$", "2"))).isEqualTo(media("-2.m4s"));
        assertThat(whatHomesGet()).doesNotContain(TOKEN);

        cluster.stored.clear();
        new LiveStream(input("/m.mpd"), 0, _ -> {}).start(cluster, "tv", 0);
        assertThat(whatHomesGet()).contains("SegmentTimeline").doesNotContain(TOKEN);
    }

    @Test
    void adCuesAndDrmsDataPass() throws Exception {
        String tags = """
                #EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://film-1",KEYFORMAT="com.apple.streamingkeydelivery"
                #EXT-X-KEY:METHOD=SAMPLE-AES,URI="data:text/plain;base64,AAAAAQ==",KEYID=0x01,KEYFORMAT="urn:uuid:e"
                #EXT-X-PROGRAM-DATE-TIME:2027-01-08T13:00:00.000+01:00
                #EXT-X-DATERANGE:ID="a, b",START-DATE="2027-01-08T13:00:00Z",PLANNED-DURATION=4,SCTE35-OUT=0xFC30
                #EXT-OATCLS-SCTE35:/DAl+A==
                #EXT-X-CUE-OUT:30.0
                #EXT-X-CUE-OUT-CONT:8/30
                #EXT-X-CUE-OUT-CONT:ElapsedTime=8,Duration=30,SCTE35=/DAl+A==
                #EXT-X-CUE-IN
                #EXT-X-PLACEMENT-OPPORTUNITY
                """;
        serve(playlist(tags, "a.ts"));
        Edition edition = new Edition(input("/film/v.m3u8"));
        publish(edition);
        assertThat(cluster.text("show/v.m3u8")).contains(tags);
        assertThat(edition.notices()).isEmpty();

        String cue = "<s:Signal xmlns:s=\"urn:scte\"><s:Binary>/DAl</s:Binary></s:Signal>";
        serveMpd("<EventStream><Event id=\"1\">" + cue + "</Event></EventStream>", "<cenc:pssh>AAAA</cenc:pssh>");
        publish(new Edition(input("/m.mpd")));
        assertThat(cluster.text("show/m.mpd")).contains(cue, ">AAAA</cenc:pssh>");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<Event contentEncoding=\"base64\">/DAl+A==</Event>", "<Event messageData=\"/DAl+A==\"/>"})
    void aBinaryCuePassesUnderItsScheme(String event) throws Exception {
        serveMpd("<EventStream schemeIdUri=\"urn:scte:scte35:2013:bin\">" + event + "</EventStream>", "");
        publish(new Edition(input("/m.mpd")));

        assertThat(cluster.text("show/m.mpd")).contains(event);
    }

    @Test
    void filesAreNamedByTheirPlacesAndKeepAWellKnownExtension() throws Exception {
        serve(playlist("#EXT-X-MAP:URI=\"i.MP4\"\n", "low/a.m4s", "/b.aac?t=1", "get.php", "low/a.m4s"));
        publish(new Edition(input("/film/v.m3u8")));

        assertThat(listed("v.m3u8"))
                .map(path -> path.replace("hearthcast-files/", ""))
                .containsExactly("2.m4s", "3.aac", "4", "2.m4s");
        assertThat(cluster.text("show/v.m3u8")).contains("URI=\"hearthcast-files/1.mp4\"");
    }

    @Test
    void aPlaylistSharesTheSegmentsOfAnMpdsTemplate() throws Exception {
        serveMpd("", "");
        var files = cdn.script;
        cdn.script = ask -> ask.name().equals("v.m3u8") ? ok(playlist("", "1.m4s?t=1")) : files.apply(ask);
        Edition both = new Edition(new Input(
                List.of(cdn.url("/v.m3u8").toString(), cdn.url("/m.mpd").toString()), cdn.access()));
        publish(both);

        assertThat(both.entries()).containsExactly("v.m3u8", "m.mpd");
        assertThat(played("v.m3u8")).containsExactly(media("video"));
        assertThat(both.segments()).as("the index and one more").isEqualTo(2);
    }

    @Test
    void aLiveFilesNameCannotBeTriedAgainstAGuessAtItsToken() throws Exception {
        serve(playlist("", TOKEN + ".ts"));
        List<String> names = new ArrayList<>();
        for (String secret : List.of("ours", "ours", "theirs")) {
            cluster.stored.clear();
            List<String> top = List.of(cdn.url("/v.m3u8").toString());
            new LiveStream(new Input(top, cdn.access(), Keys.OPEN_FILES, Set.of(), List.of(), secret), 0, _ -> {})
                    .start(cluster, "tv", 0);
            names.add(index().files().keySet().iterator().next());
        }

        assertThat(names.get(0)).endsWith(".ts").isEqualTo(names.get(1)).isNotEqualTo(names.get(2));
    }

    @Test
    void publicUrlsPassAsWritten() throws Exception {
        String tags = "# Made by us\n#EXT-X-VENDOR:/b?token=1\n" + key("https://keys.invalid/1?sig=2");
        serve(playlist(tags, "Film_2024_HDv2_ENa1_DEa2/a.ts"));
        publish(new Edition(input("/film/v.m3u8", Keys.OPEN_FILES, Set.of(Flag.PUBLIC_URLS))));

        assertThat(cluster.text("show/v.m3u8")).isEqualTo(playlist(tags, "Film_2024_HDv2_ENa1_DEa2/a.ts"));
    }

    @Test
    void aLinkPassesOnlyForAHostThatIsNamedAndWithoutThePackagesQuery() throws Exception {
        serve(playlist("""
                #EXT-X-DATERANGE:ID="1",X-ASSET-LIST="https://ads.invalid/ads?n=2&t=opensesame"
                #EXT-X-DATERANGE:ID="2",X-ASSET-LIST="https://other.invalid/ads"
                #EXT-X-KEY:METHOD=AES-128,URI="https://ads.invalid/key?id=7"
                """, "a.ts?t=opensesame"));
        Edition edition = new Edition(input("/film/v.m3u8", Keys.OPEN_FILES, Set.of(), "ads.invalid"));
        publish(edition);

        assertThat(cluster.text("show/v.m3u8"))
                .contains("\"https://ads.invalid/ads?n=2\"", "\"https://ads.invalid/key?id=7\"")
                .doesNotContain("other.invalid");
        assertThat(edition.notices()).anyMatch(notice -> notice.contains("--link-host other.invalid"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/keys/1?t=T",
                "/keys/1?pass=T",
                "/keys/1?T",
                "/keys/1;id=T",
                "/keys/{$t}",
                "/film/keys/1",
                "keys/1",
                "key.php",
                "key.php/1.key",
                "api/keys/1.json",
                "https://keys.invalid/T",
                "http://me:T@HOST/keys/1",
                "skd://film?T"
            })
    void aKeyServersUrlThatMayHoldATokenIsRefused(String written) {
        String uri = written.replace("HOST", cdn.url("").getAuthority()).replaceAll("\\bT\\b", TOKEN);
        serve(playlist("#EXT-X-DEFINE:NAME=\"t\",VALUE=\"" + TOKEN + "\"\n" + key(uri), "a.ts?t={$t}"));
        var open = cdn.script;
        cdn.script = ask -> ask.path().equals("/keys/1") && ask.query().isEmpty() ? status(404) : open.apply(ask);

        assertThatThrownBy(() -> new Edition(input("/film/v.m3u8")))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll("line 3", "may hold a token", "--copy-keys")
                .hasMessageNotContaining(TOKEN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/keys/1", "/k.key", "/keys/1?unused=opensesame"})
    void aKeyServerOnTheSourcesHostStaysTheOneToAskByItsPathAlone(String uri) throws Exception {
        serve(playlist(key(uri), "a.ts"));
        publish(new Edition(input("/film/v.m3u8")));

        assertThat(cluster.text("show/v.m3u8")).contains(cdn.url(uri.split("\\?", 2)[0]) + "\"");
        assertThat(keys()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "film",
                "x7Kq9Zp2w/film",
                "vod/2026-01-31/BigBuckBunny_1920x1080",
                "Am%C3%A9lie%20(2001)",
                "5d41402abc4b2a76b9719d911017c592",
                "123e4567-e89b-12d3-a456-426614174000",
                "exp=17~hmac=ab/film",
                "film/qX3v_Lk9TzR2mWb8YhN0dA,1700000000"
            })
    void aPrivateSourcesKeyIsCopiedOnlyIfAsked(String folder) throws Exception {
        String embedded = "data:;base64," + Base64.getEncoder().encodeToString(KEY.getBytes(UTF_8));
        String top = "/" + folder + "/v.m3u8";
        for (String uri : List.of("k.key", "/" + folder + "/k.key", embedded)) {
            serve(playlist(key(uri), "a.ts"));

            assertThatThrownBy(() -> new Edition(input(top)))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("--copy-keys");
            assertThatThrownBy(() -> new LiveStream(input(top), 0, _ -> {}).start(cluster, "tv", 0))
                    .hasMessageContaining("--copy-keys");
            publish(new Edition(input(top, Keys.ALL, Set.of())));
            assertThat(cluster.text("show/v.m3u8")).doesNotContain(folder);
            assertThat(keys()).containsExactly(KEY);
            cluster.stored.clear();
        }
    }

    @Test
    void soIsAPublicOnesSinceItsSourceMayAdmitThePublisherByItsAddress() throws Exception {
        for (String uri : List.of("k.key", "data:;base64," + Base64.getEncoder().encodeToString(KEY.getBytes(UTF_8)))) {
            serve(playlist(key(uri), "a.ts"));

            assertThatThrownBy(() -> edition("/film/v.m3u8")).hasMessageContaining("--copy-keys");
            publish(new Edition(input("/film/v.m3u8", Keys.ALL, Set.of(Flag.PUBLIC_URLS))));
            assertThat(keys()).containsOnly(KEY);
        }
    }

    /** Every way to give a credential, against every place and spelling in which a source may repeat it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /film/%s                       | Authorization: Bearer TOKEN |
            /film/%s                       | Authorization: Bearer TOKEN | PUBLIC_URLS
            /film/%s                       | Cookie: a=1; b=TOKEN        |
            /film/%s                       | X-Pin: TOKEN                |
            /film/%s?t=TOKEN               | Accept: */*                 |
            /film/%s?token=TOKEN           | Accept: */*                 | PUBLIC_URLS
            /film/%s?t=exp=1~hmac=TOKEN    | Accept: */*                 |
            """)
    void aCredentialThatTheSourceRepeatsReachesNoHome(String top, String header, Flag flag) throws Exception {
        String token = "9f8e7d6c5b4a39281706f5e4d3c2b1a0";
        String wrapped = Base64.getEncoder().encodeToString(("id" + token).getBytes(UTF_8));
        String mpd = """
                <MPD mediaPresentationDuration="PT2S"><Period><EventStream><Event id="%s"/></EventStream>
                <AdaptationSet><Label>%s</Label><Representation id="%s"><SegmentTemplate duration="2" media="$Number$.m4s"/>
                </Representation></AdaptationSet></Period></MPD>""";
        Map<String, Boolean> isPlayable = Map.of(
                playlist(key("/keys/" + token + "/1"), "a.ts"),
                false,
                playlist("#EXT-X-DATERANGE:ID=\"ad-" + token + "\"\n", "a.ts"),
                true,
                playlist("#EXT-OATCLS-SCTE35:" + wrapped + "\n", "a.ts"),
                true,
                master("v.m3u8") + "#EXT-X-MEDIA:TYPE=AUDIO,NAME=\"en " + token + "\"\n",
                false,
                mpd.formatted(token, "en", "v"),
                true,
                mpd.formatted("1", token, "v"),
                false,
                mpd.formatted("1", "en", token),
                false);
        for (var manifest : isPlayable.entrySet()) {
            String name = manifest.getKey().startsWith("<") ? "top.mpd" : "top.m3u8";
            cdn.script = ask -> ok(
                    ask.name().equals(name)
                            ? manifest.getKey()
                            : ask.name().equals("v.m3u8") ? playlist("", "a.ts") : media("video"));
            Input input = new Input(
                    List.of(cdn.url(top.formatted(name).replace("TOKEN", token)).toString()),
                    cdn.access(header.replace("TOKEN", token)),
                    Stream.ofNullable(flag).toArray(Flag[]::new));
            for (Callable<?> way : List.<Callable<?>>of(
                    () -> publish(new Edition(input)),
                    () -> new LiveStream(input, 0, _ -> {}).start(cluster, "tv", 0))) {
                if (manifest.getValue()) {
                    way.call();
                    assertThat(whatHomesGet()).doesNotContain(token, wrapped);
                } else {
                    assertThatThrownBy(way::call, manifest.getKey())
                            .hasMessageMatching(".*(repeats a credential|may hold a token).*")
                            .hasMessageNotContaining(token);
                }
            }
        }
    }

    /** The source admits whoever has the token, and the operator by a header. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            k7Qw2ZxP9mVb4TnR | ''                   | Authorization: operator | ?token=TOKEN
            k7Qw2ZxP9mVb4TnR | ''                   | Authorization: operator | ?e=1700000000&s=TOKEN
            k7Qw2ZxP9mVb4TnR | ''                   | Authorization: operator | ;hmac=TOKEN
            ab12             | ?token=TOKEN         | Accept: */*             | ''
            sesame           | ?lang=french&t=TOKEN | Accept: */*             | ''
            opensesame       | ?TOKEN               | Accept: */*             | ''
            opensesame       | ?auth_mode=TOKEN     | Accept: */*             | ''
            471108           | ''                   | X-Pin: TOKEN            | ''
            sesame           | ''                   | Cookie: l=french; s=TOKEN | ''
            """)
    void norDoesAShortOneOrOneThatTheSourceGave(String token, String query, String header, String inUris)
            throws Exception {
        String list =
                playlist("#EXT-X-DATERANGE:ID=\"ad-TOKEN\"\n#EXT-X-DATERANGE:ID=\"ad-french\"\n", "a.ts" + inUris);
        String mpd = """
                <MPD mediaPresentationDuration="PT2S"><Period><EventStream><Event id="ad-TOKEN"/><Event id="ad-french"/>
                </EventStream><AdaptationSet><Representation id="v"><SegmentTemplate duration="2" media="$Number$.m4s%s"/>
                </Representation></AdaptationSet></Period></MPD>""".formatted(inUris.replace("&", "&amp;"));
        cdn.script = ask -> (ask.path() + ask.query() + ask.headers().values()).matches(".*(operator|" + token + ").*")
                ? ok(Map.of("v.m3u8", list, "m.mpd", mpd)
                        .getOrDefault(ask.name(), media("video"))
                        .replace("TOKEN", token))
                : status(403);
        for (String top : List.of("/v.m3u8", "/m.mpd")) {
            Input input = new Input(
                    List.of(cdn.url(top + query.replace("TOKEN", token)).toString()),
                    cdn.access(header.replace("TOKEN", token)));
            publish(new Edition(input));
            assertThat(whatHomesGet()).contains("ad-french").doesNotContain("ad-" + token);
            new LiveStream(input, 0, _ -> {}).start(cluster, "tv", 0);
            assertThat(whatHomesGet()).contains("ad-french").doesNotContain("ad-" + token);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "passthrough=audio,",
        "key=audio,",
        "authMode=audio,",
        "key=audio, PUBLIC_URLS",
        "token=audio, PUBLIC_URLS"
    })
    void aWordIsNoCredentialForANameThatOnlyLooksLikeOne(String query, Flag flag) throws Exception {
        serve(playlist("", "a.ts"));
        var files = cdn.script;
        cdn.script = ask -> ask.name().equals("top.m3u8")
                ? ok(master("v.m3u8") + "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\"\n")
                : files.apply(ask);
        publish(new Edition(input("/top.m3u8?" + query, Keys.OPEN_FILES, flag == null ? Set.of() : Set.of(flag))));

        assertThat(whatHomesGet()).contains("GROUP-ID=\"audio\"");
    }

    @ParameterizedTest
    @CsvSource({"auth_mode,", "auth_mode, PUBLIC_URLS", "tokenType, PUBLIC_URLS"})
    void norIsOneThatOnlyNamesAKindOfCredential(String name, Flag flag) throws Exception {
        serve(playlist("", "a.ts"));
        var files = cdn.script;
        cdn.script = ask -> ask.name().equals("top.m3u8")
                ? ok(master("v.m3u8") + "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"standard\"\n")
                : files.apply(ask);
        publish(new Edition(
                input("/top.m3u8?" + name + "=standard", Keys.OPEN_FILES, flag == null ? Set.of() : Set.of(flag))));

        assertThat(whatHomesGet()).contains("GROUP-ID=\"standard\"");
    }

    @Test
    void norDoesALongOneWithoutWhichTheSourceHidesItsFiles() throws Exception {
        publishBehind404("k7Qw2ZxP9mVb4TnR");

        assertThat(whatHomesGet()).contains("ad-french").doesNotContain("k7Qw2ZxP9mVb4TnR");
    }

    @Test
    void norDoesAShortOneWithoutWhichTheSourceHidesItsFiles() throws Exception {
        publishBehind404("sesame");

        assertThat(whatHomesGet()).doesNotContain("sesame");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html><body>Please log in</body></html>", "{\"error\": 7}", "denied", ""})
    void norDoesOneWithoutWhichItAnswersWithAPage(String page) throws Exception {
        publishBehind("sesame", ok(page));

        assertThat(whatHomesGet()).contains("ad-french").doesNotContain("sesame");
    }

    @ParameterizedTest
    @CsvSource({"sesame, ad-sesame", "sesame, adsesame1", "sesame, c2VzYW1l", "pear, ad-pear", "sesame, 736573616D65"})
    void norDoesAFolderThatTheOperatorCallsSecret(String word, String id) throws Exception {
        serve(playlist("#EXT-X-DATERANGE:ID=\"" + id + "\"\n#EXT-X-DATERANGE:ID=\"ad-french\"\n", "a.ts"));
        for (Set<Flag> flags : List.of(Set.<Flag>of(), Set.of(Flag.PUBLIC_URLS))) {
            Input input = input("/" + word + "/v.m3u8", Keys.OPEN_FILES, flags).withSecretWords(List.of(word));
            publish(new Edition(input));
            assertThat(whatHomesGet()).contains("ad-french").doesNotContain(id);
            new LiveStream(input, 0, _ -> {}).start(cluster, "tv", 0);
            assertThat(whatHomesGet()).contains("ad-french").doesNotContain(id);
        }
    }

    @Test
    void aSecretThatPlayersWouldNeedIsRefused() {
        serve(playlist("", "sesame/a.ts"));
        Input input = input("/v.m3u8", Keys.OPEN_FILES, Set.of(Flag.PUBLIC_URLS));

        assertThatThrownBy(() -> new Edition(input.withSecretWords(List.of("sesame"))))
                .hasMessageContaining("repeats a credential");
        assertThatThrownBy(() -> input.withSecretWords(List.of("abc"))).hasMessageContaining("4 characters");
    }

    private void publishBehind404(String token) throws Exception {
        publishBehind(token, status(404));
    }

    private void publishBehind(String token, Cdn.Reply toStrangers) throws Exception {
        serve(playlist(
                "#EXT-X-DATERANGE:ID=\"ad-" + token + "\"\n#EXT-X-DATERANGE:ID=\"ad-french\"\n",
                "a.ts?lang=french&s=" + token));
        var open = cdn.script;
        cdn.script = ask -> ask.name().equals("v.m3u8") || ask.query().contains(token) ? open.apply(ask) : toStrangers;
        publish(new Edition(input("/v.m3u8")));
    }

    @Test
    void aHarmlessValueIsNoCredentialThoughASignatureCoversIt() throws Exception {
        String query = "lang=french&s=0123456789abcdef";
        serve(playlist("#EXT-X-DATERANGE:ID=\"ad-french\"\n", "a.ts"));
        var open = cdn.script;
        cdn.script = ask -> ask.query().equals(query) ? open.apply(ask) : status(403);
        publish(new Edition(input("/v.m3u8?" + query)));

        assertThat(whatHomesGet()).contains("ad-french");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            about.json | opensesame  | [{"url": "1.jpg?token=opensesame"}]
            about.json | open/sesame | [{"url": "1.jpg?token=open\\/sesame"}]
            about.json | open/sesame | [{"url": "go?to=1.jpg%3Ftoken%3Dopen%252fsesame"}]
            about.json | ab12        | {"pass": "ab12"}
            s.vtt      | ab12        | WEBVTT sprites.jpg?token=ab12#xywh=0,0,9,9
            """)
    void aFileOfTextThatRepeatsACredentialIsRefused(String name, String token, String text) {
        cdn.script = ask -> ok(
                ask.name().equals(name)
                        ? text
                        : switch (ask.name()) {
                            case "top.m3u8" ->
                                master("v.m3u8") + "#EXT-X-SESSION-DATA:DATA-ID=\"a\",URI=\"about.json\"\n"
                                        + "#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"s.m3u8\"\n";
                            case "v.m3u8" -> playlist("", "a.ts");
                            case "s.m3u8" -> playlist("", "s.vtt");
                            case "s.vtt" -> "WEBVTT";
                            case "about.json" -> "{}";
                            default -> media("video");
                        });

        assertThatThrownBy(() -> publish(new Edition(input("/top.m3u8?token=" + token))))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll(name, "repeats a credential")
                .hasMessageNotContaining(token);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<tt><div image=\"1.png?token=opensesame\"/></tt>",
                "\0\0\0(vttc\0\0\0 payl1.png?token=opensesame"
            })
    void soAreSubtitlesInMp4(String sample) {
        String boxes = "\0\0\0\bmoof\0\0\0" + (char) (8 + sample.length()) + "mdat" + sample;
        cdn.script = ask -> ok(ask.name().equals("v.m3u8") ? playlist("", "s.m4s") : boxes);

        assertThatThrownBy(() -> publish(new Edition(input("/v.m3u8?token=opensesame"))))
                .hasMessageContainingAll("s.m4s", "repeats a credential");
    }

    @ParameterizedTest
    @CsvSource({"a, opensesame", "ab, opensesame", "abc, opensesame", "a, open%2Bsesame%3D"})
    void soIsAPlayReadyHeader(String path, String token) {
        String header = "<WRMHEADER><LA_URL>https://drm.example/" + path + "?token=" + token + "</LA_URL></WRMHEADER>";
        serve(playlist(
                "#EXT-X-KEY:METHOD=SAMPLE-AES,KEYFORMAT=\"com.microsoft.playready\",URI=\"data:text/plain;charset=UTF-16;base64,"
                        + Base64.getEncoder().encodeToString(header.getBytes(UTF_16LE)) + "\"\n",
                "a.ts"));

        assertThatThrownBy(() -> publish(new Edition(input("/v.m3u8?token=" + token))))
                .hasMessageContaining("repeats a credential");
    }

    @Test
    void aCookieStaysACredentialOnceItIsReplaced() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok(master("v.m3u8"), "Set-Cookie: token=" + TOKEN);
            case "v.m3u8" ->
                ok(playlist("#EXT-X-DATERANGE:ID=\"" + TOKEN + "\"\n", "a.ts"), "Set-Cookie: token=anotherone");
            default -> ok(media("video"));
        };
        publish(new Edition(input("/top.m3u8")));

        assertThat(whatHomesGet()).doesNotContain(TOKEN);
    }

    @Test
    void aPublicSourcesKeyIsLeftWithoutThePackagesParameters() throws Exception {
        serve(playlist(key("k.key?id=7&t=" + TOKEN), "a.ts?t=" + TOKEN));
        publish(new Edition(input("/film/v.m3u8?t=" + TOKEN, Keys.LOCAL_FILES, Set.of(Flag.PUBLIC_URLS))));

        assertThat(whatHomesGet()).contains(cdn.url("/film/k.key?id=7") + "\"").doesNotContain(TOKEN);
    }

    @ParameterizedTest
    @CsvSource({
        "id=42,          https://keys.invalid/key?id=1,     https://keys.invalid/key?id=1",
        "id=42&t=abc,    /key?id=1&t=abc,                   /key?id=1",
        "token=abc,      /key?token=def,                    /key",
        "md5=0123456789, k.key?md5=9876543210,              /film/k.key"
    })
    void aLeftKeyKeepsItsOwnIdButNoSignature(String query, String link, String left) throws Exception {
        serve(playlist(key(link), "a.ts"));
        publish(new Edition(input("/film/v.m3u8?" + query, Keys.LOCAL_FILES, Set.of(Flag.PUBLIC_URLS))));

        assertThat(whatHomesGet()).contains(left + "\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeftKeyKeepsAnIdThatThePackageHasTooIfItsServerNeedsIt(boolean isPublic) throws Exception {
        serve(playlist(key("/key?id=42&t=sesame") + "#EXTINF:2,\na.ts\n" + key("/key?id=43&t=sesame"), "b.ts"));
        var open = cdn.script;
        cdn.script = ask -> !ask.name().equals("key")
                ? open.apply(ask)
                : !ask.query().contains("t=sesame") ? status(403) : ask.query().contains("id=") ? ok(KEY) : status(404);
        Set<Flag> flags = isPublic ? Set.of(Flag.PUBLIC_URLS) : Set.of();
        publish(new Edition(input(
                "/film/v.m3u8?id=42&t=sesame",
                Keys.LOCAL_FILES,
                flags,
                cdn.url("").getAuthority())));

        assertThat(whatHomesGet()).contains("/key?id=42\"", "/key?id=43\"");
    }

    @Test
    void aKeyServerThatCannotBeAskedLosesOnlyWhatThePackageIsDeniedWithout() throws Exception {
        serve(playlist(key("https://keys.invalid/key?id=42"), "a.ts"));
        assertThatThrownBy(() -> new Edition(input("/v.m3u8?id=42", Keys.LOCAL_FILES, Set.of(), "keys.invalid")))
                .hasMessageContaining("may name the key or be a token");

        serve(playlist(key("https://keys.invalid/key?t=" + TOKEN), "a.ts"));
        var open = cdn.script;
        cdn.script = ask -> ask.query().contains(TOKEN) ? open.apply(ask) : status(403);
        publish(new Edition(input("/v.m3u8?t=" + TOKEN, Keys.LOCAL_FILES, Set.of(), "keys.invalid")));
        assertThat(whatHomesGet()).contains("https://keys.invalid/key\"");
    }

    @Test
    void aLeftKeyWhoseIdMayBeASignatureIsRefused() {
        serve(playlist(key("/key?id=9876543210"), "a.ts"));

        assertThatThrownBy(() -> new Edition(input("/film/v.m3u8?id=42", Keys.LOCAL_FILES, Set.of(Flag.PUBLIC_URLS))))
                .hasMessageContaining("may name the key or be a token")
                .hasMessageNotContaining("9876543210");
    }

    @Test
    void aQuerysTimesAndShortValuesAreNoCredentials() throws Exception {
        String tags = "#EXT-X-DATERANGE:ID=\"french-1700000000000\",START-DATE=\"2027-01-08T13:00:00Z\"\n";
        serve(playlist(tags, "a.ts"));
        publish(new Edition(input("/v.m3u8?start=2027-01-08T13:00:00Z&end=1700000000000&lang=french")));

        assertThat(cluster.text("show/v.m3u8")).contains(tags);
    }

    @Test
    void aKeyServersPathThatHasAParameterIsRefused() {
        serve(playlist(key("/keys/token=opensesame/1"), "a.ts"));

        assertThatThrownBy(() -> new Edition(input("/film/v.m3u8"))).hasMessageContaining("--link-host");
    }

    @Test
    void theOperatorMayLeaveOrCopyAKeyWhoseUrlHasThePublishersToken() throws Exception {
        serve(playlist(
                key("k.key?t=opensesame") + "#EXTINF:2,\na.ts?t=opensesame\n" + key("/keys?id=7&t=opensesame"),
                "b.ts"));
        var open = cdn.script;
        cdn.script = ask -> ask.name().equals("keys") && ask.query().isEmpty() ? status(404) : open.apply(ask);
        String own = cdn.url("").getAuthority();
        assertThatThrownBy(() -> new Edition(input("/film/v.m3u8", Keys.OPEN_FILES, Set.of(), own)))
                .hasMessageContaining("--leave-keys");
        assertThatThrownBy(() -> new Edition(input("/film/v.m3u8", Keys.LOCAL_FILES, Set.of())))
                .hasMessageContainingAll("line 5", "--link-host " + own);

        publish(new Edition(input("/film/v.m3u8", Keys.LOCAL_FILES, Set.of(), own)));
        assertThat(cluster.text("show/v.m3u8")).contains(cdn.url("/film/k.key") + "\"", cdn.url("/keys?id=7") + "\"");
        assertThat(keys()).isEmpty();

        publish(new Edition(input("/film/v.m3u8", Keys.ALL, Set.of())));
        assertThat(cluster.text("show/v.m3u8")).doesNotContain(TOKEN, "http");
        assertThat(keys()).containsOnly(KEY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Authorization", "Cookie", "query", "a decoy of a key", "<html>Please sign in</html>"})
    void aKeyFileThatTheSourceGuardsIsCopiedOnlyOnRequest(String guard) throws Exception {
        serve(playlist(key("k.key?t=s3cret"), "a.ts?t=s3cret"));
        var open = cdn.script;
        cdn.script = ask -> (guard.matches("[A-Z]\\w+") ? ask.header(guard) : ask.query()).contains("s3cret")
                ? open.apply(ask)
                : guard.contains(" ") ? ok(guard) : status(403);
        List<String> top = List.of(cdn.url("/film/v.m3u8?t=s3cret").toString());
        var access = cdn.access("Authorization: s3cret", "Cookie: pass=s3cret");

        assertThatThrownBy(() -> new Edition(new Input(top, access))).hasMessageContaining("--copy-keys");
        assertThatThrownBy(() -> new Edition(new Input(top, access, Flag.PUBLIC_URLS)))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll("only to the publisher", "--copy-keys");
        publish(new Edition(new Input(top, access, Keys.ALL)));
        assertThat(keys()).containsExactly(KEY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<Laurl>URL</Laurl>", "<ms:laurl licenseUrl=\"URL\"/>"})
    void aLicenceServerIsRefusedUntilItsHostIsNamedLiveToo(String licence) throws Exception {
        serveMpd("", licence.replace("URL", "https://drm.invalid/get?film=1"));
        assertThatThrownBy(() -> new Edition(input("/m.mpd"))).hasMessageContaining("--link-host drm.invalid");
        assertThatThrownBy(() -> new LiveStream(input("/m.mpd"), 0, _ -> {}).start(cluster, "tv", 0))
                .hasMessageContaining("--link-host drm.invalid");

        publish(new Edition(input("/m.mpd", Keys.OPEN_FILES, Set.of(), "drm.invalid")));
        assertThat(cluster.text("show/m.mpd")).contains("https://drm.invalid/get?film=1");
    }

    @Test
    void theTopUrlsTokenGoesToNoOtherHostsMirror() throws Exception {
        try (Cdn mirror = new Cdn()) {
            String mpd = """
                    <MPD mediaPresentationDuration="PT2S"><BaseURL>./</BaseURL><BaseURL>%s</BaseURL>
                    <Period><AdaptationSet><Representation id="v"><SegmentTemplate duration="2" media="$Number$.m4s?r=v"/>
                    </Representation></AdaptationSet></Period></MPD>""".formatted(mirror.url("/"));
            cdn.script = ask -> !ask.query().contains("s3cret")
                    ? status(403)
                    : ok(ask.name().equals("m.mpd") ? mpd : media("video"));
            mirror.script = _ -> status(403);
            URI top = cdn.url("/m.mpd?t=s3cret");
            var access = SourceAccess.of(top, List.of(mirror.url("").getAuthority()), List.of(), "");
            Edition edition = new Edition(new Input(List.of(top.toString()), access));
            publish(edition);

            cdn.script = _ -> status(503);
            mirror.script = _ -> ok(media("video"));
            var origin = new HttpSource(
                    Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(edition.access()), SourceAccess.class),
                    new HttpSource.Patience(Duration.ofMinutes(1), 1, 1));
            assertThat(origin.read(cdn.url("/1.m4s?r=v&t=s3cret"), 1, 5, 6))
                    .asString()
                    .isEqualTo("video");
            assertThat(mirror.asked).extracting(Cdn.Ask::query).containsOnly("r=v");
        }
    }

    @ParameterizedTest
    @CsvSource({"key.php, key.php", "keys/1, keys/1", "k.key?id=1, k.key"})
    void aLocalKeyServerIsRefused(String uri, String file) throws Exception {
        write(file, KEY);
        write("a.ts", "video");
        Path top = write("v.m3u8", playlist(key(uri), "a.ts"));

        assertThatThrownBy(() -> new Edition(top))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll("key server", "--copy-keys");
    }

    @Test
    void aLocalKeyFileIsNoScriptForItsFoldersName() throws Exception {
        Path file = write("tv.example.pl/k.key", KEY);
        write("tv.example.pl/a.ts", "video");
        publish(new Edition(write("tv.example.pl/v.m3u8", playlist(key(file.toString()), "a.ts"))));

        assertThat(keys()).containsExactly(KEY);
    }

    @Test
    void aLocalPlaylistKeepsItsPathAndNoVariableThatSignedItsSegments() throws Exception {
        serve("");
        write("v.m3u8", playlist("#EXT-X-DEFINE:IMPORT=\"t\"\n", cdn.url("/a.ts") + "?t={$t}"));
        Path top = write(
                "top.m3u8",
                "#EXTM3U\n#EXT-X-DEFINE:NAME=\"t\",VALUE=\"s3cret\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n");
        publish(new Edition(new Input(List.of(top.toString()), cdn.access())));

        assertThat(whatHomesGet()).doesNotContain("DEFINE", "s3cret", "a.ts");
        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    private void serve(String playlist) {
        cdn.script =
                ask -> ok(ask.name().equals("v.m3u8") ? playlist : ask.path().contains("key") ? KEY : media("video"));
    }

    private void serveMpd(String inPeriod, String protection) {
        cdn.script = ask -> ok(!ask.name().equals("m.mpd") ? media("video") : """
                <MPD mediaPresentationDuration="PT2S"><Period>%s<AdaptationSet><ContentProtection>%s</ContentProtection>
                <Representation id="v"><SegmentTemplate duration="2" media="$Number$.m4s"/>
                </Representation></AdaptationSet></Period></MPD>""".formatted(inPeriod, protection));
    }

    @ParameterizedTest
    @ValueSource(strings = {"pssh", "emsg", "event track", "packets", "packed audio"})
    void aSegmentIsRefusedIfItsMetadataRepeatsAToken(String kind) throws Exception {
        Input input = input("/v.m3u8?token=" + TOKEN);
        cdn.script = ask -> ask.name().equals("v.m3u8") ? ok(playlist("", "s.m4s")) : ok(withMetadata(kind, TOKEN));
        assertThatThrownBy(() -> publish(new Edition(input))).hasMessageContainingAll("s.m4s", "repeats a credential");
        assertThatThrownBy(() -> new PackageFiles(input, true)
                        .checkPart(
                                Reference.whole(Reference.Kind.SEGMENT, "s.m4s", cdn.url("/s.m4s"), ""),
                                withMetadata(kind, TOKEN)))
                .hasMessageContaining("repeats a credential");

        cdn.script =
                ask -> ask.name().equals("v.m3u8") ? ok(playlist("", "s.m4s")) : ok(withMetadata(kind, "othersesam"));
        publish(new Edition(input));
        assertThat(cluster.titles).containsKey("show");
    }

    private static byte[] withMetadata(String kind, String value) {
        String url = "https://ads.invalid/?t=" + value;
        String fragment = box("moof", "") + box("mdat", "\0\1\2\3");
        String tag = "ID3\4\0\0\0\0\0" + (char) url.length() + url;
        // The value begins in one packet, and ends in the next but one.
        String unit =
                "\0\0\1\u00bd\0\0\u0080\0\0" + "ID3" + "\0".repeat(172 - url.length() + 5) + url + "\0".repeat(184);
        String video = "G\1\0\20" + "\1".repeat(184);
        String bytes = switch (kind) {
            case "pssh" -> box("moov", box("pssh", new String(url.getBytes(UTF_16LE), ISO_8859_1))) + fragment;
            case "emsg" -> box("styp", "msdh") + box("emsg", url) + fragment;
            case "event track" -> box("moof", "") + box("mdat", box("emib", url));
            case "packets" ->
                "G@\25\20" + unit.substring(0, 184) + video + "G\0\25\21" + unit.substring(184, 368) + video;
            default -> tag + "\u00ff\u00f1\0\0";
        };
        return bytes.getBytes(ISO_8859_1);
    }

    private static String box(String type, String content) {
        return "\0\0\0" + (char) (8 + content.length()) + type + content;
    }

    private Input input(String path) {
        return input(path, Keys.OPEN_FILES, Set.of());
    }

    private Input input(String path, Keys keys, Set<Flag> flags, String... linkHosts) {
        return new Input(
                List.of(cdn.url(path).toString()),
                cdn.access(),
                keys,
                flags,
                Stream.of(linkHosts).map(SourceAccess::parseHost).toList(),
                "");
    }

    /** The index has every manifest, and the name of every file. */
    private String whatHomesGet() throws IOException {
        return index().playlists() + " " + index().files().keySet();
    }

    private TitleIndex index() throws IOException {
        return TitleIndex.fromBytes(cluster.stored.entrySet().stream()
                .filter(one -> SegmentKey.track(one.getKey()) == TrackLayout.INDEX_TRACK)
                .toList()
                .getLast()
                .getValue());
    }

    private Stream<String> keys() {
        return cluster.stored.entrySet().stream()
                .filter(one -> SegmentKey.track(one.getKey()) == TrackLayout.KEY_TRACK)
                .map(one -> new String(one.getValue(), UTF_8));
    }

    private static String key(String uri) {
        return "#EXT-X-KEY:METHOD=AES-128,URI=\"" + uri + "\"\n";
    }
}
