package hearthcast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Appraisal.Pairing;
import hearthcast.protocol.auth.DeviceId;
import hearthcast.protocol.auth.GrantNumbers;
import hearthcast.protocol.auth.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two ledger groups: odd boxes are in one, and even boxes in the other. */
class PayrollTest {
    private static final int RUN = 32_000_000;
    private static final PayBounds BOUNDS = new PayBounds(10_000L * RUN, 1_000L * RUN);
    private static final long BOX = 1;
    private static final long VIEWER = 5_000;

    private final List<Accounts> groups = new ArrayList<>(List.of(new Accounts(), new Accounts()));
    private int grant;

    @Test
    void aPairIsHeldAmongManyHonestCustomers() {
        for (int run = 0; run < 100; run++) {
            credit(BOX, VIEWER, RUN, Pairing.DRAWN, false);
            for (int other = 0; other < 4; other++) {
                credit(BOX, 100 + 4L * run + other, RUN / 8, Pairing.DRAWN, false);
            }
        }
        Wage wage = wages(0).getFirst();
        assertThat(wage.flags()).containsExactly(Wage.Flag.FEW_PARTNERS);
        assertThat(wage.paid().bytes()).isZero();
        assertThat(wage.held().bytes()).isEqualTo(groups.get(1).balance(BOX).bytes());
    }

    @Test
    void fewPartnersAreNoFaultOfARelayOrAPilotOrWhereFewWatch() {
        for (int run = 0; run < 100; run++) {
            credit(1, VIEWER, RUN, Pairing.LASTING, false);
            credit(2, VIEWER + 1, RUN, Pairing.FORCED, false);
            credit(10 + run % 10, VIEWER + 2, RUN, Pairing.DRAWN, false);
        }
        assertThat(wages(0)).hasSize(12).allMatch(wage -> wage.flags().isEmpty());
    }

    @Test
    void whatAHomeFetchesIsSummedOverGroups() {
        for (int run = 0; run < 1_100; run++) {
            credit(1 + run % 100, VIEWER, RUN, Pairing.DRAWN, false);
            credit(1 + run % 100, 10_000 + run, 2 * RUN, Pairing.DRAWN, false);
        }
        assertThat(flagged(0)).isEqualTo(Map.of(VIEWER, Set.of(Wage.Flag.OVERFETCHED)));
    }

    @Test
    void paddingCountsOnceAndInItsOwnPeriodThroughASnapshot() {
        credit(BOX, VIEWER, RUN, Pairing.DRAWN, true);
        close("first");
        for (int run = 0; run < 30; run++) {
            credit(BOX, 100 + run, RUN, Pairing.DRAWN, false);
        }
        credit(BOX, VIEWER, RUN, Pairing.DRAWN, true);
        grant--;
        credit(BOX, VIEWER, RUN, Pairing.DRAWN, true);
        close("second");
        credit(BOX, VIEWER, RUN, Pairing.DRAWN, false);
        groups.replaceAll(EarlierRelease::copy);

        assertThat(flagged(0)).isEqualTo(Map.of(BOX, Set.of(Wage.Flag.PADDED)));
        assertThat(flagged(1)).isEmpty();
        assertThat(flagged(2)).isEmpty();
        assertThat(groups.get(1).boxes()).as("holders are no boxes").isEqualTo(1);
    }

    @Test
    void aDeviceHasOneCeilingHoweverOftenItIsReset() {
        long most = BOUNDS.ceilingBytes();
        List<Statement> rows = Stream.of(
                        DeviceId.of(0, 0, 7, 1),
                        DeviceId.of(0, 0, 8, 2),
                        DeviceId.of(1, 1, 7, 2),
                        DeviceId.of(1, 0, 7, 3))
                .map(id -> new Statement(new Earned(id, 1, most / 4 * 3, 0), Conduct.NONE, BOUNDS))
                .toList();

        assertThat(Payroll.of(rows, 2))
                .map(wage -> wage.paid().bytes())
                .containsExactly(most / 4 * 3, most / 4 * 3, most / 4, 0L);
    }

    private void credit(long box, long holder, int bytes, Pairing pairing, boolean isExcessive) {
        LedgerEntry entry = new LedgerEntry();
        entry.claim(box, 1, 0, GrantNumbers.number(grant++, 3), bytes, Receipt.TOTAL, false);
        long signer = Signatory.of(holder, pairing, isExcessive);
        entry.signedBy(bytes < Signatory.SAMPLE_BYTES ? signer : Signatory.counted(signer));
        groups.get((int) box % 2).apply(ByteBuffer.wrap(entry.take()));
    }

    private void close(String name) {
        groups.forEach(group -> group.apply(ByteBuffer.wrap(LedgerEntry.closing(
                new Periods.Closed(name, 0, 2), group.periods().open()))));
    }

    private Map<Long, Set<Wage.Flag>> flagged(int period) {
        return wages(period).stream()
                .filter(wage -> !wage.flags().isEmpty())
                .collect(Collectors.toMap(wage -> wage.credit().box(), Wage::flags));
    }

    private List<Wage> wages(int period) {
        return Payroll.of(
                groups.stream()
                        .flatMap(group -> group.scan().next().accounts())
                        .map(account -> account.statement(period, BOUNDS))
                        .toList(),
                2);
    }
}
