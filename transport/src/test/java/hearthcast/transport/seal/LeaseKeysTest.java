package hearthcast.transport.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Key;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import org.junit.jupiter.api.Test;

class LeaseKeysTest {
    @Test
    void aKeyIsWhatTheJdksHkdfGives() throws GeneralSecurityException {
        var spec = HKDFParameterSpec.ofExtract()
                .addIKM(HexFormat.of().parseHex("0000000000000001fffffffffffffffe"))
                .addSalt(HexFormat.of().parseHex("00000000000000030000000000000000"))
                .thenExpand("hearthcast path 1 holder".getBytes(US_ASCII), 16);

        assertThat(LeaseKeys.fromHolder(new Key(1, -2), 3).getEncoded())
                .isEqualTo(KDF.getInstance("HKDF-SHA256").deriveData(spec));
    }
}
