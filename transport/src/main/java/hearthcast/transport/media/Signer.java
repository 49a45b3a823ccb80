package hearthcast.transport.media;

import hearthcast.BadInput;
import hearthcast.core.catalog.Nonce;
import hearthcast.protocol.transfer.Segment;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.util.Arrays;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The publisher's Ed25519 key. Thread-safe; the same segment always gets the same manifest. */
public final class Signer {
    private final byte[] seed;
    private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];

    public Signer(byte[] seed) {
        if (seed.length != Ed25519.SECRET_KEY_SIZE) {
            throw new BadInput("a signing key has " + Ed25519.SECRET_KEY_SIZE + " bytes, not " + seed.length);
        }
        this.seed = seed.clone();
        Ed25519.generatePublicKey(seed, 0, publicKey, 0);
    }

    public static Signer of(PrivateKey ed25519) {
        return new Signer(seedOf(ed25519));
    }

    /** It ends the key's encoding (RFC 8410). */
    public static byte[] seedOf(PrivateKey ed25519) {
        byte[] encoded = ed25519.getEncoded();
        return Arrays.copyOfRange(encoded, encoded.length - Ed25519.SECRET_KEY_SIZE, encoded.length);
    }

    public static byte[] newSeed() {
        byte[] seed = new byte[Ed25519.SECRET_KEY_SIZE];
        new SecureRandom().nextBytes(seed);
        return seed;
    }

    public byte[] publicKey() {
        return publicKey.clone();
    }

    /** For a title that is listed without a nonce. */
    public Segment sign(long segment, byte[] content) {
        return sign(segment, Nonce.NONE, content);
    }

    /** The result shares {@code content}. */
    public Segment sign(long segment, Nonce nonce, byte[] content) {
        return sign(segment, nonce, content, false);
    }

    /** The same, and if {@code coded} it vouches for parity too, which takes a nonce. Programs before 0.7.0 reject such a manifest. */
    public Segment sign(long segment, Nonce nonce, byte[] content, boolean coded) {
        if (content.length > Manifest.MAX_SEGMENT_BYTES) {
            throw new BadInput(
                    "a segment of " + content.length + " bytes is over the limit of " + Manifest.MAX_SEGMENT_BYTES);
        }
        return new Segment(sign(Manifest.of(segment, nonce, content, coded)), content);
    }

    /** The signed form. */
    public byte[] sign(Manifest manifest) {
        byte[] signed = manifest.unsigned();
        Ed25519.sign(seed, 0, publicKey, 0, signed, 0, Manifest.STATEMENT_BYTES, signed, Manifest.STATEMENT_BYTES);
        return signed;
    }
}
