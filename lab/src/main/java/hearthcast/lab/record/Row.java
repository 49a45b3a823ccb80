package hearthcast.lab.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * One line of a {@link CsvBlocks}, as a view of bytes that is valid until the next line is read. Columns are numbered as
 * the reader asked for them, whatever their order in the file.
 */
public final class Row {
    private static final int MAX_FAST_DIGITS = 18;
    private static final int MAX_NUMBER_LENGTH = 64;

    private final byte[] bytes;
    private final List<String> names;
    private final int[] fieldOfColumn;
    private int[] starts = new int[16];
    private int[] ends = new int[16];
    private int fields;

    Row(byte[] bytes, List<String> names, int[] fieldOfColumn) {
        this.bytes = bytes;
        this.names = names;
        this.fieldOfColumn = fieldOfColumn;
    }

    public byte[] bytes() {
        return bytes;
    }

    /** Whether the file has this optional column. */
    public boolean has(int column) {
        return fieldOfColumn[column] >= 0;
    }

    public int start(int column) {
        return starts[fieldOfColumn[column]];
    }

    public int end(int column) {
        return ends[fieldOfColumn[column]];
    }

    public boolean isEmpty(int column) {
        return start(column) == end(column);
    }

    public boolean is(int column, byte[] word) {
        return Arrays.equals(bytes, start(column), end(column), word, 0, word.length);
    }

    /** The index of the word in this column. */
    public int oneOf(int column, byte[][] words) {
        for (int i = 0; i < words.length; i++) {
            if (is(column, words[i])) {
                return i;
            }
        }
        throw bad(column, "unknown");
    }

    public String text(int column) {
        return field(fieldOfColumn[column]);
    }

    public long integer(int column) {
        int start = start(column);
        int end = end(column);
        if (start == end || end - start > MAX_FAST_DIGITS) {
            return unusualInteger(column);
        }
        long value = 0;
        for (int at = start; at < end; at++) {
            int digit = bytes[at] - '0';
            if (digit < 0 || digit > 9) {
                return unusualInteger(column);
            }
            value = value * 10 + digit;
        }
        return value;
    }

    public long integer(int column, long least, long most) {
        long value = integer(column);
        if (value < least || value > most) {
            throw bad(column, "out of range");
        }
        return value;
    }

    public double decimal(int column) {
        return parse(column).doubleValue();
    }

    /** The file's reader adds the file and line. */
    public BadInput bad(int column, String what) {
        String text = text(column);
        String shown = text.length() > MAX_NUMBER_LENGTH ? text.substring(0, MAX_NUMBER_LENGTH) + "..." : text;
        return new BadInput(names.get(column) + " \"" + shown + "\" is " + what);
    }

    String field(int field) {
        return new String(bytes, starts[field], ends[field] - starts[field], UTF_8);
    }

    int fields() {
        return fields;
    }

    boolean isBlank() {
        for (int field = 0; field < fields; field++) {
            if (starts[field] != ends[field]) {
                return false;
            }
        }
        return true;
    }

    /** Splits the line that starts at {@code from} and ends in a line feed. Returns where the next one starts. */
    int read(int from) {
        fields = 0;
        int at = from;
        do {
            at = skipSpace(at);
            int start = at;
            if (bytes[at] == '"') {
                at = readQuoted(at);
            } else {
                while (bytes[at] != ',' && bytes[at] != '\n') {
                    at++;
                }
                int end = at;
                while (end > start && isSpace(bytes[end - 1])) {
                    end--;
                }
                addField(start, end);
            }
        } while (bytes[at++] == ',');
        return at;
    }

    /** Unescapes in place. */
    private int readQuoted(int opening) {
        int end = opening;
        int at = opening + 1;
        while (bytes[at] != '"' || bytes[++at] == '"') {
            if (bytes[at] == '\n') {
                throw new BadInput("a quote is not closed");
            }
            bytes[end++] = bytes[at++];
        }
        addField(opening, end);
        at = skipSpace(at);
        if (bytes[at] != ',' && bytes[at] != '\n') {
            throw new BadInput("text follows a closing quote");
        }
        return at;
    }

    private int skipSpace(int from) {
        int at = from;
        while (isSpace(bytes[at])) {
            at++;
        }
        return at;
    }

    private static boolean isSpace(byte each) {
        return each == ' ' || each == '\r' || each == '\t';
    }

    private void addField(int start, int end) {
        if (fields == starts.length) {
            starts = Arrays.copyOf(starts, 2 * fields);
            ends = Arrays.copyOf(ends, 2 * fields);
        }
        starts[fields] = start;
        ends[fields++] = end;
    }

    private long unusualInteger(int column) {
        try {
            return parse(column).longValueExact();
        } catch (ArithmeticException e) {
            throw bad(column, "not a whole number of at most 64 bits");
        }
    }

    private BigDecimal parse(int column) {
        if (end(column) - start(column) <= MAX_NUMBER_LENGTH) {
            try {
                return new BigDecimal(text(column));
            } catch (NumberFormatException e) {
                throw bad(column, "not a number");
            }
        }
        throw bad(column, "too long for a number");
    }
}
