package hearthcast.server.format;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.stream.Stream;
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

    /** That of one MP4 track which counts milliseconds. By default its samples last 20, and depend on others. */
    public static byte[] initialization() {
        return box(
                "moov",
                box("trak", box("mdia", fields("mdhd", 0, 0, 0, 1_000))),
                box("mvex", fields("trex", 0, 1, 1, 20, 0, 0x10000)));
    }

    /** A CMAF chunk of one sample. */
    public static byte[] chunk(int durationMs, boolean isIndependent) {
        return chunk(fields("tfhd", 0xa, 1, 1, durationMs), fields("trun", 0x5, 1, 0, isIndependent ? 0 : 0x10000));
    }

    static byte[] chunk(byte[] header, byte[] run) {
        return joined(box("moof", box("traf", header, run)), fields("mdat", 1, 2, 3));
    }

    static byte[] fields(String type, int... values) {
        ByteBuffer content = ByteBuffer.allocate(Integer.BYTES * values.length);
        content.asIntBuffer().put(values);
        return box(type, content.array());
    }

    static byte[] box(String type, byte[]... children) {
        byte[] content = joined(children);
        return joined(
                ByteBuffer.allocate(4).putInt(8 + content.length).array(),
                type.getBytes(StandardCharsets.US_ASCII),
                content);
    }

    public static byte[] joined(byte[]... pieces) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        Stream.of(pieces).forEach(all::writeBytes);
        return all.toByteArray();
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
