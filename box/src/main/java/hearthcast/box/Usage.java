package hearthcast.box;

import hearthcast.common.io.SmallFile;
import hearthcast.daemon.MirroredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a box has uploaded this month, by its own calendar and a server's, either of which may be wrong. Not thread-safe.
 *
 * <p>One total only ever grows, and each month remembers the total at which either calendar first showed it. The count is
 * the larger of the two months' that they show now. So while one calendar is right, the real month's bytes all count.
 *
 * <p>A new month begins where a month of the year before it ended. With no such month the calendar has jumped, and the
 * count carries on. So it does at the first turn of the box's calendar after a jump back, which may come a moment later.
 */
final class Usage {
    private static final int MAGIC = 'H' << 24 | 'C' << 16 | 'U' << 8;
    private static final int VERSION = 2;

    /** Version 2, after the bytes that were {@link #assumed}. */
    private static final int VERSION_ASSUMING = 3;

    private static final long NOTHING = -1;
    private static final int VERSION_1_BYTES = 2 * Integer.BYTES + Long.BYTES;
    private static final int MONTH_BYTES = Integer.BYTES + 2 * Long.BYTES;
    private static final int YEAR = 12;
    private static final int FIRST_YEAR = 2025;
    private static final int MONTHS_KEPT = 2 * YEAR;

    /** Version 1 has no checksum, but no home sends a petabyte in a month. */
    private static final long MOST_PLAUSIBLE_BYTES = 1L << 50;

    private record Span(long start, long end) {}

    /** The months seen, ending with the one that the box's calendar left last. Its present one is there if it was seen before. */
    private final SequencedMap<Integer, Span> earlier = new LinkedHashMap<>();

    private int month;
    private long start;
    private long total;

    /** Where the server's month began. */
    private long serversStart = Long.MAX_VALUE;

    /** What the total began with in place of a count that may yet be read. The months that start at 0 include it. */
    private long assumed = NOTHING;

    /** Fails if the file is damaged beyond repair, or is missing although the box has lent before. */
    static Usage read(Path file, boolean hasLent) throws IOException {
        byte[] stored = SmallFile.read(file).orElse(null);
        if (stored == null && hasLent) {
            throw new IOException("it is lost");
        }
        return stored == null ? new Usage() : parse(stored);
    }

    /** The count that was last set aside, or null while it, or an earlier one that it needs, cannot be read. */
    static @Nullable Usage readAside(Path file) {
        Usage whole = null;
        for (Path aside : SmallFile.keptAside(file)) {
            try {
                Usage next = parse(SmallFile.readWhole(aside).orElse(new byte[0]));
                if (whole != null) {
                    next.takeBack(whole);
                }
                whole = next.isAssuming() ? null : next;
            } catch (IOException stillUnreadable) {
                whole = null;
            }
        }
        return whole;
    }

    private static Usage parse(byte[] stored) throws IOException {
        Usage usage = new Usage();
        byte[] content = MirroredFile.content(stored);
        ByteBuffer in = ByteBuffer.wrap(content == null ? stored : content);
        int version = content == null ? 0 : in.getInt() ^ MAGIC;
        if (version == VERSION || version == VERSION_ASSUMING) {
            usage.assumed = version == VERSION ? NOTHING : in.getLong();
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
        ByteBuffer out = ByteBuffer.allocate(
                Integer.BYTES + (isAssuming() ? Long.BYTES : 0) + (earlier.size() + 1) * MONTH_BYTES);
        if (isAssuming()) {
            out.putInt(MAGIC | VERSION_ASSUMING).putLong(assumed);
        } else {
            out.putInt(MAGIC | VERSION);
        }
        earlier.forEach((number, span) -> out.putInt(number).putLong(span.start).putLong(span.end));
        return out.putInt(month).putLong(start).putLong(total + aheadBytes).array();
    }

    /**
     * Returns whether a month has begun or come back. If the two calendars agree, later months have never been.
     *
     * @param servers null if no server has told its month
     */
    boolean moveTo(YearMonth own, @Nullable YearMonth servers) {
        int next = number(own);
        boolean isSure = own.equals(servers);
        boolean isOther = next != month;
        if (isOther) {
            turnTo(next, !isSure && isAfterJumpBack(next));
        }
        if (isSure) {
            earlier.keySet().removeIf(seen -> seen > next);
        }
        serversStart = Long.MAX_VALUE;
        if (servers != null && !isSure) {
            isOther |= !earlier.containsKey(number(servers));
            countAlso(number(servers));
        }
        return isOther;
    }

    private void countAlso(int other) {
        Span known = earlier.get(other);
        serversStart = known != null ? known.start : startOfNew(other);
        Map.Entry<Integer, Span> left = earlier.lastEntry();
        remember(other, new Span(serversStart, total));
        if (left != null && left.getKey() != other) {
            earlier.putLast(left.getKey(), left.getValue());
        }
    }

    private static int number(YearMonth one) {
        return one.getYear() * YEAR + one.getMonthValue();
    }

    private void turnTo(int next, boolean carriesOn) {
        Span ended = new Span(start, total);
        Span known = earlier.get(next);
        start = known != null ? known.start : carriesOn ? start : startOfNew(next);
        remember(month, ended);
        month = next;
    }

    private void remember(int seen, Span span) {
        earlier.putLast(seen, span);
        if (earlier.size() > MONTHS_KEPT) {
            earlier.pollFirstEntry();
        }
    }

    /** Notes that the total so far only stands in for a count that could not be read. */
    void markAssumed() {
        assumed = total;
    }

    boolean isAssuming() {
        return assumed != NOTHING;
    }

    boolean isMonthAssumed() {
        return assumed > 0 && Math.min(start, serversStart) == 0;
    }

    /** Puts the count that could not be read in the place of what was assumed, if anything was. Then {@link #moveTo} the present. */
    void takeBack(Usage found) {
        if (!isAssuming()) {
            return;
        }
        long shift = found.total - assumed;
        SequencedMap<Integer, Span> since = new LinkedHashMap<>(earlier);
        since.remove(0); // Where every new count begins.
        earlier.clear();
        earlier.putAll(found.earlier);
        if (found.month != month) {
            remember(found.month, new Span(found.start, found.total));
        }
        since.forEach((seen, span) -> remember(
                seen,
                new Span(
                        span.start == 0 ? found.startOf(seen) : span.start + shift,
                        Math.max(span.end, assumed) + shift)));
        start = start == 0 ? found.startOf(month) : start + shift;
        total += shift;
        assumed = NOTHING;
    }

    private long startOf(int other) {
        Span known = other == month ? new Span(start, total) : earlier.get(other);
        return known != null ? known.start : isAfterJumpBack(other) ? start : startOfNew(other);
    }

    void add(long bytes) {
        total += bytes;
    }

    long monthBytes() {
        return total - Math.min(start, serversStart);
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
            Span span = before == month ? new Span(start, total) : earlier.get(before);
            if (span != null) {
                return span.end;
            }
        }
        return start;
    }
}
