package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one look at a shelf's holders shows. It is reused for each shelf in turn. */
final class Survey {
    private static final int READ = 6;

    /** A long shelf is judged by a sample of so many slots, or a few times as many until that shows enough copies. */
    private static final int SAMPLE = 256;

    private final Roster roster;
    private final ShelfIndex index;
    private final int[] copies = new int[Shelf.TITLES];
    private final int[] read = new int[Shelf.TITLES];

    private final int[] holding = new int[Shelf.TITLES];
    private final @Nullable Member[] idle = new Member[Shelf.TITLES];
    private final @Nullable Member[] behind = new Member[Shelf.TITLES];

    /** The cells that a usable box has. */
    int present;

    Survey(Roster roster, ShelfIndex index) {
        this.roster = roster;
        this.index = index;
    }

    /** All the cells of the titles that have one of these. */
    static int ofTitles(int cells) {
        int lowest = (cells | cells >>> 1 | cells >>> 2 | cells >>> 3) & Shelf.tierCells(0);
        return lowest * Shelf.titleCells(0);
    }

    /** How many usable boxes have all that is present of the title at this place. */
    int copies(int title) {
        return copies[title];
    }

    /** How many have any of it. */
    int holders(int title) {
        return holding[title];
    }

    /** An idle box that has all that is present of the title. */
    @Nullable
    Member idle(int title) {
        return idle[title];
    }

    /** An idle box that lacks upper tiers of it. */
    @Nullable
    Member behind(int title) {
        return behind[title];
    }

    boolean isIdle(Member box, long nowUs) {
        return roster.isUsable(box, nowUs) && box.fillingUntilUs <= nowUs;
    }

    /** How many usable boxes have the rarest of these cells. */
    int holdersOf(int shelf, int cells) {
        Holders holders = index.holders(shelf);
        index.purge(holders, 0, holders.slots.length);
        return IntStream.range(0, Integer.SIZE)
                .filter(cell -> (cells >>> cell & 1) != 0)
                .map(cell -> (int) Arrays.stream(holders.slots)
                        .filter(entry -> (Holders.cells(entry) >>> cell & 1) != 0
                                && roster.mark(Holders.box(entry)) > Roster.NO_SCORE)
                        .count())
                .min()
                .orElse(0);
    }

    /**
     * Stops once it has seen so many copies of each of these cells. Returns how many slots it read.
     *
     * @param isp whose boxes alone count as copies and holders, or null for all. Any box makes a cell present.
     */
    int look(int shelf, int cells, int enough, @Nullable Isp isp, int draw, long nowUs) {
        Holders holders = index.holders(shelf);
        for (int slots = SAMPLE; ; slots *= 4) {
            count(holders, holders.drawn(draw), Math.min(slots, holders.slots.length), isp, nowUs);
            boolean isShort = (cells & ~present) != 0;
            for (int title = 0; title < Shelf.TITLES; title++) {
                isShort |= (cells & Shelf.titleCells(title)) != 0 && copies[title] < enough;
            }
            if (!isShort || slots >= holders.slots.length) {
                return Math.min(slots, holders.slots.length);
            }
        }
    }

    private void count(Holders holders, int from, int slots, @Nullable Isp isp, long nowUs) {
        index.purge(holders, from, slots);
        present = 0;
        for (int at = from, left = slots; left > 0; at = holders.next(at), left--) {
            long entry = holders.slots[at];
            present |= roster.mark(Holders.box(entry)) > Roster.NO_SCORE ? Holders.cells(entry) : 0;
        }
        Arrays.fill(copies, 0);
        Arrays.fill(holding, 0);
        Arrays.fill(idle, null);
        Arrays.fill(behind, null);
        Arrays.fill(read, 0);

        for (int at = from, left = slots; left > 0; at = holders.next(at), left--) {
            long entry = holders.slots[at];
            if (roster.mark(Holders.box(entry)) > Roster.NO_SCORE
                    && (isp == null || roster.isOf(Holders.box(entry), isp))) {
                int cells = Holders.cells(entry);
                int complete = ofTitles(cells) & ~ofTitles(present & ~cells);

                for (int rest = ofTitles(cells) & Shelf.tierCells(0); rest != 0; rest &= rest - 1) {
                    int title = Integer.numberOfTrailingZeros(rest) / Shelf.TIERS;
                    boolean isComplete = (complete & Shelf.titleCells(title)) != 0;
                    holding[title]++;
                    copies[title] += isComplete ? 1 : 0;
                    // A box's own record is a cache miss, so only a few are read.
                    Member box = read[title] < READ || !isComplete ? index.holder(entry) : null;
                    read[title]++;
                    if (box != null && isIdle(box, nowUs)) {
                        (isComplete ? idle : behind)[title] = box;
                    }
                }
            }
        }
    }
}
