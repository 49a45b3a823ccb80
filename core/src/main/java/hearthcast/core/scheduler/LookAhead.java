package hearthcast.core.scheduler;

import hearthcast.core.Batch;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.ShelfIndex.Holders;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.RenewDecoder;
import hearthcast.wire.StockDecoder;
import org.agrona.DirectBuffer;

/**
 * Reads the memory that a batch of datagrams is about to need, and changes nothing.
 *
 * <p>One decision follows some twenty pointers into memory that no cache holds, and waits for each in turn. The same
 * step for a whole batch is a short loop of independent loads, which the processor overlaps (group prefetching: Chen and
 * others, ICDE 2004). It does so only if the loop is short and rarely branches on what it loads, so each loop here takes
 * one step. None stores a reference, since the collector's barrier is a fence. Java has no prefetch instruction, so the
 * values are added up to keep the loads from being optimised away. The datagrams are not yet authenticated; a forged one
 * wastes a few loads.
 */
final class LookAhead {
    /** About as many holders as an ordinary ask looks at. */
    private static final int HOLDERS = 6;

    private final Context context;
    private final Roster roster;
    private final ShelfIndex index;
    private final AskGuard guard;
    private final Placer placer;
    private final Shortlist shortlist;
    private final Inbound inbound = new Inbound();
    private final AskDecoder ask = new AskDecoder();
    private final StockDecoder stock = new StockDecoder();

    private final long[] homes = new long[Batch.CAPACITY];
    private final long[] segments = new long[Batch.CAPACITY];
    private final int[] draws = new int[Batch.CAPACITY];
    private final int[] budgetsUs = new int[Batch.CAPACITY];
    private final int[] segmentBytes = new int[Batch.CAPACITY];
    private final int[] shelves = new int[Batch.CAPACITY];
    private final int[] firstHolders = new int[Batch.CAPACITY];
    private final long[] named = new long[Batch.CAPACITY * Sizes.MAX_REVIEWS];

    /** Of the named boxes, then of those that the asks will get; -1 for none. */
    private final int[] indexes = new int[named.length + Batch.CAPACITY];

    /** Shelves that joining boxes list. More would push each other out of the cache again. */
    private final int[] stockedShelves = new int[2_048];

    private int stocked;
    private int asks;
    private int names;

    @SuppressWarnings("UnusedVariable")
    private long sum;

    LookAhead(Context context, Roster roster, ShelfIndex index, AskGuard guard, Placer placer) {
        this.context = context;
        this.roster = roster;
        this.index = index;
        this.guard = guard;
        this.placer = placer;
        this.shortlist = new Shortlist(context, roster);
    }

    void read(Batch batch) {
        asks = 0;
        names = 0;
        stocked = 0;
        try {
            for (int i = 0; i < batch.size(); i++) {
                note(batch.datagram(i));
            }
        } catch (IndexOutOfBoundsException _) {
            // The shard counts the malformed datagram when it gets there.
        }
        sum += homes();
        findNamedBoxes();
        findShelves();
        sum += holders();
        chooseBoxes();
        sum += roster.peek(indexes, names + asks) + stockedShelves();
    }

    private void note(DirectBuffer datagram) {
        if (!inbound.frame(datagram, datagram.capacity())) {
            return;
        }
        if (inbound.type() == RenewDecoder.TEMPLATE_ID) {
            named[names++] = inbound.home();
        } else if (inbound.type() == StockDecoder.TEMPLATE_ID) {
            named[names++] = inbound.home();
            StockDecoder.ShelvesDecoder holdings = inbound.read(stock).shelves();
            while (holdings.hasNext() && stocked < stockedShelves.length) {
                stockedShelves[stocked++] = holdings.next().shelf();
            }
        } else if (inbound.type() == AskDecoder.TEMPLATE_ID) {
            inbound.read(ask);
            homes[asks] = inbound.home();
            segments[asks] = ask.segment();
            draws[asks] = context.draw(inbound.home(), ask.number());
            budgetsUs[asks++] = ask.budgetUs();
            for (AskDecoder.AvoidDecoder avoided = ask.avoid(); avoided.hasNext(); ) {
                avoided.next();
            }
            AskDecoder.ReviewsDecoder reviews = ask.reviews();
            for (int left = Sizes.MAX_REVIEWS; left > 0 && reviews.hasNext(); left--) {
                named[names++] = reviews.next().review().box();
            }
        }
    }

    private long homes() {
        long read = 0;
        for (int i = 0; i < names; i++) {
            read += roster.peek(named[i]);
        }
        for (int i = 0; i < asks; i++) {
            read += guard.peek(homes[i]);
        }
        for (int i = 0; i < asks; i++) {
            read += placer.peek(homes[i], segments[i]);
        }
        return read;
    }

    private void findNamedBoxes() {
        for (int i = 0; i < names; i++) {
            indexes[i] = roster.indexOf(named[i]);
        }
    }

    private void findShelves() {
        for (int i = 0; i < asks; i++) {
            Track track = context.catalog().track(segments[i]);
            segmentBytes[i] = track == null ? 0 : track.segmentBytes();
        }
        for (int i = 0; i < asks; i++) {
            shelves[i] = Shelf.of(segments[i]);
        }
        for (int i = 0; i < asks; i++) {
            firstHolders[i] = index.holders(shelves[i]).drawn(draws[i]);
        }
    }

    private long holders() {
        long read = 0;
        for (int i = 0; i < asks; i++) {
            read += holder(i, 0) + holder(i, HOLDERS - 1);
        }
        for (int i = 0; i < asks; i++) {
            for (int step = 0; step < HOLDERS; step++) {
                read += roster.mark(Holders.box(holder(i, step)));
            }
        }
        return read;
    }

    private long stockedShelves() {
        long read = 0;
        for (int i = 0; i < stocked; i++) {
            read += index.holders(stockedShelves[i]).size;
        }
        for (int i = 0; i < stocked; i++) {
            Holders holders = index.holders(stockedShelves[i]);
            read += holders.entries[Math.max(0, holders.size - 1)] + holders.entries.length;
        }
        return read;
    }

    private long holder(int of, int step) {
        long[] entries = index.holders(shelves[of]).entries;
        return entries[Math.min(firstHolders[of] + step, entries.length - 1)];
    }

    /** The box that each ask will get, unless it is out of the ordinary or an earlier datagram changes the choice. */
    private void chooseBoxes() {
        for (int i = 0; i < asks; i++) {
            shortlist.clear(Placer.SAMPLES, segmentBytes[i] * 1e6f / budgetsUs[i], draws[i]);
            shortlist.sample(index.holders(shelves[i]), segments[i], draws[i]);
            indexes[names + i] = shortlist.bestIndex();
        }
    }
}
