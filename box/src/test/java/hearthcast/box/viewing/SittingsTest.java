package hearthcast.box.viewing;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.viewing.RecentViewing;
import hearthcast.core.catalog.Title;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SittingsTest {
    private static final Title FILM = new Title(7, "film", List.of(), false, 0, 0);

    private final RecentViewing viewing = new RecentViewing(() -> 0);
    private final Sittings sittings = new Sittings(viewing);
    private long ageMs = Footage.NOT_LIVE;

    @Test
    void aSilentPlayerStartsWithItsFirstSegmentAndStallsWhenOneIsLate() {
        tuneIn("", 0);
        give("", 0, 100, 700);
        give("", 1, 700, 1_500);
        give("", 2, 1_500, 9_000);

        assertThat(tallies()).isEqualTo(Map.of("requests", 3L, "starts", 1L, "start_seconds", 700L, "stalls", 1L));
    }

    @Test
    void neitherAPauseNorASeekIsAStall() {
        tuneIn("", 0);
        give("", 0, 0, 100);
        give("", 1, 100, 200);
        give("", 2, 60_000, 60_500);
        give("", 90, 61_000, 69_000);
        give("bs,bl=0,ot=v", 91, 69_000, 69_100);

        assertThat(tallies()).doesNotContainKey("stalls").containsEntry("starts", 1L);
    }

    @Test
    void aPlayersOwnWordGoesFirstAndItsSoundsStallIsThePicturesToo() {
        ageMs = 2_500;
        tuneIn("sid=\"a,b\"", 0);
        give("sid=\"a,b\",bl=(0;v)", 0, 0, 100);
        give("sid=\"a,b\",bl=(0;v),msd=420,ltc=7100,bs,ot=v", 1, 5_000, 5_100);
        Cmcd sound = new Cmcd("sid=\"a,b\",bs,ot=a");
        sittings.onAsked("tv", FILM, sound, false, 5_200).onEnded(sound, false, 5_300);

        assertThat(tallies())
                .containsAllEntriesOf(Map.of("start_seconds", 420L, "behind_live_seconds", 7_100L, "stalls", 1L));
    }

    @Test
    void aBufferTellsWhenAFilmStartedAndHowFarBehindAChannelIs() {
        tuneIn("", 0);
        give("bl=0", 0, 0, 100);
        give("bl=2000", 1, 100, 200);
        give("bl=1500", 2, 2_900, 3_000);
        ageMs = 2_500;
        give("bl=1600", 3, 4_900, 5_000);

        assertThat(tallies()).containsAllEntriesOf(Map.of("start_seconds", 400L, "behind_live_seconds", 4_000L));
    }

    @Test
    void anEmptyBufferIsAStallThoughNoFlagSaysSoAndAFlagAtTheStartIsNone() {
        tuneIn("", 0);
        give("bl=0,bs", 0, 0, 100);
        give("bl=2000,bs", 1, 100, 200);
        give("bl=100", 2, 9_000, 9_030);

        assertThat(tallies()).containsEntry("stalls", 1L);
    }

    @Test
    void aPlayerThatHasNothingAfterItsFirstSegmentStartsWithItsSecond() {
        ageMs = 2_500;
        tuneIn("ot=m", 0);
        give("ot=v,su", 0, 0, 100);
        give("ot=v", 1, 100, 2_900);
        give("ot=v,bl=2000", 2, 2_900, 3_000);
        give("ot=v,bl=2000", 3, 4_900, 5_000);

        assertThat(tallies()).containsEntry("start_seconds", 2_900L).doesNotContainKey("stalls");
    }

    @Test
    void playersCountApartAndNotOnceTheyHaveLeft() {
        for (String session : List.of("sid=\"1\"", "sid=\"2\"")) {
            tuneIn(session, 0);
            give(session, 0, 0, 100);
        }
        tuneIn("sid=\"only looks\"", 0);

        assertThat(sittings.watched(5_000)).containsExactly(7, 7);
        assertThat(sittings.watched(11_000)).isEmpty();
    }

    @Test
    void anyTextReadsAsNumbersThatMakeSenseOrAsNone() {
        List<String> bits = List.of(
                "bl", "ltc", "=", "=", ",", "\"", "\\", "(", ")", ";v", " ", "-", "9", "99999999", ".", "\u0663");
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            String text = random.ints(trial % 500 == 0 ? 8_000 : 9, 0, bits.size())
                    .mapToObj(bits::get)
                    .collect(Collectors.joining());
            assertThat(new Cmcd(text).bufferMs()).isBetween(Cmcd.UNKNOWN, 999_999_999L);
        }
    }

    private void tuneIn(String cmcd, long atMs) {
        sittings.onAsked("tv", FILM, new Cmcd(cmcd), true, atMs).onEnded(new Cmcd(cmcd), false, atMs);
    }

    private void give(String cmcd, int number, long askedMs, long givenMs) {
        Cmcd said = new Cmcd(cmcd);
        Sitting sitting = sittings.onAsked("tv", FILM, said, false, askedMs);
        sitting.onGiven(new Footage(number, 2_000, true, ageMs, false), said, askedMs, givenMs);
        sitting.onEnded(said, false, givenMs);
    }

    private Map<String, Long> tallies() {
        return viewing.take().titles().get(FILM.id());
    }
}
