package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.hls.Uris;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The folder of the playlist that is being published. Every file is read through here, by a path relative to the
 * folder, and nothing outside it can be: not by {@code ..}, an absolute path or a symbolic link.
 */
final class PackageFolder {
    private final Path root;
    private final String asGiven;
    private final String entry;

    PackageFolder(Path playlist) {
        Path absolute = playlist.toAbsolutePath();
        Path parent = absolute.getParent();
        if (parent == null || !Files.isRegularFile(absolute)) {
            throw new BadInput(
                    playlist + (Files.isDirectory(absolute) ? " is a folder; name its playlist" : ": no such file"));
        }
        try {
            root = parent.toRealPath();
        } catch (IOException e) {
            throw unreadable(parent.toString(), e);
        }
        asGiven = parent.normalize().toString();
        entry = parent.relativize(absolute).toString();
    }

    String entry() {
        return entry;
    }

    /** The path that {@code name} means in the playlist at {@code from}, or null if it leads out of the folder. */
    @Nullable
    String resolve(String from, String name) {
        if (!name.startsWith("/")) {
            return normalize(from.substring(0, from.lastIndexOf('/') + 1) + name);
        }
        String prefix = name.startsWith(asGiven + "/") ? asGiven : root.toString();
        return name.startsWith(prefix + "/") ? normalize(name.substring(prefix.length())) : null;
    }

    boolean exists(String path) {
        return path.indexOf('\0') < 0 && Files.isRegularFile(locate(path));
    }

    /** Whether an existing file is really elsewhere, behind a symbolic link. */
    boolean escapes(String path) {
        try {
            return !locate(path).toRealPath().startsWith(root);
        } catch (IOException e) {
            throw unreadable(path, e);
        }
    }

    BasicFileAttributes attributes(String path) {
        try {
            return Files.readAttributes(locate(path), BasicFileAttributes.class);
        } catch (IOException e) {
            throw unreadable(path, e);
        }
    }

    byte[] read(String path, long offset, int length) {
        if (escapes(path)) {
            throw new BadInput(path + " links to a file outside " + asGiven);
        }
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try (FileChannel file = FileChannel.open(locate(path))) {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, offset + bytes.position()) < 0) {
                    throw new EOFException("it shrank while it was being published");
                }
            }
        } catch (IOException e) {
            throw unreadable(path, e);
        }
        return bytes.array();
    }

    /** Through a URI, because a plain string cannot name a non-ASCII file in the POSIX locale. */
    private Path locate(String path) {
        return root.resolve(Path.of("/").relativize(Path.of(URI.create("file:///" + Uris.encodePath(path)))));
    }

    private static @Nullable String normalize(String path) {
        Deque<String> steps = new ArrayDeque<>();
        for (String step : path.split("/", -1)) {
            if (step.equals("..")) {
                if (steps.pollLast() == null) {
                    return null;
                }
            } else if (!step.isEmpty() && !step.equals(".")) {
                steps.add(step);
            }
        }
        return String.join("/", steps);
    }

    private static BadInput unreadable(String path, IOException e) {
        String cause = switch (e) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            default -> String.valueOf(e.getMessage());
        };
        return new BadInput("cannot read " + path + ": " + cause, e);
    }
}
