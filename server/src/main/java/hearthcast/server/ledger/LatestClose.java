package hearthcast.server.ledger;

import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Ancestry;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Preamble;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The backup that the latest close left in a cluster folder: the only evidence of which leases were paid. */
final class LatestClose {
    private final Path file;
    private final List<Preamble> groups;

    private LatestClose(Path file, List<Preamble> groups) {
        this.file = file;
        this.groups = groups;
    }

    /** Reads the whole file, to be sure that it is sound. One that is missing has no groups. */
    static LatestClose read(Path file) {
        List<Integer> saved = Files.exists(file) ? Archive.BACKUP.verify(file) : List.of();
        return new LatestClose(
                file,
                saved.stream()
                        .map(group ->
                                Archive.BACKUP.read(file, group, entry -> new AccountsFormat.Reader(entry).preamble()))
                        .toList());
    }

    static LatestClose none(Path file) {
        return new LatestClose(file, List.of());
    }

    Path file() {
        return file;
    }

    boolean has(int group) {
        return group < groups.size();
    }

    List<Periods> periods() {
        return groups.stream().map(Preamble::periods).toList();
    }

    Periods periods(int group) {
        return has(group) ? groups.get(group).periods() : Periods.NONE;
    }

    /**
     * Whether it closed a period whose leases the group has not seen. Having been told of one is no evidence, and nor is
     * anything from a ledger that was unsure itself.
     */
    boolean isNewsTo(int group, GroupStanding ours) {
        return periods(group).closedNames().stream()
                        .anyMatch(name -> !ours.periods().knows(name)
                                || ours.basis().unchecked().contains(name))
                && new Accounts(groups.get(group)).standing().mayClose();
    }

    /** Whether the close came after what the group was restored from, in the same history. */
    boolean continues(int group, GroupStanding ours) {
        return ours.periods().names().stream()
                        .allMatch(name -> periods(group).knows(name)
                                || ours.basis().unchecked().contains(name))
                && ours.basis().history().isWithin(history(group));
    }

    Ancestry history(int group) {
        long[] receipts = {0};
        forEachChunk(group, chunk -> receipts[0] += chunk.receipts());
        return new Ancestry(groups.get(group).forks(), receipts[0]);
    }

    void forEachChunk(int group, ChunkSource.Use chunks) {
        Archive.BACKUP.read(file, group, entry -> {
            AccountsFormat.Reader reader = new AccountsFormat.Reader(entry);
            if (!reader.preamble().periods().equals(periods(group))) {
                throw new IOException("another close has just replaced it, so try again");
            }
            reader.forEachChunk(chunks);
            return group;
        });
    }

    /** A period that each of these groups still keeps. */
    Archive.Source payout(String name, List<Integer> holders) {
        return scratch -> {
            SortedMap<Integer, Path> parts = new TreeMap<>();
            for (int group : holders) {
                int period = periods(group).find(name);
                parts.put(group, scratch.resolve("group-" + group));
                try (OutputStream out = Files.newOutputStream(parts.get(group))) {
                    BalanceStream.writePeriod(chunks -> forEachChunk(group, chunks), groups.get(group), period, out);
                }
            }
            return parts;
        };
    }
}
