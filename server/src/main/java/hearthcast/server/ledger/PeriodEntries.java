package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Amendment;
import hearthcast.core.ledger.AmendmentBook;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds, releases and adjustments. The ledger decides which there are. Each cluster folder keeps copies of those that it has seen,
 * and gives back any that a restore has lost.
 */
record PeriodEntries(LedgerClient ledger, EntryCopies copies) {
    /** Returns false if the period had it already. */
    boolean add(Amendment entry) throws IOException {
        boolean isNew = of(entry.period()).stream().noneMatch(entry::isNamedAs);
        ledger.amend(entry);
        requireAmong(of(entry.period()), entry, "give this one another name");
        return isNew;
    }

    /** A period's entries, oldest first, once the ledger and the folder each have all of the other's. */
    List<Amendment> of(String period) throws IOException {
        List<Amendment> saved = copies.of(period);
        List<Amendment> entered = giveBack(period, saved);
        Set<Amendment> known = new HashSet<>(saved);
        copies.save(entered.stream().filter(entry -> !known.contains(entry)).toList());
        for (Amendment copy : saved) {
            requireAmong(
                    entered,
                    copy,
                    "a restore lost the one in " + copies.file(copy)
                            + ", so move that file away, and if it should count too, enter it under another name");
        }
        return entered;
    }

    /** For a restored ledger: gives back all that the folder has, in copies or in its latest close. */
    void giveBack(LatestClose latest) throws IOException {
        AmendmentBook closed = latest.amendments();
        for (String period :
                closed.all().stream().map(Amendment::period).distinct().toList()) {
            var _ = giveBack(period, closed.of(period));
        }
        for (String period : copies.periods()) {
            var _ = of(period);
        }
    }

    private List<Amendment> giveBack(String period, List<Amendment> saved) throws IOException {
        List<Amendment> entered = ledger.amendments(period);
        Set<Amendment> lost = new HashSet<>(saved);
        entered.forEach(lost::remove);
        // The copy of a repeat has nothing to add once the original is back.
        lost.removeIf(copy -> entered.stream().anyMatch(ours -> ours.isNamedAs(copy) && ours.atMs() <= copy.atMs()));
        for (Amendment copy : lost) {
            ledger.amend(copy);
        }
        return lost.isEmpty() ? entered : ledger.amendments(period);
    }

    private static void requireAmong(List<Amendment> entered, Amendment entry, String remedy) {
        if (entered.stream().noneMatch(entry::isNamedAs)) {
            throw new BadInput("period " + entry.period() + " has no room for " + entry.name() + ": a period takes "
                    + AmendmentBook.MOST_ENTRIES + " entries, which name " + AmendmentBook.MOST_ROWS + " boxes in all");
        }
        if (entered.stream().noneMatch(entry::saysTheSameAs)) {
            throw new BadInput("the entry " + entry.name() + " of period " + entry.period()
                    + " says something else, and an entry is never changed; " + remedy);
        }
    }
}
