package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.ledger.Moment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At a byte a second, a ceiling is the period's length and two minutes. */
class PeriodLengthTest {
    private static final long FOUNDED_MS = 1_800_000_000_000L;
    private static final Ceiling CEILING = new Ceiling(1, null);

    @ParameterizedTest
    @CsvSource({"3600, 0", "-3600, 0", "0, 3600", "0, -3600"})
    void aSteadyDifferenceBetweenTheCalendarsChangesNothing(long ledgerS, long operatorS) {
        Moment first = at(ledgerS + 40, operatorS + 40);

        assertThat(CEILING.bytes(Moment.UNKNOWN, FOUNDED_MS, first)).isEqualTo(160);
        assertThat(CEILING.bytes(first, FOUNDED_MS, at(ledgerS + 110, operatorS + 110)))
                .isEqualTo(190);
    }

    @ParameterizedTest
    @CsvSource({"3600, 70", "70, 3600", "-3600, -3600"})
    void aCalendarThatHasJumpedNeedsTheOperatorsWord(long ledgerS, long operatorS) {
        Moment now = at(ledgerS, operatorS);

        assertThatThrownBy(() -> CEILING.bytes(at(0, 0), FOUNDED_MS, now)).hasMessageContaining("--length-s");
        assertThat(new Ceiling(1, Duration.ofSeconds(70)).bytes(at(0, 0), FOUNDED_MS, now))
                .isEqualTo(190);
    }

    @Test
    void aPeriodThatAnEarlierReleaseBeganIsMeasuredByTheLedgerAlone() {
        assertThat(CEILING.bytes(new Moment(FOUNDED_MS, 0), FOUNDED_MS, at(70, 3_670)))
                .isEqualTo(190);
    }

    private static Moment at(long ledgerS, long operatorS) {
        return new Moment(FOUNDED_MS + 1_000 * ledgerS, FOUNDED_MS + 1_000 * operatorS);
    }
}
