package hearthcast.net.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hearthcast.core.auth.Key;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;

/** Derives each direction's AES-128 key from a lease's secret and fresh salts, by HKDF-SHA256. Thread-safe. */
final class Keys {
    private static final int KEY_BYTES = 16;
    private static final byte[] FROM_HOLDER = "hearthcast path 1 holder".getBytes(US_ASCII);
    private static final byte[] FROM_SOURCE = "hearthcast path 1 source".getBytes(US_ASCII);
    private static final SecureRandom SALTS = new SecureRandom();

    private Keys() {}

    static long newSalt() {
        return SALTS.nextLong();
    }

    static SecretKey fromHolder(Key secret, long holderSalt) {
        return derive(secret, pair(holderSalt, 0), FROM_HOLDER);
    }

    /** The mask of chunks is bound in, since a source may start before it has heard what the holder asks for. */
    static SecretKey fromSource(Key secret, long holderSalt, long sourceSalt, int chunks) {
        byte[] info = ByteBuffer.allocate(FROM_SOURCE.length + Integer.BYTES)
                .put(FROM_SOURCE)
                .putInt(chunks)
                .array();
        return derive(secret, pair(holderSalt, sourceSalt), info);
    }

    private static SecretKey derive(Key secret, byte[] salt, byte[] info) {
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveKey(
                            "AES",
                            HKDFParameterSpec.ofExtract()
                                    .addIKM(pair(secret.k0(), secret.k1()))
                                    .addSalt(salt)
                                    .thenExpand(info, KEY_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HKDF", e);
        }
    }

    private static byte[] pair(long first, long second) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(first)
                .putLong(second)
                .array();
    }
}
