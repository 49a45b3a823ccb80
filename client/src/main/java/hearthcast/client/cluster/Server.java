package hearthcast.client.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.protocol.Address;
import hearthcast.transport.net.Addresses;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One server process and where it listens.
 *
 * @param region empty unless it is a scheduler
 * @param host the name or address at which others reach it
 * @param port the port that homes use; a scheduler's shards take this one and those after it
 * @param adminPort TLS, for servers and operators
 * @param metricsPort plain HTTP, for health checks and Prometheus
 * @param raftPort 0 unless the role is replicated
 * @param otherHosts at which homes reach it too
 * @param bind the address to listen on, or empty for the host's own
 * @param site the data centre that it would be lost with, or empty if the cluster names none
 */
public record Server(
        Role role,
        String region,
        int index,
        String host,
        int port,
        int adminPort,
        int metricsPort,
        int raftPort,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> otherHosts,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String bind,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String site) {
    public Server {
        otherHosts = List.copyOf(otherHosts);
    }

    public Server(
            Role role, String region, int index, String host, int port, int adminPort, int metricsPort, int raftPort) {
        this(role, region, index, host, port, adminPort, metricsPort, raftPort, List.of(), "", "");
    }

    public Server inSite(String name) {
        return new Server(role, region, index, host, port, adminPort, metricsPort, raftPort, otherHosts, bind, name);
    }

    /** Unique in the cluster, such as {@code ledger-2} or {@code scheduler-north-0}. */
    public String name() {
        return role.label() + "-" + (region.isEmpty() ? "" : region + "-") + index;
    }

    public List<String> hosts() {
        return Stream.concat(Stream.of(host), otherHosts.stream()).toList();
    }

    /** Goes by host and port, since removing a scheduler renumbers those after it while they run. */
    public boolean isSameAs(Server other) {
        return role == other.role && port == other.port && !Collections.disjoint(hosts(), other.hosts());
    }

    /** For people. */
    public String hostAndPort() {
        return Hosts.join(host, port);
    }

    /** Host and port as a {@link Address}. May block. */
    public long address() {
        return shardAddress(0);
    }

    /** The address of this scheduler's own shard number {@code local}. May block. */
    public long shardAddress(int local) {
        return Addresses.of(socket(port + local));
    }

    /** Where others reach one of its ports. May block. */
    public InetSocketAddress socket(int onPort) {
        return Hosts.resolve(host, onPort);
    }

    /** Where to bind a port that only servers and operators use. All addresses include those of the family that it is called by. */
    public InetSocketAddress listenPrivatelyAt(int onPort) {
        boolean needsIpv6 =
                bind.equals("0.0.0.0") && Hosts.lookUp(host).stream().limit(1).anyMatch(Inet6Address.class::isInstance);
        return Hosts.resolve(needsIpv6 ? "::" : bind.isEmpty() ? host : bind, onPort);
    }

    /** Where to bind a port that homes use. One socket can serve both IPv4 and IPv6 only on all addresses. */
    public InetSocketAddress listenAt(int onPort) {
        long families = hosts().stream()
                .flatMap(each -> Hosts.lookUp(each).stream())
                .map(Object::getClass)
                .distinct()
                .count();
        return families > 1 ? Hosts.resolve("::", onPort) : listenPrivatelyAt(onPort);
    }

    /** The first IPv4 and the first IPv6 address among its hosts, given the addresses of those that are names. */
    public List<InetAddress> addresses(Map<String, List<String>> lookups) {
        Map<Boolean, InetAddress> byFamily = new TreeMap<>();
        hosts().stream()
                .flatMap(each -> lookups.getOrDefault(each, List.of(each)).stream())
                .map(Hosts::literal)
                .filter(Objects::nonNull)
                .forEach(address -> byFamily.putIfAbsent(address instanceof Inet6Address, address));
        return List.copyOf(byFamily.values());
    }

    public URI adminUri() {
        return Hosts.uri("https", host, adminPort);
    }

    public URI metricsUri() {
        return Hosts.uri("http", host, metricsPort).resolve("/metrics");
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
