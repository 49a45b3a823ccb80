package hearthcast.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Track;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void aTrackStoredWithoutItsLargestSizeKeepsItsBytes() {
        String stored = "{\"kbps\":8,\"segmentBytes\":1000,\"segmentMs\":1000,\"segments\":0,\"lower\":-1}";
        Track track = Json.MAPPER.readValue(stored, Track.class);
        assertThat(track).isEqualTo(new Track(8, 1_000, 1_000, 0, Track.NONE, 0));
        assertThat(Json.MAPPER.writeValueAsString(track)).isEqualTo(stored);
    }

    @Test
    void aTrackKeepsItsLargestSize() {
        Track track = new Track(8, 1_000, 1_000, 3, Track.NONE, 1_500);
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(track), Track.class))
                .isEqualTo(track);
    }
}
