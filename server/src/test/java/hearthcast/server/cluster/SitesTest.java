package hearthcast.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Sites;
import java.util.List;
import org.junit.jupiter.api.Test;

class SitesTest {
    @Test
    void aClusterThatIsSpreadEvenlyOrNamesNoSitesHasNoRisk() {
        assertThat(Sites.risks(cluster("abc", "ab", "abc", "bc"))).isEmpty();
        assertThat(Sites.risks(cluster("---", "-", "---", "-"))).isEmpty();
    }

    @Test
    void eachSiteThatCannotBeLostIsNamedWithWhatItHolds() {
        assertThat(Sites.risks(cluster("aba", "aa", "abcbbc", "bb")))
                .containsExactly(
                        "The cluster cannot do without site a, which holds a majority of control, every origin.",
                        "The cluster cannot do without site b, which holds a majority of ledger group 1, every scheduler of region north.");
    }

    @Test
    void sitesAreWrittenAsTheyWereRead() {
        ClusterSpec spec = cluster("abc", "ab", "abc", "bc");
        assertThat(ClusterFile.parse("again", ClusterFile.write(spec))).isEqualTo(spec);
    }

    @Test
    void aServerThatWasForgottenIsRefused() {
        assertThatThrownBy(() -> cluster("abc", "a-", "abc", "bc")).hasMessageContaining("origin-1 has none");
    }

    /** For each role, a letter for each server's site, or a dash for none. */
    private static ClusterSpec cluster(String... sites) {
        StringBuilder toml = new StringBuilder("[central]\ncap_mbps = 10\n[[region]]\nname = 'north'\n");
        List<String> tables = List.of("control", "origin", "ledger", "region.scheduler");
        for (int role = 0; role < sites.length; role++) {
            for (int i = 0; i < sites[role].length(); i++) {
                toml.append("[[%s]]\nport = 7%d%d0\n".formatted(tables.get(role), role, i));
                toml.append(sites[role].charAt(i) == '-' ? "" : "site = '" + sites[role].charAt(i) + "'\n");
            }
        }
        return ClusterFile.parse("cluster.toml", toml.toString());
    }
}
