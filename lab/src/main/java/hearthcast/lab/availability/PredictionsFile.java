package hearthcast.lab.availability;

import hearthcast.BadInput;
import hearthcast.common.io.Draft;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** Writes a replay's predictions as {@code box,at_s,p_stays}. The file appears whole or not at all. */
public final class PredictionsFile {
    private PredictionsFile() {}

    public static Accuracy write(Replay replay, Path file) {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new BadInput(file + ": not a regular file");
        }
        try (Draft draft = Draft.of(file)) {
            Accuracy accuracy;
            try (SequenceWriter rows = CsvMapper.shared()
                    .writer()
                    .with(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING)
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                    .writeValues(Files.newBufferedWriter(draft.path()))) {
                rows.write(List.of("box", "at_s", "p_stays"));
                accuracy = replay.run((box, atS, pStays) -> rows.write(List.of(box, atS, pStays)));
            }
            draft.commitUnsynced();
            return accuracy;
        } catch (IOException | JacksonException e) {
            boolean hasFolder = Files.isDirectory(file.resolveSibling("."));
            throw new BadInput("cannot write " + file + ": " + (hasFolder ? e.getMessage() : "no such folder"), e);
        }
    }
}
