package hearthcast.box;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.common.io.Hours;
import hearthcast.common.io.SmallFile;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AllowanceTest {
    private static final Household NIGHTS = new Household(4, 1_000, 0, Hours.parse("22:00-7:00"), Household.UNLIMITED);
    private static final Household METERED = new Household(4, 1_000_000, 0, Hours.ALWAYS, 1_000);
    private static final Household LARGE = new Household(4, 1L << 40, 0, Hours.ALWAYS, 60_000_000);

    @TempDir
    Path folder;

    private final Map<Path, byte[]> failing = new HashMap<>();
    private boolean hasLent;
    private Instant told;

    @Test
    void slotsComeOffOfferBeforeTheHoursEndAndBytesStopWhenTheyDo() {
        assertThat(at(NIGHTS, "2027-01-04T21:59:59Z").pause()).isEqualTo(Allowance.Pause.OUTSIDE_HOURS);
        assertThat(at(NIGHTS, "2027-01-04T22:00:00Z").pause()).isNull();
        assertThat(at(NIGHTS, "2027-01-04T23:59:59Z").pause()).isNull();

        Allowance closing = at(NIGHTS, "2027-01-05T06:59:50Z");
        assertThat(closing.pause()).isEqualTo(Allowance.Pause.OUTSIDE_HOURS);
        assertThat(take(closing, 100)).isEqualTo(100);
        assertThat(take(at(NIGHTS, "2027-01-05T07:00:00Z"), 100)).isZero();
    }

    @Test
    void theMonthlyLimitIsExactSurvivesARestartAndLiftsNextMonth() {
        assertThat(run("2027-01", 950)).isEqualTo(950);
        assertThat(at(METERED, "2027-01-30T12:00:00Z").pause()).isEqualTo(Allowance.Pause.MONTHLY_LIMIT);
        assertThat(run("2027-01", 950)).isEqualTo(50);
        assertThat(at(METERED, "2027-02-01T00:00:00Z").pause()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01", "2026-12", "2037-01"})
    void aWrongCalendarNeitherLiftsTheLimitNorHoldsUpLaterMonths(String wrong) {
        assertThat(run("2027-01", 600)).isEqualTo(600);
        assertThat(run(wrong, 300)).isEqualTo(300);
        assertThat(run(wrong, 300)).isEqualTo(100);
        assertThat(run("2027-01", 300)).isZero();
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
        assertThat(run(wrong, 0)).isZero();
        assertThat(run("2027-03", 2_000)).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"1969-12, 1970-01, 1970-02", "2026-10, 2026-11, 2026-12"})
    void aCalendarThatJumpedBackGivesANewCountOnlyAfterAWholeMonth(String first, String second, String third) {
        assertThat(run("2027-01", 600)).isEqualTo(600);
        assertThat(run(first, 300)).isEqualTo(300);
        assertThat(run(second, 2_000)).isEqualTo(100);
        assertThat(run(third, 2_000)).isEqualTo(1_000);
    }

    @Test
    void aCalendarThatRanAheadAndIsSetRightCostsNoMonth() {
        assertThat(run("2027-01", 0)).isZero();
        assertThat(run("2027-06", 0)).isZero();
        assertThat(run("2027-01", 2_000)).isEqualTo(1_000);
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
    }

    @Test
    void aCalendarThatJumpsMonthsAheadGivesNoSecondAllowance() {
        assertThat(takenAfterJumps("2027-06-15T12:00:00Z")).isZero();
    }

    @Test
    void aCalendarThatJumpsOverAYearBackToAMonthsEndGivesNoSecondAllowance() {
        assertThat(takenAfterJumps("2025-06-30T23:59:59Z", "2025-07-01T00:00:00Z"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01", "2025-06", "2026-12", "2027-02", "2027-06", "2037-01"})
    void aBoxThatStartsWithAWrongCalendarGainsNothingAndLosesNoMonth(String wrong) {
        assertThat(run("2027-01", "2027-01", 600)).isEqualTo(600);
        assertThat(run(wrong, "2027-01", 2_000)).isEqualTo(400);
        assertThat(run("2027-01", "2027-01", 2_000)).isZero();
        for (int month = 2; month <= 7; month++) {
            assertThat(run("2027-0" + month, "2027-0" + month, 2_000)).isEqualTo(1_000);
            assertThat(run(wrong, "2027-0" + month, 2_000)).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01", "2026-11", "2026-12", "2027-02", "2027-06", "2037-01"})
    void neitherDoesOneWhoseServerHasAWrongCalendar(String wrong) {
        assertThat(run("2026-12", "2026-12", 300)).isEqualTo(300);
        assertThat(run("2027-01", "2027-01", 2_000)).isEqualTo(1_000);
        for (int times = 0; times < 2; times++) {
            assertThat(run("2027-01", wrong, 2_000)).isZero();
            assertThat(run("2027-01", "2027-01", 2_000)).isZero();
        }
        assertThat(run("2027-02", "2027-02", 2_000)).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"2027-02, 2027-01", "2027-01, 2027-02"})
    void aCalendarThatLagsWhileAMonthTurnsGivesOneAllowance(String own, String servers) {
        assertThat(run("2027-01", "2027-01", 300)).isEqualTo(300);
        told = Instant.parse(servers + "-15T12:00:00Z");
        assertThat(run(own, servers, 2_000)).isEqualTo(700);
        assertThat(run("2027-02", "2027-02", 2_000)).isEqualTo(300);
        assertThat(run("2027-03", "2027-03", 2_000)).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"0, -1", "-1, 0", "0, 1", "1, 0", "-600, 0", "0, -600"})
    void aCalendarThatStaysWrongNeitherStopsABoxNorLiftsItsLimit(int ownAhead, int serversAhead) {
        YearMonth first = YearMonth.of(2027, 1);
        long sent = 0;
        for (int month = 0; month < 40; month++) {
            YearMonth now = first.plusMonths(month);
            sent += run("" + now.plusMonths(ownAhead), "" + now.plusMonths(serversAhead), 2_000);
        }
        assertThat(sent).isBetween(20_000L, 40_000L);
    }

    @Test
    void whileEitherCalendarIsRightNoMonthExceedsTheLimit() throws IOException {
        int[] errors = {0, 0, -1, -1, 1, 1, -2, 3, -14, 14, -600};
        for (int seed = 0; seed < 10; seed++) {
            Random random = new Random(seed);
            Files.deleteIfExists(file());
            for (YearMonth now = YearMonth.of(2027, 1); now.getYear() < 2028; now = now.plusMonths(1)) {
                long sent = 0;
                for (int start = 0; start < 4; start++) {
                    String wrong = "" + now.plusMonths(errors[random.nextInt(errors.length)]);
                    int bytes = random.nextInt(1_200);
                    sent += random.nextBoolean() ? run(wrong, "" + now, bytes) : run("" + now, wrong, bytes);
                }
                assertThat(sent).as("seed %d, %s", seed, now).isLessThanOrEqualTo(1_000);
            }
        }
    }

    @Test
    void aCalendarThatIsSetRightWhileTheBoxRunsCountsOnceAServerAgrees() {
        AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2027-01-15T12:00:00Z"));
        InstantSource calendar = now::get;
        Allowance allowance =
                new Allowance(METERED, calendar.withZone(ZoneOffset.UTC), () -> told, file(), false, Runnable::run);
        assertThat(take(allowance, 2_000)).isEqualTo(1_000);
        now.set(Instant.parse("2027-03-15T12:00:00Z"));
        told = now.get();

        assertThat(take(allowance, 2_000)).isEqualTo(1_000);
    }

    @Test
    void aBoxThatFirstStartsWithItsCalendarAheadLosesNoMonth() {
        assertThat(run("2027-06", 0)).isZero();
        for (int month = 1; month <= 7; month++) {
            assertThat(run("2027-0" + month, "2027-0" + month, 2_000)).isEqualTo(1_000);
        }
    }

    @Test
    void crashesNeverLetMoreOutThanTheLimitAndForfeitLittle() {
        long sent = 0;
        for (int crashes = 0; crashes < 4; crashes++) {
            Allowance allowance = at(LARGE, "2027-01-10T00:00:00Z");
            for (int i = 0; i < 200; i++) {
                sent += take(allowance, 100_000);
            }
        }
        assertThat(sent).isBetween(56_000_000L, 60_000_000L);
    }

    @Test
    void aCountThatCannotBeWrittenStopsUploadsUntilItCan() throws IOException {
        Allowance allowance = at(LARGE, "2027-01-10T00:00:00Z");
        Files.delete(file());
        Path obstacle = Files.createDirectories(file().resolve("obstacle"));

        assertThat(take(allowance, 100)).isZero();
        assertThat(allowance.pause()).isEqualTo(Allowance.Pause.UNCOUNTED);
        assertThat(allowance.trouble()).contains("cannot write");

        Files.delete(obstacle);
        Files.delete(file());
        allowance.checkpoint();
        assertThat(allowance.pause()).isNull();
        assertThat(take(allowance, 100)).isEqualTo(100);
    }

    @Test
    void aCalendarThatJumpsBackDoesNotHideAWriteThatHangs() {
        AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2027-01-15T12:00:00Z"));
        InstantSource calendar = now::get;
        Allowance allowance =
                new Allowance(LARGE, calendar.withZone(ZoneOffset.UTC), () -> null, file(), false, _ -> {});
        assertThat(take(allowance, 100)).isZero();

        now.set(now.get().minusSeconds(3_600));
        assertThat(allowance.pause()).isNull();
        now.set(now.get().plusSeconds(11));

        assertThat(allowance.pause()).isEqualTo(Allowance.Pause.UNCOUNTED);
    }

    @Test
    void aCountWhoseWriteHangsTakesTheSlotsOffOfferUntilItReturns() {
        AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2027-01-15T12:00:00Z"));
        InstantSource calendar = now::get;
        AtomicReference<Runnable> write = new AtomicReference<>();
        Allowance allowance =
                new Allowance(LARGE, calendar.withZone(ZoneOffset.UTC), () -> null, file(), false, write::set);
        assertThat(take(allowance, 100)).isZero();
        assertThat(allowance.pause()).isNull();

        now.set(now.get().plusSeconds(11));
        assertThat(allowance.pause()).isEqualTo(Allowance.Pause.UNCOUNTED);

        write.get().run();
        assertThat(allowance.pause()).isNull();
    }

    @Test
    void anyFlippedBitIsRepaired() throws IOException {
        run("2027-01", 600);
        byte[] whole = Files.readAllBytes(file());
        for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(Usage.read(Files.write(file(), damaged), true).monthBytes())
                    .isEqualTo(600);
        }
        run("2027-01", 0);
        assertThat(file()).hasBinaryContent(whole);
    }

    @Test
    void aCountThatIsCutShortAnywhereKeepsTheLimitAndLendsAgainNextMonth() throws IOException {
        run("2027-01", 600);
        byte[] whole = Files.readAllBytes(file());
        for (int kept = 0; kept < whole.length; kept++) {
            Files.write(file(), Arrays.copyOf(whole, kept));
            assertThat(run("2027-01", 2_000)).isEqualTo(kept < whole.length / 2 ? 0 : 400);
            assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
        }
    }

    @Test
    void aCountThatIsLostStopsUploadsUntilTheMonthTurns() throws IOException {
        assertThat(run("2027-01", 600)).isEqualTo(600);
        hasLent = true;
        Files.delete(file());
        assertThat(run("2027-01", 600)).isZero();
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
    }

    @Test
    void aCountDamagedBeyondRepairStopsUploadsUntilTheMonthTurns() throws IOException {
        Files.write(file(), new byte[40]);
        assertThat(run("2027-01", 600)).isZero();
        assertThat(at(METERED, "2027-01-31T00:00:00Z").pause()).isEqualTo(Allowance.Pause.MONTHLY_LIMIT);
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);

        Files.write(file(), new byte[40]);
        assertThat(at(NIGHTS, "2027-01-10T00:00:00Z").pause())
                .as("without a monthly limit")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {2027, 2037})
    void theCountOfVersionOneCarriesOverEvenFromAStuckMonth(int year) throws IOException {
        Files.write(
                file(),
                ByteBuffer.allocate(16)
                        .put(new byte[] {'H', 'C', 'U', 1})
                        .putInt(year * 12 + 1)
                        .putLong(700)
                        .array());
        assertThat(run("2027-01", 2_000)).isEqualTo(300);
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "22:00", "25:00-07:00", "10pm-7am", "1:00-2:00-3:00"})
    void badHoursAreNamed(String text) {
        assertThatThrownBy(() -> Hours.parse(text)).isInstanceOf(BadInput.class).hasMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 11})
    void aCountThatCouldNotBeReadIsTakenBackAtALaterStart(int failedStarts) throws IOException {
        assertThat(run("2026-12", 900)).isEqualTo(900);
        assertThat(run("2027-01", 300)).isEqualTo(300);
        for (int start = 0; start < failedStarts; start++) {
            failReads();
            assertThat(run("2027-01", 1)).isZero();
        }
        healReads();

        assertThat(run("2027-01", 200)).isEqualTo(200);
        assertThat(run("2027-01", 2_000)).isEqualTo(500);
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
        assertThat(SmallFile.keptAside(file())).isEmpty();
    }

    @Test
    void aRunningBoxSaysThatItCannotReadItsCountAndLendsOnceItCan() throws IOException {
        assertThat(run("2027-01", 300)).isEqualTo(300);
        failReads();
        Allowance running = at(METERED, "2027-01-20T12:00:00Z");
        assertThat(running.trouble()).contains("cannot read");

        healReads();
        running.checkpoint();
        assertThat(running.pause()).isNull();
        assertThat(take(running, 2_000)).isEqualTo(700);
    }

    @Test
    void whatWasSentWhileTheCountWasUnreadableStillCounts() throws IOException {
        assertThat(run("2027-01", 300)).isEqualTo(300);
        failReads();
        Allowance unlimited = at(NIGHTS, "2027-01-20T23:00:00Z");
        assertThat(take(unlimited, 100)).isEqualTo(100);
        unlimited.close();
        healReads();
        assertThat(run("2027-01", 2_000)).isEqualTo(600);

        failReads();
        assertThat(run("2027-01", 1)).isZero();
        assertThat(run("2027-02", 400)).isEqualTo(400);
        healReads();
        assertThat(run("2027-02", 2_000)).isEqualTo(600);
    }

    @Test
    void anOldCountDoesNotStandInForALaterOneThatIsLost() throws IOException {
        assertThat(run("2027-01", 300)).isEqualTo(300);
        failReads();
        assertThat(run("2027-01", 1)).isZero();
        assertThat(run("2027-02", 2_000)).isEqualTo(1_000);
        Files.writeString(file(), "damaged");
        healReads();

        assertThat(run("2027-02", 1)).isZero();
        assertThat(run("2027-02", 1)).isZero();
    }

    /** The file then fails under any name, like one on a bad sector. */
    private void failReads() throws IOException {
        Path sector = Files.createDirectory(folder.resolve("sector" + failing.size()));
        failing.put(sector, Files.readAllBytes(file()));
        Files.delete(file());
        Files.createSymbolicLink(file(), sector);
    }

    private void healReads() throws IOException {
        for (Map.Entry<Path, byte[]> sector : failing.entrySet()) {
            Files.delete(sector.getKey());
            Files.write(sector.getKey(), sector.getValue());
        }
    }

    private static long take(Allowance allowance, long bytes) {
        return allowance.take(bytes, Loop.nowUs() + 1_000_000);
    }

    /** What a running box sends at these times, once it has used up January 2027. */
    private long takenAfterJumps(String... times) {
        AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2027-01-15T12:00:00Z"));
        InstantSource calendar = now::get;
        Allowance allowance =
                new Allowance(METERED, calendar.withZone(ZoneOffset.UTC), () -> null, file(), false, Runnable::run);
        take(allowance, 1_000);
        long taken = 0;
        for (String time : times) {
            now.set(Instant.parse(time));
            allowance.checkpoint();
            taken += take(allowance, 1_000);
        }
        return taken;
    }

    /** Starts, sends what it may, and stops. */
    private long run(String month, long bytes) {
        Allowance allowance = at(METERED, month + "-15T12:00:00Z");
        long taken = take(allowance, bytes);
        allowance.close();
        return taken;
    }

    /** Likewise, and hears from a server just after its start. */
    private long run(String own, String servers, long bytes) {
        Allowance allowance = at(METERED, own + "-15T12:00:00Z");
        told = Instant.parse(servers + "-15T12:00:00Z");
        long taken = take(allowance, bytes);
        allowance.close();
        told = null;
        return taken;
    }

    private Allowance at(Household household, String time) {
        return new Allowance(
                household,
                Clock.fixed(Instant.parse(time), ZoneOffset.UTC),
                () -> told,
                file(),
                hasLent,
                Runnable::run);
    }

    private Path file() {
        return folder.resolve("usage");
    }
}
