package hearthcast.client.cluster;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import hearthcast.common.io.Mbps;
import hearthcast.common.toml.Table;
import hearthcast.core.catalog.Region;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and writes {@code cluster.toml}. */
public final class ClusterFile {
    private static final int FORMAT = 1;

    /** A home's id has eight bits each for its region and its ledger group. */
    private static final int MAX_REGIONS = 256;

    private static final int MAX_LEDGER_GROUPS = 256;
    private static final int MAX_ORIGINS = 64;
    private static final int MAX_SCHEDULERS = 256;
    private static final int MAX_SHARDS = 64;
    private static final int MAX_PORT = 65_535;
    private static final Pattern NAME = Pattern.compile("[^\\p{Cc}/]{1,63}");
    private static final int MAX_HOSTS = 2;

    private final Map<String, String> portOwners = new HashMap<>();

    private @Nullable Server first;

    private ClusterFile() {}

    public static ClusterSpec read(Path file) {
        return parse(file.toString(), Table.load(file));
    }

    /** Refuses a file that has no entry for one of these origins, since it may only be a copy from before that one was added. */
    public static void requireEntries(Path file, List<Server> origins) {
        int entries =
                Table.parse(Table.load(file), file.toString()).tables("origin").size();
        for (Server origin : origins) {
            if (origin.index() >= entries) {
                throw new BadInput(
                        file + " has too few [[origin]] entries for " + origin.name() + " at " + origin.hostAndPort()
                                + "; use the current file, and to retire an origin, keep its entry, with retired = true");
            }
        }
    }

    /** The source names the text in messages. */
    public static ClusterSpec parse(String source, String text) {
        return new ClusterFile().cluster(Table.parse(text, source));
    }

    public static String write(ClusterSpec spec) {
        StringBuilder out = new StringBuilder("format = " + FORMAT + "\n\n[central]\n");
        out.append("cap_mbps = ").append(Mbps.format(spec.capBytesPerS())).append('\n');
        spec.controls().forEach(server -> write(out, "control", server));
        int place = 0;
        for (Server origin : spec.origins()) {
            out.repeat("\n[[origin]]\nretired = true\n", Math.clamp(origin.index() - (long) place, 0, MAX_ORIGINS));
            write(out, "origin", origin);
            place = origin.index() + 1;
        }
        spec.ledgers().forEach(server -> write(out, "ledger", server));
        for (RegionSpec region : spec.regions()) {
            out.append("\n[[region]]\nname = ").append(Json.MAPPER.writeValueAsString(region.name()));
            out.append("\nshards_per_scheduler = ")
                    .append(region.shardsPerScheduler())
                    .append('\n');
            if (region.inboundBytesPerS() != Region.UNLIMITED) {
                out.append("inbound_mbps = ")
                        .append(Mbps.format(region.inboundBytesPerS()))
                        .append('\n');
            }
            region.schedulers().forEach(server -> write(out, "region.scheduler", server));
        }
        return out.toString();
    }

    private static void write(StringBuilder out, String table, Server server) {
        out.append("\n[[").append(table).append("]]\nhost = ");
        out.append(Json.MAPPER.writeValueAsString(server.otherHosts().isEmpty() ? server.host() : server.hosts()));
        if (!server.bind().isEmpty()) {
            out.append("\nbind = ").append(Json.MAPPER.writeValueAsString(server.bind()));
        }
        if (!server.site().isEmpty()) {
            out.append("\nsite = ").append(Json.MAPPER.writeValueAsString(server.site()));
        }
        out.append("\nport = ").append(server.port());
        out.append("\nadmin_port = ").append(server.adminPort());
        out.append("\nmetrics_port = ").append(server.metricsPort()).append('\n');
        if (server.role().isReplicated()) {
            out.append("raft_port = ").append(server.raftPort()).append('\n');
        }
    }

    private ClusterSpec cluster(Table root) {
        root.allowing("format central control origin ledger region");
        if (root.has("format") && root.whole("format", 1, Integer.MAX_VALUE) != FORMAT) {
            throw root.problem("format", "is newer than this program, which reads format " + FORMAT);
        }
        long cap = root.table("central").allowing("cap_mbps").mbps("cap_mbps", 0);
        List<Server> controls = servers(root.tables("control"), Role.CONTROL, "", 1);
        if (controls.size() != ClusterSpec.REPLICAS) {
            throw root.problem("control", "must have 3 entries, not " + controls.size());
        }
        List<Server> origins = servers(entries(root, "origin", MAX_ORIGINS), Role.ORIGIN, "", 1);
        if (origins.isEmpty()) {
            throw root.problem("origin", "must have an entry that is not retired");
        }
        List<Server> ledgers =
                servers(entries(root, "ledger", MAX_LEDGER_GROUPS * ClusterSpec.REPLICAS), Role.LEDGER, "", 1);
        if (ledgers.size() % ClusterSpec.REPLICAS != 0) {
            throw root.problem("ledger", "must have 3 entries for each group, not " + ledgers.size() + " in all");
        }
        List<RegionSpec> regions = new ArrayList<>();
        for (Table table : entries(root, "region", MAX_REGIONS)) {
            regions.add(region(table, regions));
        }
        return new ClusterSpec(cap, regions, origins, ledgers, controls);
    }

    private RegionSpec region(Table table, List<RegionSpec> earlier) {
        table.allowing("name inbound_mbps shards_per_scheduler scheduler");
        String name = name(table, "name");
        if (earlier.stream().anyMatch(region -> region.name().equals(name))) {
            throw table.problem("name", "repeats '" + name + "'");
        }
        long inbound = table.has("inbound_mbps") ? table.mbps("inbound_mbps", 0) : Region.UNLIMITED;
        int shards = table.has("shards_per_scheduler") ? table.whole("shards_per_scheduler", 1, MAX_SHARDS) : 1;
        return new RegionSpec(
                name,
                inbound,
                shards,
                servers(entries(table, "scheduler", MAX_SCHEDULERS), Role.SCHEDULER, name, shards));
    }

    private List<Server> servers(List<Table> tables, Role role, String region, int servicePorts) {
        List<Server> servers = new ArrayList<>();
        for (int index = 0; index < tables.size(); index++) {
            Table table = tables.get(index);
            if (role.isReplicated()) {
                table.allowing("host bind site port admin_port metrics_port raft_port");
            } else {
                table.allowing("host bind site port admin_port metrics_port" + (role == Role.ORIGIN ? " retired" : ""));
            }
            if (table.flag("retired")) {
                continue;
            }
            List<String> hosts = table.has("host") ? hosts(table) : List.of(Hosts.LOOPBACK);
            int port = table.whole("port", 1, MAX_PORT);
            int next = port + servicePorts;
            Server server = new Server(
                    role,
                    region,
                    index,
                    hosts.getFirst(),
                    port,
                    port(table, "admin_port", next),
                    port(table, "metrics_port", next + 1),
                    role.isReplicated() ? port(table, "raft_port", next + 2) : 0,
                    hosts.subList(1, hosts.size()),
                    table.has("bind") ? bind(table) : "",
                    table.has("site") ? name(table, "site") : "");
            for (int each = port; each < next; each++) {
                claim(table, "port", server, each);
            }
            claim(table, "admin_port", server, server.adminPort());
            claim(table, "metrics_port", server, server.metricsPort());
            if (role.isReplicated()) {
                claim(table, "raft_port", server, server.raftPort());
            }
            checkSite(table, server);
            servers.add(server);
        }
        return servers;
    }

    private static String name(Table table, String key) {
        String name = table.text(key);
        if (!NAME.matcher(name).matches()) {
            throw table.problem(key, "must be 1 to 63 printable characters, without a slash");
        }
        return name;
    }

    /** A server that was forgotten would pass for a site of its own, and so for a safe place for a second copy. */
    private void checkSite(Table table, Server server) {
        first = first == null ? server : first;
        if (first.site().isEmpty() != server.site().isEmpty()) {
            Server without = server.site().isEmpty() ? server : first;
            throw table.problem(
                    "site", "must be given for every server or for none, and " + without.name() + " has none");
        }
    }

    private static List<String> hosts(Table table) {
        List<String> hosts = new ArrayList<>();
        Set<Class<?>> families = new HashSet<>();
        for (String text : table.texts("host")) {
            String host = Hosts.normal(text);
            InetAddress address = host == null ? null : Hosts.literal(host);
            if (host == null || (address != null && !isReachable(address))) {
                throw table.problem(
                        "host",
                        "must be the name or address at which others reach it, such as \"10.0.0.7\", and '" + text
                                + "' is not; the address to listen on goes in bind");
            }
            if (hosts.size() == MAX_HOSTS
                    || hosts.contains(host)
                    || (address != null && !families.add(address.getClass()))) {
                throw table.problem("host", "may list one host for IPv4 and one for IPv6");
            }
            hosts.add(host);
        }
        return hosts;
    }

    private static boolean isReachable(InetAddress address) {
        return address instanceof Inet6Address
                ? !address.isAnyLocalAddress() && !address.isMulticastAddress() && !address.isLinkLocalAddress()
                : address.getAddress()[0] != 0;
    }

    private static String bind(Table table) {
        String bind = Hosts.normal(table.text("bind"));
        if (bind == null) {
            throw table.mustBe("bind", "a name or address without a port, such as \"0.0.0.0\" or \"::\"");
        }
        return bind;
    }

    private static List<Table> entries(Table parent, String key, int most) {
        List<Table> tables = parent.tables(key);
        if (tables.isEmpty() || tables.size() > most) {
            throw parent.problem(key, "must have 1 to " + most + " entries, not " + tables.size());
        }
        return tables;
    }

    private static int port(Table table, String key, int otherwise) {
        return table.has(key) ? table.whole(key, 1, MAX_PORT) : otherwise;
    }

    private void claim(Table table, String key, Server server, int port) {
        if (port > MAX_PORT) {
            throw table.problem(key, "needs port " + port + ", which is above " + MAX_PORT);
        }
        for (String host : server.hosts()) {
            InetAddress address = Hosts.literal(host);
            String owner = portOwners.putIfAbsent(
                    (address == null ? host : address.getHostAddress()) + " " + port, key + " of " + server.name());
            if (owner != null) {
                throw table.problem(key, "needs " + Hosts.join(host, port) + ", which is already the " + owner);
            }
        }
    }
}
