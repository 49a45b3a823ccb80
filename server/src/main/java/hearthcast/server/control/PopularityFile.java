package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.server.csv.CsvFile;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads a CSV file with the columns {@code title} and {@code requests}, among any others. */
public final class PopularityFile {
    /** Whole, so that 1.200 is not taken for a little over one, or in the forms that spreadsheets give whole numbers. */
    private static final Pattern COUNT = Pattern.compile("\\d{1,15}(\\.00?)?|\\d(\\.\\d+)?[eE]\\+?\\d\\d?");

    private PopularityFile() {}

    /** The requests for each title. Rows for the same title add up. */
    public static Map<String, Double> read(Path file) {
        Map<String, Double> requests = new LinkedHashMap<>();
        var _ = CsvFile.readSheet(file, List.of("title", "requests"), 2, row -> {
            String count = row.values().getLast();
            if (!COUNT.matcher(count).matches()) {
                throw new BadInput(row.where() + "requests must be a number such as 1200, not '" + count + "'");
            }
            requests.merge(row.values().getFirst(), Double.valueOf(count), Double::sum);
        });
        return requests;
    }
}
