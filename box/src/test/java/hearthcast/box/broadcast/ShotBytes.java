package hearthcast.box.broadcast;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The least MP4 that has timestamps and key frames (ISO/IEC 14496-12), and AES-128. Bytes are Latin-1 strings. */
final class ShotBytes {
    private static final int TIMESCALE = 1000;
    private static final int HAS_FIRST_FLAGS_AND_DURATIONS = 0x104;
    private static final int NO_SYNC_SAMPLE = 0x1_0000;

    private ShotBytes() {}

    static String map(boolean isSound, String name) {
        String entry = isSound
                ? box("mp4a", "\0".repeat(28))
                : box("vp09", "\0".repeat(78), box("vpcC", words(1 << 24, 0x000a_8000, 0)));
        String media = box(
                "mdia",
                box("mdhd", words(0, 0, 0, TIMESCALE, 0, 0)),
                box("hdlr", words(0, 0), isSound ? "soun" : "vide", words(0, 0, 0)),
                box("minf", box("stbl", box("stsd", words(0, 1), entry))));
        return box("ftyp", "iso6", words(0))
                + box(
                        "moov",
                        box("free", name),
                        box("trak", box("tkhd", words(0, 0, 0, 1, 0, 0)), media),
                        box("mvex", box("trex", words(0, 1, 1, 0, 0, 0))));
    }

    /** One sample, of which only a segment's first is a key frame. */
    static String chunk(int segmentStartMs, int place, String name) {
        String samples = words(HAS_FIRST_FLAGS_AND_DURATIONS, 1, place == 0 ? 0 : NO_SYNC_SAMPLE, Shot.PART_MS);
        String track = box(
                "traf",
                box("tfhd", words(0, 1)),
                box("tfdt", words(0, segmentStartMs + place * Shot.PART_MS)),
                box("trun", samples));
        return box("moof", track) + box("mdat", name + " part " + place);
    }

    /** The initialisation that these bytes begin with, or nothing. */
    static String leadingMap(String bytes) {
        if (!bytes.startsWith("ftyp", 4)) {
            return "";
        }
        ByteBuffer boxes = ByteBuffer.wrap(bytes.getBytes(ISO_8859_1));
        return bytes.substring(0, boxes.getInt(0) + boxes.getInt(boxes.getInt(0)));
    }

    static String key(String name) {
        try {
            return new String(MessageDigest.getInstance("MD5").digest(name.getBytes(ISO_8859_1)), ISO_8859_1);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static String encrypt(String key, long iv, String bytes) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(key.getBytes(ISO_8859_1), "AES"),
                    new IvParameterSpec(ByteBuffer.allocate(16).putLong(8, iv).array()));
            return new String(cipher.doFinal(bytes.getBytes(ISO_8859_1)), ISO_8859_1);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String box(String type, String... contents) {
        String content = String.join("", contents);
        return words(8 + content.length()) + type + content;
    }

    private static String words(int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * values.length);
        bytes.asIntBuffer().put(values);
        return new String(bytes.array(), ISO_8859_1);
    }
}
