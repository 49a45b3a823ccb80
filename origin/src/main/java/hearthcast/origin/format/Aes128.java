package hearthcast.origin.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** HLS's encryption of whole segments: AES-128 in CBC mode with PKCS #7 padding (RFC 8216, 4.3.2.4). */
public final class Aes128 {
    static final int BLOCK_BYTES = 16;

    /** A wrong key gives a padding of this length or more once in 16 million. */
    private static final int SURE_PADDING_BYTES = 3;

    private static final Pattern HEX = Pattern.compile("\\p{XDigit}{32}\\s*+");
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]{22}==\\s*+");

    /** ffmpeg takes the first 16 bytes of a longer file. */
    private static final Pattern PRINTABLE_KEY = Pattern.compile("(?s).{16}\\r?\\n?|[^\\s\"<]{16,}+\\s*+");

    /** How a transport stream, ADTS, MP3 and AC-3 begin. It is too few bits to count alone. */
    private static final Pattern SYNC_WORD = Pattern.compile("G|\\xff[\\xe0-\\xff]|\\x0b\\x77");

    /** What a segment shows of a key. */
    public enum Proof {
        FITS,
        DOES_NOT_FIT,
        /** The segment is not whole blocks. */
        NONE
    }

    private Aes128() {}

    /** Tries a key on a segment. Unless that {@code isWhole}, it can show only that the key fits. */
    public static Proof tryKey(byte[] keyFile, BigInteger iv, byte[] segment, boolean isWhole) {
        if (keysIn(keyFile).stream().anyMatch(key -> fits(key, iv, segment, isWhole))) {
            return Proof.FITS;
        }
        return isWhole && isBlocks(segment) ? Proof.DOES_NOT_FIT : Proof.NONE;
    }

    /** The beginning of the segment in the clear, which has its first timestamp. Empty if the key does not fit. */
    public static byte[] head(byte[] keyFile, BigInteger iv, byte[] segment, int mostBytes) {
        return keysIn(keyFile).stream()
                .filter(key -> fits(key, iv, segment, false))
                .findFirst()
                .map(key -> decrypt(key, bytesOf(iv), segment, 0, mostBytes))
                .orElse(new byte[0]);
    }

    /**
     * A segment in the clear, as far as it goes.
     *
     * @param isPadded whether it ends as a finished one does. One that is cut does so once in 256.
     */
    public record Opened(byte[] bytes, boolean isPadded) {}

    /** Empty unless the segment's beginning shows that the key fits. */
    public static Optional<Opened> open(byte[] keyFile, BigInteger iv, byte[] segment) {
        byte[] clear = head(keyFile, iv, segment, segment.length);
        int padding = clear.length == segment.length ? paddingOf(clear) : 0;
        return clear.length == 0
                ? Optional.empty()
                : Optional.of(new Opened(Arrays.copyOf(clear, clear.length - padding), padding > 0));
    }

    /** Whether whole packets of a transport stream, padded, can have this size. One size of whole blocks in twelve can. */
    public static boolean mayHoldPackets(int size) {
        return size > 0 && size % BLOCK_BYTES == 0 && (size - 1) % Containers.PACKET_BYTES < BLOCK_BYTES;
    }

    /** For a file that is text. */
    static boolean mayBeKey(byte[] file) {
        return PRINTABLE_KEY.matcher(new String(file, ISO_8859_1)).matches();
    }

    /** Whether it is a key in hex or base64, which some players decode. */
    static boolean isSpeltOut(byte[] file) {
        return keysIn(file).size() > 1;
    }

    private static List<byte[]> keysIn(byte[] file) {
        String text = new String(file, ISO_8859_1);
        List<byte[]> keys = new ArrayList<>();
        if (file.length >= BLOCK_BYTES) {
            keys.add(Arrays.copyOf(file, BLOCK_BYTES));
        }
        if (HEX.matcher(text).matches()) {
            keys.add(HexFormat.of().parseHex(text.strip()));
        } else if (BASE64.matcher(text).matches()) {
            keys.add(Base64.getDecoder().decode(text.strip()));
        }
        return keys;
    }

    private static boolean fits(byte[] key, BigInteger iv, byte[] segment, boolean isWhole) {
        byte[] head = decrypt(key, bytesOf(iv), segment, 0, Format.HEAD_BYTES);
        Format format = Format.of(head, false);
        if (format == Format.CONTAINER || format == Format.PICTURE || format == Format.SUBTITLES) {
            return true;
        }
        if (!isWhole || !isBlocks(segment)) {
            return false;
        }
        int last = segment.length - BLOCK_BYTES;
        byte[] before = last == 0 ? bytesOf(iv) : Arrays.copyOfRange(segment, last - BLOCK_BYTES, last);
        byte[] tail = decrypt(key, before, segment, last, BLOCK_BYTES);
        int padding = paddingOf(tail);
        byte[] unpadded = Arrays.copyOf(head, Math.min(head.length, segment.length - padding));
        return padding >= SURE_PADDING_BYTES
                || (padding > 0
                        && (SYNC_WORD.matcher(new String(head, ISO_8859_1)).lookingAt()
                                || Format.of(unpadded, false, false) == Format.SUBTITLES
                                || Format.isUtf8Text(unpadded)
                                || Format.isUtf8Text(Arrays.copyOf(tail, BLOCK_BYTES - padding))));
    }

    /** How many of the last bytes are padding, or 0 if they are none. */
    private static int paddingOf(byte[] blocks) {
        int padding = blocks.length == 0 ? 0 : blocks[blocks.length - 1];
        return padding >= 1
                        && padding <= BLOCK_BYTES
                        && IntStream.range(blocks.length - padding, blocks.length)
                                .allMatch(at -> blocks[at] == padding)
                ? padding
                : 0;
    }

    private static boolean isBlocks(byte[] segment) {
        return segment.length > 0 && segment.length % BLOCK_BYTES == 0;
    }

    private static byte[] decrypt(byte[] key, byte[] iv, byte[] bytes, int from, int mostBytes) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CBC/NoPadding");
            cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(iv));
            return cipher.doFinal(bytes, from, Math.min(mostBytes, bytes.length - from) / BLOCK_BYTES * BLOCK_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES in CBC mode", e);
        }
    }

    private static byte[] bytesOf(BigInteger iv) {
        byte[] bytes = new byte[BLOCK_BYTES];
        for (int at = 0; at < BLOCK_BYTES; at++) {
            bytes[at] = iv.shiftRight(Byte.SIZE * (BLOCK_BYTES - 1 - at)).byteValue();
        }
        return bytes;
    }
}
