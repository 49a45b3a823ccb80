package hearthcast.box.gateway;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * Where a gateway listens, and for whom.
 *
 * @param origins the web pages that may play, as {@code https://tv.example.com}
 * @param hosts the names by which players reach it, besides {@code localhost} and IP addresses
 * @param networks those whose players it serves, besides the {@linkplain HomeNetwork home's}
 * @param heapBytes the heap that it is to take a share of
 */
public record GatewaySettings(
        InetSocketAddress listen, List<String> origins, List<String> hosts, List<String> networks, long heapBytes) {
    /** Throws {@link hearthcast.BadInput} if an origin, host or network is malformed. */
    public GatewaySettings {
        origins = origins.stream().map(Admission::origin).toList();
        hosts = hosts.stream().map(Admission::host).toList();
        networks.forEach(HomeNetwork::parse);
    }

    public GatewaySettings(InetSocketAddress listen, List<String> origins, List<String> hosts) {
        this(listen, origins, hosts, List.of(), Runtime.getRuntime().maxMemory());
    }
}
