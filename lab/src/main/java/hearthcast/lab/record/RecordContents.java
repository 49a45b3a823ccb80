package hearthcast.lab.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one host's record held once all its writers had ended. Those that are killed cannot count their own rows.
 *
 * @param hostsWithoutHomes how many of the first hosts ran only servers
 * @param lines by the file's name
 */
public record RecordContents(int host, int hosts, int hostsWithoutHomes, Map<String, Long> lines) {
    public static final String GLOB = "contents-*.json";

    /** How every such file begins. */
    static final String OPENING = "{\"host\":";

    public RecordContents {
        lines = new TreeMap<>(Map.copyOf(lines));
    }

    /** For a run on one machine. */
    public static void write(Path dir) {
        write(dir, 0, 1, 0);
    }

    public static void write(Path dir, int host, int hosts, int hostsWithoutHomes) {
        Path folder = dir.resolve(RowKind.FOLDER);
        try (Stream<Path> files = Files.list(folder)) {
            Map<String, Long> lines = files.filter(RecordContents::holdsRows).toList().parallelStream()
                    .collect(Collectors.toMap(file -> file.getFileName().toString(), RecordContents::countLines));
            JsonMapper.shared()
                    .writeValue(
                            folder.resolve(GLOB.replace("*", "host" + host)),
                            new RecordContents(host, hosts, hostsWithoutHomes, lines));
        } catch (IOException e) {
            throw new BadInput(folder + " cannot be listed", e);
        }
    }

    public static RecordContents read(Path file) {
        try {
            RecordContents stored = JsonMapper.shared().readValue(file, RecordContents.class);
            if (stored == null) {
                throw new BadInput(file + ": not a record's contents");
            }
            return stored;
        } catch (JacksonException e) {
            throw new BadInput(file + ": not a record's contents", e);
        }
    }

    /** The files that have lost lines since, or are gone. */
    public Stream<Path> shortenedBeside(Path list) {
        return lines.entrySet().parallelStream()
                .filter(listed -> countLines(list.resolveSibling(listed.getKey())) < listed.getValue())
                .map(listed -> list.resolveSibling(listed.getKey()));
    }

    private static boolean holdsRows(Path file) {
        return Arrays.stream(RowKind.values()).anyMatch(kind -> kind.isIn(file));
    }

    private static long countLines(Path file) {
        if (!Files.isRegularFile(file)) {
            return 0;
        }
        try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
            return lines.filter(line -> !line.isBlank()).count();
        } catch (IOException | UncheckedIOException e) {
            throw new BadInput(file + ": cannot be read", e);
        }
    }
}
