package hearthcast.lab.bench.placement;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.catalog.Region;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.transport.net.Addresses;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How a benchmark is spread over machines. The first runs control and the origin, the next so many run schedulers, then come
 * each ledger group's three replicas and a sender of receipts, and the rest generate load, an equal number for each region.
 *
 * @param hosts IPv4 addresses
 * @param startAtEpochS when the generators begin; every server must be up by then
 */
public record Spread(
        List<String> hosts, int regions, int schedulerHosts, int ledgerGroups, int basePort, long startAtEpochS) {
    private static final int HOSTS_PER_GROUP = ClusterSpec.REPLICAS + 1;

    public Spread {
        hosts = List.copyOf(hosts);
        int generators = hosts.size() - 1 - schedulerHosts - HOSTS_PER_GROUP * ledgerGroups;
        if (generators < regions || generators % regions != 0) {
            throw new BadInput(
                    "after the first host, " + schedulerHosts + " for schedulers and " + HOSTS_PER_GROUP * ledgerGroups
                            + " for the ledger, --hosts must name the same number of generators for each of " + regions
                            + " region(s)");
        }
    }

    HostPart.Job job(int host) {
        if (host <= schedulerHosts) {
            return host == 0 ? HostPart.Job.CONTROL : HostPart.Job.SCHEDULERS;
        } else if (host >= firstGenerator()) {
            return HostPart.Job.GENERATOR;
        }
        return host < firstSender() ? HostPart.Job.LEDGER : HostPart.Job.RECEIPTS;
    }

    /** The hosts that send receipts are as many as the groups, and each sends to all of them. */
    int firstSender() {
        return 1 + schedulerHosts + ClusterSpec.REPLICAS * ledgerGroups;
    }

    /** Schedulers are dealt round their hosts, so those of one region are as far apart as they can be. */
    ClusterSpec cluster(BenchSettings settings) {
        AtomicInteger dealt = new AtomicInteger();
        ClusterBuilder builder = new ClusterBuilder(ClusterBuilder.portsFrom(basePort))
                .capBytesPerS(regions * BenchSettings.CAP_PER_REGION)
                .ledgerGroups(Math.max(1, ledgerGroups))
                .hosts((role, _, index) -> hosts.get(
                        switch (role) {
                            case SCHEDULER -> 1 + dealt.getAndIncrement() % schedulerHosts;
                            case LEDGER -> ledgerGroups == 0 ? 0 : 1 + schedulerHosts + index;
                            default -> 0;
                        }));
        for (int region = 0; region < regions; region++) {
            builder.region(
                    "region-" + region,
                    settings.schedulers(),
                    settings.threads() / settings.schedulers(),
                    Region.UNLIMITED);
        }
        return builder.build();
    }

    /** Of a generator. */
    int regionOf(int host) {
        return (host - firstGenerator()) / generatorsPerRegion();
    }

    int placeInRegion(int host) {
        return (host - firstGenerator()) % generatorsPerRegion();
    }

    /** The first socket of each of a region's generators. */
    List<Long> generators(int region) {
        int first = firstGenerator() + region * generatorsPerRegion();
        return hosts.subList(first, first + generatorsPerRegion()).stream()
                .map(host -> Addresses.of(new InetSocketAddress(host, basePort)))
                .toList();
    }

    private int generatorsPerRegion() {
        return (hosts.size() - firstGenerator()) / regions;
    }

    private int firstGenerator() {
        return firstSender() + ledgerGroups;
    }
}
