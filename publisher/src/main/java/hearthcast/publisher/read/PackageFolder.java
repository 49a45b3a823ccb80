package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.Uris;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.read.Locator.Found;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The folder of a local package. Files are read by a path relative to it, and nothing outside it can be: not by
 * {@code ..}, an absolute path or a symbolic link.
 */
final class PackageFolder {
    private final Path parent;
    private final Path asGiven;
    private final boolean isLive;

    /** Null until the folder has been there. */
    private volatile @Nullable Path real;

    /** @param isLive whether an encoder may have yet to make the folder, or may lead its path to another */
    PackageFolder(Path manifest, boolean isLive) {
        Path above = manifest.toAbsolutePath().getParent();
        if (above == null || Files.isDirectory(manifest)) {
            throw new BadInput(manifest + " is a folder; name its playlist, or use --library");
        }
        this.isLive = isLive;
        parent = above;
        asGiven = above.normalize();
        try {
            real = above.toRealPath();
        } catch (IOException e) {
            if (!isLive || !(e instanceof NoSuchFileException)) {
                throw new BadInput(manifest + ": no such file", e);
            }
        }
    }

    Path root() {
        return Objects.requireNonNullElse(real, asGiven);
    }

    /** The path of a top manifest. */
    String pathOf(Path manifest) {
        Path absolute = manifest.toAbsolutePath().normalize();
        if (!absolute.startsWith(asGiven)) {
            throw new BadInput(manifest + " is not in or below " + asGiven + ", the first playlist's folder");
        }
        return asGiven.relativize(absolute).toString();
    }

    /**
     * Reads the text as a URI or else, since ffmpeg writes its system's file names unescaped, as a file name. Null if it
     * leads out of the folder.
     */
    @Nullable
    Found locate(String from, String uri) {
        String name = Uris.path(uri);
        Found asUri = found(from, Uris.decode(name), uri.substring(name.length()));
        for (String literal : List.of(uri, uri.replace('\\', '/'))) {
            Found asName = found(from, literal, "");
            if (asName != null && !asName.equals(asUri) && exists(asName) && (asUri == null || !exists(asUri))) {
                return asName;
            }
        }
        return asUri;
    }

    boolean exists(Found file) {
        return file.path().indexOf('\0') < 0 && Files.isRegularFile(locate(root(), file.path()));
    }

    Stat stat(String path) throws IOException {
        BasicFileAttributes file = Files.readAttributes(inside(path), BasicFileAttributes.class);
        if (!file.isRegularFile()) {
            throw new NoSuchFileException(path);
        }
        return new Stat(
                file.size(),
                file.lastModifiedTime().toString(),
                file.lastModifiedTime().toMillis());
    }

    /** Unlike its date, this moves whenever the file is written or replaced, and cannot be set back. */
    String changedAt(String path) throws IOException {
        return Files.readAttributes(inside(path), "unix:ctime,ino").toString();
    }

    InputStream open(String path) throws IOException {
        return Files.newInputStream(inside(path));
    }

    byte[] read(String path, long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try (FileChannel file = FileChannel.open(inside(path))) {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, offset + bytes.position()) < 0) {
                    throw new EOFException("it shrank while it was being published");
                }
            }
        }
        return bytes.array();
    }

    private @Nullable Found found(String from, String name, String query) {
        if (!name.startsWith("/")) {
            String path = Locator.resolve(from, name);
            return path == null ? null : new Found(path, null, Uris.encodePath(name) + query);
        }
        String prefix = (name.startsWith(asGiven + "/") ? asGiven : root()) + "/";
        String path = name.startsWith(prefix) ? Locator.resolve("", name.substring(prefix.length())) : null;
        return path == null ? null : new Found(path, null, Locator.uriOf(from, path) + query);
    }

    private Path inside(String path) throws IOException {
        if (path.indexOf('\0') >= 0) {
            throw new NoSuchFileException(path);
        }
        Path root = isLive ? parent.toRealPath() : root();
        real = root;
        Path file = locate(root, path).toRealPath();
        if (!file.startsWith(root)) {
            throw new BadInput(path + " links to a file outside the playlist's folder");
        }
        return file;
    }

    /** Through a URI, because a plain string cannot name a non-ASCII file in the POSIX locale. */
    private static Path locate(Path root, String path) {
        return root.resolve(Path.of("/").relativize(Path.of(URI.create("file:///" + Uris.encodePath(path)))));
    }
}
