package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.guard.ReplayGuard;
import hearthcast.protocol.Batch;
import hearthcast.protocol.Scatter;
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
    /** A sample of a shelf's holders spans about so many slots, which lie so many to a cache line. */
    private static final int SAMPLED_SLOTS = 64;

    private static final int SLOTS_PER_LINE = 8;

    private final Roster roster;
    private final ShelfIndex index;
    private final ReplayGuard guard;
    private final Crowds crowds;
    private final Placer placer;
    private final Directory directory;
    private final long salt;
    private final Inbound inbound = new Inbound();
    private final AskDecoder ask = new AskDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final StockDecoder stock = new StockDecoder();
    private final long[] askers = new long[Batch.CAPACITY];
    private final long[] segments = new long[Batch.CAPACITY];
    private final int[] draws = new int[Batch.CAPACITY];
    private final long[] avoided = new long[Batch.CAPACITY * Sizes.MAX_AVOIDED];

    /** Senders and those that are reviewed, and the places of the senders among them. */
    private final long[] boxes = new long[Batch.CAPACITY * Sizes.MAX_REVIEWS];

    private final int[] indexes = new int[boxes.length];
    private final int[] senders = new int[Batch.CAPACITY];

    /** Those that are listed. More would push each other out of the cache again. */
    private final int[] shelves = new int[2_048];

    /** For each, the place among the boxes of the one that lists it. */
    private final int[] listers = new int[shelves.length];

    private int askerCount;
    private int avoidedCount;
    private int boxCount;
    private int senderCount;
    private int shelfCount;

    @SuppressWarnings("UnusedVariable")
    private long sum;

    LookAhead(
            Roster roster,
            ShelfIndex index,
            ReplayGuard guard,
            Crowds crowds,
            Placer placer,
            Directory directory,
            long salt) {
        this.roster = roster;
        this.index = index;
        this.guard = guard;
        this.crowds = crowds;
        this.placer = placer;
        this.directory = directory;
        this.salt = salt;
    }

    /** A random number for an ask, which is known before its turn, and which its home cannot foresee. */
    int draw(long home, long number) {
        return (int) Scatter.mix(Scatter.mix(home - salt) + number);
    }

    /** @param asks whether asks will be answered */
    void read(Batch batch, boolean asks) {
        askerCount = 0;
        avoidedCount = 0;
        boxCount = 0;
        senderCount = 0;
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
        sum += tables() + runs() + members() + listings();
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
            default -> {
                senders[senderCount++] = boxCount;
                boxes[boxCount++] = inbound.home();
            }
        }
    }

    private void noteAsk() {
        segments[askerCount] = inbound.read(ask, Question.LEAST_BLOCK_BYTES).segment();
        draws[askerCount] = draw(inbound.home(), ask.number());
        askers[askerCount++] = inbound.home();
        for (AskDecoder.AvoidDecoder source = ask.avoid(); source.hasNext(); ) {
            avoidedCount = Math.min(avoidedCount, avoided.length - 1);
            avoided[avoidedCount++] = source.next().source();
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
        for (int at = 0; at < avoidedCount; at++) {
            read += roster.peek(avoided[at]);
        }
        for (int at = 0; at < askerCount; at++) {
            read += guard.peek(askers[at]) + placer.peek(askers[at]);
        }
        return read;
    }

    private long runs() {
        long read = 0;
        Catalog catalog = directory.catalog();
        for (int at = 0; at < askerCount; at++) {
            Title title = catalog.title(SegmentKey.title(segments[at]));
            Crowd crowd = crowds.peek(segments[at]);
            read += index.holders(Shelf.of(segments[at])).slots.length;
            read += (title == null ? 0 : title.id() + title.tracks().size()) + (crowd == null ? 0 : crowd.key);
        }
        for (int at = 0; at < askerCount; at++) {
            Holders holders = index.holders(Shelf.of(segments[at]));
            int first = holders.drawn(draws[at]);
            for (int slot = first; slot < first + SAMPLED_SLOTS; slot += SLOTS_PER_LINE) {
                read += holders.slots[
                        slot < holders.slots.length ? slot : Math.min(slot - holders.slots.length, first)];
            }
        }
        for (int at = 0; at < askerCount; at++) {
            for (Crowd crowd = crowds.peek(segments[at]); crowd != null; crowd = crowd.next) {
                read += crowd.peek();
            }
        }
        return read;
    }

    private long members() {
        for (int at = 0; at < boxCount; at++) {
            indexes[at] = Math.max(0, roster.indexOf(boxes[at]));
        }
        roster.expect(indexes, 0, boxCount);
        long read = 0;
        for (int at = 0; at < senderCount; at++) {
            Member box = roster.at(indexes[senders[at]]);
            Member porter = box == null ? null : box.offeredPorter;
            read += porter == null ? 0 : porter.candidates.peek();
            read += box == null || box.copies.isEmpty()
                    ? 0
                    : box.copies.getFirst().peek();
        }
        return read;
    }

    private long listings() {
        long read = 0;
        for (int at = 0; at < shelfCount; at++) {
            read += index.holders(shelves[at]).size;
        }
        for (int at = 0; at < shelfCount; at++) {
            Holders holders = index.holders(shelves[at]);
            read += holders.slots[holders.start(indexes[listers[at]])];
        }
        return read;
    }
}
