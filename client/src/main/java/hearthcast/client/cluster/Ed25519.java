package hearthcast.client.cluster;

import hearthcast.transport.media.Signer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;

/** Signatures on directories and manifests, by BouncyCastle, since Android has none. Keys are stored as their raw 32 bytes. */
public final class Ed25519 {
    /** The PKCS #8 header of RFC 8410. */
    private static final String PRIVATE_KEY_HEADER = "302e020100300506032b657004220420";

    private static final class Secret implements PrivateKey {
        private static final long serialVersionUID = 1;

        private final byte[] encoded;

        Secret(byte[] raw) {
            encoded =
                    HexFormat.of().parseHex(PRIVATE_KEY_HEADER + HexFormat.of().formatHex(raw));
        }

        @Override
        public String getAlgorithm() {
            return "EdDSA";
        }

        @Override
        public String getFormat() {
            return "PKCS#8";
        }

        @Override
        public byte[] getEncoded() {
            return encoded.clone();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Secret secret && MessageDigest.isEqual(encoded, secret.encoded);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(encoded);
        }
    }

    private Ed25519() {}

    public static byte[] sign(PrivateKey key, byte[] message) {
        Ed25519Signer signer = new Ed25519Signer();
        signer.init(true, new Ed25519PrivateKeyParameters(Signer.seedOf(key)));
        signer.update(message, 0, message.length);
        return signer.generateSignature();
    }

    static boolean verify(Ed25519PublicKeyParameters key, byte[] message, byte[] signed) {
        Ed25519Signer signer = new Ed25519Signer();
        signer.init(false, key);
        signer.update(message, 0, message.length);
        return signer.verifySignature(signed);
    }

    static byte[] publicHalf(byte[] secret) {
        return new Ed25519PrivateKeyParameters(secret).generatePublicKey().getEncoded();
    }

    static PrivateKey privateKey(byte[] secret) throws GeneralSecurityException {
        if (secret.length != Ed25519PrivateKeyParameters.KEY_SIZE) {
            throw new InvalidKeyException("not an Ed25519 private key");
        }
        return new Secret(secret);
    }

    static Ed25519PublicKeyParameters publicKey(byte[] raw) {
        try {
            return new Ed25519PublicKeyParameters(raw);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("not an Ed25519 public key", e);
        }
    }
}
