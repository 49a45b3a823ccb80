package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.process.Health;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Records;
import hearthcast.core.ledger.Settlement;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.directory.SightingDesk;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/**
 * The ledger's public interface, across all its groups. Reads are linearizable within each group, so they see every
 * credit acknowledged before they began. A cluster.toml that lacks a group is {@link BadInput}. Thread-safe.
 */
public class LedgerClient implements AutoCloseable {
    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

    /** {@link Periods} as any release sends them. */
    record Listed(List<Periods.Closed> closed, List<String> forgotten, boolean inDoubt, Optional<Moment> began) {
        Periods periods() {
            return began.map(moment -> new Periods(closed, forgotten, inDoubt, moment))
                    .orElseGet(() -> new Periods(closed, forgotten, inDoubt));
        }
    }

    private final ClusterDir cluster;
    private final AdminClient admin;
    private final List<LedgerGroup> groups;

    public LedgerClient(ClusterDir cluster) {
        this(cluster, DEFAULT_PATIENCE);
    }

    /** Each call waits up to {@code patience} for a group to have a leader, then throws {@link IOException}. */
    public LedgerClient(ClusterDir cluster, Duration patience) {
        this.cluster = cluster;
        this.admin = AdminClient.operator(cluster);
        this.groups = IntStream.range(0, cluster.spec().ledgerGroups())
                .mapToObj(group -> new LedgerGroup(group, cluster.spec(), admin, patience))
                .toList();
    }

    /** Which of the group's three replicas leads now, if any. Does not wait for one. */
    public OptionalInt leader(int group) {
        return groups.get(group).leader();
    }

    /** What each of the group's replicas says of itself; empty for one that does not answer. */
    public List<Optional<Health>> health(int group) {
        return groups.get(group).health();
    }

    public Balance balance(long box) throws IOException {
        int group = HomeId.ledgerGroup(box);
        if (box <= 0 || group >= groups.size()) {
            throw new BadInput(box + " is not the id of a box in this cluster");
        }
        return groups.get(group).call(leader -> admin.get(leader, LedgerRoutes.BALANCE + "?box=" + box, Balance.class));
    }

    /** Every box that has been credited, in no particular order. */
    public void export(Consumer<Balance> rows) throws IOException {
        exportTotals(List.of((row, _) -> rows.accept(row.balance())));
    }

    /** The same, with the bytes for copies, to each pass in turn. No row is delivered until every group has answered in full. */
    public void exportTotals(List<Payouts.Pass> passes) throws IOException {
        export(scratch -> download(LedgerRoutes.EXPORT, allGroups(), scratch), passes);
    }

    /** Each group's periods. */
    public List<Periods> periods() throws IOException {
        List<Periods> periods = new ArrayList<>();
        for (int group : allGroups()) {
            periods.add(periods(group));
        }
        return periods;
    }

    /** Each group's standing. Every change begins with this, so it refuses while one would stop an earlier release's replica. */
    public List<GroupStanding> standings() throws IOException {
        List<GroupStanding> standings = new ArrayList<>();
        for (LedgerGroup group : groups) {
            standings.add(group.callUpgraded(leader -> admin.get(leader, LedgerRoutes.STANDING, GroupStanding.class)));
        }
        return standings;
    }

    /** Writes every group's whole state to a file, in place of any other. It appears complete or not at all. */
    public void backup(Path file) throws IOException {
        Archive.BACKUP.write(file, cluster.clusterId(), scratch -> download(LedgerRoutes.BACKUP, allGroups(), scratch));
    }

    /** Asks each of the group's replicas to start a snapshot now; {@link #health} counts those finished. */
    public void snapshot(int group) {
        groups.get(group).snapshot();
    }

    @Override
    public void close() {
        admin.close();
    }

    List<Integer> allGroups() {
        return IntStream.range(0, groups.size()).boxed().toList();
    }

    /** The first group's calendar stands for the ledger's. */
    Moment now() throws IOException {
        return new Moment(groups.getFirst().calendarMs(), System.currentTimeMillis());
    }

    /** The most that the group has known since it was last reconciled. Empty if none of its {@link Onlookers} answers. */
    OptionalInt mostPeriodsSeen(int group) {
        return Onlookers.reports(
                        cluster, group, Onlookers.of(cluster.spec(), group).toList(), admin)
                .map(reports -> OptionalInt.of(reports.stream()
                        .mapToInt(SightingDesk.Report::periods)
                        .max()
                        .orElse(0)))
                .orElse(OptionalInt.empty());
    }

    void forgetPeriodsBeyond(int group, int known) {
        Onlookers.forgetPeriodsBeyond(cluster, group, known, admin);
    }

    Periods periods(int group) throws IOException {
        return groups.get(group)
                .call(leader -> admin.get(leader, LedgerRoutes.PERIODS, Listed.class))
                .periods();
    }

    /** Does nothing unless the group has closed exactly {@code after} periods. */
    void closePeriod(int group, String name, Moment at, int spannedGroups, long ceilingBytes, int after)
            throws IOException {
        String path = LedgerRoutes.CLOSE + "?period=" + name + "&groups=" + spannedGroups + "&ceiling=" + ceilingBytes
                + "&at=" + at.ledgerMs() + "&operator-at=" + at.operatorMs() + "&after=" + after;
        groups.get(group).call(leader -> admin.send(leader, "POST", path, new byte[0]));
    }

    GroupStanding settle(int group, Settlement told) throws IOException {
        return groups.get(group).call(leader -> admin.post(leader, LedgerRoutes.SETTLE, told, GroupStanding.class));
    }

    /** Does nothing unless the group has closed exactly {@code after} periods. */
    GroupStanding rollBack(int group, int after) throws IOException {
        return groups.get(group)
                .call(leader ->
                        admin.post(leader, LedgerRoutes.ROLL_BACK + "?after=" + after, List.of(), GroupStanding.class));
    }

    void adopt(int group, Records closed, Periods theirs) throws IOException {
        String path = LedgerRoutes.ADOPT + "?open=" + theirs.open() + "&periods="
                + theirs.names().size();
        for (Records piece : closed.split(LedgerRoutes.MAX_ADOPT_BYTES)) {
            groups.get(group).callAgain(leader -> admin.send(leader, "POST", path, piece.encode()));
        }
    }

    Archive.Source payout(String name, List<Integer> from) {
        return scratch -> download(LedgerRoutes.EXPORT + "?period=" + name, from, scratch);
    }

    static void export(Archive.Source source, List<Payouts.Pass> passes) throws IOException {
        Path scratch = Files.createTempDirectory("hearthcast-export-");
        try {
            SortedMap<Integer, Path> parts = source.fetch(scratch);
            for (Payouts.Pass rows : passes) {
                for (Path part : parts.values()) {
                    try (InputStream in = new BufferedInputStream(Files.newInputStream(part), 1 << 16)) {
                        BalanceStream.read(in, rows);
                    }
                }
            }
        } finally {
            IoUtil.delete(scratch.toFile(), true);
        }
    }

    private SortedMap<Integer, Path> download(String path, List<Integer> from, Path scratch) throws IOException {
        SortedMap<Integer, Path> parts = new TreeMap<>();
        for (int group : from) {
            parts.put(group, groups.get(group).download(path, scratch.resolve("group-" + group)));
        }
        return parts;
    }
}
