package hearthcast.cluster;

import hearthcast.core.Address;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One server process and where it listens.
 *
 * @param region empty unless it is a scheduler
 * @param host an IPv4 address
 * @param port the port that homes use; a scheduler's shards take this one and those after it
 * @param adminPort TLS, for servers and operators
 * @param metricsPort plain HTTP, for health checks and Prometheus
 * @param raftPort 0 unless the role is replicated
 */
public record Server(
        Role role, String region, int index, String host, int port, int adminPort, int metricsPort, int raftPort) {

    /** Unique in the cluster, such as {@code ledger-2} or {@code scheduler-north-0}. */
    public String name() {
        return role.label() + "-" + (region.isEmpty() ? "" : region + "-") + index;
    }

    /** Host and port as a {@link Address}. */
    public long address() {
        return shardAddress(0);
    }

    /** The address of this scheduler's own shard number {@code local}. */
    public long shardAddress(int local) {
        return Address.of(
                ByteBuffer.wrap(Inet4Address.ofLiteral(host).getAddress()).getInt(), port + local);
    }

    public InetSocketAddress socket(int onPort) {
        return new InetSocketAddress(Inet4Address.ofLiteral(host), onPort);
    }

    public URI adminUri() {
        return URI.create("https://" + host + ":" + adminPort);
    }

    public URI metricsUri() {
        return URI.create("http://" + host + ":" + metricsPort + "/metrics");
    }

    /** The command line that runs this server. */
    public List<String> arguments(Path cluster) {
        List<String> args = new ArrayList<>(
                List.of(role.label(), "--cluster", cluster.toString(), "--index", Integer.toString(index)));
        if (role == Role.SCHEDULER) {
            args.addAll(List.of("--region", region));
        }
        return args;
    }
}
