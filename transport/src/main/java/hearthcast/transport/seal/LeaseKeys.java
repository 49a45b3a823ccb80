package hearthcast.transport.seal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hearthcast.protocol.auth.Key;
import hearthcast.protocol.transfer.Chunks;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** Derives each direction's AES-128 key from a lease's secret and fresh salts, by HKDF-SHA256. Thread-safe. */
final class LeaseKeys {
    private static final int KEY_BYTES = 16;
    private static final byte[] FROM_HOLDER = "hearthcast path 1 holder".getBytes(US_ASCII);
    private static final byte[] FROM_SOURCE = "hearthcast path 1 source".getBytes(US_ASCII);
    private static final SecureRandom SALTS = new SecureRandom();

    private static final String HMAC_NAME = "HmacSHA256";
    private static final ThreadLocal<Mac> HMAC = ThreadLocal.withInitial(LeaseKeys::newHmac);

    private LeaseKeys() {}

    static long newSalt() {
        return SALTS.nextLong();
    }

    static SecretKey fromHolder(Key secret, long holderSalt) {
        return derive(secret, pair(holderSalt, 0), FROM_HOLDER);
    }

    /** A range's mask of chunks. One of parity has none, and gets a number with a gap in its bits, which no mask has. */
    static int chunks(int first, int end) {
        return end <= Chunks.COUNT ? Chunks.mask(first, end) : first << 16 | end << 8 | 0b101;
    }

    /** The mask of chunks is bound in, since a source may start before it has heard what the holder asks for. */
    static SecretKey fromSource(Key secret, long holderSalt, long sourceSalt, int chunks) {
        byte[] info = ByteBuffer.allocate(FROM_SOURCE.length + Integer.BYTES)
                .put(FROM_SOURCE)
                .putInt(chunks)
                .array();
        return derive(secret, pair(holderSalt, sourceSalt), info);
    }

    /** RFC 5869, for one block. The JDK's KDF looks up its provider and makes a new HMAC for each key. */
    private static SecretKey derive(Key secret, byte[] salt, byte[] info) {
        Mac hmac = HMAC.get();
        try {
            hmac.init(new SecretKeySpec(salt, HMAC_NAME));
            hmac.init(new SecretKeySpec(hmac.doFinal(pair(secret.k0(), secret.k1())), HMAC_NAME));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        hmac.update(info);
        hmac.update((byte) 1);
        return new SecretKeySpec(hmac.doFinal(), 0, KEY_BYTES, "AES");
    }

    private static Mac newHmac() {
        try {
            return Mac.getInstance(HMAC_NAME);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA256", e);
        }
    }

    private static byte[] pair(long first, long second) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(first)
                .putLong(second)
                .array();
    }
}
