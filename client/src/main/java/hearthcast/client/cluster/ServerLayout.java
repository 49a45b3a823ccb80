package hearthcast.client.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where homes and servers send datagrams, as the directory states it. Each shard, origin and ledger replica goes by a number:
 * its IPv4 address above 16 bits of port or, if it has none, one from 0.0.0.0/8, to which nothing can be sent.
 *
 * @param ipv6 the IPv6 address of those that have one, by that number
 */
public record ServerLayout(
        List<Ring> regions,
        List<Long> origins,
        List<List<Long>> ledgerGroups,
        boolean peerUpload,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Long, String> ipv6) {
    private static final int PORT_BITS = 16;
    private static final long FIRST_IPV4 = 1L << 24;

    /** A region's shards, dealt round its schedulers so that neighbours never share a process. */
    public record Ring(String name, List<Long> shards, long inboundBytesPerS) {
        /** A scheduler's shards are on consecutive ports, so the first one's second shard comes after one of each. */
        int schedulers() {
            int second = shards.isEmpty() ? -1 : shards.indexOf(shards.getFirst() + 1);
            return second > 0 ? second : shards.size();
        }
    }

    /** A name that {@code lookups} lacks leaves its server without an address. */
    public static ServerLayout of(ClusterSpec spec, Map<String, List<String>> lookups, boolean peerUpload) {
        Map<Long, String> ipv6 = new HashMap<>();
        Map<Server, List<Long>> numbers = new HashMap<>();
        for (Server server : spec.servers()) {
            long host = numbers.size() + 1L;
            String second = null;
            for (InetAddress address : server.addresses(lookups)) {
                if (address instanceof Inet6Address) {
                    second = address.getHostAddress();
                } else {
                    host = Integer.toUnsignedLong(
                            ByteBuffer.wrap(address.getAddress()).getInt());
                }
            }
            List<Long> own = new ArrayList<>();
            for (int local = 0; local < spec.shards(server); local++) {
                own.add(host << PORT_BITS | (server.port() + local));
                if (second != null && server.role() != Role.CONTROL) {
                    ipv6.put(own.getLast(), second);
                }
            }
            numbers.put(server, own);
        }
        BiFunction<List<Server>, Integer, List<Long>> dealt = (servers, each) -> IntStream.range(0, each)
                .boxed()
                .flatMap(local -> servers.stream()
                        .map(server ->
                                Objects.requireNonNull(numbers.get(server)).get(local)))
                .toList();
        return new ServerLayout(
                spec.regions().stream()
                        .map(region -> new Ring(
                                region.name(),
                                dealt.apply(region.schedulers(), region.shardsPerScheduler()),
                                region.inboundBytesPerS()))
                        .toList(),
                dealt.apply(spec.origins(), 1),
                IntStream.range(0, spec.ledgerGroups())
                        .mapToObj(group -> dealt.apply(spec.ledgerGroup(group), 1))
                        .toList(),
                peerUpload,
                ipv6);
    }

    /** The addresses of one shard, origin or ledger replica: IPv4, IPv6, both in that order, or none. */
    public List<InetSocketAddress> addresses(long number) {
        long host = number >>> PORT_BITS;
        return Stream.of(host < FIRST_IPV4 ? null : Long.toString(host), ipv6.get(number))
                .filter(Objects::nonNull)
                .map(literal -> new InetSocketAddress(InetAddress.ofLiteral(literal), portOf(number)))
                .toList();
    }

    /** Whether this server has no family of addresses in common with any origin. */
    public boolean isApartFromOrigins(long number) {
        Set<Class<?>> own = families(number);
        List<Class<?>> theirs =
                origins.stream().flatMap(origin -> families(origin).stream()).toList();
        return !own.isEmpty() && !theirs.isEmpty() && Collections.disjoint(own, theirs);
    }

    private Set<Class<?>> families(long number) {
        return addresses(number).stream()
                .map(address -> address.getAddress().getClass())
                .collect(Collectors.toSet());
    }

    /**
     * How many a region has. Its ring alone does not tell two of one shard, on one host's consecutive ports, from one of two. But only a
     * scheduler's first port serves the directory.
     *
     * @param sources all the region's URLs for the directory, in the schedulers' order: one for each of their hosts
     */
    public int schedulers(int region, List<URI> sources) {
        Ring ring = regions.get(region);
        int lastPort = ring.shards.stream().mapToInt(ServerLayout::portOf).max().orElse(-1);
        return sources.stream().anyMatch(source -> source.getPort() == lastPort)
                ? ring.shards.size()
                : ring.schedulers();
    }

    /**
     * The place among a region's schedulers of the one that serves the directory at this URL, or -1 if that cannot be told.
     *
     * @param lookUp gives a host's addresses, and is asked only if nothing else tells
     */
    public int schedulerAt(int region, List<URI> sources, URI source, Function<String, List<InetAddress>> lookUp) {
        List<Long> firsts = regions.get(region).shards.subList(0, schedulers(region, sources));
        int listed = sources.indexOf(source);
        if (listed < 0 || sources.size() == firsts.size()) {
            return listed;
        } else if (sources.size() == 2 * firsts.size()) {
            return listed / 2;
        }
        List<Long> fitting = new ArrayList<>(firsts);
        fitting.removeIf(first -> portOf(first) != source.getPort());
        if (fitting.size() > 1) {
            List<InetAddress> found = lookUp.apply(source.getHost());
            fitting.removeIf(first -> addresses(first).stream().noneMatch(own -> found.contains(own.getAddress())));
        }
        return fitting.size() == 1 ? firsts.indexOf(fitting.getFirst()) : -1;
    }

    private static int portOf(long number) {
        return (int) (number & ((1 << PORT_BITS) - 1));
    }

    public Topology topology() {
        return new Topology(
                regions.stream()
                        .map(ring -> new Region(ring.name, ring.shards, ring.schedulers(), ring.inboundBytesPerS))
                        .toList(),
                origins,
                ledgerGroups,
                peerUpload);
    }
}
