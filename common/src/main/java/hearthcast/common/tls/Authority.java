package hearthcast.common.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's certificate authority, which exists only while {@code init} or {@code rotate-keys} runs, or an operator's own. Keys are P-256, which every TLS stack
 * accepts, and are computed from given bytes so that hosts sharing a seed reach the same ones.
 */
public final class Authority {
    private static final String CURVE = "secp256r1";

    /** Nothing renews certificates by itself, so expiry could only cause an outage. The end is RFC 5280's "no expiry". */
    static final Instant VALID_FROM = Instant.parse("2020-01-01T00:00:00Z");

    private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

    private final KeyPair own;
    private final X500Name name;

    public Authority(String label, byte[] secret) throws GeneralSecurityException {
        own = keyPair(secret);
        name = new X500Name("CN=Hearthcast authority " + label);
    }

    public static KeyPair keyPair(byte[] secret) throws GeneralSecurityException {
        AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
        parameters.init(new ECGenParameterSpec(CURVE));
        ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
        BigInteger scalar = new BigInteger(1, secret)
                .mod(curve.getOrder().subtract(BigInteger.ONE))
                .add(BigInteger.ONE);
        var point = CustomNamedCurves.getByName(CURVE).getG().multiply(scalar).normalize();
        ECPoint affine = new ECPoint(
                point.getAffineXCoord().toBigInteger(), point.getAffineYCoord().toBigInteger());
        KeyFactory factory = KeyFactory.getInstance("EC");
        return new KeyPair(
                factory.generatePublic(new ECPublicKeySpec(affine, curve)),
                factory.generatePrivate(new ECPrivateKeySpec(scalar, curve)));
    }

    public byte[] certificate() throws IOException, GeneralSecurityException {
        return sign(draft(1, name, own)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    public byte[] certifyServer(KeyPair server) throws IOException, GeneralSecurityException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return sign(draft(2, new X500Name("CN=" + Tls.SERVER_NAME), server)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, Tls.SERVER_NAME))));
    }

    private X509v3CertificateBuilder draft(int serial, X500Name subject, KeyPair keys) {
        return new JcaX509v3CertificateBuilder(
                name,
                BigInteger.valueOf(serial),
                Date.from(VALID_FROM),
                Date.from(VALID_UNTIL),
                subject,
                keys.getPublic());
    }

    private byte[] sign(X509v3CertificateBuilder draft) throws IOException, GeneralSecurityException {
        try {
            return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(own.getPrivate()))
                    .getEncoded();
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }
}
