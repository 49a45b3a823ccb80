package hearthcast.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Sha256;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnrolmentTokenTest {
    @ParameterizedTest
    @CsvSource({
        "v100-new, false, v100-new",
        "v100-new, true, v100-new",
        "v99-old, false, known",
        "known, false, known",
        "other, true, known",
        "other, false,"
    })
    void onlyATokenThatIsKnownToBeTheLaterEnrols(String inFile, boolean isVouchedFor, String expected) {
        assertThat(EnrolmentToken.laterHash(inFile, Sha256.ofToken("known"), 100, isVouchedFor))
                .isEqualTo(expected == null ? EnrolmentToken.NONE : Sha256.ofToken(expected));
    }
}
