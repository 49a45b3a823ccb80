package hearthcast.lab.world;

/**
 * What goes wrong with one upload.
 *
 * @param point how far through the requested bytes it happens, in [0, 1)
 */
public record UploadFault(Kind kind, double point) {
    public static final UploadFault NONE = new UploadFault(Kind.NONE, 0);

    public enum Kind {
        NONE,
        /** The upload goes silent for good. */
        STALL,
        /** The connection closes. */
        TRUNCATE,
        /** One byte changes, and the upload carries on. */
        CORRUPT
    }
}
