package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.Role;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.core.ledger.Periods;
import hearthcast.protocol.auth.Run;
import hearthcast.raft.StateMachine;
import hearthcast.server.bootstrap.Replicas;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.ZipInputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedAccountsTest {
    // Box 7, term 3: lease 5 of 100 bytes and lease 6 of 20.
    private static final String ENTRY =
            "0501" + "0000000000000007" + "0000000000000003" + "02" + "0000000500000064" + "0000000600000014";

    // Written by the release with that format. Box 7, term 3: lease 2 of grant 74 and lease 0 of grant 100.
    private static final String VERSION_2_SNAPSHOT =
            "48434c410000000200000000000000000002ffffffff0000000107000000000000000200000000000000c80000000000"
                    + "000003000000000000000000000000000000000000000000000080c0000000000000c800000000000000000000000000"
                    + "0000000000000000000064000000ffffffff000000000200000000000000000000000000000000000000000000000000"
                    + "000000000000000000000000000000000000";

    private static final int FRESH = 0;
    private static final int REPEAT = 1;
    private static final int TOO_OLD = 2;

    private long nowNs;
    private final SharedAccounts accounts = new SharedAccounts(new Accounts(), () -> nowNs);

    @Test
    void aSnapshotHoldsItsMomentIncludingWhichLeasesWereCredited() throws IOException {
        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(ENTRY)));
        accounts.apply(ByteBuffer.wrap(LedgerEntry.closing(new Periods.Closed("first", 9, 1), 0)));
        SharedAccounts.View view = accounts.capture();
        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(ENTRY.replace("0302", "0402"))));
        accounts.restore(new ByteArrayInputStream(bytes(view)));

        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(ENTRY)));
        assertThat(accounts.<Balance>with(current -> current.balance(7))).isEqualTo(new Balance(7, 2, 120));
        assertThat(accounts.with(Accounts::periods).find("first")).isZero();
    }

    @Test
    void aNewGroupKeepsGapsFromTheStartAndSoDoesAMigratedOne() throws IOException {
        byte[] fresh = bytes(accounts.capture());
        accounts.restore(new ByteArrayInputStream(Replicas.firstSnapshot(Role.LEDGER)));
        assertThat(bytes(accounts.capture())).isEqualTo(fresh);
        assertThat(List.of(claim(0, 2), claim(0, 0), claim(0, 0))).containsExactly(FRESH, FRESH, REPEAT);

        migrate(new byte[0]);
        assertThat(List.of(claim(0, 2), claim(0, 0))).containsExactly(FRESH, FRESH);
    }

    @Test
    void aVersion2SnapshotKeepsItsMarksAndDeeperOnesSurviveTheNext() throws IOException {
        byte[] old = HexFormat.of().parseHex(VERSION_2_SNAPSHOT);
        assertThatThrownBy(() -> accounts.restore(new ByteArrayInputStream(old)))
                .hasMessageContaining("migrate");
        migrate(old);
        assertThat(accounts.<Balance>with(current -> current.balance(7))).isEqualTo(new Balance(7, 2, 200));
        assertThat(claim(300, 0)).isEqualTo(FRESH);
        accounts.restore(new ByteArrayInputStream(bytes(accounts.capture())));
        assertThat(List.of(claim(73, 0), claim(74, 2), claim(74, 3), claim(100, 0), claim(200, 0), claim(300, 0)))
                .containsExactly(TOO_OLD, REPEAT, FRESH, REPEAT, FRESH, REPEAT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.5.0", "0.6.0"})
    void logsOfAReleaseReachTheStateThatItDid(String release) throws IOException {
        int logs = 0;
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("logs-" + release + ".zip"))) {
            for (; zip.getNextEntry() != null; logs++) {
                // In hexadecimal: a snapshot, random entries of every kind, and the snapshot that the release made of
                // them.
                List<byte[]> parts = new String(zip.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .map(HexFormat.of()::parseHex)
                        .toList();
                accounts.restore(new ByteArrayInputStream(parts.getLast()));
                byte[] expected = bytes(accounts.capture());

                accounts.restore(new ByteArrayInputStream(parts.getFirst()));
                parts.subList(1, parts.size() - 1).forEach(entry -> accounts.apply(ByteBuffer.wrap(entry)));
                assertThat(bytes(accounts.capture())).isEqualTo(expected);
                if (release.equals("0.6.0")) {
                    assertThat(expected).as("a replica of it can fetch this").isEqualTo(parts.getLast());
                }

                // Nothing that the release has paid is paid again by today's rules. Its later logs adopt an earlier
                // close.
                long receipts = accounts.with(Accounts::receipts);
                accounts.apply(ByteBuffer.wrap(LedgerEntry.ticking(0)));
                accounts.restore(new ByteArrayInputStream(bytes(accounts.capture())));
                assertThat(accounts.with(Accounts::ticks)).isOne();
                for (byte[] entry : parts.subList(1, parts.size() - 1)) {
                    if (release.equals("0.6.0") && logs < 4 && LedgerEntry.isClaims(entry, 0)) {
                        accounts.apply(ByteBuffer.wrap(entry));
                    }
                }
                assertThat(accounts.with(Accounts::receipts)).isEqualTo(receipts);
            }
        }
        assertThat(logs).isEqualTo(8);
    }

    @Test
    void aSnapshotOfAnotherVersionOrCutShortIsRefused() throws IOException {
        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(ENTRY)));
        byte[] snapshot = bytes(accounts.capture());
        byte[] cut = Arrays.copyOf(snapshot, snapshot.length - 1);
        assertThatThrownBy(() -> accounts.restore(new ByteArrayInputStream(cut)))
                .isInstanceOf(IOException.class);
        snapshot[7] = 8;
        assertThatThrownBy(() -> accounts.restore(new ByteArrayInputStream(snapshot)))
                .hasMessageContaining("version 8");
    }

    @Test
    void abandonedDownloadsAreCutOffAndNeverEndAsIfCompleteWhileAnotherWaitsForThoseThatRead() throws IOException {
        SharedAccounts.View snapshot = accounts.capture();
        SharedAccounts.View reading = accounts.download().orElseThrow();
        SharedAccounts.View abandoned = accounts.download().orElseThrow();
        for (int open = 2; open < SharedAccounts.MAX_DOWNLOADS; open++) {
            assertThat(accounts.download()).isPresent();
        }
        nowNs += SharedAccounts.IDLE_LIMIT.toNanos();
        reading.next();
        assertThat(accounts.download()).isEmpty();
        nowNs++;
        assertThat(accounts.download()).isPresent();
        assertThat(reading.next().size()).isZero();
        assertThatThrownBy(abandoned::next).hasMessageContaining("cut off");
        assertThat(snapshot.next().size()).isZero();
    }

    @Test
    void creditThatFollowedARestoreWithoutNotesIsMigratedOnlyAtTheOperatorsWord() throws IOException {
        byte[] inDoubt = HexFormat.of().parseHex(VERSION_2_SNAPSHOT);
        inDoubt[16] = 1;

        assertThatThrownBy(() -> migrate(inDoubt)).hasMessageContainingAll("close a period", "--accept-replays");

        OldLedger reader = new OldLedger("group", false, true);
        reader.restore(new ByteArrayInputStream(inDoubt));
        accounts.restore(new ByteArrayInputStream(bytes(reader.capture())));
        assertThat(accounts.with(Accounts::receipts)).isEqualTo(2);
        assertThat(accounts.with(Accounts::standing).mayClose()).isFalse();
    }

    @Property(seed = "3", tries = 200)
    void anOldSnapshotThatIsCutShortIsRefused(@ForAll @IntRange(min = 1, max = 161) int length) {
        byte[] cut = Arrays.copyOf(HexFormat.of().parseHex(VERSION_2_SNAPSHOT), length);

        assertThatThrownBy(() -> migrate(cut)).isInstanceOf(IOException.class);
    }

    private void migrate(byte[] old) throws IOException {
        OldLedger reader = new OldLedger("group", false, false);
        reader.restore(new ByteArrayInputStream(old));
        accounts.restore(new ByteArrayInputStream(bytes(reader.capture())));
    }

    /** Box 7, term 3, at the greatest depth. */
    private int claim(int grant, int index) {
        String entry = "0501" + "8000000000000007" + "0000000000000003" + "1f01"
                + HexFormat.of().toHexDigits(Integer.MIN_VALUE | Run.number(grant, index)) + "00000064";
        return accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(entry)))[0];
    }

    private static byte[] bytes(StateMachine.Snapshot view) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        view.writeTo(out);
        view.release();
        return out.toByteArray();
    }
}
