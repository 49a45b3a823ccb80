package hearthcast.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.protocol.auth.Key;
import hearthcast.server.control.TestCluster;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ForgottenGrantsTest {
    private final AtomicLong nowNs = new AtomicLong();
    private final ForgottenGrants grants = new ForgottenGrants(nowNs::get);
    private final ServerSettings settings = new ServerSettings(
            TestCluster.builder().build(),
            true,
            Set.of(),
            CapSplit.NONE,
            new AdmissionKeys(Map.of(0, Key.ZERO), 0, 0, Set.of(), "", List.of()));

    @Test
    void theyLastForAGrantsLifeThoughEveryTitleHasBeenPurged() throws Exception {
        start(settings, Map.of(0, new CatalogPage(Map.of(), Map.of(), Set.of(0))));
        nowNs.addAndGet(Duration.ofSeconds(100).toNanos());
        assertThat(left()).isEqualTo(Duration.ofSeconds(3));

        nowNs.addAndGet(Duration.ofSeconds(3).toNanos());
        assertThat(left()).isZero();
    }

    @Test
    void aClusterThatHasNeverHadATitleHasNoneUnlessControlWasRestored() throws Exception {
        start(settings.after(new ControlRestore(2, 1, Set.of(), 0, 0, true, Optional.empty())), Map.of());
        assertThat(left()).isPositive();

        start(settings, Map.of());
        assertThat(left()).isZero();
    }

    @Test
    void aSchedulerOfTheLastReleaseIsJudgedByItsStart() {
        ServerStatus old = status("start_time_seconds", 1_000);

        assertThat(ForgottenGrants.leftAt(old, Instant.ofEpochSecond(1_003))).isEqualTo(Duration.ofSeconds(100));
        assertThat(ForgottenGrants.leftAt(old, Instant.ofEpochSecond(2_000))).isZero();
    }

    @Test
    void thoseOfASchedulerThatWasRemovedLastFromWhenItIsKnownToHaveStopped() throws Exception {
        Map<Integer, CatalogPage> pages = Map.of(0, new CatalogPage(Map.of(), Map.of(), Set.of(0)));
        ClusterSpec two = settings.spec();
        RegionSpec region = two.regions().getFirst();
        Server gone = region.schedulers().getLast();
        String file = ClusterFile.write(two);
        ClusterSpec one =
                ClusterFile.parse("cluster.toml", file.substring(0, file.lastIndexOf("[[region.scheduler]]")));
        CapSplit leaving =
                CapSplit.NONE.withDirectory(1_000_000, two, 1).claim(0, "a", 1).change(1_000_000, one, 2);
        grants.follow(signed(settings, pages));
        nowNs.addAndGet(Duration.ofHours(1).toNanos());

        grants.follow(signed(settings.with(one).with(leaving), pages));
        assertThat(settings.with(leaving).leavingSchedulers()).containsExactly(gone.hostAndPort());
        nowNs.addAndGet(Duration.ofHours(1).toNanos());
        grants.follow(signed(settings.with(one).with(leaving.hasLeft(gone.hostAndPort(), 2, 3)), pages));
        assertThat(left()).isEqualTo(Duration.ofSeconds(103));

        nowNs.addAndGet(Duration.ofSeconds(103).toNanos());
        grants.follow(signed(settings, pages));
        assertThat(left()).isZero();
    }

    private void start(ServerSettings with, Map<Integer, CatalogPage> pages) throws Exception {
        grants.onStart(signed(with, pages));
    }

    private static Listing signed(ServerSettings with, Map<Integer, CatalogPage> pages) throws Exception {
        return Listing.sign(
                3,
                with,
                pages,
                KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate(),
                null);
    }

    private Duration left() {
        return ForgottenGrants.leftAt(status(ForgottenGrants.SECONDS_LEFT, grants.secondsLeft()), Instant.EPOCH);
    }

    private static ServerStatus status(String gauge, double value) {
        return new ServerStatus(List.of(), List.of(new ServerStatus.Sample(gauge, Map.of(), value)));
    }
}
