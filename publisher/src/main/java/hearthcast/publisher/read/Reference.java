package hearthcast.publisher.read;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Locks.Lock;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that a manifest points to.
 *
 * @param path the file's name under the title, and in the folder unless there is a {@code url}
 * @param offset where the bytes start in the file
 * @param length how many there are, or {@link #WHOLE}
 * @param embedded the content, for a key that was written into the playlist itself
 * @param role what it has to be, if it is fetched
 * @param isSealed whether its manifest says that all of it is encrypted, under whatever key
 * @param lock of a segment under an AES-128 key that is published; of that key, its newest segment's
 * @param where the manifest and the place in it, for messages
 */
public record Reference(
        Kind kind,
        String path,
        @Nullable URI url,
        long offset,
        long length,
        byte @Nullable [] embedded,
        FileRole role,
        boolean isSealed,
        @Nullable Lock lock,
        String where) {
    public static final long WHOLE = -1;

    public enum Kind {
        PLAYLIST,
        SEGMENT,
        ASSET,
        KEY,
        /** A local playlist that another leads on to, such as an ad. */
        LINK
    }

    public static Reference whole(Kind kind, String path, @Nullable URI url, String where) {
        FileRole role = switch (kind) {
            case PLAYLIST, LINK -> FileRole.MANIFEST;
            case SEGMENT -> FileRole.SUBTITLES; // Only its rendition can say that it is no such segment.
            case ASSET -> FileRole.DATA;
            case KEY -> FileRole.KEY;
        };
        return new Reference(kind, path, url, 0, WHOLE, null, role, false, null, where);
    }

    public Reference narrow(long from, long bytes, String writtenAt) {
        return new Reference(kind, path, url, from, bytes, null, role, isSealed, lock, writtenAt);
    }

    public Reference at(URI other) {
        return new Reference(kind, path, other, offset, length, embedded, role, isSealed, lock, where);
    }

    public Reference prefixed(String prefix) {
        return new Reference(kind, prefixed(path, prefix), url, offset, length, embedded, role, isSealed, lock, where);
    }

    /** The path, with this before its last step. */
    public static String prefixed(String path, String prefix) {
        int name = path.lastIndexOf('/') + 1;
        return path.substring(0, name) + prefix + path.substring(name);
    }

    public Reference as(FileRole other) {
        return new Reference(kind, path, url, offset, length, embedded, other, isSealed, lock, where);
    }

    Reference with(Lock other) {
        return new Reference(kind, path, url, offset, length, embedded, role, isSealed, other, where);
    }

    Reference sealed() {
        return new Reference(kind, path, url, offset, length, embedded, role, true, lock, where);
    }

    public boolean isWhole() {
        return length == WHOLE;
    }

    /** The last step of its path, which a new token in a folder's name leaves as it is. */
    public String name() {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** The same at its source. */
    String sourceName() {
        return url == null ? name() : WebNames.withoutSession(url.getRawPath()).replaceFirst("(?s).*/", "");
    }

    /** What the operator knows it by. */
    public String shown() {
        return shown(path, url);
    }

    static String shown(String path, @Nullable URI url) {
        return url != null && path.startsWith(WebNames.FOLDER) ? Urls.shown(url) : path;
    }
}
