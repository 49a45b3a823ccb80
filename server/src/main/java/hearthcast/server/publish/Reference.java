package hearthcast.server.publish;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that a manifest points to.
 *
 * @param path the file's name under the title, and in the folder unless there is a {@code url}
 * @param offset where the bytes start in the file
 * @param length how many there are, or {@link #WHOLE}
 * @param embedded the content, for a key that was written into the playlist itself
 * @param isOpaque whether it is a key of another format than identity, and so may hold anything
 * @param where the manifest and the place in it, for messages
 */
record Reference(
        Kind kind,
        String path,
        @Nullable URI url,
        long offset,
        long length,
        byte @Nullable [] embedded,
        boolean isOpaque,
        String where) {
    static final long WHOLE = -1;

    enum Kind {
        PLAYLIST,
        SEGMENT,
        ASSET,
        KEY,
        /** A local playlist that another leads on to, such as an ad. */
        LINK
    }

    static Reference whole(Kind kind, String path, @Nullable URI url, String where) {
        return new Reference(kind, path, url, 0, WHOLE, null, false, where);
    }

    Reference narrow(long from, long bytes, String writtenAt) {
        return new Reference(kind, path, url, from, bytes, null, isOpaque, writtenAt);
    }

    Reference at(URI other) {
        return new Reference(kind, path, other, offset, length, embedded, isOpaque, where);
    }

    Reference opaque() {
        return new Reference(kind, path, url, offset, length, embedded, true, where);
    }

    boolean isWhole() {
        return length == WHOLE;
    }

    /** The last step of its path, which is seldom where a token is. */
    String name() {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
