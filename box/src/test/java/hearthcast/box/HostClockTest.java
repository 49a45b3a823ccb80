package hearthcast.box;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Hours;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.DefaultTimeZone;
import org.junitpioneer.jupiter.SetSystemProperty;

class HostClockTest {
    /** Nobody lives there. */
    private static final String NOT_THE_HOSTS = "Etc/GMT+12";

    private ZoneId hosts = ZoneOffset.UTC;

    @Test
    void theHoursFollowAZoneThatIsSetAfterTheStart(@TempDir Path dir) {
        HostClock clock = new HostClock(hosts, () -> hosts);
        LocalTime now = LocalTime.now(clock);
        var household = new Household(4, 1_000, 0, new Hours(now.minusHours(1), now.plusHours(1)), Household.UNLIMITED);
        var allowance = new Allowance(household, clock, () -> null, dir.resolve("usage"), false, Runnable::run);
        assertThat(allowance.pause()).isNull();

        hosts = ZoneId.of("Asia/Tokyo");
        clock.review();

        assertThat(allowance.pause()).isEqualTo(Allowance.Pause.OUTSIDE_HOURS);
        assertThat(allowance.mayUpload()).isFalse();
    }

    @Test
    @DefaultTimeZone(NOT_THE_HOSTS)
    @SetSystemProperty(key = "user.timezone", value = NOT_THE_HOSTS)
    void theHostIsAskedAfreshAndAZoneThatTheJvmWasGivenStays() {
        assertThat(HostClock.askHost().getId()).isNotEqualTo(NOT_THE_HOSTS);
        assertThat(TimeZone.getDefault().getID()).isEqualTo(NOT_THE_HOSTS);

        HostClock clock = new HostClock();
        clock.review();
        assertThat(clock.getZone().getId()).isEqualTo(NOT_THE_HOSTS);
    }
}
