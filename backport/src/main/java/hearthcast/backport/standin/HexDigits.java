package hearthcast.backport.standin;

import java.util.HexFormat;

/** Bytes as pairs of digits, with nothing between. */
@Replaces(HexFormat.class)
public final class HexDigits {
    private static final HexDigits LOWER = new HexDigits("0123456789abcdef");
    private static final HexDigits UPPER = new HexDigits("0123456789ABCDEF");

    private final String digits;

    private HexDigits(String digits) {
        this.digits = digits;
    }

    public static HexDigits of() {
        return LOWER;
    }

    public static boolean isHexDigit(int character) {
        return character < 0x80 && Character.digit(character, 16) >= 0;
    }

    public static int fromHexDigit(int character) {
        if (!isHexDigit(character)) {
            throw new NumberFormatException("not a hexadecimal digit: \"" + (char) character + "\" = " + character);
        }
        return Character.digit(character, 16);
    }

    public static long fromHexDigitsToLong(CharSequence text, int from, int to) {
        if (to - from > 2 * Long.BYTES) {
            throw new IllegalArgumentException("string length greater than 16: " + (to - from));
        }
        return text.subSequence(from, to)
                .chars()
                .asLongStream()
                .reduce(0, (sum, c) -> sum << 4 | fromHexDigit((int) c));
    }

    public HexDigits withUpperCase() {
        return UPPER;
    }

    public String toHexDigits(byte value) {
        return lowDigits(value, 2);
    }

    public String toHexDigits(int value) {
        return lowDigits(value, 2 * Integer.BYTES);
    }

    public String toHexDigits(long value) {
        return lowDigits(value, 2 * Long.BYTES);
    }

    public String formatHex(byte[] bytes) {
        return formatHex(bytes, 0, bytes.length);
    }

    public String formatHex(byte[] bytes, int from, int to) {
        StringBuilder text = new StringBuilder(2 * (to - from));
        for (int at = from; at < to; at++) {
            text.append(toHexDigits(bytes[at]));
        }
        return text.toString();
    }

    public byte[] parseHex(CharSequence text) {
        if (text.length() % 2 != 0) {
            throw new IllegalArgumentException("string length not even: " + text.length());
        }
        byte[] bytes = new byte[text.length() / 2];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = (byte) (fromHexDigit(text.charAt(2 * at)) << 4 | fromHexDigit(text.charAt(2 * at + 1)));
        }
        return bytes;
    }

    private String lowDigits(long value, int count) {
        char[] text = new char[count];
        for (int at = 0; at < count; at++) {
            text[count - 1 - at] = digits.charAt((int) (value >>> 4 * at) & 0xf);
        }
        return new String(text);
    }
}
