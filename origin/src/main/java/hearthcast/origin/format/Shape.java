package hearthcast.origin.format;

/**
 * What a file's beginning and size show, given what its manifest says of its encryption.
 *
 * @param isSealed whether its manifest says that all of it is encrypted
 * @param isBlocks whether it is whole blocks of a cipher
 * @param mayBeText whether it lacks control characters, as six blocks of ciphertext do once in 50,000
 */
public record Shape(Format format, boolean isSealed, boolean isBlocks, boolean mayBeText) {
    public static final Shape EMPTY = new Shape(Format.EMPTY, false, false, false);

    /** That of a sound segment in the clear. */
    public static final Shape CONTAINER = new Shape(Format.CONTAINER, false, false, false);

    public static Shape of(byte[] head, long size, boolean isSealed) {
        return new Shape(
                Format.of(head, head.length == size, isSealed),
                isSealed,
                size % Aes128.BLOCK_BYTES == 0,
                !Format.hasControl(head));
    }

    /**
     * Whether such a file can be of one rendition with the other. A rendition may be of a format that is not known. But
     * where one file is what its manifest says, another that is not is a message.
     */
    public boolean goesWith(Shape other) {
        if (format == Format.GARBLED) {
            return other.format == Format.GARBLED || other.format == Format.SCANT || other.format == Format.EMPTY;
        }
        if (!format.isUnframed() || (isSealed ? isBlocks : format == Format.BARE)) {
            return true;
        }
        return other.format != Format.CONTAINER
                && other.format != Format.SUBTITLES
                && !(isSealed && other.isSealed && other.isBlocks && other.format != Format.EMPTY);
    }
}
