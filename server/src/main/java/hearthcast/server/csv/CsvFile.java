package hearthcast.server.csv;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;

/** Reads the named columns of a CSV file, among any others. */
public final class CsvFile {
    private static final int MAX_ROWS = 1_000_000;

    /**
     * One row.
     *
     * @param where the file and row, to start a message with
     * @param values of the columns that were asked for, in that order
     */
    public record Row(String where, List<String> values) {}

    private CsvFile() {}

    /** Throws {@link BadInput} if the file cannot be read, or lacks a column. */
    public static void read(Path file, List<String> columns, Consumer<Row> each) {
        read(file, columns, false, each);
    }

    /** The same for one column, which needs no header if it is the file's only one. */
    public static void readColumn(Path file, String column, Consumer<Row> each) {
        read(file, List.of(column), true, each);
    }

    private static void read(Path file, List<String> columns, boolean mayBeBare, Consumer<Row> each) {
        if (!Files.isRegularFile(file)) {
            throw new BadInput(file + (Files.exists(file) ? " is not a file" : " does not exist"));
        }
        try (Reader text = Files.newBufferedReader(file);
                MappingIterator<String[]> rows = new CsvMapper()
                        .readerFor(String[].class)
                        .with(CsvReadFeature.WRAP_AS_ARRAY)
                        .readValues(skipByteOrderMark(text))) {
            read(file, rows, columns, mayBeBare, each);
        } catch (IOException | JacksonException e) {
            boolean isEncoding =
                    e instanceof CharacterCodingException || e.getCause() instanceof CharacterCodingException;
            String why = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            throw new BadInput(file + (isEncoding ? " is not UTF-8 text" : " cannot be read as CSV: " + why), e);
        }
    }

    private static void read(
            Path file, MappingIterator<String[]> rows, List<String> columns, boolean mayBeBare, Consumer<Row> each) {
        List<String> header = List.of();
        for (int number = 1; rows.hasNextValue(); number++) {
            List<String> row =
                    Arrays.stream(rows.nextValue()).map(String::strip).toList();
            String where = file + " row " + number + ": ";
            if (number > MAX_ROWS) {
                throw new BadInput(where + "no more than " + MAX_ROWS + " rows are read");
            }
            if (row.stream().allMatch(String::isEmpty)) {
                continue;
            }
            if (header.isEmpty()
                    && mayBeBare
                    && row.size() == 1
                    && !row.getFirst().equalsIgnoreCase(columns.getFirst())) {
                header = columns;
            } else if (header.isEmpty()) {
                header = row.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
                if (!header.containsAll(columns)) {
                    throw new BadInput(where + "the header must name the columns " + String.join(" and ", columns)
                            + ", between commas");
                }
                continue;
            }
            if (row.size() != header.size()) {
                throw new BadInput(where + "it has " + row.size() + " fields, and the header has " + header.size());
            }
            each.accept(new Row(
                    where, columns.stream().map(header::indexOf).map(row::get).toList()));
        }
    }

    private static Reader skipByteOrderMark(Reader text) throws IOException {
        text.mark(1);
        if (text.read() != '\uFEFF') {
            text.reset();
        }
        return text;
    }
}
