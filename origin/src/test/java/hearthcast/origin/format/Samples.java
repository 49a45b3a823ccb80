package hearthcast.origin.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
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

    /** An MP4's header, with one track that counts in milliseconds and has samples of 40, which depend on others. */
    public static byte[] header() {
        return box(
                "moov",
                box("trak", box("tkhd", words(0, 0, 0, 1)), box("mdia", box("mdhd", words(0, 0, 0, 1000)))),
                box("mvex", box("trex", words(0, 1, 1, 40, 0, 0x10000))));
    }

    /** One sample for that header. Fragments take turns in the three ways to give its duration. */
    public static byte[] fragment(int startMs) {
        int way = startMs / 40 % 3;
        byte[] track = box(
                "traf",
                box("tfhd", way == 0 ? words(0xa, 1, 1, 40) : words(0, 1)),
                box("tfdt", words(0, startMs)),
                box("trun", way == 1 ? words(0x301, 1, 0, 40, 4) : words(0, 1)));
        return joined(box("moof", track), box("mdat", words(startMs)));
    }

    /** So many of them in one fragment. */
    public static byte[] fragment(int startMs, int samples) {
        byte[] track =
                box("traf", box("tfhd", words(0, 1)), box("tfdt", words(0, startMs)), box("trun", words(0, samples)));
        return joined(box("moof", track), box("mdat", words(startMs)));
    }

    /** A CMAF chunk of one sample. */
    public static byte[] chunk(int durationMs, boolean isIndependent) {
        return chunk(fields("tfhd", 0xa, 1, 1, durationMs), fields("trun", 0x5, 1, 0, isIndependent ? 0 : 0x10000));
    }

    static byte[] chunk(byte[] header, byte[] run) {
        return joined(box("moof", box("traf", header, run)), fields("mdat", 1, 2, 3));
    }

    static byte[] fields(String type, int... values) {
        return box(type, words(values));
    }

    static byte[] box(String type, byte[]... parts) {
        byte[] content = joined(parts);
        return joined(words(8 + content.length), type.getBytes(UTF_8), content);
    }

    private static byte[] words(int... values) {
        ByteBuffer out = ByteBuffer.allocate(4 * values.length);
        out.asIntBuffer().put(values);
        return out.array();
    }

    public static byte[] joined(byte[]... parts) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        List.of(parts).forEach(out::writeBytes);
        return out.toByteArray();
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
