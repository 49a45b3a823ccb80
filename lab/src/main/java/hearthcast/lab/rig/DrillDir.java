package hearthcast.lab.rig;

import hearthcast.common.io.Draft;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** One host's output folder. The drill's processes on that host talk through small files in it. */
public record DrillDir(Path out) {
    /** Everything but the record and the report. */
    public Path work() {
        return out.resolve("drill");
    }

    public Path scenario() {
        return work().resolve("scenario.toml");
    }

    public Path plan() {
        return work().resolve("plan.json");
    }

    public Path bulletin() {
        return work().resolve("bulletin.json");
    }

    public Path cluster() {
        return work().resolve("cluster");
    }

    public Path fleetStatus(int fleet) {
        return work().resolve("fleet-" + fleet + ".json");
    }

    public Path laneSocket(int lane) {
        return work().resolve("lane-" + lane + ".json");
    }

    public Path log(String file) {
        return work().resolve("logs").resolve(file);
    }

    /** Readers see the old value or the new. Nothing is synced, since no reader outlives the machine. */
    public static void write(Path file, Object value) {
        try (Draft draft = Draft.of(file)) {
            Files.write(
                    draft.path(), Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
            draft.commitUnsynced();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> Optional<T> read(Path file, Class<T> type) {
        try {
            return Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), type));
        } catch (NoSuchFileException notYet) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
