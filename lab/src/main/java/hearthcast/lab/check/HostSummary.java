package hearthcast.lab.check;

import hearthcast.BadInput;
import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Score;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** What is left of a host's requests once it has checked them itself. */
record HostSummary(int version, Score.Stored score, List<Findings.Stored> findings) {
    static final int VERSION = 1;
    static final String FILE = "requests-checked.json";

    static HostSummary read(Path file) {
        try {
            HostSummary summary = JsonMapper.shared()
                    .readerFor(HostSummary.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(file);
            if (summary == null || summary.version() != VERSION) {
                throw new BadInput(file + ": not a summary of version " + VERSION);
            }
            return summary;
        } catch (JacksonException e) {
            throw new BadInput(file + ": not a whole summary", e);
        }
    }

    void write(Path file) {
        JsonMapper.shared().writeValue(file, this);
    }
}
