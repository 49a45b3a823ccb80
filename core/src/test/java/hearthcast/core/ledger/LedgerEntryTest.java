package hearthcast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Receipt;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LedgerEntryTest {
    @Test
    void aFollowerCanRelayOnlyWholeClaimsOfItsGroup() {
        byte[] sound = claim(Depth.MOST);

        assertThat(LedgerEntry.isClaims(sound, 0)).isTrue();
        assertThat(LedgerEntry.isClaims(sound, 1)).isFalse();
        assertThat(LedgerEntry.isClaims(Arrays.copyOf(sound, sound.length - 1), 0))
                .isFalse();
        assertThat(LedgerEntry.isClaims(claim(Depth.MOST + 1), 0)).isFalse();
        assertThat(LedgerEntry.isClaims(LedgerEntry.rollingBack(0), 0)).isFalse();
    }

    private static byte[] claim(int depth) {
        LedgerEntry entry = new LedgerEntry();
        entry.claim(10, 1, depth, 0, 100, Receipt.OF_RUN, false);
        return entry.take();
    }
}
