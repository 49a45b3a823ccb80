package hearthcast.origin.format;

import java.util.Collection;
import java.util.Set;

/**
 * What a manifest says that a file is, and so which formats it may have. A source that fails may answer 200 with a message,
 * and that is text of no format that the role allows. Bytes that are no text pass in every role, since an encrypted file
 * shows nothing more. Only the rest of their rendition can show that they are {@linkplain Shape#goesWith out of place}.
 */
public enum FileRole {
    /** Its reader says what is wrong with one that is empty or no text. */
    MANIFEST("a playlist or an MPD", Format.MANIFEST, Format.EMPTY, Format.UNDECIDED),
    SOUND_OR_VIDEO("sound or video"),
    INITIALIZATION("an initialisation segment", Format.SUBTITLES, Format.UNDECIDED),
    /** Of thumbnails, or of a rendition whose kind no manifest gives. */
    SEGMENT("a segment", Format.PICTURE, Format.SUBTITLES, Format.UNDECIDED),
    /** Or a segment that may be such. */
    SUBTITLES("a segment", Format.PICTURE, Format.SUBTITLES, Format.UNDECIDED, Format.EMPTY),
    /** One that has yet to {@linkplain Aes128#tryKey decrypt a segment}. */
    KEY("a key"),
    /** One that no segment can prove, as in sample encryption. Sixteen printable bytes are then more likely a message. */
    UNPROVEN_KEY("a key"),
    JSON("JSON", Format.JSON),
    /** A side file or a DRM system's key, whose format no manifest gives. */
    DATA(
            "data",
            Format.COMPRESSED,
            Format.PICTURE,
            Format.SUBTITLES,
            Format.MANIFEST,
            Format.JSON,
            Format.TEXT,
            Format.EMPTY,
            Format.UNDECIDED),
    ANYTHING("anything", Format.values());

    /** From here on, text of any encoding shows: under one file in a thousand has no control character by chance. */
    private static final int LONG_KEY_BYTES = 65;

    private final String noun;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of gives an immutable one.
    private final Set<Format> formats;

    FileRole(String noun, Format... besidesBinary) {
        this.noun = noun;
        this.formats = Set.of(besidesBinary);
    }

    /** Judges a file by its first bytes. {@code isWhole} is false if it may go on after them. */
    public boolean accepts(byte[] head, boolean isWhole) {
        if (this == KEY || this == UNPROVEN_KEY) {
            boolean isText = head.length < LONG_KEY_BYTES
                    ? Format.isUtf8Text(head)
                    : !SOUND_OR_VIDEO.allows(Format.of(head, isWhole));
            return !isText || (this == KEY ? Aes128.mayBeKey(head) : Aes128.isSpeltOut(head));
        }
        return allows(Format.of(head, isWhole));
    }

    /** That of a rendition's segments where no manifest gives it, by the formats that some of them have. */
    public static FileRole beside(Collection<Format> others) {
        return others.contains(Format.CONTAINER)
                ? SOUND_OR_VIDEO
                : others.contains(Format.SUBTITLES) ? SUBTITLES : SEGMENT;
    }

    public boolean allows(Format format) {
        return format == Format.CONTAINER || format.isUnframed() || formats.contains(format);
    }

    /** Says why a file was not accepted, and the way on. */
    public String refusal() {
        return "the answer is not " + noun + " in any known format, and may be a web page, an error message or empty"
                + (this == MANIFEST ? "" : "; if the file is right, --any-format publishes it unchecked");
    }
}
