package hearthcast.server.csv;

import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Writes one row of CSV (RFC 4180), ending in a line feed. */
public final class CsvLine {
    private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",\r\n]");

    /** What a spreadsheet would run as a formula, which a telephone number is not, and what no payroll can show. */
    private static final Pattern UNSAFE = Pattern.compile("^(?!\\+\\d+$)[=+@-]|\\p{Cc}");

    private CsvLine() {}

    public static String of(List<?> fields) {
        StringJoiner line = new StringJoiner(",", "", "\n");
        for (Object field : fields) {
            line.add(
                    field instanceof String text && NEEDS_QUOTES.matcher(text).find()
                            ? '"' + text.replace("\"", "\"\"") + '"'
                            : field.toString());
        }
        return line.toString();
    }

    /** With the apostrophe that keeps a spreadsheet from running it, if it needs one. */
    public static String escaped(String text) {
        return isSafe(text) ? text : "'" + text;
    }

    public static String unescaped(String text) {
        return text.startsWith("'") && !isSafe(text.substring(1)) ? text.substring(1) : text;
    }

    /** Whether the text stays text in whatever opens the file. */
    public static boolean isSafe(String text) {
        return !UNSAFE.matcher(text).find();
    }
}
