package hearthcast.core.reach;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WayTest {
    private static final long NAMED = Address.of(0x0b000001, 4_000);
    private static final long ALTERNATE = Address.of(0x0a000001, 4_000);
    private static final long FRESH_PORT = Address.withPort(NAMED, 4_001);
    private static final long ELSEWHERE = Address.of(0x0b000009, 4_000);

    private final Way way = new Way(NAMED, ALTERNATE);

    @Test
    void aCopyOfAPunchThatArrivesFirstTakesNothingFromTheBox() {
        way.onHeard(ELSEWHERE, false);
        assertThat(addresses()).contains(NAMED, ALTERNATE);
        way.onHeard(NAMED, true);
        assertThat(addresses()).containsExactly(NAMED);
    }

    @Test
    void aCopyOfAnAnswerYieldsToTheOriginalAndNeverDisplacesIt() {
        way.onHeard(ELSEWHERE, true);
        way.onHeard(FRESH_PORT, true);
        assertThat(way.address()).isEqualTo(FRESH_PORT);
        assertThat(way.onHeard(ELSEWHERE, true)).isFalse();
        assertThat(addresses()).containsExactly(FRESH_PORT);
    }

    @Test
    void aSymmetricRoutersPortIsTriedAtOnceEvenAfterACopy() {
        way.onHeard(NAMED, false);
        way.onHeard(ELSEWHERE, false);
        assertThat(way.onHeard(FRESH_PORT, false)).isTrue();
        assertThat(way.onHeard(FRESH_PORT, false)).isFalse();
        assertThat(addresses()).contains(FRESH_PORT);
        way.onHeard(FRESH_PORT, true);
        assertThat(addresses()).containsExactly(FRESH_PORT);
    }

    @Test
    void aWayThatFallsSilentIsSoughtAgain() {
        way.onHeard(ALTERNATE, true);
        way.onSilence();
        assertThat(addresses()).containsExactly(NAMED, ALTERNATE);
        way.onHeard(NAMED, true);
        assertThat(addresses()).containsExactly(NAMED);
    }

    @Test
    void copiesFromManyAddressesDrawRequestsToOnlyTwo() {
        for (int port = 1; port <= 100; port++) {
            assertThat(way.onHeard(Address.withPort(ELSEWHERE, port), false)).isEqualTo(port <= 2);
        }
        assertThat(addresses()).hasSize(4).contains(NAMED, ALTERNATE);
    }

    private List<Long> addresses() {
        List<Long> all = new ArrayList<>();
        way.forEach(all::add);
        return all;
    }
}
