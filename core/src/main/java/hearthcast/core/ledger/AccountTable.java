package hearthcast.core.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Every account, in pages that are only ever appended to. The index is split into many small maps, so that growing
 * never rehashes millions of entries while a commit waits.
 */
final class AccountTable {
    static final int ABSENT = -1;

    private static final int PAGE_ACCOUNTS = 1 << 12;
    private static final int INDEX_BITS = 10;

    private final List<Records> pages = new ArrayList<>();
    private final Long2LongHashMap[] slots = new Long2LongHashMap[1 << INDEX_BITS];
    private int size;
    private int boxes;

    AccountTable() {
        Arrays.setAll(slots, _ -> new Long2LongHashMap(ABSENT));
    }

    /** Counts the records of {@link BlindStarts} too. */
    int size() {
        return size;
    }

    int boxes() {
        return boxes;
    }

    int find(long box) {
        return (int) index(box).get(box);
    }

    /**
     * Finds many slots at once, and reads each account into the cache. Nearly every access here misses the cache; in
     * loops this short the processor overlaps the misses, which it cannot do while crediting.
     */
    void findOrOpen(long[] boxes, int count, int[] found) {
        for (int i = 0; i < count; i++) {
            found[i] = find(boxes[i]);
        }
        for (int i = 0; i < count; i++) {
            if (found[i] == ABSENT) {
                found[i] = findOrOpen(boxes[i]);
            }
        }
        for (int i = 0; i < count; i++) {
            if (!at(found[i]).isSound(boxes[i])) {
                throw new IllegalStateException("the account of box " + boxes[i] + " is corrupt");
            }
        }
    }

    int findOrOpen(long box) {
        int slot = find(box);
        return slot == ABSENT ? open(box) : slot;
    }

    int open(long box) {
        if (size % PAGE_ACCOUNTS == 0) {
            pages.add(new Records(PAGE_ACCOUNTS));
        }
        int slot = size;
        size = Math.incrementExact(size);
        index(box).put(box, slot);
        at(slot).open(box);
        boxes += at(slot).isAccount() ? 1 : 0;
        return slot;
    }

    Account at(int slot) {
        return new Account(pages.get(slot / PAGE_ACCOUNTS), slot % PAGE_ACCOUNTS);
    }

    /** In an account, or in a record of {@link BlindStarts} if the term is of one, by the rules of that version of the log. */
    Account.Outcome remember(int slot, long term, int depth, int number, int form, int version, Retention retention) {
        Records page = pages.get(slot / PAGE_ACCOUNTS);
        int record = slot % PAGE_ACCOUNTS;
        if (TermIds.isBlind(term)) {
            return BlindStarts.remember(page, record, term, number, form, retention, version == LedgerEntry.VERSION);
        }
        return version == LedgerEntry.VERSION
                ? OpenStarts.remember(page, record, term, depth, number, form, retention)
                : OpenStarts.rememberHighestOnly(page, record, term, depth, number, form);
    }

    void copyOut(int slot, Records to, int record) {
        pages.get(slot / PAGE_ACCOUNTS).copy(slot % PAGE_ACCOUNTS, to, record);
    }

    void copyIn(int slot, Records from, int record) {
        from.copy(record, pages.get(slot / PAGE_ACCOUNTS), slot % PAGE_ACCOUNTS);
    }

    private Long2LongHashMap index(long box) {
        return slots[(int) (box * 0x9E3779B97F4A7C15L >>> (Long.SIZE - INDEX_BITS))];
    }
}
