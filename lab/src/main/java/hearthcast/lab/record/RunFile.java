package hearthcast.lab.record;

import hearthcast.BadInput;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A {@link RunFacts} as it is stored beside the rows, in {@code run-*.json}.
 *
 * @param listed whether the run ends by writing its {@link RecordContents}, as those before 0.6.0 did not
 */
public record RunFile(int version, RunFacts run, boolean listed) {
    public static final String GLOB = "run-*.json";
    private static final int VERSION = 1;

    /** How every such file begins. */
    static final String OPENING = "{\"version\":" + VERSION + ",\"run\":";

    static void write(Path folder, String writer, RunFacts run) {
        JsonMapper.shared().writeValue(folder.resolve(GLOB.replace("*", writer)), new RunFile(VERSION, run, true));
    }

    public static RunFile read(Path file) {
        try {
            RunFile stored = JsonMapper.shared()
                    .readerFor(RunFile.class)
                    .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                    .readValue(file);
            if (stored == null || stored.version() != VERSION || stored.run() == null) {
                throw new BadInput(file + ": not a run description of version " + VERSION);
            }
            return stored;
        } catch (JacksonException e) {
            throw new BadInput(file + ": not a run description", e);
        }
    }
}
