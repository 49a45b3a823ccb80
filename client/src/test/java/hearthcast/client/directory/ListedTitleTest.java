package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Json;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers of two releases hash the same title, so they must write it alike. */
class ListedTitleTest {
    private static final Title FILM = new Title(
                    7, "film", List.of(new Track(2_400, 1_200_000, 4_000, 10, Track.NONE)), false, 0, 0)
            .withNonce(new Nonce(1, 2));

    /** As 0.6.0 wrote them. */
    private static final byte[] PACKED =
            HexFormat.of().parseHex("0466696c6d01e012809f49a01f0a000000000001020000000103");

    private static final String JSON = """
            {"id":7,"name":"film","tracks":[{"kbps":2400,"segmentBytes":1200000,"segmentMs":4000,"segments":10,"lower":-1}],"live":false,"popularity":0.0,"announcedViewers":0,"nonce":"00000000000000010000000000000002"}""";

    @Test
    void aTitleWithoutParityKeepsItsBytes() {
        assertThat(listed(FILM).pack()).isEqualTo(PACKED);
        assertThat(ListedTitle.unpack(PACKED, 7, 0)).isEqualTo(listed(FILM));
        assertThat(Json.MAPPER.writeValueAsString(FILM)).isEqualTo(JSON);
        assertThat(Json.MAPPER.readValue(JSON, Title.class)).isEqualTo(FILM);
    }

    @Test
    void theMarkOfParityComesAfterThem() {
        Title coded = FILM.withParity(true);
        byte[] packed = listed(coded).pack();

        assertThat(packed).startsWith(PACKED);
        assertThat(ListedTitle.unpack(packed, 7, 0)).isEqualTo(listed(coded));
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(coded), Title.class))
                .isEqualTo(coded);
    }

    @Test
    void soDoTheLengthsOfAChannelsParts() {
        Track whole = FILM.tracks().getFirst();
        Title channel = new Title(7, "tv", List.of(whole, whole), true, 0, 0);
        Title parted = channel.withTracks(List.of(whole, whole.withPartMs(500)));
        byte[] packed = listed(parted).pack();

        assertThat(packed).startsWith(listed(channel).pack());
        assertThat(ListedTitle.unpack(packed, 7, 0)).isEqualTo(listed(parted));
    }

    private static ListedTitle listed(Title title) {
        return new ListedTitle(title, false, "", List.of(3));
    }
}
