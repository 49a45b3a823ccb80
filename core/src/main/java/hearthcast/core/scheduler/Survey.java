package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one look at a shelf's holders shows. It is reused for each shelf in turn. */
final class Survey {
    private final Roster roster;
    private final ShelfIndex index;
    private final int[] copies = new int[Shelf.TITLES];

    /** The cells that a usable box has, and those that any box that was here lately has. */
    int present;

    int remembered;

    /** The mean share of the usable holders' time that is booked. */
    double load;

    /** An idle holder, and one that lacks upper tiers of its titles, if there are any. */
    @Nullable
    Member idle;

    @Nullable
    Member behind;

    int behindCells;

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

    boolean isIdle(Member box, long nowUs) {
        return roster.isUsable(box, nowUs) && box.fillingUntilUs <= nowUs;
    }

    void look(int shelf, long nowUs) {
        Holders holders = index.holders(shelf);
        index.purge(holders);
        present = 0;
        remembered = 0;
        for (int at = 0; at < holders.size; at++) {
            long entry = holders.entries[at];
            remembered |= Holders.cells(entry);
            present |= roster.mark(Holders.box(entry)) > Roster.NO_SCORE ? Holders.cells(entry) : 0;
        }
        Arrays.fill(copies, 0);
        idle = null;
        behind = null;
        load = 0;
        int loads = 0;
        for (int at = 0; at < holders.size; at++) {
            long entry = holders.entries[at];
            if (roster.mark(Holders.box(entry)) > Roster.NO_SCORE) {
                int cells = Holders.cells(entry);
                int complete = ofTitles(cells) & ~ofTitles(present & ~cells);
                for (int rest = complete & Shelf.tierCells(0); rest != 0; rest &= rest - 1) {
                    copies[Integer.numberOfTrailingZeros(rest) / Shelf.TIERS]++;
                }
                // A box's own record is a cache miss, so only a few are read.
                Member box = loads < 8 || (behind == null && complete != ofTitles(cells)) ? index.holder(entry) : null;
                if (box != null) {
                    load += (box.load() - load) / ++loads;
                    idle = isIdle(box, nowUs) && (idle == null || complete == ofTitles(present)) ? box : idle;
                    if (isIdle(box, nowUs) && complete != ofTitles(cells)) {
                        behind = box;
                        behindCells = ofTitles(cells) & present;
                    }
                }
            }
        }
    }
}
