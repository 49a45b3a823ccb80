package hearthcast.box.gateway;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * Where a gateway listens, and for whom.
 *
 * @param origins the web pages that may play, as {@code https://tv.example.com}
 * @param hosts the names by which players reach it, besides {@code localhost} and IP addresses
 * @param heapBytes the heap that it is to take a share of
 */
public record GatewaySettings(InetSocketAddress listen, List<String> origins, List<String> hosts, long heapBytes) {
    /** Throws {@link hearthcast.BadInput} if an origin or host is malformed. */
    public GatewaySettings {
        origins = origins.stream().map(Admission::origin).toList();
        hosts = hosts.stream().map(Admission::host).toList();
    }

    public GatewaySettings(InetSocketAddress listen, List<String> origins, List<String> hosts) {
        this(listen, origins, hosts, Runtime.getRuntime().maxMemory());
    }
}
