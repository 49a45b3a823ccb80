package hearthcast.server.ledger;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Records;
import hearthcast.core.ledger.Settlement;
import hearthcast.protocol.auth.HomeId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;

/** Real accounts without replicas, for the ledger's commands. A command can be cut short at any call that changes or saves something. */
final class MemoryLedger extends LedgerClient {
    static final int LEASE_BYTES = 1_000;

    private final ClusterDir cluster;
    private final List<SharedAccounts> groups = new ArrayList<>();
    private final Map<Integer, Integer> mostPeriods = new HashMap<>();
    private long nowMs;
    private long operatorAheadMs;
    private int callsLeft = Integer.MAX_VALUE;

    private interface Writer {
        void write(SharedAccounts.View view, OutputStream out) throws IOException;
    }

    MemoryLedger(ClusterDir cluster) {
        super(cluster);
        this.cluster = cluster;
        nowMs = cluster.foundedMs();
        allGroups().forEach(_ -> groups.add(new SharedAccounts(new Accounts())));
    }

    void pass(long seconds) {
        nowMs += 1_000 * seconds;
    }

    void setOperatorAhead(long seconds) {
        operatorAheadMs = 1_000 * seconds;
    }

    void cutAfter(int calls) {
        callsLeft = calls;
    }

    void mend() {
        callsLeft = Integer.MAX_VALUE;
    }

    /** A box's only lease, for the first time or again. */
    void credit(long box) {
        groups.get(HomeId.ledgerGroup(box))
                .apply(ByteBuffer.allocate(64)
                        .put(LedgerEntry.VERSION)
                        .put((byte) 1)
                        .putLong(box)
                        .putLong(1)
                        .put((byte) 1)
                        .putInt(0)
                        .putInt(LEASE_BYTES)
                        .flip());
    }

    /** As `recover` does with disks of the backup's age: the group is in no doubt. */
    void recover(int group, Path backup) {
        groups.set(group, new SharedAccounts(Archive.BACKUP.read(backup, group, entry -> {
            AccountsFormat.Reader reader = new AccountsFormat.Reader(entry);
            Accounts accounts = new Accounts(reader.preamble());
            reader.forEachChunk(accounts::restore);
            return accounts;
        })));
    }

    /** As `restore --index` does. */
    void restore(int group, Path backup) {
        restore(group, backup, LatestClose.none(backup));
    }

    void restore(int group, Path backup, LatestClose latest) {
        groups.set(group, new SharedAccounts(Restore.restored(group, backup, latest, _ -> {})));
    }

    @Override
    public List<GroupStanding> standings() {
        return groups.stream().map(group -> group.with(Accounts::standing)).toList();
    }

    @Override
    public void backup(Path file) throws IOException {
        Archive.BACKUP.write(
                file, cluster.clusterId(), scratch -> download(allGroups(), scratch, SharedAccounts.View::writeTo));
    }

    @Override
    Moment now() {
        return new Moment(nowMs, nowMs + operatorAheadMs);
    }

    @Override
    OptionalInt mostPeriodsSeen(int group) {
        return OptionalInt.of(mostPeriods.getOrDefault(group, 0));
    }

    @Override
    void forgetPeriodsBeyond(int group, int known) {
        mostPeriods.merge(group, known, Math::min);
    }

    /** As if the servers outside the ledger had lost their disks. */
    void forgetSightings() {
        mostPeriods.clear();
    }

    @Override
    Periods periods(int group) {
        return groups.get(group).with(Accounts::periods);
    }

    @Override
    void closePeriod(int group, String name, Moment at, int spanned, long ceilingBytes, int after) throws IOException {
        Periods.Closed period = new Periods.Closed(name, at.ledgerMs(), spanned, ceilingBytes);
        commit(group, LedgerEntry.closing(period, at.operatorMs(), after));
    }

    @Override
    GroupStanding settle(int group, Settlement told) throws IOException {
        return commit(group, LedgerEntry.settling(told));
    }

    @Override
    GroupStanding rollBack(int group, int after) throws IOException {
        return commit(group, LedgerEntry.rollingBack(after));
    }

    @Override
    void adopt(int group, Records closed, Periods theirs) throws IOException {
        commit(group, LedgerEntry.adopting(closed, theirs.open(), theirs.names().size()));
    }

    @Override
    Archive.Source payout(String name, List<Integer> from) {
        return scratch -> download(
                from,
                scratch,
                (view, out) -> BalanceStream.writePeriod(
                        view, view.preamble(), view.preamble().periods().find(name), out));
    }

    private GroupStanding commit(int group, byte[] entry) throws IOException {
        call();
        groups.get(group).apply(ByteBuffer.wrap(entry));
        mostPeriods.merge(group, periods(group).names().size(), Math::max);
        return groups.get(group).with(Accounts::standing);
    }

    private SortedMap<Integer, Path> download(List<Integer> from, Path scratch, Writer writer) throws IOException {
        call();
        SortedMap<Integer, Path> parts = new TreeMap<>();
        for (int group : from) {
            parts.put(group, scratch.resolve("group-" + group));
            SharedAccounts.View view = groups.get(group).capture();
            try (OutputStream out = Files.newOutputStream(parts.get(group))) {
                writer.write(view, out);
            } finally {
                view.release();
            }
        }
        return parts;
    }

    private void call() throws IOException {
        if (callsLeft-- <= 0) {
            throw new IOException("cut short");
        }
    }
}
