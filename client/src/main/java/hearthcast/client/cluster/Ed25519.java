package hearthcast.client.cluster;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.interfaces.EdECPrivateKey;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;

/** Signatures on directories and manifests. Keys are stored as their raw 32 bytes. */
public final class Ed25519 {
    private static final String ALGORITHM = "Ed25519";

    private Ed25519() {}

    public static byte[] sign(PrivateKey key, byte[] message) {
        Ed25519Signer signer = new Ed25519Signer();
        signer.init(
                true,
                new Ed25519PrivateKeyParameters(
                        ((EdECPrivateKey) key).getBytes().orElseThrow()));
        signer.update(message, 0, message.length);
        return signer.generateSignature();
    }

    static boolean verify(Ed25519PublicKeyParameters key, byte[] message, byte[] signed) {
        Ed25519Signer signer = new Ed25519Signer();
        signer.init(false, key);
        signer.update(message, 0, message.length);
        return signer.verifySignature(signed);
    }

    public static byte[] publicHalf(byte[] secret) {
        return new Ed25519PrivateKeyParameters(secret).generatePublicKey().getEncoded();
    }

    public static PrivateKey privateKey(byte[] secret) throws GeneralSecurityException {
        return KeyFactory.getInstance(ALGORITHM)
                .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, secret));
    }

    /** Throws {@link IllegalArgumentException} if it is none. */
    static Ed25519PublicKeyParameters publicKey(byte[] raw) {
        return new Ed25519PublicKeyParameters(raw);
    }
}
