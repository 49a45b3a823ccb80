package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

class OriginAddressesTest {
    private final Server listed = origin(0, 7000, 7001);
    private final Server tunnelled = origin(0, 7000, 9001);
    private final OriginAddresses addresses = new OriginAddresses(List.of(tunnelled));

    @Test
    void originsThatAreAddedOrMovedAreUsedAndATunnelUntilItsOriginMoves() {
        Server added = origin(1, 7010, 7011);
        addresses.follow(List.of(listed, added));
        assertThat(addresses.now(_ -> false)).containsExactly(tunnelled, added);

        Server moved = origin(0, 7000, 7021);
        addresses.follow(List.of(moved, added));
        assertThat(addresses.now(_ -> false)).containsExactly(moved, added);
    }

    @Test
    void aPortOfTheFileThatLeadsNowhereGivesWayToTheDirectorysForGood() {
        addresses.follow(List.of(listed));
        assertThat(addresses.now(tunnelled::equals)).containsExactly(listed);
        assertThat(addresses.now(_ -> false)).containsExactly(listed);
    }

    @Test
    void aTunnelThatIsDownAtTheStartIsKeptIfItIsTheOnlyWay() {
        addresses.follow(List.of(listed));
        assertThat(addresses.now(_ -> true)).hasSize(1);
        assertThat(addresses.now(listed::equals)).containsExactly(tunnelled);
    }

    @Test
    void anotherHostOfTheFileIsUsedOnlyWhileTheDirectorysLeadsNowhere() {
        Server local = new Server(Role.ORIGIN, "", 0, "127.0.1.1", 7000, 7001, 7002, 0);
        OriginAddresses elsewhere = new OriginAddresses(List.of(local));
        elsewhere.follow(List.of(listed));

        assertThat(elsewhere.now(_ -> true)).containsExactly(listed);
        assertThat(elsewhere.now(listed::equals)).containsExactly(local);
        assertThat(elsewhere.now(_ -> false)).containsExactly(listed);
    }

    @Test
    void anAddressOfTheFileThatAnotherOriginHasTakenIsNoWayToTheFirst() {
        Server moved = origin(0, 7020, 7021);
        Server successor = origin(1, 7000, 7001);
        addresses.follow(List.of(moved, successor));
        assertThat(addresses.now(moved::equals)).containsExactly(moved, successor);
    }

    private static Server origin(int index, int port, int adminPort) {
        return new Server(Role.ORIGIN, "", index, "127.0.0.1", port, adminPort, port + 2, 0);
    }
}
