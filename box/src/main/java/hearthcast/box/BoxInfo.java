package hearthcast.box;

import hearthcast.common.io.Json;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;

/** Who a running box is and where it listens. It prints this as JSON, and writes it to {@link #FILE} in its folder. */
public record BoxInfo(
        long id,
        String listen,
        @Nullable String gateway,
        @Nullable String metrics) {
    public static final String FILE = "box.json";

    /** The file exists once the box that uses this folder has started. */
    public static BoxInfo read(Path dataDir) {
        return Json.MAPPER
                .readerFor(BoxInfo.class)
                .without(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                .readValue(dataDir.resolve(FILE));
    }
}
