package hearthcast.core.ledger;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/**
 * The accounts as they stood at one point in the log, read a little at a time while crediting goes on.
 *
 * <p>An account that is about to change before the scan has reached it is copied out first, and skipped later. Copying
 * whole pages would not do: credits land on every page within a fraction of a second. The copies wait for the reader,
 * so one that stops without closing would in time cost a whole second table.
 *
 * <p>Not thread-safe: calls need the same exclusion as calls on {@link Accounts}.
 */
public final class Scan {
    private static final int CHUNK_ACCOUNTS = 1_024;

    private final AccountTable table;
    private final Preamble preamble;
    private final int size;
    private final BitSet copied;
    private final Deque<Records> ready = new ArrayDeque<>();
    private Records filling = new Records(CHUNK_ACCOUNTS);
    private int filled;
    private int cursor;

    Scan(AccountTable table, Preamble preamble) {
        this.table = table;
        this.preamble = preamble;
        this.size = table.size();
        this.copied = new BitSet(size);
    }

    /** How many records the chunks hold in all. */
    public int size() {
        return size;
    }

    public Preamble preamble() {
        return preamble;
    }

    /** Some more accounts, in no particular order; empty at the end. */
    public Records next() {
        for (; ready.isEmpty() && cursor < size; cursor++) {
            if (!copied.get(cursor)) {
                copy(cursor);
            }
        }
        if (!ready.isEmpty()) {
            return ready.remove();
        }
        Records rest = filling.range(0, filled);
        filled = 0;
        return rest;
    }

    /** How many accounts have been copied out and not yet read. */
    public int waiting() {
        return ready.size() * CHUNK_ACCOUNTS + filled;
    }

    /** Gives up on the rest. */
    public void close() {
        cursor = size;
        filled = 0;
        ready.clear();
    }

    boolean hasPassedAll() {
        return cursor == size;
    }

    void beforeChange(int slot) {
        if (slot >= cursor && slot < size && !copied.get(slot)) {
            copied.set(slot);
            copy(slot);
        }
    }

    private void copy(int slot) {
        table.copyOut(slot, filling, filled++);
        if (filled == CHUNK_ACCOUNTS) {
            ready.add(filling);
            filling = new Records(CHUNK_ACCOUNTS);
            filled = 0;
        }
    }
}
