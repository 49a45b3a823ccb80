package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.common.process.Resources;
import hearthcast.server.control.TestCluster.Follower;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

/** An origin that moves keeps no second share of the cap. */
class MovedOriginTest extends ControlFixture {
    @Test
    void anOriginThatMayStillBeServingIsMovedOnlyAtTheOperatorsWord() throws Exception {
        ClusterSpec first = withOriginElsewhere();
        try (ServerSocket _ = new ServerSocket(dir.spec().origins().getFirst().adminPort())) {
            assertThatThrownBy(() -> control.apply(first)).hasMessageContaining("share of the cap");
            assertThat(control.listing().settings().spec()).isEqualTo(dir.spec());

            control.apply(first, true);
        }

        assertThat(control.listing().settings().spec()).isEqualTo(first);
    }

    @Test
    void anOriginThatSaysItFollowsControlMayBeCutOffAllTheSame() throws Exception {
        try (Follower _ = cluster.follow(dir.spec().origins().getFirst())) {
            assertThatThrownBy(() -> control.apply(withOriginElsewhere())).hasMessageContaining("share of the cap");
        }
    }

    @Test
    void aMovedOriginHasNoShareUntilMostWitnessesKnowOfTheMove() throws Exception {
        ClusterSpec moved = withOriginElsewhere();
        control.apply(moved, true);
        control.setCap(2 * moved.capBytesPerS());
        try (Resources running = new Resources()) {
            Follower origin = running.add(cluster.follow(moved.origins().getFirst()));
            assertThat(origin.sync().originCapBytesPerS()).isZero();

            followMostWitnesses(running);
            eventually(
                    "it has its share",
                    () -> origin.sync().originCapBytesPerS() == originShareOf(2 * moved.capBytesPerS()));
        }
    }

    @Test
    void anOriginBehindAFirewallThatResetsControlIsNotMoved() throws Exception {
        ClusterSpec moved = withOriginElsewhere();
        // As control sees such an origin: the port for homes is open, and the admin port refuses.
        try (DatagramSocket _ =
                new DatagramSocket(dir.spec().origins().getFirst().port(), InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> control.apply(moved)).hasMessageContaining("share of the cap");
        }
    }

    private ClusterSpec withOriginElsewhere() {
        ClusterSpec was = dir.spec();
        return new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                TestCluster.builder().build().origins(),
                was.ledgers(),
                was.controls());
    }
}
