package hearthcast.box;

import hearthcast.box.files.SmallFile;
import hearthcast.daemon.MirroredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What a box has uploaded this month, by a calendar that may be wrong for a while in either direction. Not thread-safe.
 *
 * <p>One total only ever grows, and each month that the calendar has shown remembers the total at which it began. So a
 * month that comes back counts all that was sent meanwhile. A new month begins where a month of the year before it
 * ended. With no such month the calendar has jumped, and the count carries on. So it does at the first turn of a calendar
 * that has jumped back, which may come a moment later.
 */
final class Usage {
    private static final int MAGIC = 'H' << 24 | 'C' << 16 | 'U' << 8;
    private static final int VERSION = 2;
    private static final int VERSION_1_BYTES = 2 * Integer.BYTES + Long.BYTES;
    private static final int MONTH_BYTES = Integer.BYTES + 2 * Long.BYTES;
    private static final int YEAR = 12;
    private static final int FIRST_YEAR = 2025;
    private static final int MONTHS_KEPT = 2 * YEAR;

    /** Version 1 has no checksum, but no home sends a petabyte in a month. */
    private static final long MOST_PLAUSIBLE_BYTES = 1L << 50;

    private record Span(long start, long end) {}

    /** The months left behind, in the order of leaving. The present one is among them if it has come back. */
    private final SequencedMap<Integer, Span> earlier = new LinkedHashMap<>();

    private int month;
    private long start;
    private long total;

    /** Fails if the file is damaged beyond repair, or is missing although the box has lent before. */
    static Usage read(Path file, boolean hasLent) throws IOException {
        Usage usage = new Usage();
        byte[] stored = SmallFile.read(file).orElse(null);
        if (stored == null && hasLent) {
            throw new IOException("it is lost");
        } else if (stored == null) {
            return usage;
        }
        byte[] content = MirroredFile.content(stored);
        ByteBuffer in = ByteBuffer.wrap(content == null ? stored : content);
        if (content != null && in.getInt() == (MAGIC | VERSION)) {
            while (in.remaining() > MONTH_BYTES) {
                usage.earlier.put(in.getInt(), new Span(in.getLong(), in.getLong()));
            }
            usage.month = in.getInt();
            usage.start = in.getLong();
            usage.total = in.getLong();
            return usage;
        }
        if (stored.length == VERSION_1_BYTES && in.getInt() == (MAGIC | 1)) {
            usage.month = in.getInt();
            usage.total = in.getLong();
            if (usage.total >= 0 && usage.total < MOST_PLAUSIBLE_BYTES) {
                return usage;
            }
        }
        throw new IOException("it is damaged, or of a later version");
    }

    /** The content of its {@link MirroredFile}, as if so many more bytes had been sent already. */
    byte[] toBytes(long aheadBytes) {
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + (earlier.size() + 1) * MONTH_BYTES);
        out.putInt(MAGIC | VERSION);
        earlier.forEach((number, span) -> out.putInt(number).putLong(span.start).putLong(span.end));
        return out.putInt(month).putLong(start).putLong(total + aheadBytes).array();
    }

    /**
     * Returns whether that is another month.
     *
     * @param isSure whether two calendars say so. Later months have then never been.
     */
    boolean moveTo(YearMonth now, boolean isSure) {
        int next = number(now);
        boolean isOther = next != month;
        if (isOther) {
            turnTo(next, !isSure && isAfterJumpBack(next));
        }
        if (isSure) {
            earlier.keySet().removeIf(seen -> seen > next);
        }
        return isOther;
    }

    boolean hasSeen(YearMonth one) {
        return number(one) == month || earlier.containsKey(number(one));
    }

    private static int number(YearMonth one) {
        return one.getYear() * YEAR + one.getMonthValue();
    }

    private void turnTo(int next, boolean carriesOn) {
        earlier.putLast(month, new Span(start, total));
        Span known = earlier.get(next);
        start = known != null ? known.start : carriesOn ? start : startOfNew(next);
        month = next;
        if (earlier.size() > MONTHS_KEPT) {
            earlier.pollFirstEntry();
        }
    }

    void add(long bytes) {
        total += bytes;
    }

    long monthBytes() {
        return total - start;
    }

    long totalBytes() {
        return total;
    }

    /**
     * A jump back by more than a year, or to a month that was seen before, is taken to set the calendar right, unless it
     * ends before this program existed.
     */
    private boolean isAfterJumpBack(int next) {
        int from = earlier.isEmpty() ? 0 : earlier.lastEntry().getKey();
        boolean isSetRight = month > FIRST_YEAR * YEAR && (from - month > YEAR || earlier.containsKey(month));
        return from > month && from > next && !isSetRight;
    }

    private long startOfNew(int next) {
        for (int before = next - 1; before >= next - YEAR; before--) {
            Span span = earlier.get(before);
            if (span != null) {
                return span.end;
            }
        }
        return start;
    }
}
