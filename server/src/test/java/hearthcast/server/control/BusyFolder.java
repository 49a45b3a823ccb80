package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.TreeMap;

/** A running process's folder, where a file may be renamed or deleted between being listed and being read. */
public final class BusyFolder {
    private BusyFolder() {}

    /** Every file below it, with a character for each byte. It begins again if one has gone, so misses none that moved. */
    public static Map<Path, String> read(Path folder) throws IOException {
        while (true) {
            try {
                return readOnce(folder);
            } catch (NoSuchFileException gone) {
                if (Files.notExists(folder)) {
                    throw gone;
                }
            }
        }
    }

    private static Map<Path, String> readOnce(Path folder) throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        Files.walkFileTree(folder, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (attributes.isRegularFile()) {
                    contents.put(file, Files.readString(file, ISO_8859_1));
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return contents;
    }
}
