package hearthcast.publisher.ondemand;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;

/**
 * Remembers how each title's files stood when it was published, so that a library's next run need not read those that
 * nobody has touched. Like git's index, it only saves work: a title that it does not vouch for is compared by its hashes.
 */
public final class Stamps {
    private final Path file;
    private final boolean inPlace;
    private final Map<String, String> byName = new TreeMap<>();

    public Stamps(Path file, boolean inPlace) {
        this.file = file;
        this.inPlace = inPlace;
        try {
            byName.putAll(Json.MAPPER.readValue(Files.readAllBytes(file), new TypeReference<Map<String, String>>() {}));
        } catch (IOException | JacksonException _) {
            // Then every title is read.
        }
    }

    /** Whether {@code current} is the edition that was published from files with this stamp. */
    public boolean vouchesFor(Title current, @Nullable String stamp) {
        return stamp != null && entry(current, stamp).equals(byName.get(current.name()));
    }

    public void record(Title published, @Nullable String stamp) {
        byName.compute(published.name(), (_, _) -> stamp == null ? null : entry(published, stamp));
    }

    public void save() throws IOException {
        DurableFiles.write(file, Json.MAPPER.writeValueAsBytes(byName));
    }

    private String entry(Title title, String stamp) {
        return Sha256.ofToken(
                title.id() + (title.nonce().isNone() ? "" : " " + title.nonce()) + " " + inPlace + " " + stamp);
    }
}
