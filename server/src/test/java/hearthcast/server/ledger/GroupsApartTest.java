package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.ledger.UnreconciledRestore.Carried;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No group speaks for the others. At a byte a second, a ceiling is the period's length and two minutes. */
class GroupsApartTest {
    private static final long ANN = HomeId.of(0, 0, 1);
    private static final long BEN = HomeId.of(1, 0, 2);
    private static final Ceiling CEILING = new Ceiling(1, null);

    @TempDir
    Path temp;

    private ClusterDir cluster;
    private MemoryLedger ledger;
    private Payouts payouts;
    private Path backup;

    @BeforeEach
    void earnAndBackUp() throws IOException {
        cluster = NewCluster.init(
                temp.resolve("cluster"), TestCluster.builder().ledgerGroups(3).build());
        ledger = new MemoryLedger(cluster);
        payouts = new Payouts(cluster, ledger);
        backup = temp.resolve("backup");
        ledger.credit(ANN);
        ledger.credit(BEN);
        ledger.backup(backup);
        ledger.pass(100);
    }

    @AfterEach
    void close() {
        ledger.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPeriodThatOnlyTheSoundGroupKnowsStopsAClose(int lost) throws IOException {
        payouts.close("p0", CEILING);
        Path latest = new PayoutFiles(cluster).backup();
        byte[] stale = Files.readAllBytes(latest);
        payouts.close("p1", CEILING);
        Files.write(latest, stale);
        Files.delete(new PayoutFiles(cluster).file("p1"));
        ledger.restore(lost, backup);
        ledger.forgetSightings();

        assertThatThrownBy(() -> payouts.close("p2", CEILING)).hasMessageContaining("--paid");
        assertThat(new PayoutFiles(cluster).has("p1")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRepeatedCloseTakesInAGroupThatHasLostIt(int lost) throws IOException {
        closeCutAfter(3, "p1");
        ledger.restore(lost, backup);
        assertThatThrownBy(() -> ceilings("p1")).hasMessageContaining("cut short");
        reconcile(List.of());

        assertThat(payouts.close("p1", CEILING).wasClosed()).isFalse();
        assertThat(ceilings("p1")).containsOnlyKeys(ANN, BEN);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aGroupThatCannotTellWhenThePeriodBeganLowersNoCeiling(int lost) throws IOException {
        payouts.close("p1", CEILING);
        ledger.pass(1_000);
        DurableFiles.deleteTree(cluster.payoutsDir());
        ledger.restore(lost, backup);
        reconcile(List.of("p1"));
        ledger.credit(ANN + 2);
        ledger.credit(BEN + 2);

        payouts.close("p2", CEILING);

        assertThat(ceilings("p2")).isEqualTo(Map.of(ANN + 2, 1_120L, BEN + 2, 1_120L));
    }

    @Test
    void aGroupThatIsToldOfALaterPeriodPutsNoNewCreditIntoAnEarlierOne() throws IOException {
        payouts.close("p1", CEILING);
        payouts.close("p2", CEILING);
        DurableFiles.deleteTree(cluster.payoutsDir());
        ledger.restore(1, backup);
        reconcile(List.of("p2"));
        ledger.credit(BEN + 2);

        payouts.close("p3", CEILING);

        assertThat(ceilings("p3")).containsOnlyKeys(BEN + 2);
    }

    @Test
    void norIntoOneThatAnotherGroupCountsAsPaid() throws IOException {
        payouts.close("p1", CEILING);
        ledger.restore(0, backup);
        reconcile(List.of("p1"));
        DurableFiles.deleteTree(cluster.payoutsDir());
        ledger.restore(1, backup);
        reconcile(List.of());
        ledger.credit(BEN + 2);

        assertThatThrownBy(() -> payouts.close("p2", CEILING)).hasMessageContaining("--paid p1");
        reconcile(List.of("p1"));
        payouts.close("p2", CEILING);
        assertThat(ceilings("p2")).containsOnlyKeys(BEN + 2);
    }

    @Test
    void aCloseThatIsFinishedLateAllowsForTheDelayAndIsNamedByTheNext() throws IOException {
        closeCutAfter(1, "mistyped");
        ledger.pass(1_000);

        assertThat(payouts.close("p1", CEILING).alsoSaved()).containsExactly("mistyped");

        assertThat(ceilings("mistyped")).isEqualTo(Map.of(ANN, 220L, BEN, 1_220L));
    }

    @Test
    void aRepeatKnowsItsCeilingAfterARestoreToo() throws IOException {
        for (String name : List.of("p1", "p2")) {
            payouts.close(name, CEILING);
            ledger.pass(500);
        }
        ledger.allGroups().forEach(group -> ledger.restore(group, backup));

        for (String name : List.of("p1", "p2")) {
            assertThat(payouts.close(name, CEILING).hasCeiling()).isTrue();
            assertThat(payouts.close(name, new Ceiling(2, null)).hasCeiling()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, -59, -61, -900, 2, 900})
    void aRepeatKnowsTheFirstCeilingWhateverTheOperatorsCalendarReads(int aheadS) throws IOException {
        ledger.pass(1_000);
        ledger.setOperatorAhead(aheadS);
        payouts.close("p1", CEILING);
        ledger.pass(500);
        payouts.close("p2", CEILING);

        assertThat(payouts.close("p1", CEILING).hasCeiling()).isTrue();
        assertThat(payouts.close("p1", new Ceiling(2, null)).hasCeiling()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "neither the rate nor that reading is stored", withExceptions = AssertionError.class)
    void andOnceThatCalendarHasBeenCorrected() throws IOException {
        ledger.pass(1_000);
        ledger.setOperatorAhead(-900);
        payouts.close("p1", CEILING);
        ledger.pass(500);
        payouts.close("p2", CEILING);
        ledger.setOperatorAhead(0);

        assertThat(payouts.close("p1", CEILING).hasCeiling()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void groupsThatWentOnFromOldDisksPayNoPeriodAgain(int recovered) throws IOException {
        payouts.close("p1", CEILING);
        DurableFiles.deleteTree(cluster.payoutsDir());
        ledger.allGroups().subList(0, recovered).forEach(group -> ledger.recover(group, backup));

        assertThatThrownBy(() -> payouts.close("p2", CEILING)).hasMessageContaining("has lost a period");
        reconcile(List.of("p1"));
        ledger.credit(ANN + 2);
        payouts.close("p2", CEILING);
        assertThat(ceilings("p2")).containsOnlyKeys(ANN + 2);
    }

    @Test
    void theWordThatLostPeriodsWereNotPaidIsNeededOnce() throws IOException {
        payouts.close("p1", CEILING);
        payouts.close("p2", CEILING);
        DurableFiles.deleteTree(cluster.payoutsDir());
        ledger.allGroups().forEach(group -> ledger.recover(group, backup));

        assertThatThrownBy(() -> payouts.close("p3", CEILING)).hasMessageContaining("--nothing-paid");
        reconcile(List.of());
        payouts.close("p3", CEILING);
        payouts.close("p4", CEILING);
        assertThat(ceilings("p3")).containsOnlyKeys(ANN, BEN);
    }

    private void closeCutAfter(int calls, String name) {
        ledger.cutAfter(calls);
        assertThatThrownBy(() -> payouts.close(name, CEILING)).hasMessageContaining("cut short");
        ledger.mend();
    }

    private void reconcile(List<String> paid) throws IOException {
        new Reconciliation(cluster, ledger).reconcile(new Reconciliation.Word(paid, Carried.UNKNOWN, true, true));
    }

    /** By box. */
    private Map<Long, Long> ceilings(String period) throws IOException {
        Map<Long, Long> ceilings = new HashMap<>();
        payouts.export(period, List.of((row, ceilingBytes) -> ceilings.put(row.box(), ceilingBytes)));
        return ceilings;
    }
}
