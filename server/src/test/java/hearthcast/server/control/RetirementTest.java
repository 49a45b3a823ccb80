package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.RetiredKey;
import hearthcast.common.io.Json;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetirementTest {
    private static final String STORED_BY_0_2_0 = """
            {"masters":{"0":{"k0":1,"k1":2},"1":{"k0":3,"k1":4},"2":{"k0":5,"k1":6}},"epoch":1,"changeOverS":9,\
            "revoked":[],"enrolmentTokenHash":"x"}""";

    private final AdmissionKeys stored = Json.MAPPER.readValue(STORED_BY_0_2_0, AdmissionKeys.class);

    @Test
    void aRetiredKeyServesOnlyTheLedgerAndAStolenOneNobody() {
        AdmissionKeys retired = Json.MAPPER.readValue(
                Json.MAPPER.writeValueAsBytes(Retirement.routine(stored, 0)), AdmissionKeys.class);
        assertThat(epochs(retired.keyring())).containsExactly(1);
        assertThat(epochs(retired.receiptKeyring())).containsExactly(0, 1);
        assertThat(epochs(Retirement.afterTheft(retired).receiptKeyring())).containsExactly(1);
    }

    @Test
    void aRetiredKeyOutlastsFurtherRetirementsForAMonth() {
        long monthMs = Retirement.KEPT_FOR.toMillis();
        AdmissionKeys first = Retirement.routine(stored, 0);
        AdmissionKeys rotated = Json.MAPPER
                .readValue(STORED_BY_0_2_0.replace("\"epoch\":1", "\"epoch\":2"), AdmissionKeys.class)
                .withMasters(Map.of(1, new Key(3, 4), 2, new Key(5, 6)))
                .withRetired(first.retired());
        assertThat(epochs(Retirement.routine(rotated, monthMs).receiptKeyring()))
                .containsExactly(0, 1, 2);
        assertThat(epochs(Retirement.routine(rotated, monthMs + 1).receiptKeyring()))
                .containsExactly(1, 2);
    }

    @Test
    void oneWrongCalendarDropsNoKey() {
        long yearMs = Duration.ofDays(365).toMillis();
        AdmissionKeys behind = Retirement.routine(stored, new Command.RetireDated(0, yearMs).moment());

        AdmissionKeys ahead = Retirement.routine(behind, new Command.RetireDated(2 * yearMs, yearMs).moment());

        assertThat(ahead.retired()).extracting(RetiredKey::epoch).containsExactly(0);
    }

    private static List<Integer> epochs(Keyring keyring) {
        return IntStream.range(0, Keyring.EPOCHS)
                .filter(epoch -> new Mac().useMasterKey(keyring, epoch))
                .boxed()
                .toList();
    }
}
