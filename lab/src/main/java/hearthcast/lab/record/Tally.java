package hearthcast.lab.record;

import java.util.Arrays;

/** Sums for each region, second and column, growing as needed. Times before the start count as second 0. */
public final class Tally {
    /** Later times are counted in the last second, so that one wild row cannot exhaust memory. */
    public static final int MAX_SECONDS = 1 << 17;

    private final int columns;
    private long[][] byRegion = new long[0][];
    private int seconds;

    public Tally(int columns) {
        this.columns = columns;
    }

    public static int second(long atUs) {
        return Math.clamp(atUs / 1_000_000, 0, MAX_SECONDS - 1);
    }

    public void add(int region, int second, int column, long amount) {
        if (region >= byRegion.length) {
            int known = byRegion.length;
            byRegion = Arrays.copyOf(byRegion, region + 1);
            Arrays.fill(byRegion, known, region + 1, new long[0]);
        }
        int at = second * columns + column;
        if (at >= byRegion[region].length) {
            byRegion[region] = Arrays.copyOf(byRegion[region], (second + second / 2 + 1) * columns);
        }
        byRegion[region][at] += amount;
        seconds = Math.max(seconds, second + 1);
    }

    public long get(int region, int second, int column) {
        int at = second * columns + column;
        return region < byRegion.length && at < byRegion[region].length ? byRegion[region][at] : 0;
    }

    public int regions() {
        return byRegion.length;
    }

    public int seconds() {
        return seconds;
    }

    /** Visits every sum but zeros. */
    public void forEach(Cell cell) {
        for (int region = 0; region < byRegion.length; region++) {
            for (int at = 0; at < byRegion[region].length; at++) {
                if (byRegion[region][at] != 0) {
                    cell.accept(region, at / columns, at % columns, byRegion[region][at]);
                }
            }
        }
    }

    @FunctionalInterface
    public interface Cell {
        void accept(int region, int second, int column, long amount);
    }
}
