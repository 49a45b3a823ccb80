package hearthcast.core.ledger;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The restores and entries of the release that wrote version 3, whose logs must replay as they did. */
final class EarlierRelease {
    private EarlierRelease() {}

    static Accounts founded() {
        return new OldAccounts(Preamble.founding(), false);
    }

    /** Claims had the same layout then. */
    static byte[] apply(Accounts accounts, byte[] entry) {
        if (accounts instanceof OldAccounts && entry[0] == LedgerEntry.VERSION && entry[1] == LedgerEntry.CLAIMS) {
            entry[0] = 3;
        }
        return accounts.apply(ByteBuffer.wrap(entry));
    }

    /** Through a snapshot, and of the same release. */
    static Accounts copy(Accounts accounts) {
        Preamble preamble = accounts.scan().preamble();
        return fill(
                accounts instanceof OldAccounts ? new OldAccounts(preamble, false) : new Accounts(preamble), accounts);
    }

    static Accounts migrated(Accounts old, boolean isBackup) {
        OldAccounts finished = (OldAccounts) copy(old);
        finished.finish(isBackup);
        return fill(new Accounts(finished.scan().preamble()), finished);
    }

    private static Accounts fill(Accounts empty, Accounts from) {
        empty.restore(Records.decode(ByteBuffer.wrap(from.scan().next().encode())));
        return empty;
    }

    static Accounts doubted(Accounts accounts, boolean knowsPaidLeases) {
        UnreconciledRestore.Limit limit =
                knowsPaidLeases ? UnreconciledRestore.Limit.FORGET : UnreconciledRestore.Limit.WAIT;
        accounts.doubt = accounts.periods.inDoubt()
                ? accounts.doubt.carriedOver(accounts.open(), limit)
                : new UnreconciledRestore(accounts.open(), limit, List.of());
        accounts.periods = accounts.periods.doubted();
        return accounts;
    }

    static byte[] closing(String name) {
        byte[] text = name.getBytes(StandardCharsets.UTF_8);
        return begin(2, 2, 12 + text.length).putLong(0).putInt(1).put(text).array();
    }

    static byte[] reconciling(List<String> paid, EarlierReconciler.Carried carried) {
        byte[] names = String.join(" ", paid).getBytes(StandardCharsets.UTF_8);
        return begin(3, 3, 1 + names.length)
                .put((byte) carried.ordinal())
                .put(names)
                .array();
    }

    /** For records without older marks. */
    static byte[] remembering(Records closed) {
        ByteBuffer out = ByteBuffer.allocate(2 + closed.size() * (Account.WORDS * Long.BYTES + 2));
        out.put((byte) 3).put((byte) 4).order(ByteOrder.LITTLE_ENDIAN);
        for (int word = 0; word < closed.words.length; word++) {
            out.putLong(closed.words[word]);
            if ((word + 1) % Account.WORDS == 0) {
                out.putChar((char) 0);
            }
        }
        return out.array();
    }

    private static ByteBuffer begin(int version, int kind, int bodyBytes) {
        return ByteBuffer.allocate(2 + bodyBytes).put((byte) version).put((byte) kind);
    }
}
