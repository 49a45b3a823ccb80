package hearthcast.server.directory;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;

/** The directory's note that a ledger group has given credit. Every server keeps it, so it outlasts all three of the group's disks. */
public final class LedgerMark {
    /** A ledger replica's route, which says whether it has any account. */
    public static final String ROUTE = "/ledger/has-credited";

    private LedgerMark() {}

    public static String of(int group) {
        return "ledger " + group;
    }

    public static boolean isIn(Listing listing, int group) {
        return listing.pagesByNumber()
                .getOrDefault(CatalogPage.numberOf(of(group)), CatalogPage.EMPTY)
                .marks()
                .containsKey(of(group));
    }
}
