package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FillHoursTest {
    @ParameterizedTest
    @CsvSource({
        "1:00-6:00, 2027-01-10T05:59:59Z, true",
        "1:00-6:00, 2027-01-10T06:00:00Z, false",
        "23:00 - 02:00 Europe/Berlin, 2027-01-10T21:30:00Z, false",
        "23:00 - 02:00 Europe/Berlin, 2027-07-10T21:30:00Z, true",
        "23:00-02:00 UTC-5, 2027-07-10T06:30:00Z, true"
    })
    void theyGoByTheirZoneAsStored(String given, Instant at, boolean isWithin) {
        assertThat(FillHours.parse(FillHours.parse(given).text()).contains(at.toEpochMilli()))
                .isEqualTo(isWithin);
    }

    @ParameterizedTest
    @CsvSource({
        "'', must look like",
        "1-6, must look like",
        "01:00-25:00, must look like",
        "01:00-06:00 Mars/Olympus, no time zone",
        "03:00-03:00, all day"
    })
    void othersAreRefused(String given, String why) {
        assertThatThrownBy(() -> FillHours.parse(given))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(why);
    }
}
