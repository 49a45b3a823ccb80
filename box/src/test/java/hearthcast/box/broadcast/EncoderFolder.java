package hearthcast.box.broadcast;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;

/** An encoder's files, dated by the story's clock. */
final class EncoderFolder {
    private final Path path;
    private final InstantSource calendar;
    private final Map<String, String> contents = new HashMap<>();
    private long writes;

    EncoderFolder(Path path, InstantSource calendar) throws IOException {
        this.path = Files.createDirectories(path);
        this.calendar = calendar;
    }

    String pathOf(String name) {
        return path.resolve(name).toString();
    }

    void writeIfOther(String name, String bytes) {
        if (!bytes.equals(contents.get(name))) {
            write(name, bytes, false);
        }
    }

    /** In place. */
    void write(String name, String bytes, boolean appends) {
        contents.merge(name, bytes, (before, _) -> appends ? before + bytes : bytes);
        try {
            Path file = Files.write(
                    path.resolve(name),
                    bytes.getBytes(ISO_8859_1),
                    StandardOpenOption.CREATE,
                    appends ? StandardOpenOption.APPEND : StandardOpenOption.TRUNCATE_EXISTING);
            Files.setLastModifiedTime(file, FileTime.from(calendar.instant().plusNanos(++writes)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void delete(String name) {
        try {
            if (contents.remove(name) != null) {
                Files.delete(path.resolve(name));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
