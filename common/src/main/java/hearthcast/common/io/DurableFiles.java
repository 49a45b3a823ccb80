package hearthcast.common.io;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Whole-file writes that survive a power cut. */
public final class DurableFiles {
    /** The JDK copies each write into a native buffer of its size, and keeps that for the thread. */
    private static final int PIECE_BYTES = 128 << 10;

    /** Folders that a thread is making. Another that finds one there must not rely on it yet. */
    private static final Set<Path> UNFLUSHED = ConcurrentHashMap.newKeySet();

    private DurableFiles() {}

    /** Whether this is a write in progress, or what a crash left of one. */
    public static boolean isDraft(Path file) {
        return String.valueOf(file.getFileName()).startsWith(Draft.PREFIX);
    }

    /** Refuses a name that a user gave for a new file, if it is taken or its folder is missing. Returns the folder. */
    public static Path requireNew(Path file) {
        Path folder = file.toAbsolutePath().getParent();
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new BadInput(file + " exists already");
        }
        if (folder == null || !Files.isDirectory(folder) || !Files.isWritable(folder)) {
            throw new BadInput(file + " is in no existing folder that this user may write to");
        }
        return folder;
    }

    /** Makes a folder and whatever is missing above it. A new folder lasts only once its parent has been flushed. */
    public static Path createFolder(Path folder) throws IOException {
        Path absolute = folder.toAbsolutePath();
        if (!Files.isDirectory(absolute) || UNFLUSHED.contains(absolute)) {
            Path parent = folderOf(absolute);
            if (!Files.isRegularFile(parent)) {
                createFolder(parent);
            }
            UNFLUSHED.add(absolute);
            Files.createDirectories(folder);
            sync(parent);
            UNFLUSHED.remove(absolute);
        }
        return folder;
    }

    /** Afterwards the file has its old content or the new, never part of either. Only its owner can read it. */
    public static void write(Path file, byte[]... parts) throws IOException {
        createFolder(folderOf(file));
        try (Draft draft = Draft.ownerOnly(file)) {
            try (FileChannel out = FileChannel.open(draft.path(), StandardOpenOption.WRITE)) {
                for (byte[] part : parts) {
                    int at = 0;
                    while (at < part.length) {
                        at += out.write(ByteBuffer.wrap(part, at, Math.min(PIECE_BYTES, part.length - at)));
                    }
                }
            }
            draft.commit();
        }
    }

    /** Adds to a file that exists. A crash may leave part of these bytes. */
    public static void append(Path file, byte[] bytes) throws IOException {
        Files.write(file, bytes, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
    }

    /** Flushes a file, or a folder's entries. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Renames a file or folder that is already flushed, durably. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(folderOf(to));
    }

    /** Others may be deleting it too. Follows no links. */
    public static void deleteTree(Path folder) throws IOException {
        for (Path path : childrenFirst(folder)) {
            Files.deleteIfExists(path);
        }
    }

    private static List<Path> childrenFirst(Path folder) throws IOException {
        try (Stream<Path> tree = Files.walk(folder)) {
            return tree.toList().reversed();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }
}
