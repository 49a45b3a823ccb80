package hearthcast.box.viewing;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.viewing.Sitting.Ask;
import hearthcast.client.viewing.RecentViewing;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewTally;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Ticket;
import hearthcast.transport.media.Dialer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SittingsTest {
    private static final Cmcd SILENT = new Cmcd("");
    private static final Title FILM = new Title(7, "film", List.of(), false, 0, 0);

    private static final Dialer.Receiver NOBODY = new Dialer.Receiver() {
        @Override
        public void onBytes(ByteBuffer body) {}

        @Override
        public void onTurnedAway(boolean missing) {}

        @Override
        public void onBroken() {}
    };

    private long clockMs;
    private final RecentViewing viewing = new RecentViewing(() -> clockMs);
    private final Sittings sittings = new Sittings(viewing);
    private long ageMs = Footage.NOT_LIVE;

    @Test
    void aSilentPlayerStartsWithItsFirstSegmentAndStallsWhenOneIsLate() {
        tuneIn("", 0);
        give("", 0, 100, 700);
        give("", 1, 700, 1_500);
        give("", 2, 1_500, 9_000);

        assertThat(tallies())
                .isEqualTo(Map.of("requests", 3L, "rungs_kbps", 1_200L, "starts", 1L, "start_ms", 700L, "stalls", 1L));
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
        sittings.onAsked("tv", FILM, sound, Ask.MEDIA, 5_200).onEnded(sound, Ask.MEDIA, false, 5_300);

        assertThat(tallies()).containsAllEntriesOf(Map.of("start_ms", 420L, "behind_live_ms", 7_100L, "stalls", 1L));
    }

    @Test
    void aBufferTellsWhenAFilmStartedAndHowFarBehindAChannelIs() {
        tuneIn("", 0);
        give("bl=0", 0, 0, 100);
        give("bl=2000", 1, 100, 200);
        give("bl=1500", 2, 2_900, 3_000);
        ageMs = 2_500;
        give("bl=1600", 3, 4_900, 5_000);

        assertThat(tallies()).containsAllEntriesOf(Map.of("start_ms", 400L, "behind_live_ms", 4_000L));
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

        assertThat(tallies()).containsEntry("start_ms", 2_900L).doesNotContainKey("stalls");
    }

    @ParameterizedTest
    @CsvSource({"'sid=\"a\",cid=\"b\"', false", "'sid=\"a\",ot=v', true", "'sid=\"a\",su', false"})
    void aPlayerThatNeverNamesItsBufferStartsWithItsFirstSegment(String said, boolean isLive) {
        ageMs = isLive ? 2_500 : Footage.NOT_LIVE;
        tuneIn(said, 0);
        give(said, 0, 0, 400);
        give(said, 1, 400, 2_000);
        give(said, 2, 2_000, 3_600);
        give(said, 3, 3_600, 20_000);

        assertThat(tallies()).containsEntry("start_ms", 400L);
    }

    @Test
    void playersCountApartAndNotOnceTheyHaveLeft() {
        for (String session : List.of("sid=\"1\"", "sid=\"2\"")) {
            tuneIn(session, 0);
            give(session, 0, 0, 100);
        }
        tuneIn("sid=\"only looks\"", 0);

        sittings.onTick(5_000);
        sittings.onTick(11_000);

        assertThat(tallies()).containsEntry("watched_ms", 2 * Sittings.TICK_MS).doesNotContainKey("stalled_ms");
    }

    @Test
    void aPlayerThatStaysBlackIsStalledAlsoBetweenItsRefusals() {
        tuneIn("", 0);
        Sitting sitting = sittings.onAsked("tv", FILM, SILENT, Ask.MEDIA, 0);
        tick(0, 45_000);
        sitting.onEnded(SILENT, Ask.MEDIA, true, 45_000);
        tick(45_000, 90_000);

        assertThat(tallies()).containsAllEntriesOf(Map.of("watched_ms", 51_500L, "stalled_ms", 51_500L, "refused", 1L));
    }

    @Test
    void aWaitIsAStallOnlyOnceTheBufferIsEmptyAndNotIfItIsForAPlaylist() {
        tuneIn("", 0);
        give("", 0, 0, 0);
        give("", 1, 0, 0);
        sittings.onAsked("tv", FILM, SILENT, Ask.MEDIA, 0);
        tick(0, 7_000);
        assertThat(tallies()).containsAllEntriesOf(Map.of("watched_ms", 7_000L, "stalled_ms", 3_000L));

        Sittings other = new Sittings(viewing);
        other.onAsked("tv", FILM, SILENT, Ask.RELOAD, 0);
        other.onTick(9_000);
        viewing.add(FILM.id(), ViewTally.STARTS, 1);
        assertThat(tallies()).containsOnlyKeys("starts");
    }

    /** The lowest rung needs 25,000 bytes in each tick. The player has a minute in hand. */
    @ParameterizedTest
    @CsvSource({"17500, 500, 0.3", "26000, 500, 0", "5000, 100, 0"})
    void aLineThatCannotCarryTheLowestRungShowsBeforeAnyStall(int bytes, int busyMs, double share) {
        List<Dialer.Receiver> calls = new ArrayList<>();
        Dialer line = viewing.arrivals().watching((_, _, _, _, receiver) -> {
            calls.add(receiver);
            return _ -> {};
        });
        Ticket ticket = new Ticket(1, 0, 0, 2, SegmentKey.of(FILM.id(), 2, 40), 0, 1, 0, 0, 0);
        tuneIn("", 0);
        while (clockMs < 20_000) {
            give("bl=60000", (int) (clockMs / Sittings.TICK_MS), clockMs, clockMs);
            clockMs += Sittings.TICK_MS - busyMs;
            line.dial(0, ticket, 0, 1, NOBODY);
            clockMs += busyMs;
            calls.getLast().onBytes(ByteBuffer.allocate(bytes));
            sittings.onTick(clockMs);
        }

        Map<String, Long> tallies = tallies();
        assertThat(tallies).doesNotContainKey("stalled_ms");
        assertThat(tallies.getOrDefault("shortfall_ms", 0L)).isEqualTo(Math.round(share * tallies.get("watched_ms")));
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
        sittings.onAsked("tv", FILM, new Cmcd(cmcd), Ask.TUNE_IN, atMs)
                .onEnded(new Cmcd(cmcd), Ask.TUNE_IN, false, atMs);
    }

    private void give(String cmcd, int number, long askedMs, long givenMs) {
        Cmcd said = new Cmcd(cmcd);
        Sitting sitting = sittings.onAsked("tv", FILM, said, Ask.MEDIA, askedMs);
        sitting.onGiven(new Footage(number, 2_000, 400, 400, true, ageMs, false), said, askedMs, givenMs);
        sitting.onEnded(said, Ask.MEDIA, false, givenMs);
    }

    private Map<String, Long> tallies() {
        clockMs += 3_000;
        Stint stint = viewing.take().orElseThrow().titles().getFirst();
        return Stream.of(ViewTally.values())
                .filter(tally -> stint.get(tally) > 0)
                .collect(Collectors.toMap(
                        tally -> tally.name().toLowerCase(Locale.ROOT), tally -> (long) stint.get(tally)));
    }

    private void tick(long afterMs, long untilMs) {
        for (long atMs = afterMs + Sittings.TICK_MS; atMs <= untilMs; atMs += Sittings.TICK_MS) {
            sittings.onTick(atMs);
        }
    }
}
