package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LinkLevelsTest {
    private static final Server PEER = new Server(Role.ORIGIN, "", 0, "127.0.0.1", 2_000, 2_001, 2_002, 0);

    private final LinkLevels levels = new LinkLevels();
    private final List<Integer> compared = new ArrayList<>();
    private boolean isPeerDead;

    @Test
    void aPeerThatDiesWithNoNewsLeavesNoDoubtAndIsComparedInFullWhenItReturns() {
        assertThat(round(Map.of(PEER, 1L))).isNull();
        levels.suspect(7);
        isPeerDead = true;
        assertThat(round(Map.of(PEER, 1L))).isEqualTo("refused");
        assertThat(round(Map.of(PEER, 1L))).isEqualTo("refused");

        assertThat(round(Map.of())).isNull();

        isPeerDead = false;
        compared.clear();
        assertThat(round(Map.of(PEER, 1L))).isNull();
        assertThat(compared).containsExactly(7, 8);
    }

    @Test
    void oneThatDiesWithNewsDoes() {
        round(Map.of(PEER, 1L));
        isPeerDead = true;
        round(Map.of(PEER, 2L));

        assertThat(round(Map.of())).isEqualTo("no other origin is in reach");
    }

    @Test
    void soDoesOneThatWasNeverReached() {
        assertThat(round(Map.of())).isEqualTo("no other origin is in reach");
    }

    private String round(Map<Server, Long> relinked) {
        return levels.round(relinked, () -> List.of(7, 8), (_, title) -> {
            if (isPeerDead) {
                throw new IOException("refused");
            }
            compared.add(title);
        });
    }
}
