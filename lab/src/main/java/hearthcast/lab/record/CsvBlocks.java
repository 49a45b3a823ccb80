package hearthcast.lab.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file with a header and one row to a line, cut into blocks that threads can read side by side without making an
 * object for each field. It takes UTF-8 with or without a byte-order mark, LF or CRLF, quotes, spaces around fields,
 * blank lines, extra columns and any column order.
 */
public final class CsvBlocks {
    public static final int MAX_LINE_BYTES = 1 << 16;
    static final int BLOCK_BYTES = 1 << 22;
    private static final int TAIL_BYTES = 1 << 12;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final Path path;
    private final List<String> columns;
    private final long size;
    private final int[] fieldOfColumn;
    private final int fields;
    private final int firstRow;
    private final @Nullable Runnable onCutShort;

    /** Reads the header, which must name all of {@code columns}. */
    public CsvBlocks(Path path, List<String> columns) {
        this(path, columns, Set.of(), sizeOf(path), null);
    }

    private CsvBlocks(Path path, List<String> columns, Set<String> optional, long size, @Nullable Runnable onCutShort) {
        this.size = size;
        this.onCutShort = onCutShort;
        this.path = path;
        this.columns = columns;
        byte[] head = read(path, size, 0, MAX_LINE_BYTES);
        if (head.length > 2 && (head[0] == 0 || head[1] == 0 || (head[0] & head[1] & 0xfe) == 0xfe)) {
            throw new BadInput(path + ": UTF-16 or binary; save it as UTF-8 text");
        }
        Row header = new Row(head, columns, new int[0]);
        int at = head.length > 3 && Arrays.equals(head, 0, 3, BYTE_ORDER_MARK, 0, 3) ? 3 : 0;
        try {
            do {
                at = header.read(at);
            } while (header.isBlank() && at < head.length);
        } catch (BadInput e) {
            throw located(at, e);
        }
        this.firstRow = at;
        this.fields = header.fields();
        List<String> found = IntStream.range(0, fields)
                .mapToObj(field -> header.field(field).toLowerCase(Locale.ROOT))
                .toList();
        this.fieldOfColumn = columns.stream()
                .mapToInt(name -> optional.contains(name) && !found.contains(name) ? -1 : find(name, found))
                .toArray();
    }

    /**
     * Opens a file whose machine may have lost power, which leaves it empty, ending in zeros, or ending in mid-row.
     * {@code onCutShort} is then run, now or when that row is reached, and the rest is read. Null if nothing is left.
     *
     * @param optional the columns that the header may lack
     * @param endsLines whether its writer ends every line, so that a last one without a line feed has been cut
     */
    public static @Nullable CsvBlocks salvage(
            Path path, List<String> columns, Set<String> optional, boolean endsLines, Runnable onCutShort) {
        long whole = sizeOf(path);
        long written = lengthUpTo(path, whole, each -> each != 0);
        long lines = lengthUpTo(path, written, each -> each == '\n');
        // UTF-16 ends in a single zero, and gets its own message.
        boolean zeroed = written == 0 || whole - written > 1;
        boolean cut = zeroed || (endsLines && lines < written);
        long size = cut ? lines : whole;
        // Another writer's last line need not end in a line feed, so only a header that is too short shows a cut.
        boolean headless = size == 0 || (lines == 0 && isStartOfHeader(path, size, columns));
        if (cut || headless) {
            onCutShort.run();
        }
        return headless ? null : new CsvBlocks(path, columns, optional, size, onCutShort);
    }

    public int blocks() {
        return (int) Math.ceilDiv(Math.max(0, size - firstRow), BLOCK_BYTES);
    }

    public void forEachRow(Consumer<Row> action) {
        IntStream.range(0, blocks()).forEach(block -> forEachRow(block, action));
    }

    /** Visits the rows that start in this block. If the action throws {@link BadInput}, the file and line are added. */
    public void forEachRow(int block, Consumer<Row> action) {
        // Start one byte early: a row belongs here if the line feed before it is among the first BLOCK_BYTES.
        long offset = firstRow - 1 + (long) block * BLOCK_BYTES;
        byte[] bytes = read(path, size, offset, BLOCK_BYTES + MAX_LINE_BYTES + 1);
        int at = 0;
        while (bytes[at] != '\n') {
            at++;
        }
        at++;
        Row row = new Row(bytes, columns, fieldOfColumn);
        try {
            while (at <= BLOCK_BYTES && at < bytes.length) {
                int next = row.read(at);
                if (next - at > MAX_LINE_BYTES) {
                    throw new BadInput("the line is longer than " + MAX_LINE_BYTES + " bytes");
                }
                if (!row.isBlank()) {
                    if (row.fields() != fields) {
                        throw new BadInput(row.fields() + " fields where the header has " + fields);
                    }
                    action.accept(row);
                }
                at = next;
            }
        } catch (BadInput e) {
            if (onCutShort == null || lengthUpTo(path, size, each -> each == '\n') != offset + at) {
                throw located(offset + at, e);
            }
            onCutShort.run();
        }
    }

    private static boolean isStartOfHeader(Path path, long size, List<String> columns) {
        String header = String.join(",", columns);
        return size < header.length()
                && header.startsWith(new String(read(path, size, 0, header.length()), UTF_8).strip());
    }

    private static long sizeOf(Path path) {
        if (!Files.isRegularFile(path)) {
            throw new BadInput(path + (Files.exists(path) ? ": not a regular file" : ": no such file"));
        }
        return path.toFile().length();
    }

    /** The position after the last such byte among the first {@code size}, or 0. */
    private static long lengthUpTo(Path path, long size, IntPredicate wanted) {
        for (long end = size; end > 0; end -= TAIL_BYTES) {
            long start = Math.max(0, end - TAIL_BYTES);
            byte[] bytes = read(path, end, start, TAIL_BYTES);
            for (int at = bytes.length - 2; at >= 0; at--) {
                if (wanted.test(bytes[at])) {
                    return start + at + 1;
                }
            }
        }
        return 0;
    }

    private int find(String name, List<String> found) {
        int field = found.indexOf(name);
        if (field >= 0 && field == found.lastIndexOf(name)) {
            return field;
        }
        String cause;
        if (field >= 0) {
            cause = "the header has two columns named " + name;
        } else if (found.equals(List.of(""))) {
            cause = "the file is empty";
        } else if (found.stream().anyMatch(each -> each.contains("\r"))) {
            cause = "lines end in a bare carriage return; save it with LF or CRLF";
        } else if (found.size() == 1 && found.getFirst().matches(".*[;\t|].*")) {
            cause = "the separator is not a comma";
        } else {
            cause = "the header has no column " + name;
        }
        throw new BadInput(path + ": " + cause + " (expected " + String.join(",", columns) + ")");
    }

    /** Up to {@code most} bytes, and then a line feed that stops every scan. */
    private static byte[] read(Path path, long size, long offset, int most) {
        byte[] bytes = new byte[(int) Math.min(most, size - offset) + 1];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(offset);
            file.readFully(bytes, 0, bytes.length - 1);
        } catch (IOException e) {
            throw new BadInput(path + ": cannot be read", e);
        }
        bytes[bytes.length - 1] = '\n';
        return bytes;
    }

    private BadInput located(long offset, BadInput problem) {
        long line = 1;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
            for (long left = offset; left > 0; left--) {
                line += in.read() == '\n' ? 1 : 0;
            }
        } catch (IOException e) {
            problem.addSuppressed(e);
        }
        return new BadInput(path + " line " + line + ": " + problem.getMessage(), problem);
    }
}
