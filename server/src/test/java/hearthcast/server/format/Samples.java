package hearthcast.server.format;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Segments with real framing, for tests that cannot wait for ffmpeg. */
public final class Samples {
    private Samples() {}

    /** Four packets of a transport stream, the first of which begins a picture with this timestamp. */
    public static byte[] packets(long startMs) {
        long ticks = startMs * 90;
        ByteBuffer out = ByteBuffer.allocate(4 * 188);
        out.putInt(0x47410010).putInt(0x1e0).putInt(0x8080).put((byte) 5);
        out.put((byte) (0x21 | (ticks >> 29 & 0xe)))
                .putShort((short) (ticks >> 14 | 1))
                .putShort((short) (ticks << 1 | 1));
        for (int at = 188; at < out.capacity(); at += 188) {
            out.putInt(at, 0x47010010);
        }
        return out.array();
    }

    /** As HLS's AES-128 has it, with the first 16 bytes of the key. */
    public static byte[] encrypted(byte[] segment, byte[] key, long iv) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(key, 0, 16, "AES"),
                    new IvParameterSpec(ByteBuffer.allocate(16).putLong(8, iv).array()));
            return cipher.doFinal(segment);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
