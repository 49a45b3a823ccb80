package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.upload.Claim;
import hearthcast.publisher.upload.OriginClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetiredKeeperTest {
    @Test
    void aClaimDoesWithoutARetiredOriginOnceThePublisherHasLeftIt(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                OriginClient publisher = OriginClient.open(cluster.dir);
                OriginClient standby = OriginClient.open(cluster.dir)) {
            int tv = cluster.control.begin("tv", "", false);
            long index = SegmentKey.of(tv, TrackLayout.INDEX_TRACK, 0);
            eventually("both vouch", () -> {
                publisher.putUnlisted(List.of(cluster.sign(index)));
                return publisher.fence().claim(tv) != null;
            });
            ClusterSpec was = cluster.dir.spec();
            cluster.control.apply(new ClusterSpec(
                    was.capBytesPerS(), was.regions(), was.origins().subList(0, 1), was.ledgers(), was.controls()));
            cluster.awaitDirectory(0);
            cluster.stop(1);
            standby.follow(cluster.control.listing());

            publisher.putInTerm(List.of(cluster.sign(index + 1)), 1);
            assertThat(standby.fence().claim(tv))
                    .as("it may be cut off with that origin")
                    .isNull();

            publisher.follow(cluster.control.listing());
            publisher.putInTerm(List.of(cluster.sign(index + 2)), 1);
            assertThat(standby.fence().claim(tv)).isEqualTo(new Claim(2, Map.of(TrackLayout.INDEX_TRACK, index + 2)));
        }
    }
}
