package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.IdTable;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.message.StockDecoder;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which boxes hold each shelf, at about eleven bytes for a holding. It is rebuilt from what boxes say. */
final class ShelfIndex {
    private static final long FILL_PATIENCE_US = 150_000_000;

    /** Until it has had time to list its shelves, a box that has just joined would look empty. */
    private static final long LISTING_US = 1_000_000;

    private static final int STALE_SAMPLES = 16;

    private final Roster roster;
    private final Holders none = new Holders();

    /** By {@link Shelf#cut} and {@link Shelf#ordinal}. */
    private final List<IdTable<Holders>> byShelf =
            Stream.generate(IdTable<Holders>::new).limit(Shelf.CUTS).toList();

    private boolean slivered;

    ShelfIndex(Roster roster) {
        this.roster = roster;
    }

    static void onNewTerm(Member box, long nowUs) {
        box.stockSequence = 0;
        box.fillingUntilUs = nowUs + LISTING_US;
    }

    static void markFilling(Member box, int shelf, long nowUs) {
        box.fillingShelf = shelf;
        box.fillingUntilUs = nowUs + FILL_PATIENCE_US;
    }

    Holders holders(int shelf) {
        int cut = Shelf.cut(shelf);
        Holders holders = cut < Shelf.CUTS ? byShelf.get(cut).get(Shelf.ordinal(shelf)) : null;
        return holders == null ? none : holders;
    }

    /** Whether any box has ever listed a sliver. */
    boolean hasSlivers() {
        return slivered;
    }

    /** The box that an entry names, or null if the entry is out of date. */
    @Nullable
    Member holder(long entry) {
        return Holders.isCurrent(entry, roster.mark(Holders.box(entry))) ? roster.at(Holders.box(entry)) : null;
    }

    /** The cells of the shelf that the box has. */
    int cells(int shelf, Member box) {
        Holders holders = holders(shelf);
        long entry = holders.slots[holders.find(box.index)];
        return (int) entry == tag(box) ? Holders.cells(entry) : 0;
    }

    /** Returns false for a list that is late or repeated. */
    boolean onStock(Member box, StockDecoder stock, Catalog catalog, long nowUs) {
        boolean isChange = stock.page() < 0;
        // A list's pages leave together, and may come in any order. It goes by the sequence number of its first.
        int list = isChange ? 0 : stock.sequence() - stock.page();
        boolean beginsList = list > box.stockSequence;
        boolean isOvertaken = stock.sequence() <= box.stockSequence;
        if (isOvertaken && (isChange || list != box.list || (box.pagesHeard >>> stock.page() & 1) != 0)) {
            return false;
        }
        box.list = list;
        box.pagesHeard = (beginsList ? 0 : box.pagesHeard) | 1L << stock.page();
        box.stockSequence = Math.max(box.stockSequence, stock.sequence());
        box.usedBytes = stock.usedBytes();
        box.roomBytes = box.copies.isEmpty() ? box.cacheBytes * 49 / 50 - box.usedBytes : box.roomBytes;
        box.fillingUntilUs = stock.idle() != 0 ? 0 : nowUs + FILL_PATIENCE_US;
        if (beginsList) {
            if (box.shelves > 0) {
                roster.nextGeneration(box);
            }
            box.digest = 0;
            box.shelves = 0;
            box.lastListed = -1;
        }
        for (StockDecoder.ShelvesDecoder holding : stock.shelves()) {
            if (isChange || isOvertaken) {
                drop(box, holding.shelf());
            } else if (holding.shelf() <= box.lastListed) {
                // A list rises, so that no shelf is in it twice.
                continue;
            }
            box.lastListed = Math.max(box.lastListed, holding.shelf());
            add(box, holding.shelf(), holding.cells(), catalog);
        }
        return true;
    }

    /** Notes what the box now has of one shelf. */
    void set(Member box, int shelf, int cells, Catalog catalog) {
        drop(box, shelf);
        add(box, shelf, cells, catalog);
    }

    /** Drops the entries that are out of date from so many slots. */
    void purge(Holders holders, int from, int count) {
        for (int at = from, left = count; left > 0; at = holders.next(at), left--) {
            while (isStale(holders.slots[at])) {
                holders.removeAt(at);
            }
        }
    }

    /** Judged by a sample, since reading every holder's mark at each growth would be most of the cost of a join. */
    private boolean seemsStale(Holders holders) {
        boolean stale = false;
        for (int at = 0; at < holders.slots.length; at += 1 + holders.slots.length / STALE_SAMPLES) {
            stale |= isStale(holders.slots[at]);
        }
        return stale;
    }

    private boolean isStale(long entry) {
        return entry != 0 && !Holders.isCurrent(entry, roster.mark(Holders.box(entry)));
    }

    private void add(Member box, int shelf, int cells, Catalog catalog) {
        Holders holders = holders(shelf);
        // A shelf that is not in the catalogue stays out of the digest too, so the box will offer it again.
        if (cells == 0 || box.shelves >= Shelf.MAX_PER_BOX || (holders == none && Shelf.cells(shelf, catalog) == 0)) {
            return;
        }
        if (holders == none) {
            int cut = Shelf.cut(shelf);
            holders = new Holders();
            byShelf.get(cut).put(Shelf.ordinal(shelf), holders);
            slivered |= cut > 0;
        }
        if (holders.isFull() && seemsStale(holders)) {
            purge(holders, 0, holders.slots.length);
        }
        holders.put((long) cells << 32 | Integer.toUnsignedLong(tag(box)));
        box.digest += Shelf.digest(shelf, cells);
        box.shelves++;
    }

    private void drop(Member box, int shelf) {
        int cells = cells(shelf, box);
        if (cells != 0) {
            box.digest -= Shelf.digest(shelf, cells);
            box.shelves--;
            holders(shelf).removeAt(holders(shelf).find(box.index));
        }
    }

    private int tag(Member box) {
        return box.index << 8 | roster.mark(box.index) & Roster.GENERATION_MASK;
    }
}
