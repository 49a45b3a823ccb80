package hearthcast.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What can happen to a data directory. */
final class Disks {
    private Disks() {}

    static void wipe(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            for (Path child : list(path)) {
                wipe(child);
            }
        }
        Files.deleteIfExists(path);
    }

    /** The source may be in use, so the copy need not be consistent. */
    static void copy(Path from, Path to) throws IOException {
        wipe(to);
        try {
            Files.copy(from, to);
            if (Files.isDirectory(to)) {
                for (Path child : list(from)) {
                    copy(child, to.resolve(child.getFileName()));
                }
            }
        } catch (NoSuchFileException ignored) {
            // Renamed or purged meanwhile.
        }
    }

    /** The log's files, oldest first. */
    static List<Path> segments(Path dir) throws IOException {
        // A walk would fail on a file that a running replica purges meanwhile.
        try (Stream<Path> files = Files.list(new DataDir(dir, Group.NAME, 0).segments())) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .sorted(Comparator.comparingLong(
                            file -> Long.parseLong(file.getFileName().toString().replaceAll("\\D+(\\d+).*", "$1"))))
                    .toList();
        }
    }

    /** Overwrites a few bytes, that share of the way through what the file holds before any padding. */
    static void scribble(Path file, double share) throws IOException {
        overwrite(file, (long) (used(file) * share), new byte[] {-1, -2, -3, -4, -5});
    }

    /** The last that holds more than padding. */
    static void zeroLastSector(Path file) throws IOException {
        overwrite(file, (used(file) - 1) / 512 * 512L, new byte[512]);
    }

    private static int used(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int used = bytes.length;
        while (used > 0 && bytes[used - 1] == 0) {
            used--;
        }
        return used;
    }

    private static void overwrite(Path file, long at, byte[] bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(bytes), at);
        }
    }

    static List<Path> list(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.toList();
        }
    }
}
