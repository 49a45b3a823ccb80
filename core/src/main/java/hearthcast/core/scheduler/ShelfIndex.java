package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import hearthcast.wire.StockDecoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which boxes hold each shelf, at eight bytes for a holding. It is rebuilt from what boxes say. */
final class ShelfIndex {
    private static final long FILL_PATIENCE_US = 60_000_000;

    /** The holders of one shelf. An entry is a title mask, a box's index and the generation that it was made in. */
    static final class Holders {
        long[] entries = new long[4];
        int size;

        static int titles(long entry) {
            return (int) (entry >>> 32);
        }

        static int box(long entry) {
            return (int) entry >>> 8;
        }

        static boolean isCurrent(long entry, int mark) {
            return (((int) entry ^ mark) & Roster.GENERATION_MASK) == 0;
        }

        /** The place that a random number stands for. */
        int drawn(int draw) {
            return (int) (Integer.toUnsignedLong(draw) * size >>> Integer.SIZE);
        }

        void removeAt(int at) {
            entries[at] = entries[--size];
        }

        private void add(long entry) {
            if (size == entries.length) {
                entries = Arrays.copyOf(entries, size + Math.max(4, size / 4));
            }
            entries[size++] = entry;
        }
    }

    private final Context context;
    private final Roster roster;
    private final Holders none = new Holders();

    /** Title ids count up from 0, and so do shelves. */
    private Holders[] byShelf = {};

    ShelfIndex(Context context, Roster roster) {
        this.context = context;
        this.roster = roster;
    }

    Holders holders(int shelf) {
        return shelf >= 0 && shelf < byShelf.length ? byShelf[shelf] : none;
    }

    /** The box that an entry names, or null if the entry is out of date. */
    @Nullable
    Lender holder(long entry) {
        return Holders.isCurrent(entry, roster.mark(Holders.box(entry))) ? roster.at(Holders.box(entry)) : null;
    }

    void onStock(Lender box, StockDecoder stock) {
        if (stock.sequence() <= box.stockSequence) {
            context.count(ShardCounter.DATAGRAMS_REPLAYED);
            return;
        }
        box.stockSequence = stock.sequence();
        box.usedBytes = stock.usedBytes();
        box.fillingUntilUs = stock.idle() != 0 ? 0 : context.nowUs + FILL_PATIENCE_US;
        if (stock.page() == 0) {
            roster.forgetShelves(box);
            box.lastListed = -1;
        }
        boolean isChange = stock.page() < 0;
        for (StockDecoder.ShelvesDecoder holding : stock.shelves()) {
            if (isChange) {
                drop(box, holding.shelf());
            } else if (holding.shelf() <= box.lastListed) {
                // A list rises, so that no shelf is in it twice.
                continue;
            }
            box.lastListed = Math.max(box.lastListed, holding.shelf());
            add(box, holding.shelf(), holding.titles());
        }
    }

    static void markFilling(Lender box, long nowUs) {
        box.fillingUntilUs = nowUs + FILL_PATIENCE_US;
    }

    /** Where the box's entry is among these holders, or -1. */
    int find(Holders holders, Lender box) {
        int wanted = tag(box);
        for (int at = 0; at < holders.size; at++) {
            if ((int) holders.entries[at] == wanted) {
                return at;
            }
        }
        return -1;
    }

    private void add(Lender box, int shelf, int titles) {
        if (titles == 0 || box.shelves >= Shelf.MAX_PER_BOX) {
            return;
        }
        Holders holders = holders(shelf);
        if (holders == none) {
            // A shelf that is not in the catalogue stays out of the digest too, so the box will offer it again.
            if (shelf < 0 || context.catalog().shelfTitles(shelf) == 0) {
                return;
            }
            if (shelf >= byShelf.length) {
                int known = byShelf.length;
                byShelf = Arrays.copyOf(byShelf, shelf + 1 + shelf / 8);
                Arrays.fill(byShelf, known, byShelf.length, none);
            }
            holders = new Holders();
            byShelf[shelf] = holders;
        }
        if (holders.size == holders.entries.length) {
            purge(holders);
        }
        holders.add((long) titles << 32 | Integer.toUnsignedLong(tag(box)));
        box.digest += Shelf.digest(shelf, titles);
        box.shelves++;
    }

    /** The stocker purges only the shelves that live on this shard, and at its own pace. */
    private void purge(Holders holders) {
        for (int at = holders.size - 1; at >= 0; at--) {
            if (holder(holders.entries[at]) == null) {
                holders.removeAt(at);
            }
        }
    }

    private void drop(Lender box, int shelf) {
        Holders holders = holders(shelf);
        int at = find(holders, box);
        if (at >= 0) {
            box.digest -= Shelf.digest(shelf, Holders.titles(holders.entries[at]));
            box.shelves--;
            holders.removeAt(at);
        }
    }

    private int tag(Lender box) {
        return box.index << 8 | roster.mark(box.index) & Roster.GENERATION_MASK;
    }
}
