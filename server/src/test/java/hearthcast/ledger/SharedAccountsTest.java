package hearthcast.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.Entry;
import hearthcast.core.ledger.Periods;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class SharedAccountsTest {
    // Box 7, term 3: lease 5 of 100 bytes and lease 6 of 20.
    private static final String VERSION_1_ENTRY =
            "0101" + "0000000000000007" + "0000000000000003" + "02" + "0000000500000064" + "0000000600000014";

    private final SharedAccounts accounts = new SharedAccounts(new Accounts());

    @Test
    void aSnapshotHoldsItsMomentIncludingWhichLeasesWereCredited() throws IOException {
        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(VERSION_1_ENTRY)));
        accounts.apply(ByteBuffer.wrap(Entry.closing(new Periods.Closed("first", 9, 1))));
        SharedAccounts.View view = accounts.capture();
        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(VERSION_1_ENTRY.replace("0302", "0402"))));
        accounts.restore(new ByteArrayInputStream(bytes(view)));

        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(VERSION_1_ENTRY)));
        assertThat(accounts.<Balance>with(current -> current.balance(7))).isEqualTo(new Balance(7, 2, 120));
        assertThat(accounts.with(Accounts::periods).find("first")).isZero();
    }

    @Test
    void aSnapshotOfAnotherVersionOrCutShortIsRefused() throws IOException {
        accounts.apply(ByteBuffer.wrap(HexFormat.of().parseHex(VERSION_1_ENTRY)));
        byte[] snapshot = bytes(accounts.capture());
        byte[] cut = Arrays.copyOf(snapshot, snapshot.length - 1);
        assertThatThrownBy(() -> accounts.restore(new ByteArrayInputStream(cut)))
                .isInstanceOf(IOException.class);
        snapshot[7] = 3;
        assertThatThrownBy(() -> accounts.restore(new ByteArrayInputStream(snapshot)))
                .hasMessageContaining("version 3");
    }

    @Test
    void abandonedDownloadsAreCutOffAndNeverEndAsIfComplete() throws IOException {
        SharedAccounts.View snapshot = accounts.capture();
        SharedAccounts.View abandoned = accounts.download();
        for (int more = 0; more < SharedAccounts.MAX_DOWNLOADS; more++) {
            accounts.download();
        }
        assertThatThrownBy(abandoned::next).hasMessageContaining("cut off");
        assertThat(snapshot.next()).isEmpty();
    }

    private static byte[] bytes(SharedAccounts.View view) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        view.writeTo(out);
        view.release();
        return out.toByteArray();
    }
}
