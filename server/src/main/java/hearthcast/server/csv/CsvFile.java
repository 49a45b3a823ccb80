package hearthcast.server.csv;

import hearthcast.BadInput;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Reads the named columns of a CSV file, among any others. */
public final class CsvFile {
    private static final int MAX_ROWS = 1_000_000;

    /** A sheet's header is looked for among so many first lines, with each of the separators that spreadsheets write. */
    private static final int HEADER_WITHIN_LINES = 20;

    private static final List<String> SEPARATORS = List.of(",", ";", "\t");

    /**
     * One row.
     *
     * @param values of the columns that were asked for, in that order
     */
    public record Row(Path file, int number, List<String> values) {
        /** The file and row, to start a message with. */
        public String where() {
            return file + " row " + number + ": ";
        }
    }

    private enum Form {
        STRICT,
        MAY_BE_BARE,
        SHEET
    }

    private record Layout(int linesAbove, char separator) {
        static final Layout PLAIN = new Layout(0, ',');
    }

    private final Path file;
    private final List<String> columns;
    private final List<String> required;
    private final Form form;

    private CsvFile(Path file, List<String> columns, int required, Form form) {
        this.file = file;
        this.columns = columns;
        this.required = columns.subList(0, required);
        this.form = form;
    }

    /** Throws {@link BadInput} if the file cannot be read, or lacks a column. */
    public static void read(Path file, List<String> columns, Consumer<Row> each) {
        var _ = new CsvFile(file, columns, columns.size(), Form.STRICT).forEach(each);
    }

    /** The same for one column, which needs no header if it is the file's only one. */
    public static void readColumn(Path file, String column, Consumer<Row> each) {
        var _ = new CsvFile(file, List.of(column), 1, Form.MAY_BE_BARE).forEach(each);
    }

    /**
     * The same, but it also takes semicolons or tabs, a title above the header, and rows that end early. A caller must refuse
     * a number such as 1.200, which may mean either of two. Returns the header, in lower case.
     *
     * @param required how many of the columns must be there. Any later one that is not counts as empty.
     */
    public static List<String> readSheet(Path file, List<String> columns, int required, Consumer<Row> each) {
        return new CsvFile(file, columns, required, Form.SHEET).forEach(each);
    }

    private List<String> forEach(Consumer<Row> each) {
        if (!Files.isRegularFile(file)) {
            throw new BadInput(file + (Files.exists(file) ? " is not a file" : " does not exist"));
        }
        try (BufferedReader text = Files.newBufferedReader(file)) {
            Layout layout = form == Form.SHEET ? findHeader() : Layout.PLAIN;
            skipByteOrderMark(text);
            for (int line = 0; line < layout.linesAbove; line++) {
                var _ = text.readLine();
            }
            try (MappingIterator<String[]> rows = new CsvMapper()
                    .readerFor(String[].class)
                    .with(CsvSchema.emptySchema().withColumnSeparator(layout.separator))
                    .with(CsvReadFeature.WRAP_AS_ARRAY)
                    .with(CsvReadFeature.TRIM_SPACES)
                    .readValues(text)) {
                return forEach(rows, layout.linesAbove + 1, each);
            }
        } catch (IOException | JacksonException e) {
            boolean isEncoding =
                    e instanceof CharacterCodingException || e.getCause() instanceof CharacterCodingException;
            String why = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            throw new BadInput(
                    file
                            + (isEncoding
                                    ? " is not UTF-8 text; save it as \"CSV UTF-8\""
                                    : " cannot be read as CSV: " + why),
                    e);
        }
    }

    private List<String> forEach(MappingIterator<String[]> rows, int firstNumber, Consumer<Row> each) {
        List<String> header = List.of();
        for (int number = firstNumber, taken = 0; rows.hasNextValue(); number++) {
            Row row = new Row(
                    file,
                    number,
                    Arrays.stream(rows.nextValue()).map(CsvFile::clean).toList());
            List<String> fields = row.values;
            if (fields.stream().allMatch(String::isEmpty)) {
                continue;
            }
            if (header.isEmpty()
                    && form == Form.MAY_BE_BARE
                    && fields.size() == 1
                    && !fields.getFirst().equalsIgnoreCase(columns.getFirst())) {
                header = columns;
            } else if (header.isEmpty()) {
                header = fields.stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .toList();
                if (!header.containsAll(required)) {
                    throw new BadInput(row.where() + "the header must name the columns "
                            + String.join(" and ", required) + ", between commas");
                }
                continue;
            }
            if (++taken > MAX_ROWS) {
                throw new BadInput(row.where() + "no more than " + MAX_ROWS + " rows are read");
            }
            if (form == Form.SHEET
                    ? !fields.stream().skip(header.size()).allMatch(String::isEmpty)
                    : fields.size() != header.size()) {
                throw new BadInput(
                        row.where() + "it has " + fields.size() + " fields, and the header has " + header.size());
            }
            each.accept(new Row(
                    file,
                    number,
                    columns.stream()
                            .map(header::indexOf)
                            .map(at -> at >= 0 && at < fields.size() ? fields.get(at) : "")
                            .toList()));
        }
        return header;
    }

    private Layout findHeader() throws IOException {
        try (BufferedReader text = Files.newBufferedReader(file)) {
            skipByteOrderMark(text);
            for (int above = 0; above < HEADER_WITHIN_LINES; above++) {
                String line = Objects.requireNonNullElse(text.readLine(), "")
                        .replace("\"", "")
                        .toLowerCase(Locale.ROOT);
                for (String separator : SEPARATORS) {
                    if (Arrays.stream(line.split(separator, -1))
                            .map(CsvFile::clean)
                            .toList()
                            .containsAll(required)) {
                        return new Layout(above, separator.charAt(0));
                    }
                }
            }
        }
        return Layout.PLAIN;
    }

    /** Text that was pasted from a web page brings spaces that do not break. */
    private static String clean(String field) {
        return field.replace('\u00A0', ' ').strip();
    }

    private static void skipByteOrderMark(Reader text) throws IOException {
        text.mark(1);
        if (text.read() != '\uFEFF') {
            text.reset();
        }
    }
}
