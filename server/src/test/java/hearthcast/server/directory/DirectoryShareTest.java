package hearthcast.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.core.catalog.Region;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the cap is split between origins and the servers that supply the directory. */
class DirectoryShareTest {
    private static final long CAP = 50_000_000;

    @Test
    void originsKeepAllButTwoPercentOfAnOrdinaryCapAndHomesHearSomethingUnderNone() {
        ClusterSpec spec = cluster(2);
        CapSplit split = CapSplit.NONE.withDirectory(CAP, spec, 1);
        assertThat(split.heldBytesPerS()).isBetween(CAP - 2, CAP);
        assertThat(2 * split.shareOf(spec.origins().getFirst()).granted()).isBetween(CAP * 98 / 100, CAP * 99 / 100);

        CapSplit none = confirmedByAll(split.change(0, spec, 2), spec, 2);
        assertThat(senders(spec))
                .map(server -> none.shareOf(server).granted())
                .containsExactlyInAnyOrder(0L, 0L, CapSplit.LEAST_OF_SCHEDULER, CapSplit.LEAST_OF_SCHEDULER);
        assertThat(none.mayBePassed()).isFalse();
    }

    @Test
    void afterAnUpgradeSchedulersGetOnlyWhatOriginsHaveGivenUp() {
        ClusterSpec spec = cluster(2);
        Server scheduler = spec.regions().getFirst().schedulers().getLast();
        long whole =
                CapSplit.NONE.withDirectory(CAP, spec, 1).shareOf(scheduler).granted();

        CapSplit split = CapSplit.NONE.change(CAP, spec, 1).withDirectory(CAP, spec, 2);
        assertThat(split.shareOf(scheduler).granted()).isZero();
        assertThat(split.confirm(0, 2).shareOf(scheduler).granted()).isBetween(whole * 49 / 100, whole * 51 / 100);
        assertThat(split.confirm(0, 2).confirm(1, 2).shareOf(scheduler).granted())
                .isEqualTo(whole);
    }

    @Test
    void aSchedulerGetsWhatItNeedsFromHalfOfTheOriginsPartOnceTheyHaveGivenItUp() {
        ClusterSpec spec = cluster(2);
        Server scheduler = spec.regions().getFirst().schedulers().getFirst();
        String address = scheduler.hostAndPort();
        CapSplit usual =
                CapSplit.NONE.withDirectory(111_000, spec, 1).claim(0, "a", 1).claim(1, "b", 1);

        CapSplit asked = usual.need(address, 20_000, 2);
        assertThat(asked.shareOf(scheduler)).isEqualTo(usual.shareOf(scheduler));
        assertThat(confirmedByAll(asked, spec, 2).shareOf(scheduler).granted()).isEqualTo(20_000);

        CapSplit greedy = confirmedByAll(asked.need(address, Long.MAX_VALUE, 3), spec, 3);
        assertThat(greedy.ofOrigins()).isEqualTo(usual.ofOrigins() / 2);
        assertThat(greedy.heldBytesPerS()).isEqualTo(111_000);
        assertThat(confirmedByAll(greedy.change(0, spec, 4), spec, 4)
                        .shareOf(scheduler)
                        .granted())
                .isEqualTo(CapSplit.LEAST_OF_SCHEDULER);
        assertThat(confirmedByAll(greedy.need(address, 0, 4), spec, 4).shares())
                .allMatch(share -> share.granted() == 50_000);
    }

    @Test
    void aSchedulerThatIsRemovedWhileCutOffStillCounts() {
        ClusterSpec before = cluster(3);
        CapSplit known =
                CapSplit.NONE.withDirectory(CAP, before, 1).claim(0, "a", 1).claim(1, "b", 1);
        long itsShare = known.shareOf(before.regions().getFirst().schedulers().getLast())
                .granted();

        CapSplit after = confirmedByAll(known.change(CAP, cluster(2), 2), cluster(2), 2);

        assertThat(senders(cluster(2)).stream()
                                .mapToLong(server -> after.shareOf(server).granted())
                                .sum()
                        + itsShare)
                .isLessThanOrEqualTo(CAP);
        assertThat(after.mayBePassed()).isFalse();

        String address = before.regions().getFirst().schedulers().getLast().hostAndPort();
        assertThat(after.hasLeft(address, 1, 3)).isEqualTo(after);
        assertThat(after.hasLeft(address, 2, 3).shares().getFirst().granted())
                .isEqualTo(CapSplit.NONE.withDirectory(CAP, cluster(2), 1).originTarget());
        assertThat(after.change(CAP, before, 3).leavers()).isEmpty();
    }

    /** Servers take any later version at any time, while the cap changes and schedulers are added. */
    @Test
    void serversOnDifferentVersionsNeverUseMoreThanIsHeld() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            ClusterSpec spec = cluster(1);
            List<CapSplit> versions =
                    new ArrayList<>(List.of(CapSplit.NONE.change(CAP, spec, 0).withDirectory(CAP, spec, 0)));
            Map<String, Integer> at = new HashMap<>();
            for (int step = 0; step < 100; step++) {
                CapSplit old = versions.getLast();
                Server server = senders(spec).get(random.nextInt(senders(spec).size()));
                switch (random.nextInt(12)) {
                    case 0 -> versions.add(old.change(100_000 + (CAP >> random.nextInt(12)), spec, versions.size()));
                    case 1 -> {
                        spec = cluster(senders(spec).size() - 1);
                        versions.add(old.change(old.bytesPerS(), spec, versions.size()));
                    }
                    default -> {
                        int version = random.nextInt(at.getOrDefault(server.name(), 0), versions.size());
                        at.put(server.name(), version);
                        versions.add(confirmed(old, server, version));
                    }
                }
                CapSplit now = versions.getLast();
                assertThat(now.heldBytesPerS()).isLessThanOrEqualTo(Math.max(now.bytesPerS(), old.heldBytesPerS()));
                for (Server each : senders(spec)) {
                    assertThat(IntStream.range(at.getOrDefault(each.name(), 0), versions.size())
                                    .mapToLong(version ->
                                            versions.get(version).shareOf(each).granted())
                                    .max()
                                    .orElseThrow())
                            .isLessThanOrEqualTo(now.shareOf(each).held());
                }
            }
            CapSplit settled = confirmedByAll(versions.getLast(), spec, versions.size());
            CapSplit fresh = CapSplit.NONE.withDirectory(settled.bytesPerS(), spec, 0);
            assertThat(senders(spec))
                    .allMatch(each -> settled.shareOf(each).granted()
                            == fresh.shareOf(each).granted());
        }
    }

    private static CapSplit confirmedByAll(CapSplit split, ClusterSpec spec, long version) {
        CapSplit next = split;
        for (Server server : senders(spec)) {
            next = confirmed(next, server, version);
        }
        return next;
    }

    private static CapSplit confirmed(CapSplit split, Server server, long version) {
        return server.role() == Role.ORIGIN
                ? split.confirm(server.index(), version)
                : split.confirm(server.hostAndPort(), version);
    }

    private static List<Server> senders(ClusterSpec spec) {
        return spec.servers().stream()
                .filter(server -> !server.role().isReplicated())
                .toList();
    }

    private static ClusterSpec cluster(int schedulers) {
        return new ClusterBuilder(ClusterBuilder.portsFrom(7_000))
                .origins(2)
                .region("north", schedulers, 1, Region.UNLIMITED)
                .build();
    }
}
