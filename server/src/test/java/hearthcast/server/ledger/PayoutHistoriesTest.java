package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.ledger.UnreconciledRestore.Carried;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories of three groups and two cluster folders, with restores of any groups, commands that are cut short, and files
 * that are cut. The operator tells the truth, accepts no replay, and pays each period of the ledger once it is saved.
 */
class PayoutHistoriesTest {
    private static final int GROUPS = 3;
    private static final Ceiling CEILING = new Ceiling(1_000, null);

    @TempDir
    static Path temp;

    private static final List<ClusterDir> FOLDERS = new ArrayList<>();

    private final List<String> story = new ArrayList<>();
    private final List<Long> boxes = new ArrayList<>();

    /** Each has one lease, which has been acknowledged, and which no restore has given up. */
    private final Set<Long> owed = new HashSet<>();

    private final Map<String, Set<Long>> owedAtFirstTry = new LinkedHashMap<>();
    private final Map<Long, String> paidIn = new HashMap<>();
    private final List<String> paid = new ArrayList<>();
    private Set<Long> inBackup = Set.of();
    private SplittableRandom random;
    private MemoryLedger ledger;

    private interface Command {
        void run() throws IOException;
    }

    @BeforeAll
    static void init() throws IOException {
        FOLDERS.clear();
        FOLDERS.add(NewCluster.init(
                temp.resolve("first"),
                TestCluster.builder().ledgerGroups(GROUPS).build()));
        copy(temp.resolve("first"), temp.resolve("second"));
        FOLDERS.add(ClusterDir.open(temp.resolve("second")));
    }

    static LongStream seeds() {
        return LongStream.range(0, 150);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noLeaseIsPaidTwiceAndAPeriodThatIsCalledClosedLeavesNoneOut(long seed) throws IOException {
        random = new SplittableRandom(seed);
        for (Path folder :
                List.of(FOLDERS.getFirst().payoutsDir(), FOLDERS.getLast().payoutsDir(), offsite())) {
            DurableFiles.deleteTree(folder);
            Files.createDirectories(folder);
        }
        try (MemoryLedger opened = new MemoryLedger(FOLDERS.getFirst())) {
            ledger = opened;
            backUp();
            for (int step = 0; step < 40; step++) {
                ledger.pass(100);
                step(FOLDERS.get(random.nextInt(2)));
            }
            ClusterDir folder = FOLDERS.getFirst();
            copy(offsite(), folder.payoutsDir());
            if (!reconcile(folder, false)) {
                // Each folder's backup was restored in turn, and only one of them went on.
                assertThat(story.getLast()).as(story::toString).contains("is not known to follow from");
                assertThat(reconcile(folder, true)).as(story::toString).isTrue();
                owed.clear();
            }
            assertThat(close(folder, "last")).as(story::toString).isTrue();
        }
    }

    private void step(ClusterDir folder) throws IOException {
        switch (random.nextInt(14)) {
            case 0 -> backUp();
            case 1, 2 -> restore(folder);
            case 3, 4, 5, 6 -> {
                List<String> tried = List.copyOf(owedAtFirstTry.keySet());
                maybeCut();
                close(folder, !tried.isEmpty() && random.nextInt(3) == 0 ? tried.getLast() : "p" + tried.size());
            }
            case 7, 8 -> {
                maybeCut();
                reconcile(folder, false);
            }
            case 9 -> {
                story.add("copy payouts to " + folder.path().getFileName());
                copy(offsite(), folder.payoutsDir());
            }
            case 10 -> cutAFile(folder);
            default -> earn();
        }
    }

    /** New leases, and old ones that boxes send again. */
    private void earn() {
        for (int lease = 0; lease < 6; lease++) {
            boolean isNew = boxes.isEmpty() || random.nextBoolean();
            if (isNew) {
                boxes.add(HomeId.of(random.nextInt(GROUPS), 0, boxes.size() + 1));
            }
            long box = isNew ? boxes.getLast() : boxes.get(random.nextInt(boxes.size()));
            ledger.credit(box);
            owed.add(box);
        }
        story.add("earn");
    }

    private void backUp() throws IOException {
        ledger.backup(temp.resolve("backup"));
        inBackup = Set.copyOf(owed);
        story.add("backup");
    }

    private void restore(ClusterDir folder) {
        int lost = random.nextInt(1, 1 << GROUPS);
        boolean isByIndex = random.nextBoolean();
        for (int group : ledger.allGroups()) {
            Command restore = () -> ledger.restore(
                    group,
                    temp.resolve("backup"),
                    isByIndex ? LatestClose.none(temp) : new PayoutFiles(folder).latest());
            if ((lost >> group & 1) == 1
                    && succeeds(folder, "restore " + group + (isByIndex ? " by index" : ""), restore)) {
                Stream.concat(Stream.of(owed), owedAtFirstTry.values().stream())
                        .forEach(some ->
                                some.removeIf(box -> HomeId.ledgerGroup(box) == group && !inBackup.contains(box)));
            }
        }
    }

    private boolean reconcile(ClusterDir folder, boolean acceptsLoss) throws IOException {
        Reconciliation.Word word = new Reconciliation.Word(List.copyOf(paid), Carried.UNKNOWN, false, acceptsLoss);
        boolean isReconciled =
                succeeds(folder, "reconcile " + paid, () -> new Reconciliation(folder, ledger).reconcile(word));
        paySaved(folder);
        return isReconciled;
    }

    private boolean close(ClusterDir folder, String name) throws IOException {
        owedAtFirstTry.putIfAbsent(name, new HashSet<>(owed));
        boolean isClosed = succeeds(folder, "close " + name, () -> new Payouts(folder, ledger).close(name, CEILING));
        paySaved(folder);
        if (isClosed) {
            assertThat(paidIn.keySet()).as(story::toString).containsAll(owedAtFirstTry.get(name));
        }
        return isClosed;
    }

    private void paySaved(ClusterDir folder) throws IOException {
        PayoutFiles files = new PayoutFiles(folder);
        for (String period : new PeriodSpans(ledger.periods()).names()) {
            if (!paid.contains(period) && files.has(period)) {
                pay(folder, period);
                Files.copy(files.backup(), offsite().resolve("latest.backup"), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private void pay(ClusterDir folder, String period) throws IOException {
        paid.add(period);
        Files.copy(new PayoutFiles(folder).file(period), offsite().resolve(period + ".zip"));
        new Payouts(folder, ledger).export(period, List.of((row, _) -> {
            assertThat(row.bytes()).as(story::toString).isEqualTo(MemoryLedger.LEASE_BYTES);
            assertThat(paidIn.put(row.box(), period)).as(story::toString).isNull();
        }));
    }

    /** One of which there is a copy. */
    private void cutAFile(ClusterDir folder) throws IOException {
        List<Path> files = new PayoutFiles(folder)
                .all().stream()
                        .filter(file -> Files.exists(offsite().resolve(file.getFileName())))
                        .toList();
        if (!files.isEmpty()) {
            Path file = files.get(random.nextInt(files.size()));
            byte[] bytes = Files.readAllBytes(file);
            Files.write(file, Arrays.copyOf(bytes, (int) (random.nextDouble() * bytes.length)));
            story.add("cut " + temp.relativize(file));
        }
    }

    private void maybeCut() {
        if (random.nextInt(3) == 0) {
            int calls = random.nextInt(6);
            ledger.cutAfter(calls);
            story.add("after " + calls + " calls of");
        }
    }

    private boolean succeeds(ClusterDir folder, String what, Command command) {
        story.add(what + " in " + folder.path().getFileName());
        try {
            command.run();
            return true;
        } catch (IOException | BadInput refusal) {
            story.add("which says: " + refusal.getMessage());
            return false;
        } finally {
            ledger.mend();
        }
    }

    /** Has each period that was paid, and the backup that lay beside the last. */
    private static Path offsite() {
        return temp.resolve("offsite");
    }

    private static void copy(Path from, Path to) throws IOException {
        DurableFiles.deleteTree(to);
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}
