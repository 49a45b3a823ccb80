package hearthcast.client.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.GregorianCalendar;
import javax.xml.datatype.DatatypeFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MpdPeriodsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "PT0S",
                "PT1.0019S",
                "PT.5S",
                "PT2.S",
                "PT1H2M3.4S",
                "P1Y2M3DT4H",
                "P0Y0M0DT0H3M30.000S",
                "P14M",
                "P400D",
                "PT1790000000.123456789012S",
                "-PT5S"
            })
    void aDurationIsReadAsTheJdkReadsIt(String text) throws Exception {
        long expected = DatatypeFactory.newDefaultInstance()
                .newDuration(text)
                .getTimeInMillis(GregorianCalendar.from(Instant.EPOCH.atZone(ZoneOffset.UTC)));

        assertThat(millis(text)).isEqualTo(Math.max(0, expected));
    }

    @ParameterizedTest
    @ValueSource(strings = {"P", "PT", "P1DT", "5S", "PT1S2M", "PT1.5H", "P1W", "pt1s", "P99999999999Y"})
    void aMalformedOneIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> millis(text));
    }

    private static long millis(String text) throws Exception {
        return MpdPeriods.millis(
                Dom.parse(new ByteArrayInputStream(("<a b='" + text + "'/>").getBytes(UTF_8))), "b", -1);
    }
}
