package hearthcast.origin.host;

import static hearthcast.origin.source.Cdn.file;
import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.common.io.Json;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.ondemand.InPlaceFiles;
import hearthcast.publisher.ondemand.InPlaceTitle;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source signs every URL but the top's, and takes only its latest signature, which SIG stands for. */
class FreshUrlsTest {
    private static final String TWO = "#EXTM3U\n#EXTINF:2,\na.ts?sig=SIG\n#EXTINF:2,\nb.ts?sig=SIG\n#EXT-X-ENDLIST\n";

    @AutoClose
    final Cdn cdn = new Cdn();

    private final AtomicLong nowNs = new AtomicLong();
    private final List<InPlaceTitle> titles = new ArrayList<>();
    private final AtomicLong signature = new AtomicLong(1);
    private volatile String manifest = TWO;
    private volatile Function<Cdn.Ask, String> content = ask -> media(ask.name());
    private FreshUrls fresh = withHeap(1 << 30);

    FreshUrlsTest() throws IOException {
        cdn.script = ask -> {
            String signed = "9f3b7c1e5a2d48e" + signature;
            return ask.name().equals("top")
                    ? ok(manifest.replace("SIG", signed))
                    : !(ask.path() + ask.query()).contains(signed)
                            ? status(403)
                            : ask.name().endsWith(".m3u8")
                                    ? ok(TWO.replace("SIG", signed))
                                    : file(ask, content.apply(ask));
        };
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                TWO,
                "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow/v.m3u8?sig=SIG\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhigh/v.m3u8?sig=SIG\n",
                "#EXTM3U\n#EXT-X-MAP:URI=\"/SIG/init.mp4\"\n#EXTINF:2,\n/SIG/a.m4s\n#EXTINF:2,\n/SIG/b.m4s\n",
                "#EXTM3U\n#EXTINF:2,\nget?n=1&sig=SIG\n#EXTINF:2,\nget?n=2&sig=SIG\n",
                "#EXTM3U\n#EXTINF:2,\n#EXT-X-BYTERANGE:4@2\nall.ts?sig=SIG\n#EXTINF:2,\n#EXT-X-BYTERANGE:3\nall.ts?sig=SIG\n",
                """
                <MPD mediaPresentationDuration="PT4S"><Period><AdaptationSet><Representation id="v">
                <SegmentTemplate initialization="i.mp4?sig=SIG" media="$Number$.m4s?sig=SIG"><SegmentTimeline><S d="2" r="1"/>
                </SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>"""
            })
    void everySegmentIsReadThroughEachExpiryForOneReadingOfTheManifests(String top) throws IOException {
        manifest = top;
        content = ask ->
                media(ask.name() + ask.path().contains("low") + ask.query().contains("n=1"));
        InPlaceTitle title = publish();
        assertThat(title.links()).hasSizeGreaterThan(1);

        for (int expiry = 0; expiry < 3; expiry++) {
            cdn.asked.clear();
            for (SourceLink link : title.links()) {
                assertThat(read(title, link)).isEqualTo(title.content(link.key()));
            }
            assertThat(cdn.count("top")).isEqualTo(Math.min(expiry, 1));
            expire();
        }
    }

    @Test
    void aSegmentIsReadThroughAnExpiryThoughItsSignatureIsInItsName() {
        manifest = "#EXTM3U\n#EXTINF:2,\na-SIG.ts\n#EXT-X-ENDLIST\n";
        content = _ -> media("video");
        InPlaceTitle title = publish();
        SourceLink link = title.links().getFirst();
        expire();

        assertThatCode(() -> read(title, link)).doesNotThrowAnyException();
    }

    @Test
    void eachRungIsFoundAgainThoughTheTopChangesItsOrder() throws IOException {
        String low = "#EXT-X-STREAM-INF:BANDWIDTH=1,SESSION=SIG\nSIG/low/v.m3u8\n";
        String high = "#EXT-X-STREAM-INF:BANDWIDTH=2,SESSION=SIG\nSIG/high/v.m3u8\n";
        manifest = "#EXTM3U\n" + low + high;
        content = ask -> media(ask.name() + ask.path().contains("low"));
        InPlaceTitle title = publish();
        expire();
        manifest = "#EXTM3U\n" + high + low;

        for (SourceLink link : title.links()) {
            assertThat(read(title, link)).isEqualTo(title.content(link.key()));
        }
    }

    @Test
    void otherBytesAtAFreshUrlAreRefused() {
        InPlaceTitle title = publish();
        expire();
        content = ask -> media(ask.name().equals("a.ts") ? "b.ts" : "a.ts");

        for (SourceLink link : title.links()) {
            assertThatThrownBy(() -> read(title, link)).isInstanceOf(FreshUrls.Changed.class);
        }
    }

    @Test
    void manifestsThatDoNotHelpAreSeldomReadAndTheTitleComesBackWithThem() throws IOException {
        InPlaceTitle title = publish();
        SourceLink link = title.links().getFirst();
        expire();
        manifest = "broken";
        cdn.asked.clear();
        for (int tenth = 0; tenth < 100; tenth++) {
            assertThatThrownBy(() -> read(title, link))
                    .isInstanceOf(IOException.class)
                    .hasMessageContainingAll("a.ts: HTTP status 403", "cannot be renewed");
            nowNs.addAndGet(Duration.ofMillis(100).toNanos());
        }
        assertThat(cdn.count("top")).isEqualTo(2);

        manifest = TWO;
        assertThat(read(title, link)).isEqualTo(title.content(link.key()));
    }

    @Test
    void aLinkThatWorksAgainIsFollowedThoughTheTopListsAnotherFilm() throws IOException {
        InPlaceTitle title = publish();
        SourceLink link = title.links().getFirst();
        expire();
        manifest = "#EXTM3U\n#EXTINF:2,\nother.ts?sig=SIG\n";
        assertThatThrownBy(() -> read(title, link)).hasMessageContaining("no longer lists");

        signature.set(1);
        assertThat(read(title, link)).isEqualTo(title.content(link.key()));
    }

    @Test
    void soItIsIfThatFilmHasAsManyFiles() throws IOException {
        InPlaceTitle title = publish();
        SourceLink link = title.links().getFirst();
        expire();
        manifest = TWO.replace("a.ts", "other.ts");
        assertThatThrownBy(() -> read(title, link)).hasMessageContaining("has changed since");

        signature.set(1);
        assertThat(read(title, link)).isEqualTo(title.content(link.key()));
    }

    @Test
    void aTitleThatHadToMakeRoomIsListedAgain() throws IOException {
        fresh = withHeap(0);
        List<InPlaceTitle> turns = List.of(publish(), publish(), titles.getFirst());
        expire();
        cdn.asked.clear();
        for (InPlaceTitle title : turns) {
            for (SourceLink link : title.links()) {
                assertThat(read(title, link)).isEqualTo(title.content(link.key()));
            }
        }

        assertThat(cdn.count("top")).isEqualTo(3);
    }

    private FreshUrls withHeap(long bytes) {
        return new FreshUrls(
                InPlaceFiles::list, key -> titles.get(SegmentKey.title(key)).segment(key), nowNs::get, bytes);
    }

    private InPlaceTitle publish() {
        titles.add(new InPlaceTitle(titles.size(), cdn.url("/film/top"), cdn.access()));
        return titles.getLast();
    }

    private void expire() {
        signature.incrementAndGet();
        nowNs.addAndGet(Duration.ofSeconds(1).toNanos());
    }

    private byte[] read(InPlaceTitle title, SourceLink link) throws IOException {
        SourceAccess access = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(title.access()), SourceAccess.class);
        HttpSource client = new HttpSource(access, new HttpSource.Patience(Duration.ofMinutes(1), 1, 1));
        Location place = link.location();
        return fresh.read(
                link,
                access,
                () -> client.read(place.url(), place.offset(), link.claim().size(), HttpSource.ANY_SIZE));
    }
}
