package hearthcast.core.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every {@link Amendment}, oldest first. Copies that are entered again, in whatever order, give the book that they came from. */
public record AmendmentBook(List<Amendment> all) {
    public static final AmendmentBook EMPTY = new AmendmentBook(List.of());

    /** In one period. So many adjustments of 15 digits still add up within a long. */
    public static final int MOST_ENTRIES = 5_000;

    /** In one period: 7% of the largest fleet, and about 36 MB. */
    public static final int MOST_ROWS = 1_000_000;

    public AmendmentBook {
        all = all.stream()
                .sorted(Comparator.comparingLong(Amendment::atMs).thenComparing(Amendment::name))
                .toList();
    }

    public List<Amendment> of(String period) {
        return all.stream().filter(entry -> entry.period().equals(period)).toList();
    }

    /** Changes nothing if the name is taken or the period is full. A new entry comes last, whatever the clock says. */
    AmendmentBook with(Amendment given, long nowMs) {
        List<Amendment> others = of(given.period());
        boolean isNew = given.atMs() == Amendment.UNPLACED;
        for (Amendment ours : others) {
            if (ours.isNamedAs(given)) {
                // It was repeated while a restore had lost it. A repeat changes nothing, so the first place counts.
                boolean isOriginal = !isNew && given.atMs() < ours.atMs() && given.saysTheSameAs(ours);
                return isOriginal ? put(given) : this;
            }
        }
        int rows = others.stream().mapToInt(entry -> entry.rows().size()).sum();
        if (others.size() == MOST_ENTRIES || rows + given.rows().size() > MOST_ROWS) {
            return this;
        }
        long lastMs = others.isEmpty() ? Amendment.UNPLACED : others.getLast().atMs();
        return put(isNew ? given.at(Math.max(nowMs, lastMs + 1)) : given);
    }

    private AmendmentBook put(Amendment entry) {
        return new AmendmentBook(Stream.concat(all.stream().filter(ours -> !ours.isNamedAs(entry)), Stream.of(entry))
                .toList());
    }
}
