package hearthcast.transport.media;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the segments of an edition with an embargo: AES-128 in counter mode, which keeps every size and offset. It needs no
 * tag, since the manifest signs the ciphertext and the directory signs the key.
 */
public final class TitleCipher {
    /** The JVM uses the processor's AES instructions only in a method that has been called often. */
    private static final int STEP_BYTES = 4_096;

    private TitleCipher() {}

    /** What was published, given what is stored and has been verified. Null while the title is held. */
    public static byte @Nullable [] open(Title title, long segment, byte[] stored) {
        return title.embargo().isHeld() ? null : apply(title.embargo().key(), segment, stored);
    }

    /**
     * Encrypts or decrypts, into a new array. Under {@link Key#ZERO} it returns the content itself. A key must serve one edition
     * only, since the counter starts from the track and the sequence number.
     */
    public static byte[] apply(Key key, long segment, byte[] content) {
        if (key.equals(Key.ZERO)) {
            return content;
        }
        byte[] secret =
                ByteBuffer.allocate(16).putLong(key.k0()).putLong(key.k1()).array();
        byte[] counter = ByteBuffer.allocate(16)
                .putInt(SegmentKey.track(segment))
                .putInt(SegmentKey.sequence(segment))
                .array();
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret, "AES"), new IvParameterSpec(counter));
            byte[] result = new byte[content.length];
            int written = 0;
            for (int at = 0; at < content.length; at += STEP_BYTES) {
                written += cipher.update(content, at, Math.min(STEP_BYTES, content.length - at), result, written);
            }
            cipher.doFinal(result, written);
            return result;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this Java has no AES in counter mode", e);
        }
    }
}
