package hearthcast.core.ledger;

import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Receipt;
import java.util.List;
import java.util.function.Consumer;

/**
 * The receipts that a box holds and the ledger has not answered, kept across restarts. Called on the box's thread, so
 * no method may wait for a disk. A crash may undo the latest calls: a lost receipt was never acknowledged, and one that
 * comes back is not credited again.
 */
public interface ReceiptStore {
    /** What the store held when the box started, in any order. */
    List<Receipt> load();

    /** The highest term of any receipt that was ever added, or 0. */
    long highestTerm();

    /** The ids that the box had before it enrolled again, as far as their keys are known. */
    List<Credentials> formerIds();

    /** Names the one listener that is told of each receipt that is added from now on. */
    void watch(Consumer<Receipt> listener);

    boolean isWatchedBy(Consumer<Receipt> listener);

    void add(Receipt receipt);

    void remove(List<Receipt> settled);

    /** Keeps one of the {@link SingleProofs}. Call it after adding the total. */
    void addSingle(Receipt single);

    /** Removes those of a total that has been answered. */
    List<Receipt> takeSingles(Receipt total);

    /** Whether a later start may find receipts that this one could not read. */
    default boolean mayLackReceipts() {
        return false;
    }
}
