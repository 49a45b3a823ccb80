package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import hearthcast.core.guard.ReplayGuard;
import hearthcast.protocol.Batch;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.ReportDecoder;
import hearthcast.protocol.message.StockDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import org.agrona.DirectBuffer;

/**
 * Reads the memory that a batch of datagrams is about to need, and changes nothing.
 *
 * <p>Each datagram follows several pointers into memory that no cache holds, and waits for each in turn. The same step for
 * a whole batch is a short loop of independent loads, which the processor overlaps (group prefetching: Chen and others,
 * ICDE 2004). Java has no prefetch instruction, so the values are added up to keep the loads from being optimised away.
 * The datagrams are not yet authenticated; a forged one wastes a few loads.
 */
final class LookAhead {
    private final Roster roster;
    private final ShelfIndex index;
    private final ReplayGuard guard;
    private final Inbound inbound = new Inbound();
    private final AskDecoder ask = new AskDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final StockDecoder stock = new StockDecoder();
    private final long[] askers = new long[Batch.CAPACITY];
    private final long[] boxes = new long[Batch.CAPACITY * Sizes.MAX_REVIEWS];
    private final int[] indexes = new int[boxes.length];

    /** Those that are asked for or listed. More would push each other out of the cache again. */
    private final int[] shelves = new int[2_048];

    /** For each, the place among the boxes of the one that lists it, or -1. */
    private final int[] listers = new int[shelves.length];

    private int askerCount;
    private int boxCount;
    private int shelfCount;

    @SuppressWarnings("UnusedVariable")
    private long sum;

    LookAhead(Roster roster, ShelfIndex index, ReplayGuard guard) {
        this.roster = roster;
        this.index = index;
        this.guard = guard;
    }

    /** @param asks whether asks will be answered */
    void read(Batch batch, boolean asks) {
        askerCount = 0;
        boxCount = 0;
        shelfCount = 0;
        try {
            for (int at = 0; at < batch.size(); at++) {
                DirectBuffer datagram = batch.datagram(at);
                if (inbound.frame(datagram, datagram.capacity())) {
                    note(asks);
                }
            }
        } catch (IndexOutOfBoundsException _) {
            // The shard counts the malformed datagram when it gets there.
        }
        sum += tables() + members() + holders();
    }

    private void note(boolean asks) {
        switch (inbound.type()) {
            case AskDecoder.TEMPLATE_ID -> {
                if (asks) {
                    noteAsk();
                }
            }
            case ReportDecoder.TEMPLATE_ID ->
                boxes[boxCount++] = inbound.read(report).review().box();
            case StockDecoder.TEMPLATE_ID -> {
                boxes[boxCount++] = inbound.home();
                for (StockDecoder.ShelvesDecoder holding : inbound.read(stock).shelves()) {
                    noteShelf(holding.shelf(), boxCount - 1);
                }
            }
            default -> boxes[boxCount++] = inbound.home();
        }
    }

    private void noteAsk() {
        askers[askerCount++] = inbound.home();
        noteShelf(Shelf.of(inbound.read(ask, Question.LEAST_BLOCK_BYTES).segment()), -1);
        for (AskDecoder.AvoidDecoder avoided = ask.avoid(); avoided.hasNext(); ) {
            avoided.next();
        }
        AskDecoder.ReviewsDecoder reviews = ask.reviews();
        for (int left = Sizes.MAX_REVIEWS; left > 0 && reviews.hasNext(); left--) {
            boxes[boxCount++] = reviews.next().review().box();
        }
    }

    private void noteShelf(int shelf, int lister) {
        shelfCount = Math.min(shelfCount, shelves.length - 1);
        listers[shelfCount] = lister;
        shelves[shelfCount++] = shelf;
    }

    private long tables() {
        long read = 0;
        for (int at = 0; at < boxCount; at++) {
            read += roster.peek(boxes[at]);
        }
        for (int at = 0; at < askerCount; at++) {
            read += guard.peek(askers[at]);
        }
        for (int at = 0; at < shelfCount; at++) {
            read += index.holders(shelves[at]).size;
        }
        return read;
    }

    private long members() {
        for (int at = 0; at < boxCount; at++) {
            indexes[at] = roster.indexOf(boxes[at]);
        }
        roster.expect(indexes, 0, boxCount);
        return 0;
    }

    private long holders() {
        long read = 0;
        for (int at = 0; at < shelfCount; at++) {
            Holders holders = index.holders(shelves[at]);
            read += holders.slots[listers[at] < 0 ? 0 : holders.start(indexes[listers[at]])];
        }
        return read;
    }
}
