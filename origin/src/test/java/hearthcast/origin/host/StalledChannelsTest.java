package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.host.StalledChannels.Frozen;
import hearthcast.server.control.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StalledChannelsTest {
    private static final int SUBTITLES = 4;
    private static final List<Title> TV =
            List.of(new Title(7, "tv", Collections.nCopies(5, new Track(1, 1, 4000, 0, Track.NONE)), true, 0, 0));

    private String playlist = "#EXTM3U\n";
    private final StalledChannels channels = new StalledChannels(_ -> new TitleIndex(
                    "v.m3u8",
                    Map.of("v.m3u8", playlist),
                    Map.of(),
                    List.of(new Rung(3, 800, false), new Rung(2, 3000, true)))
            .toBytes());

    @Test
    void aChannelIsFrozenFromThreeSegmentsAfterItsLastUntilItsNext() {
        store(0, 0, 2, 3);
        assertThat(channels.check(TV, 12_000)).isEmpty();
        channels.onStored(SegmentKey.of(7, 0, 0), 12_500); // A repeat is no news.
        assertThat(channels.check(TV, 13_000)).containsExactly(new Frozen(7, "tv", 0, 13_000));

        store(4, 0, 2, 3);
        assertThat(channels.check(TV, 17_000)).isEmpty();
    }

    @Test
    void anOriginThatHearsNoKeeperDoesNotContradictThem() {
        List<Server> keepers = TestCluster.builder().origins(2).build().origins();

        assertThat(StalledChannels.noneFindsMoving(7, keepers, Map.of())).isTrue();
        assertThat(StalledChannels.noneFindsMoving(7, keepers, Map.of(keepers.getFirst(), List.of(7))))
                .isTrue();
        assertThat(StalledChannels.noneFindsMoving(
                        7, keepers, Map.of(keepers.getFirst(), List.of(7), keepers.getLast(), List.of())))
                .isFalse();
    }

    @Test
    void oneRungThatStandsStillIsNamedAndSubtitlesMayPause() {
        store(0, 0, 2, 3, SUBTITLES);
        store(4, 0, 2, 3);
        assertThat(channels.check(TV, 17_000)).isEmpty();

        store(8, 0, 2);
        assertThat(channels.check(TV, 33_000))
                .extracting(Frozen::sentence)
                .singleElement()
                .asString()
                .startsWith("tv is frozen at 800 kbps: that rung has had no segment for 17 s");
    }

    @Test
    void aRungWithNoSegmentInThisEditionIsFrozenToo() {
        store(0, 0, 2);
        assertThat(channels.check(TV, 1000)).isEmpty();

        store(4, 0, 2);
        assertThat(channels.check(TV, 17_000)).containsExactly(new Frozen(7, "tv", 800, 17_000));
    }

    @Test
    void aChannelThatHasEndedOrBeenWithdrawnIsNotFrozen() {
        store(0, 0, 2, 3);
        assertThat(channels.check(TV, 60_000)).hasSize(1);
        assertThat(channels.check(List.of(), 60_000)).isEmpty();

        playlist += "#EXT-X-ENDLIST\n";
        store(20, 0, 2, 3);
        assertThat(channels.check(TV, 600_000)).isEmpty();
    }

    private void store(int sequence, int... tracks) {
        for (int track : tracks) {
            channels.onStored(SegmentKey.of(7, track, sequence), sequence * 4000L);
        }
    }
}
