package hearthcast.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.cap.Floors;
import hearthcast.protocol.auth.Key;
import hearthcast.server.control.TestCluster;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SendersTest {
    private final ClusterSpec spec = TestCluster.builder().build();

    @Test
    void aLedgerReplicaThatLosesControlFallsToTheLeastFloorOnlyWhereOriginsCanGrantItMore() throws Exception {
        assertThat(floorWithoutControl(100_000_000)).isEqualTo(Floors.LEAST_OF_LEDGER);
        assertThat(floorWithoutControl(0)).isEqualTo(Floors.UNLIMITED);
    }

    private long floorWithoutControl(long capBytesPerS) throws Exception {
        AdmissionKeys keys = new AdmissionKeys(Map.of(0, Key.ZERO), 0, 0, Set.of(), "", List.of());
        Listing listing = Listing.sign(
                1,
                new ServerSettings(spec, true, Set.of(), CapSplit.NONE.withDirectory(capBytesPerS, spec, 1), keys),
                Map.of(),
                KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate(),
                null);
        Server me = spec.ledgers().getFirst();
        return Senders.ofReplica(listing, me, me.listenAt(me.port()), false).floorBytesPerS();
    }
}
