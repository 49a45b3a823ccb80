package hearthcast.common.tls;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts a certificate that one of the cluster's authorities issued for this end of TLS, at whatever address and on whatever date.
 * Android's own trust manager cannot be given a date, so this asks the validator behind it.
 */
final class AnyAddress extends X509ExtendedTrustManager {
    // From RFC 5280, 4.2.1.3 and 4.2.1.12.
    private static final int DIGITAL_SIGNATURE = 0;
    private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
    private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";

    private final List<X509Certificate> authorities;
    private final PKIXParameters rules;

    AnyAddress(List<X509Certificate> authorities) throws GeneralSecurityException {
        this.authorities = authorities;
        rules = new PKIXParameters(
                authorities.stream().map(one -> new TrustAnchor(one, null)).collect(Collectors.toSet()));
        rules.setRevocationEnabled(false);
        // Certificates never expire, so a date could only shut out a box that has no clock battery.
        rules.setDate(Date.from(Authority.VALID_FROM));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        check(chain, CLIENT_AUTH);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        check(chain, CLIENT_AUTH);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        check(chain, CLIENT_AUTH);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        check(chain, SERVER_AUTH);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        check(chain, SERVER_AUTH);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        check(chain, SERVER_AUTH);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }

    /** An authority certifies no other, so only the peer's own certificate counts. That may itself be one that is trusted. */
    private void check(X509Certificate[] chain, String purpose) throws CertificateException {
        X509Certificate own = chain[0];
        try {
            if (!authorities.contains(own)) {
                CertPathValidator.getInstance("PKIX")
                        .validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(own)), rules);
            }
        } catch (GeneralSecurityException e) {
            throw new CertificateException(
                    "PKIX validation failed: the certificate is not from this cluster's authority", e);
        }
        if ((own.getKeyUsage() != null && !own.getKeyUsage()[DIGITAL_SIGNATURE])
                || (own.getExtendedKeyUsage() != null
                        && !own.getExtendedKeyUsage().contains(purpose))) {
            throw new CertificateException("the certificate is for another use");
        }
    }
}
