package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Signer;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PartStoreTest {
    private final Signer signer = new Signer(Signer.newSeed());
    private final AtomicLong nowNs = new AtomicLong();
    private final PartStore store = new PartStore(2 * (Manifest.BYTES + 1), nowNs::get);

    @Test
    void aKeyKeepsItsFirstBytes() {
        assertThat(store.put(part(1, 'a'))).isTrue();
        assertThat(store.put(part(1, 'a'))).isFalse();

        assertThatThrownBy(() -> store.put(part(1, 'b'))).hasMessageEndingWith(OriginStore.TAKEN);
        assertThat(store.read(1).join().orElseThrow().content()).containsExactly('a');
    }

    @Test
    void theOldestGoWhenRoomOrTimeRunsOut() {
        for (long key = 1; key <= 3; key++) {
            store.put(part(key, 'a'));
        }
        assertThat(store.read(1).join()).isEmpty();
        assertThat(store.read(3).join()).isPresent();

        nowNs.set(PartStore.KEPT.toNanos() + 1);
        store.forgetOld();
        assertThat(store.heldBytes()).isZero();
        assertThat(store.read(3).join()).isEmpty();
    }

    private Segment part(long key, char content) {
        return signer.sign(key, new byte[] {(byte) content});
    }
}
