package hearthcast.common.tls;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;

class TlsTest {
    private static final byte[] SECRET = {1};

    /** A test cannot move the calendar out of a certificate's dates, so it moves the dates off the calendar. */
    @Test
    void theCalendarPlaysNoPartInTrust() throws Exception {
        X509Certificate[] chain = certifiedFor2020(SECRET, KeyPurposeId.id_kp_serverAuth);

        assertThatCode(() -> trust().checkServerTrusted(chain, "UNKNOWN")).doesNotThrowAnyException();
    }

    @Test
    void anotherAuthoritysCertificateIsRefused() throws Exception {
        X509Certificate[] chain = certifiedFor2020(new byte[] {2}, KeyPurposeId.id_kp_serverAuth);

        assertThatThrownBy(() -> trust().checkServerTrusted(chain, "UNKNOWN")).isInstanceOf(CertificateException.class);
    }

    @Test
    void aCertificateForAnotherUseIsRefused() throws Exception {
        X509Certificate[] authority = {(X509Certificate) Tls.certificate(new Authority("one", SECRET).certificate())};
        X509Certificate[] caller = certifiedFor2020(SECRET, KeyPurposeId.id_kp_clientAuth);

        assertThatCode(() -> trust().checkClientTrusted(caller, "EC")).doesNotThrowAnyException();
        assertThatThrownBy(() -> trust().checkServerTrusted(caller, "UNKNOWN")).hasMessageContaining("another use");
        assertThatThrownBy(() -> trust().checkServerTrusted(authority, "UNKNOWN"))
                .hasMessageContaining("another use");
    }

    private static X509TrustManager trust() throws Exception {
        return (X509TrustManager) Tls.anonymous(List.of(new Authority("one", SECRET).certificate()))
                .trustManager();
    }

    private static X509Certificate[] certifiedFor2020(byte[] authority, KeyPurposeId use) throws Exception {
        byte[] encoded = new JcaX509v3CertificateBuilder(
                        new X500Name("CN=Hearthcast authority one"),
                        BigInteger.TWO,
                        Date.from(Instant.parse("2020-01-01T00:00:00Z")),
                        Date.from(Instant.parse("2020-12-31T00:00:00Z")),
                        new X500Name("CN=" + Tls.SERVER_NAME),
                        Authority.keyPair(new byte[] {3}).getPublic())
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(use))
                .build(new JcaContentSignerBuilder("SHA256withECDSA")
                        .build(Authority.keyPair(authority).getPrivate()))
                .getEncoded();
        return new X509Certificate[] {(X509Certificate) Tls.certificate(encoded)};
    }
}
