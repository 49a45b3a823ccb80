package hearthcast.origin.host;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/**
 * What a {@link Fence} leaves on the disk when it will grant no more terms. A disk that has this has all the terms of these runs.
 *
 * @param runs the random ids of the origin's last runs, newest first. Each began where the next in the list had stopped cleanly.
 * @param circles by live edition
 */
record CleanStop(List<Long> runs, Map<Integer, Long> circles) {
    /** Removes it from the disk. One that is missing or cannot be read proves nothing, and names no runs. */
    static CleanStop take(Path file) {
        try {
            byte[] json = Files.readAllBytes(file);
            Files.delete(file);
            return Json.MAPPER.readValue(json, CleanStop.class);
        } catch (IOException | JacksonException _) {
            return new CleanStop(List.of(), Map.of());
        }
    }

    void write(Path file) throws IOException {
        DurableFiles.write(file, Json.MAPPER.writeValueAsBytes(this));
    }
}
