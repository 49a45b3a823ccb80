package hearthcast.control;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;

/** Reads a CSV file with the columns {@code title} and {@code requests}, among any others. */
public final class PopularityFile {
    private static final int MAX_ROWS = 1_000_000;

    /** Whole, so that 1.200 is not taken for a little over one, or in the forms that spreadsheets give whole numbers. */
    private static final Pattern COUNT = Pattern.compile("\\d{1,15}(\\.00?)?|\\d(\\.\\d+)?[eE]\\+?\\d\\d?");

    private PopularityFile() {}

    /** The requests for each title. Rows for the same title add up. */
    public static Map<String, Double> read(Path file) {
        if (!Files.isRegularFile(file)) {
            throw new BadInput(file + (Files.exists(file) ? " is not a file" : " does not exist"));
        }
        try (Reader text = Files.newBufferedReader(file);
                MappingIterator<String[]> rows = new CsvMapper()
                        .readerFor(String[].class)
                        .with(CsvReadFeature.WRAP_AS_ARRAY)
                        .readValues(skipByteOrderMark(text))) {
            return count(file, rows);
        } catch (IOException | JacksonException e) {
            boolean isEncoding =
                    e instanceof CharacterCodingException || e.getCause() instanceof CharacterCodingException;
            String why = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            throw new BadInput(file + (isEncoding ? " is not UTF-8 text" : " cannot be read as CSV: " + why), e);
        }
    }

    private static Map<String, Double> count(Path file, MappingIterator<String[]> rows) {
        Map<String, Double> requests = new LinkedHashMap<>();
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
            if (header.isEmpty()) {
                header = row.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
                if (!header.containsAll(List.of("title", "requests"))) {
                    throw new BadInput(where + "the header must name the columns title and requests, between commas");
                }
                continue;
            }
            if (row.size() != header.size()) {
                throw new BadInput(where + "it has " + row.size() + " fields, and the header has " + header.size());
            }
            String count = row.get(header.indexOf("requests"));
            if (!COUNT.matcher(count).matches()) {
                throw new BadInput(where + "requests must be a number such as 1200, not '" + count + "'");
            }
            requests.merge(row.get(header.indexOf("title")), Double.valueOf(count), Double::sum);
        }
        return requests;
    }

    private static Reader skipByteOrderMark(Reader text) throws IOException {
        text.mark(1);
        if (text.read() != '\uFEFF') {
            text.reset();
        }
        return text;
    }
}
