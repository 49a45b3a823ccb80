package hearthcast.server.isp;

import hearthcast.BadInput;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.server.csv.CsvFile;
import hearthcast.server.csv.CsvLine;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The table as an operator writes it. */
public final class IspFile {
    public static final List<String> COLUMNS = List.of("prefix", "isp", "lends", "crosses");

    private static final int REQUIRED_COLUMNS = 2;
    private static final int LONGEST_NAME = 200;

    /** Other columns are passed over, but a mark under another heading would be lost without a word. */
    private static final Pattern LIKE_A_MARK = Pattern.compile("(?<![a-z])(never|no)?(lend|cross)");

    private record Entry(Prefix prefix, Locality locality, int row) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, String> spellings = new HashMap<>();

    private IspFile() {}

    /** Throws {@link BadInput} that names a bad row. */
    public static IspTable read(Path file) {
        IspFile reader = new IspFile();
        for (String column : CsvFile.readSheet(file, COLUMNS, REQUIRED_COLUMNS, reader::add)) {
            if (!COLUMNS.contains(column) && LIKE_A_MARK.matcher(column).find()) {
                throw new BadInput(
                        file + " has a column '" + column + "'; marks go under 'lends' and 'crosses', as yes or no");
            }
        }
        if (reader.entries.isEmpty()) {
            throw new BadInput(file + " has no rows; `hearthcast isps clear` takes the table away");
        }
        return reader.toTable(file);
    }

    /** A row's values, in the order of {@link #COLUMNS}. */
    public static List<String> values(Prefix prefix, Locality locality) {
        return List.of(
                PrefixText.format(prefix),
                CsvLine.escaped(locality.isp()),
                locality.lends() ? "yes" : "no",
                locality.crosses() ? "yes" : "no");
    }

    private void add(CsvFile.Row row) {
        List<String> values = row.values();
        try {
            Prefix prefix = PrefixText.parse(values.get(0));
            Locality locality = new Locality(
                    isp(values.get(1)),
                    Locality.NO_REGION,
                    allows("lends", values.get(2)),
                    allows("crosses", values.get(3)));
            entries.add(new Entry(prefix, locality, row.number()));
        } catch (BadInput e) {
            throw new BadInput(row.where() + e.getMessage(), e);
        }
    }

    /** Names that differ only in case, or in how their accents are encoded, are one ISP's. */
    private String isp(String written) {
        String name = Normalizer.normalize(CsvLine.unescaped(written), Normalizer.Form.NFC);
        if (name.isEmpty() || name.length() > LONGEST_NAME || name.chars().anyMatch(Character::isISOControl)) {
            throw new BadInput("the ISP needs a name of one line, with at most " + LONGEST_NAME + " characters");
        }
        return spellings.computeIfAbsent(name.toLowerCase(Locale.ROOT), _ -> name);
    }

    private static boolean allows(String column, String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "", "yes", "y", "true", "1" -> true;
            case "no", "n", "false", "0", "never" -> false;
            default -> throw new BadInput("'" + column + "' must be yes, no or empty, not '" + value + "'");
        };
    }

    private IspTable toTable(Path file) {
        entries.sort(Comparator.comparing(Entry::prefix));
        List<Entry> distinct = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            if (distinct.isEmpty() || !distinct.getLast().prefix.equals(entry.prefix)) {
                distinct.add(entry);
            } else if (!distinct.getLast().locality.equals(entry.locality)) {
                throw new BadInput(file + " row " + entry.row + ": row " + distinct.getLast().row
                        + " says something else of " + PrefixText.format(entry.prefix) + "; keep one of them");
            }
        }
        IspTable.Builder table = new IspTable.Builder(distinct.size());
        distinct.forEach(entry -> table.add(entry.prefix, entry.locality));
        return table.build();
    }
}
