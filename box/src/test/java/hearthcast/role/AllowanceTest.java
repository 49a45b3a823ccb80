package hearthcast.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.net.Loop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AllowanceTest {
    private static final Household NIGHTS = new Household(4, 1_000, 0, Hours.parse("22:00-7:00"), Household.UNLIMITED);
    private static final Household METERED = new Household(4, 1_000_000, 0, Hours.ALWAYS, 1_000);
    private static final byte[] NEW = {};

    @Test
    void slotsComeOffOfferBeforeTheHoursEndAndBytesStopWhenTheyDo() {
        assertThat(at(NIGHTS, "2027-01-04T21:59:59Z", NEW).pause()).isEqualTo(Allowance.Pause.OUTSIDE_HOURS);
        assertThat(at(NIGHTS, "2027-01-04T22:00:00Z", NEW).pause()).isNull();
        assertThat(at(NIGHTS, "2027-01-04T23:59:59Z", NEW).pause()).isNull();

        Allowance closing = at(NIGHTS, "2027-01-05T06:59:50Z", NEW);
        assertThat(closing.pause()).isEqualTo(Allowance.Pause.OUTSIDE_HOURS);
        assertThat(take(closing, 100)).isEqualTo(100);
        assertThat(take(at(NIGHTS, "2027-01-05T07:00:00Z", NEW), 100)).isZero();
    }

    @Test
    void theMonthlyLimitIsExactSurvivesARestartAndLiftsNextMonth() {
        Allowance january = at(METERED, "2027-01-30T12:00:00Z", NEW);
        assertThat(take(january, 950)).isEqualTo(950);
        assertThat(january.pause()).isEqualTo(Allowance.Pause.MONTHLY_LIMIT);

        assertThat(take(at(METERED, "2027-01-31T12:00:00Z", january.toBytes()), 950))
                .isEqualTo(50);
        assertThat(at(METERED, "1970-01-01T00:00:00Z", january.toBytes()).monthBytes())
                .isEqualTo(950);
        assertThat(at(METERED, "2027-02-01T00:00:00Z", january.toBytes()).pause())
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "22:00", "25:00-07:00", "10pm-7am", "1:00-2:00-3:00"})
    void badHoursAreNamed(String text) {
        assertThatThrownBy(() -> Hours.parse(text)).isInstanceOf(BadInput.class).hasMessageContaining("'" + text + "'");
    }

    private static long take(Allowance allowance, long bytes) {
        return allowance.take(bytes, Loop.nowUs() + 1_000_000);
    }

    private static Allowance at(Household household, String time, byte[] saved) {
        return new Allowance(household, Clock.fixed(Instant.parse(time), ZoneOffset.UTC), saved);
    }
}
