package hearthcast.origin.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;

/** What a file is, by how it begins. */
public enum Format {
    /** MPEG-TS, ISO BMFF, WebM or packed audio. */
    CONTAINER,
    PICTURE,
    /** With gzip, zlib or Zstandard, which no player undoes unless HTTP says so. */
    COMPRESSED,
    /** It begins as media does, but by too few bits to be told from ciphertext. */
    BARE,
    /** Ciphertext, or whatever else looks random. */
    OPAQUE,
    /** No text and no media, and too regular for ciphertext. A message looks so if it has control characters. */
    GARBLED,
    /** One or two blocks of a cipher's length, which are too few to tell which of the last two it is. */
    SCANT,
    /** Nothing, or only white space. */
    EMPTY,
    MANIFEST,
    SUBTITLES,
    JSON,
    /** XML or HTML that is neither a manifest nor subtitles. */
    MARKUP,
    /** Text of no known format. */
    TEXT,
    /** Only comments or white space so far, so the rest of the file decides. */
    UNDECIDED;

    /** A file shows its format within so many bytes, unless it is text that opens with comments. */
    public static final int HEAD_BYTES = 512;

    /** Room for those comments, which may be a whole licence. */
    public static final int MAX_HEAD_BYTES = 64 << 10;

    /** Ciphertext lacks control characters by chance: one block in six does, but only one file in 10^12 of this size. */
    private static final int SURE_TEXT_BYTES = 256;

    private static final Pattern CONTROL = Pattern.compile("[\\x00-\\x08\\x0e-\\x1f]");
    private static final Pattern UTF_16_TEXT =
            Pattern.compile("\\xff\\xfe(?:[\\s -~]\\x00){4}|\\xfe\\xff(?:\\x00[\\s -~]){4}");

    /** A header, or a cue's times after its optional id. Its text may have any character. */
    private static final Pattern WEBVTT_START =
            Pattern.compile("(?:\\xef\\xbb\\xbf)?\\s*+(?:WEBVTT\\s|(?:[ -~]++\\R)?[\\d:]{5,}+[.,]\\d{3}[ \\t]++-->)");

    /** JPEG, PNG, GIF and WebP, each by so many bits that no ciphertext matches. */
    private static final Pattern PICTURE_START = Pattern.compile(
            "(?s)\\xff\\xd8\\xff(?:..{2}(?:JFIF|Exif|Lavc)|\\xdb\\x00[\\x43\\x84])|\\x89PNG\\r\\n|GIF8[79]a|RIFF.{4}WEBP");

    /** ADTS or MP3, LATM, AC-3, AC-4, DTS, a program stream, a short or shifted TS, M2TS, any MP4 box, FLV, Ogg, FLAC and WAVE. */
    private static final Pattern MEDIA_START =
            Pattern.compile("(?s)[\\xffV][\\xe0-\\xff]|\\x0b\\x77|\\xac[@A]|\\x7f\\xfe"
                    + "|\\x00\\x00\\x01|G(?:.{187}G)?.{187}\\z|.{0,187}G.{187}G.{187}G|.{4}G.{191}G"
                    + "|\\x00\\x00..\\w{4}|.{4}mdat|FLV\\x01|OggS|fLaC|RIFF");

    /** gzip by 37 bits of its header (RFC 1952, 2.3), and Zstandard by 32 (RFC 8878, 3.1.1). */
    private static final Pattern COMPRESSED_START = Pattern.compile(
            "(?s)\\x1f\\x8b\\x08[\\x00-\\x1f].{4}[\\x00\\x02\\x04][\\x00-\\x13\\xff]|\\x28\\xb5\\x2f\\xfd");

    /** Two words in a row, a JSON member or a closing tag. */
    private static final Pattern PHRASE = Pattern.compile("\\p{Alpha}{2} \\p{Alpha}{2}|\"\\w++\"\\s*+:|</\\w++>");

    private static final Pattern PROLOGUE = Pattern.compile("(?is)(?:\\s++|<\\?.*?\\?>|<!--.*?-->|<!doctype[^>]*+>)*+");
    private static final Pattern ROOT = Pattern.compile("<(?:[\\w.-]++:)?+([\\w.-]++)[\\s/>]");
    private static final Pattern JSON_START = Pattern.compile("\\{\\s*+[\"}]|\\[\\s*+[-\\d\"{\\[\\]]");

    /** A line that only subtitles have. A header is not demanded, since EXT-X-MAP may have it in another file. */
    private static final Pattern SUBTITLE_LINE = Pattern.compile(String.join(
                    "|",
                    // WebVTT and SubRip.
                    "WEBVTT(?:\\s.*)?|X-TIMESTAMP-MAP=.*|TIME\\s*+-->\\s*+TIME.*",
                    // SSA and ASS.
                    "(?i:\\[(?:Script Info|V4\\+? Styles|Events)])|Dialogue:[^,]*+,TIME,TIME,.*",
                    // LRC.
                    "\\[\\d++:\\d\\d(?:\\.\\d++)?].*|\\[(?:ar|al|ti|au|by|re|ve|length|offset):.*]",
                    // SubViewer.
                    "\\[(?:INFORMATION|SUBTITLE|TITLE|TIME)]|TIME,TIME",
                    // SCC.
                    "Scenarist_SCC.*|\\d\\d:\\d\\d:\\d\\d[:;]\\d\\d(?:\\s++\\p{XDigit}{4})++")
            .replaceAll(
                    "\\bTIME\\b(?!STAMP)", Matcher.quoteReplacement("\\d++(?::\\d\\d?+){1,2}+(?:[.,]\\d++(?!:))?+")));

    /** WebVTT's other blocks, which count only where a file opens with them. */
    private static final Pattern WEBVTT_BLOCK = Pattern.compile("NOTE(?:\\s|\\z)|(?:STYLE|REGION)[ \\t]*+\\R");

    /** The first sample of a fragment, in TTML or WebVTT (ISO/IEC 14496-30). */
    private static final Pattern BOXED_SUBTITLES =
            Pattern.compile("(?s)mdat(?:.{4}vtt[cea]|(?:\\xef\\xbb\\xbf)?+\\s*+<(?:\\?xml|!--|tt))");

    /** Of a whole file, or of the subtitles that are in it. */
    public static Format ofContent(byte[] file) {
        Format own = of(file, true);
        return own == CONTAINER
                        && BOXED_SUBTITLES
                                .matcher(new String(file, 0, Math.min(file.length, MAX_HEAD_BYTES), ISO_8859_1))
                                .find()
                ? SUBTITLES
                : own;
    }

    /** By a file's first bytes. {@code isWhole} is false if it may go on after them. */
    public static Format of(byte[] head, boolean isWhole) {
        return of(head, isWhole, true);
    }

    static Format of(byte[] head, boolean isWhole, boolean mayBeSealed) {
        String bytes = new String(head, 0, Math.min(head.length, HEAD_BYTES), ISO_8859_1);
        if (UTF_16_TEXT.matcher(bytes).lookingAt()) {
            return ofText(new String(head, 0, Math.min(head.length, MAX_HEAD_BYTES), UTF_16), isWhole);
        }
        if (WEBVTT_START.matcher(bytes).lookingAt()) {
            return SUBTITLES;
        }
        if (PICTURE_START.matcher(bytes).lookingAt()) {
            return PICTURE;
        }
        if (COMPRESSED_START.matcher(bytes).lookingAt() || isDeflatedText(head)) {
            return COMPRESSED;
        }
        boolean mayBeCiphertext = mayBeSealed && head.length < SURE_TEXT_BYTES && head.length % Aes128.BLOCK_BYTES == 0;
        if (mayBeCiphertext ? !isUtf8Text(head) : CONTROL.matcher(bytes).find()) {
            return Containers.isContainer(head) ? CONTAINER : ofUnframed(bytes);
        }
        return ofText(new String(head, 0, Math.min(head.length, MAX_HEAD_BYTES), UTF_8), isWhole);
    }

    public boolean isText() {
        return this == MANIFEST || this == SUBTITLES || this == JSON || this == MARKUP || this == TEXT;
    }

    /** Whether it is no text, and has no framing that is known. */
    public boolean isUnframed() {
        return this == BARE || this == OPAQUE || this == GARBLED || this == SCANT;
    }

    /** Whether there is text among a file's first bytes, as in a message. */
    public static boolean hasPhrase(byte[] head) {
        return PHRASE.matcher(new String(head, 0, Math.min(head.length, HEAD_BYTES), ISO_8859_1).replace("\0", ""))
                .find();
    }

    static boolean hasControl(byte[] head) {
        return CONTROL.matcher(new String(head, 0, Math.min(head.length, HEAD_BYTES), ISO_8859_1))
                .find();
    }

    /** Whether a whole file is little else than words, as a message is with a length before it or a NUL after it. */
    public static boolean isWords(byte[] file) {
        String text = new String(file, 0, Math.min(file.length, MAX_HEAD_BYTES), ISO_8859_1).replace("\0", "");
        return file.length <= MAX_HEAD_BYTES
                && PHRASE.matcher(text).results().count() > 1
                && text.chars().filter(one -> one >= ' ' && one <= '~').count() * 4 > text.length() * 3L;
    }

    /** zlib's header has too few bits to count alone (RFC 1950, 2.2). */
    private static boolean isDeflatedText(byte[] head) {
        try (var inflated = new InflaterInputStream(new ByteArrayInputStream(head))) {
            byte[] text = inflated.readNBytes(SURE_TEXT_BYTES);
            return text.length > 0
                    && !CONTROL.matcher(new String(text, ISO_8859_1)).find();
        } catch (IOException _) {
            return false;
        }
    }

    /** Half of ciphertext's bytes have their top bit set. Under an eighth of 48 or more do once in a billion files. */
    private static Format ofUnframed(String bytes) {
        if (bytes.length() < 48 && bytes.length() % Aes128.BLOCK_BYTES == 0) {
            return SCANT;
        }
        boolean isRegular = bytes.chars().filter(one -> one > Byte.MAX_VALUE).count() * 8 < bytes.length();
        return MEDIA_START.matcher(bytes).lookingAt() ? BARE : isRegular ? GARBLED : OPAQUE;
    }

    /** Sixteen random bytes are that about once in a million. */
    static boolean isUtf8Text(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        return text.indexOf('\uFFFD') < 0 && !CONTROL.matcher(text).find();
    }

    private static Format ofText(String head, boolean isWhole) {
        String text = head.replaceFirst("^\uFEFF", "").stripLeading();
        if (text.isEmpty()) {
            return isWhole ? EMPTY : UNDECIDED;
        }
        if (text.startsWith("#EXTM3U")) {
            return MANIFEST;
        }
        if (text.startsWith("<")) {
            return ofMarkup(PROLOGUE.matcher(text).replaceFirst(""), isWhole);
        }
        if (WEBVTT_BLOCK.matcher(text).lookingAt()
                || text.lines().map(String::strip).anyMatch(SUBTITLE_LINE.asMatchPredicate())) {
            return SUBTITLES;
        }
        if (JSON_START.matcher(text).lookingAt()) {
            return JSON;
        }
        return !isWhole && (text.startsWith(";") || text.startsWith("!:")) ? UNDECIDED : TEXT; // SSA's comments.
    }

    private static Format ofMarkup(String afterPrologue, boolean isWhole) {
        Matcher root = ROOT.matcher(afterPrologue);
        if (!root.lookingAt()) {
            return isWhole ? MARKUP : UNDECIDED;
        }
        return switch (root.group(1)) {
            case "MPD" -> MANIFEST;
            case "tt", "SAMI", "sami" -> SUBTITLES;
            default -> MARKUP;
        };
    }
}
