package hearthcast.lab.check;

import hearthcast.BadInput;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.record.RunFile;
import hearthcast.lab.report.Report;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The files of one run's record, in one or several hosts' folders. */
final class RecordFolders {
    private final List<Path> dirs;

    RecordFolders(List<Path> dirs) {
        List<Path> distinct = new ArrayList<>();
        List<Path> seen = new ArrayList<>();
        for (Path dir : dirs) {
            if (!Files.isDirectory(dir.resolve(RowKind.FOLDER))) {
                throw new BadInput(
                        dir + (Files.isDirectory(dir) ? ": has no folder named record" : ": no such folder"));
            }
            Path real = realPath(dir);
            if (!seen.contains(real)) {
                seen.add(real);
                distinct.add(dir);
            }
        }
        this.dirs = distinct;
    }

    List<Path> files(RowKind kind) {
        return files(RowKind.word(kind) + "{,-*}.csv");
    }

    List<Path> files(String glob) {
        List<Path> files = new ArrayList<>();
        for (Path dir : dirs) {
            try (DirectoryStream<Path> found = Files.newDirectoryStream(dir.resolve(RowKind.FOLDER), glob)) {
                found.forEach(files::add);
            } catch (IOException e) {
                throw new BadInput(dir + ": its record cannot be listed", e);
            }
        }
        return files.stream().sorted().toList();
    }

    /** The run as its writers described it. For rows from elsewhere, as the report beside them does, if there is one. */
    RunFacts run() {
        List<Path> files = runFiles();
        if (files.isEmpty()) {
            return reported(dirs.getFirst().resolve(Report.JSON_FILE));
        }
        RunFacts run = RunFile.read(files.getFirst()).run();
        for (Path file : files) {
            if (!RunFile.read(file).run().equals(run)) {
                throw new BadInput(file + " and " + files.getFirst() + " describe different runs");
            }
        }
        return run;
    }

    /** Whether Hearthcast wrote the record, and not another program. */
    boolean isOwn() {
        return !runFiles().isEmpty();
    }

    /** Whether every host was to list its files at the end. */
    boolean isListed() {
        return runFiles().stream().anyMatch(file -> RunFile.read(file).listed());
    }

    private List<Path> runFiles() {
        return files(RunFile.GLOB).stream().filter(file -> !isCutShort(file)).toList();
    }

    /** Whether a JSON file lacks its end, as after a power cut. */
    static boolean isCutShort(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            if (bytes.length == 0 || bytes[bytes.length - 1] == 0) {
                return true;
            }
            JsonMapper.shared().readTree(bytes);
            return false;
        } catch (JacksonException e) {
            return e instanceof UnexpectedEndOfInputException;
        } catch (IOException e) {
            throw new BadInput(file + ": cannot be read", e);
        }
    }

    private static RunFacts reported(Path file) {
        try {
            JsonNode report = Files.exists(file)
                    ? JsonMapper.shared().readTree(file)
                    : JsonMapper.shared().createObjectNode();
            return new RunFacts(
                    report.path("mode").asString("drill"),
                    report.path("policy").asString("hearthcast"),
                    report.path("scenario").asString("unnamed"),
                    report.path("seed").asLong(0),
                    Math.max(1, report.path("shrink").asInt(1)),
                    report.path("cap_mbps").asDouble(0),
                    Math.round(report.path("warmup_s").asDouble(0) * 1e6),
                    Math.round(report.path("duration_s").asDouble(0) * 1e6),
                    List.of(),
                    report.path("leased").asBoolean(true),
                    Math.max(
                            1,
                            report.path("checked").path("boxes_sampled_one_in").asInt(1)),
                    report.path("top_kbps").asInt(0),
                    0);
        } catch (JacksonException e) {
            throw new BadInput(file + ": not JSON", e);
        }
    }

    private static Path realPath(Path dir) {
        try {
            return dir.toRealPath();
        } catch (IOException e) {
            throw new BadInput(dir + ": cannot be read", e);
        }
    }
}
