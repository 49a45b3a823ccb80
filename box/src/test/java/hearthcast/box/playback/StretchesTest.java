package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.hls.Initialization;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.client.index.TitleIndex;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.ondemand.TitleMigration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The library gives each segment of a rendition the initialisation that its manifest names for it. */
class StretchesTest extends PackageStage {
    StretchesTest() throws IOException {}

    @BeforeEach
    void writeFiles() throws IOException {
        for (String name : List.of("A", "B", "C", "1", "2", "3", "4")) {
            write(name + ".mp4", name);
        }
    }

    @Test
    void eachRungHasItsOwnMapAfterALogoThatTheyShare() throws Exception {
        write("lo.m3u8", playlist(map("A"), "1.mp4", map("B") + "2.mp4"));
        write("hi.m3u8", playlist(map("A"), "1.mp4", map("C") + "3.mp4", "4.mp4", map("A") + "1.mp4"));
        Title title = publish(new Edition(write("top.m3u8", master("lo.m3u8", "hi.m3u8"))));

        assertThat(stretches(title, 2)).containsExactly("A1", "B2");
        assertThat(stretches(title, 3)).containsExactly("A1", "C34", "A1");
    }

    @Test
    void theSameBytesUnderAnotherNameAreNoChange() throws Exception {
        write("B.mp4", "A");
        Title title = publish(new Edition(write("v.m3u8", playlist(map("A"), "1.mp4", map("B") + "2.mp4"))));

        assertThat(stretches(title, 2)).containsExactly("A12");
    }

    @Test
    void aRenditionWithoutAMapIsOneStretch() throws Exception {
        Title title = publish(new Edition(write("v.m3u8", playlist("", "1.mp4", "2.mp4"))));

        assertThat(stretches(title, 2)).containsExactly("12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<SegmentTemplate initialization='INIT.mp4' media='$Number$.mp4' duration='1' startNumber='FIRST'/>",
                "<SegmentTemplate initialization='INIT.mp4' media='$Time$.mp4' presentationTimeOffset='FIRST'>"
                        + "<SegmentTimeline><S t='FIRST' d='1'/><S d='1'/></SegmentTimeline></SegmentTemplate>",
                "<SegmentList duration='1'><Initialization sourceURL='INIT.mp4'/>"
                        + "<SegmentURL media='FIRST.mp4'/><SegmentURL media='LAST.mp4'/></SegmentList>"
            })
    void aPeriodMayChangeItsRepresentationsInitialization(String addressing) throws Exception {
        String period = "<Period duration='PT2S'><AdaptationSet><Representation id='v'>" + addressing
                + "</Representation></AdaptationSet></Period>";
        String first = period.replace("INIT", "A").replace("FIRST", "1").replace("LAST", "2");
        String second = period.replace("INIT", "B").replace("FIRST", "3").replace("LAST", "4");
        Title title = publish(new Edition(write("m.mpd", "<MPD>" + first + second + "</MPD>")));

        assertThat(stretches(title, 2)).containsExactly("A12", "B34");
        age(title, Map.of());
        assertThat(stretches(title, 2)).containsExactly("A12", "B34");
    }

    @Test
    void aSegmentThatIsListedUnderTwoMapsHasEachInItsPlace() throws Exception {
        Title title = publish(new Edition(write("v.m3u8", playlist(map("A"), "1.mp4", map("B") + "1.mp4", "2.mp4"))));

        assertThat(stretches(title, 2)).containsExactly("A1", "B12");
        assertThat(times(title)).containsExactly("0-2000 whole", "2000-6000 whole");
    }

    @Test
    void periodsThatAreRangesOfOneFileHaveTheirOwnInitializations() throws Exception {
        write("all.mp4", "A1B2");
        String list = "<BaseURL>all.mp4</BaseURL><SegmentList duration='2'><Initialization range='%1$d-%1$d'/>"
                + "<SegmentURL mediaRange='%2$d-%2$d'/></SegmentList>";
        Title title = publishPeriods(list.formatted(0, 1), list.formatted(2, 3));

        assertThat(stretches(title, 2)).containsExactly("A1", "B2");
    }

    @Test
    void anAdBetweenTwoPartsOfAFileWithoutTimestampsComesWithTheTimesToTrimTo() throws Exception {
        String list = "<SegmentList presentationTimeOffset='%d'><SegmentURL media='%s.mp4'/></SegmentList>";
        Title title = publishPeriods(list.formatted(0, 1), list.formatted(0, 2), list.formatted(2, 1));

        assertThat(stretches(title, 2)).containsExactly("1", "2", "1");
        assertThat(times(title)).containsExactly("0-2000 from 0", "2000-4000 from 0", "4000-6000 from 2000");
    }

    @Test
    void anEarlierTitleHasItsStretchesAndKeepsItsEdition() throws Exception {
        write("lo.m3u8", playlist(map("A"), "1.mp4", map("B") + "2.mp4"));
        write("hi.m3u8", playlist(map("A"), "1.mp4", map("C") + "3.mp4"));
        Title title = publish(new Edition(write("top.m3u8", master("lo.m3u8", "hi.m3u8"))));
        age(title, Map.of("hearthcast-order//3", "# 2 0\n# 3 0\n"));

        assertThat(stretches(title, 2)).containsExactly("A1", "B2");
        assertThat(stretches(title, 3)).containsExactly("A1", "C3");
        assertThat(publish(new Edition(folder.resolve("top.m3u8"))).id()).isEqualTo(title.id());
        write("3.mp4", "5");
        assertThat(publish(new Edition(folder.resolve("top.m3u8"))).id()).isNotEqualTo(title.id());
    }

    @ParameterizedTest
    @ValueSource(strings = {"v.m3u8", "m.mpd"})
    void anEarlierTitleKeepsItsEditionThoughOnlyOneManifestCountsAFilesIndexAsInitialization(String top)
            throws Exception {
        write("all.mp4", "Ax12");
        write(
                "v.m3u8",
                playlist(
                        "#EXT-X-MAP:URI=\"all.mp4\",BYTERANGE=\"1@0\"\n",
                        "#EXT-X-BYTERANGE:1@2\nall.mp4",
                        "#EXT-X-BYTERANGE:1@3\nall.mp4"));
        write("m.mpd", """
                <MPD><Period duration='PT4S'><AdaptationSet><Representation id='v'><BaseURL>all.mp4</BaseURL>
                <SegmentList duration='2'><Initialization range='0-1'/><SegmentURL mediaRange='2-2'/><SegmentURL mediaRange='3-3'/>
                </SegmentList></Representation></AdaptationSet></Period></MPD>""");
        Title title = publish(new Edition(folder.resolve(top)));
        age(title, Map.of());

        assertThat(publish(new Edition(folder.resolve(top))).id()).isEqualTo(title.id());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEarlierTitlesSegmentUnderTwoInitializationsHasEachInItsPlace(boolean isHls) throws Exception {
        String template = "<SegmentTemplate duration='2' initialization='%s.mp4' media='$Number$.mp4'/>";
        Title title = isHls
                ? publish(new Edition(write("v.m3u8", playlist(map("A"), "1.mp4", map("B") + "1.mp4"))))
                : publishPeriods(template.formatted("A"), template.formatted("B"));
        age(title, Map.of("hearthcast-order//2", "# 2 0\n# 2 0\n"));

        assertThat(stretches(title, 2)).containsExactly("A1", "B1");
    }

    @Test
    void anEarlierTitleWithNoStoredOrderPlaysAsItsPlaylistDoes() throws Exception {
        Title title = publish(new Edition(write("v.m3u8", playlist(map("A"), "1.mp4", map("B") + "1.mp4"))));
        age(title, Map.of());

        assertThat(stretches(title, 2)).containsExactly("A1", "B1");
    }

    /** Each has a segment twice: in two periods, in one list, under a template with no number, or on two rungs. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            <Period duration='PT2S'>[<SegmentTemplate duration='2' initialization='A.mp4' media='$Number$.mp4'/>]</Period>\
            <Period duration='PT2S'>[<SegmentTemplate duration='2' initialization='B.mp4' media='$Number$.mp4'/>]</Period> | 2 | A1 B1
            <Period duration='PT6S'>[<SegmentList duration='2'><Initialization sourceURL='A.mp4'/>\
            <SegmentURL media='1.mp4'/><SegmentURL media='2.mp4'/><SegmentURL media='2.mp4'/></SegmentList>]</Period> | 2 | A122
            <Period duration='PT4S'>[<SegmentTemplate duration='2' initialization='A.mp4' media='1.mp4'/>]</Period> | 2 | A11
            <Period duration='PT4S'>[<SegmentList duration='2'><Initialization sourceURL='A.mp4'/>\
            <SegmentURL media='1.mp4'/><SegmentURL media='2.mp4'/></SegmentList></Representation><Representation id='w'>\
            <SegmentList duration='2'><Initialization sourceURL='B.mp4'/>\
            <SegmentURL media='3.mp4'/><SegmentURL media='2.mp4'/></SegmentList>]</Period> | 3 | B32
            """)
    void anEarlierTitleWhoseMpdRepeatsASegmentIsRefusedUntilItIsMigrated(String periods, int track, String played)
            throws Exception {
        String mpd = periods.replace("[", "<AdaptationSet><Representation id='v'>")
                .replace("]", "</Representation></AdaptationSet>");
        Title title = publish(new Edition(write("m.mpd", "<MPD>" + mpd + "</MPD>")));
        String atGateway = cluster.text("show/m.mpd");
        age(title, Map.of());
        DurableFiles.deleteTree(folder);

        assertThatThrownBy(() -> stretches(title, track)).hasMessageContaining("migrate --titles");
        assertThatThrownBy(() -> PlayingOrder.of(title, track, cluster.stored::get))
                .hasMessageContaining("migrate --titles");
        assertThat(Initialization.of(title, 2, cluster.stored::get)).asString().isEqualTo("A");

        assertThat(migrate()).isTrue();
        assertThat(stretches(cluster.current("show"), track)).containsExactly(played.split(" "));
        assertThat(cluster.text("show/m.mpd")).isEqualTo(atGateway);
        assertThat(migrate()).as("again").isFalse();
    }

    /** Periods of random lengths share a template. Whatever the library does not refuse, it plays as a new edition is played. */
    @Test
    void anEarlierTitleIsRefusedJustWhenItsPeriodsOverlap() throws Exception {
        Random random = new Random(7);
        for (int number = 0; number < 20; number++) {
            write(number + ".mp4", number + ",");
        }
        for (int round = 0; round < 60; round++) {
            StringBuilder mpd = new StringBuilder("<MPD>");
            boolean overlaps = false;
            int form = random.nextInt(3);
            for (int period = 0, next = 2, startS = 0; period < 3; period++) {
                int count = 1 + random.nextInt(3);
                int first = period == 0 ? next : next - 1 + Math.min(random.nextInt(6), 1 + random.nextInt(2));
                overlaps |= first < next;
                String timeline = "><SegmentTimeline><S t='%d' d='1' r='%d'/></SegmentTimeline></SegmentTemplate>"
                        .formatted(first, count - 1);
                mpd.append("<Period start='PT%dS' %s><AdaptationSet><Representation id='v'>"
                                .formatted(
                                        startS,
                                        period == 2 || random.nextBoolean() ? "duration='PT" + count + "S'" : ""))
                        .append(
                                "<SegmentTemplate initialization='%c.mp4' startNumber='%d' presentationTimeOffset='%<d' "
                                        .formatted('A' + period, first))
                        .append(form == 0 ? "media='$Time$.mp4'" : "media='$Number$.mp4'")
                        .append(form == 2 ? " duration='1'/>" : timeline)
                        .append("</Representation></AdaptationSet></Period>");
                next = first + count;
                startS += count;
            }
            cluster.titles.clear();
            Title title = publish(new Edition(write("m.mpd", mpd + "</MPD>")));
            List<String> stated = stretches(title, 2);
            age(title, Map.of());

            if (overlaps) {
                assertThatThrownBy(() -> stretches(title, 2), "%s", mpd).hasMessageContaining("migrate --titles");
            } else {
                assertThat(stretches(title, 2)).as("%s", mpd).isEqualTo(stated);
            }
        }
    }

    @Test
    void soIsOneWhosePlaylistsDisagree() throws Exception {
        write("lo.m3u8", playlist(map("A"), "1.mp4", "2.mp4", "1.mp4"));
        write(
                "hi.m3u8",
                playlist("#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n" + map("B"), "1.mp4", "2.mp4", "3.mp4"));
        write("k.key", "0123456789abcdef");
        Title title = publish(new Edition(write("top.m3u8", master("lo.m3u8", "hi.m3u8"))));
        age(title, Map.of());

        assertThatThrownBy(() -> stretches(title, 2)).hasMessageContaining("migrate --titles");
        assertThat(migrate()).isTrue();
        assertThat(stretches(cluster.current("show"), 2)).containsExactly("A121");
        assertThat(cluster.text("show/k.key")).isEqualTo("0123456789abcdef");
    }

    @Test
    void aMigrationLeavesATitleThatLacksASegmentOrWasReplacedMeanwhile() throws Exception {
        String template = "<SegmentTemplate duration='2' initialization='%s.mp4' media='$Number$.mp4'/>";
        Title title = publishPeriods(template.formatted("A"), template.formatted("B"));
        age(title, Map.of());
        byte[] lost = cluster.stored.remove(SegmentKey.of(title.id(), 2, 0));

        assertThatThrownBy(this::migrate).hasMessageContaining("1.mp4");
        assertThat(cluster.current("show").id()).isEqualTo(title.id());

        cluster.stored.put(SegmentKey.of(title.id(), 2, 0), lost);
        cluster.guard = _ -> cluster.titles.remove("show");
        assertThat(migrate()).isFalse();
        assertThat(cluster.titles).isEmpty();
    }

    private boolean migrate() throws Exception {
        return new TitleMigration(cluster, new EditionUpload(cluster, (_, _) -> {}), folder)
                .run(cluster.current("show"));
    }

    @Test
    void anEarlierTitleThatIsMisreadGetsANewEdition() throws Exception {
        Title title = publish(new Edition(write("v.m3u8", playlist(map("A"), "1.mp4", map("B") + "1.mp4"))));
        age(title, Map.of("hearthcast-order//2", "# 2 0\n"));
        assertThat(stretches(title, 2)).containsExactly("A1");

        assertThat(stretches(publish(new Edition(folder.resolve("v.m3u8"))), 2)).containsExactly("A1", "B1");
    }

    @Test
    void anEarlierTitlesPaddedNumbersAreReadAtTheirWidth() throws Exception {
        List<String> ids = List.of("1", "10", "11");
        for (String id : ids) {
            write("i" + id, "head " + id);
            write("s" + id + "00001", " part " + id);
        }
        Title title = publish(new Edition(write("m.mpd", """
                <MPD><Period duration='PT2S'><AdaptationSet>
                <SegmentTemplate duration='2' initialization='i$RepresentationID$' media='s$RepresentationID$$Number%05d$'/>
                <Representation id='1'/><Representation id='10'/><Representation id='11'/>
                </AdaptationSet></Period></MPD>""")));
        age(title, Map.of());

        for (String id : ids) {
            assertThat(stretches(title, 2 + ids.indexOf(id))).containsExactly("head " + id + " part " + id);
        }
    }

    /** Gives it the index that 0.4.0 wrote, whose fields are the first of today's. */
    private void age(Title title, Map<String, String> orders) throws IOException {
        long key = SegmentKey.of(title.id(), 0, 0);
        TitleIndex index = TitleIndex.fromBytes(cluster.stored.get(key));
        Map<String, String> texts = new HashMap<>(index.playlists());
        texts.putAll(orders);
        byte[] earlier = new TitleIndex(index.entry(), texts, index.files(), index.rungs()).toBytes();
        earlier[0] = 1;
        cluster.stored.put(key, earlier);
        List<Track> tracks = new ArrayList<>(title.tracks());
        tracks.set(0, new Track(1, earlier.length, 4000, 1, Track.NONE, earlier.length));
        cluster.titles.put(title.name(), title.withTracks(tracks));
    }

    private Title publishPeriods(String... addressings) throws Exception {
        return publish(new Edition(write(
                "m.mpd",
                Arrays.stream(addressings)
                        .map(one -> "<Period duration='PT2S'><AdaptationSet><Representation id='v'>" + one
                                + "</Representation></AdaptationSet></Period>")
                        .collect(Collectors.joining("", "<MPD>", "</MPD>")))));
    }

    private List<String> times(Title title) throws Exception {
        return Initialization.stretches(title, 2, cluster.stored::get).stream()
                .map(one -> one.startMs().orElseThrow() + "-" + one.endMs().orElseThrow()
                        + (one.mediaStartMs().isEmpty()
                                ? " whole"
                                : " from " + one.mediaStartMs().orElseThrow()))
                .toList();
    }

    private static String map(String name) {
        return "#EXT-X-MAP:URI=\"" + name + ".mp4\"\n";
    }

    private List<String> stretches(Title title, int track) throws Exception {
        return Initialization.stretches(title, track, cluster.stored::get).stream()
                .map(one -> one.segments().stream()
                        .map(key -> new String(cluster.stored.get(key), UTF_8))
                        .collect(Collectors.joining("", new String(one.initialization(), UTF_8), "")))
                .toList();
    }
}
