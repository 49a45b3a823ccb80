package hearthcast.hls.publish;

import org.jspecify.annotations.Nullable;

/**
 * What a playlist's line points to in the package.
 *
 * @param offset where the bytes start in the file
 * @param length how many there are, or {@link #WHOLE}
 * @param embedded the content, for a key that was written into the playlist itself
 * @param where the playlist, line and tag, for messages
 */
record Reference(Kind kind, String path, long offset, long length, byte @Nullable [] embedded, String where) {
    static final long WHOLE = -1;

    enum Kind {
        PLAYLIST,
        SEGMENT,
        ASSET,
        KEY
    }
}
