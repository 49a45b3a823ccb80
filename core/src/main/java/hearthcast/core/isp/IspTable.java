package hearthcast.core.isp;

import hearthcast.protocol.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Places an address by the longest prefix that covers it. Immutable, at 25 bytes a row.
 *
 * <p>Rows are sorted, and each points to the one around it. The last row that starts at or before an address either covers
 * it, or lies within the longest that does.
 */
public final class IspTable {
    public static final int MAX_ROWS = 1_000_000;

    /** IPv4 rows are indexed by so many first bits, which spares a search of a million rows most of its cache misses. */
    private static final int INDEX_BITS = 14;

    private static final int IPV6_BUCKET = 1 << INDEX_BITS;

    public static final IspTable NONE = of(new TreeMap<>());

    private final long[] highs;
    private final long[] lows;
    private final byte[] lengths;
    private final int[] enclosing;
    private final Locality[] localities;

    /** How many rows come before each bucket. */
    private final int[] before;

    private int size;
    private boolean hasMarks;

    /** Takes the rows of a table one by one, so that they need not all be objects at once. */
    public static final class Builder {
        private final IspTable table;
        private final Map<Locality, Locality> shared = new HashMap<>();

        public Builder(int rows) {
            table = new IspTable(rows);
        }

        /** Prefixes must rise. */
        public void add(Prefix prefix, Locality locality) {
            table.add(prefix, shared.computeIfAbsent(locality, same -> same));
        }

        /** Uses the builder up. */
        public IspTable build() {
            for (int bucket = 1; bucket < table.before.length; bucket++) {
                table.before[bucket] += table.before[bucket - 1];
            }
            return table;
        }
    }

    private IspTable(int rows) {
        highs = new long[rows];
        lows = new long[rows];
        lengths = new byte[rows];
        enclosing = new int[rows];
        localities = new Locality[rows];
        before = new int[rows == 0 ? 0 : IPV6_BUCKET + 2];
    }

    public static IspTable of(SortedMap<Prefix, Locality> rows) {
        Builder builder = new Builder(rows.size());
        rows.forEach(builder::add);
        return builder.build();
    }

    public int size() {
        return size;
    }

    /** Whether any prefix never lends or never crosses. */
    public boolean hasMarks() {
        return hasMarks;
    }

    public Locality place(long address) {
        if (size == 0) {
            return Locality.UNLISTED;
        }
        return Address.isIpv6(address)
                ? placeIpv6(Address.high(address), Address.low(address))
                : place(false, (long) Address.ipv4(address) << Integer.SIZE, 0);
    }

    /** Places its first address. */
    public Locality place(Prefix prefix) {
        return size == 0 ? Locality.UNLISTED : place(prefix.isIpv6(), prefix.high(), prefix.low());
    }

    public Locality placeIpv6(long high, long low) {
        return size == 0 ? Locality.UNLISTED : place(true, high, low);
    }

    /** Rows count from 0, in the order of their prefixes. */
    public Prefix prefix(int row) {
        return new Prefix(row >= before[IPV6_BUCKET], highs[row], lows[row], length(row));
    }

    public Locality locality(int row) {
        return localities[row];
    }

    private Locality place(boolean isIpv6, long high, long low) {
        int bucket = bucket(isIpv6, high);
        int from = before[bucket];
        for (int end = before[bucket + 1]; from < end; ) {
            int middle = (from + end) >>> 1;
            int order = Long.compareUnsigned(highs[middle], high);
            if (order < 0 || (order == 0 && Long.compareUnsigned(lows[middle], low) <= 0)) {
                from = middle + 1;
            } else {
                end = middle;
            }
        }
        int row = isIpv6 && from == before[IPV6_BUCKET] ? -1 : covering(from - 1, high, low);
        return row < 0 ? Locality.UNLISTED : localities[row];
    }

    /** Until the table is built, {@link #before} counts the rows of the previous bucket alone. */
    private void add(Prefix prefix, Locality locality) {
        int next = bucket(prefix.isIpv6(), prefix.high()) + 1;
        highs[size] = prefix.high();
        lows[size] = prefix.low();
        lengths[size] = (byte) prefix.length();
        enclosing[size] = prefix.isIpv6() && before[next] == 0 ? -1 : covering(size - 1, prefix.high(), prefix.low());
        localities[size++] = locality;
        before[next]++;
        hasMarks |= !locality.lends() || !locality.crosses();
    }

    /** This row, or the nearest around it, that covers the address; or -1. */
    private int covering(int from, long high, long low) {
        int row = from;
        while (row >= 0
                && ((high & Prefix.mask(length(row))) != highs[row]
                        || (low & Prefix.mask(length(row) - Long.SIZE)) != lows[row])) {
            row = enclosing[row];
        }
        return row;
    }

    private int length(int row) {
        return Byte.toUnsignedInt(lengths[row]);
    }

    private static int bucket(boolean isIpv6, long high) {
        return isIpv6 ? IPV6_BUCKET : (int) (high >>> (Long.SIZE - INDEX_BITS));
    }
}
