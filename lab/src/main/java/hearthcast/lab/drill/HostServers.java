package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Child;
import hearthcast.common.process.Children;
import hearthcast.lab.rig.DrillDir;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.World;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** This host's server processes. Their TCP links to other servers run through relays, which delay and cut them. */
final class HostServers implements AutoCloseable {
    /** A ledger for fewer boxes than this is better off without the optimising compiler's appetite. */
    private static final int BUSY_LEDGER_BOXES = 100_000;

    private static final List<String> FRUGAL = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms32m");
    private static final List<String> PUNCTUAL = List.of("-XX:+UseZGC", "-Xms192m", "-XX:+AlwaysPreTouch");

    /** Several times what a scheduler keeps, since its collector works beside it. */
    private static final long SCHEDULER_HEAP_KIB = 384 << 10;

    private static final long HEAP_KIB_PER_BOX = 32;

    private final ClusterDir cluster;
    private final Board board;
    private final World world;
    private final List<ServerProxy> relays = new ArrayList<>();
    private final List<Supervised> local = new ArrayList<>();

    HostServers(DrillDir dir, Plan plan, World world, ClusterDir cluster, Board board, Children children) {
        this.cluster = cluster;
        this.board = board;
        this.world = world;
        for (Server server : cluster.spec().servers()) {
            if (server.host().equals(plan.host())) {
                List<String> flags =
                        new ArrayList<>(isLight(server) ? FRUGAL : plan.isAlone() ? PUNCTUAL : ownMachineFlags(server));
                InetSocketAddress proxy = adminProxy(server);
                flags.add("-Dhttps.proxyHost=" + proxy.getAddress().getHostAddress());
                flags.add("-Dhttps.proxyPort=" + proxy.getPort());
                flags.add("-Dhttp.nonProxyHosts=");
                Path log = dir.log(server.name() + ".log");
                // A replica that is starting takes whole cores, which in real life are not the viewers' or schedulers'.
                Child child = server.role().isReplicated()
                        ? children.startNice(server.name(), command(dir, server), flags, log)
                        : children.start(server.name(), command(dir, server), flags, log);
                local.add(new Supervised(server, child, cluster.dataDir(server)));
            }
        }
    }

    List<Supervised> local() {
        return local;
    }

    List<Supervised> local(Role role) {
        return local.stream().filter(one -> one.server().role() == role).toList();
    }

    Optional<Supervised> find(Server server) {
        return local.stream().filter(one -> one.server().equals(server)).findFirst();
    }

    @Override
    public void close() {
        relays.forEach(ServerProxy::close);
    }

    private boolean isLight(Server server) {
        return server.role() == Role.CONTROL || (server.role() == Role.LEDGER && world.boxes() < BUSY_LEDGER_BOXES);
    }

    /**
     * Away from the homes, a server has the flags that operators get. But a scheduler goes from idle to its peak at time 0, and
     * a new virtual machine is slow to give it fresh pages then.
     */
    private List<String> ownMachineFlags(Server server) {
        if (server.role() != Role.SCHEDULER) {
            return List.of();
        }
        Scenario.Area region = world.scenario().regions().get(cluster.spec().regionIndex(server.region()));
        String heap = SCHEDULER_HEAP_KIB + HEAP_KIB_PER_BOX * region.boxes() / region.schedulers() + "k";
        return List.of("-Xms" + heap, "-Xmx" + heap, "-XX:+AlwaysPreTouch");
    }

    /** The ledger runs as an operator runs it. The others run inside a host that meters them, and shapes their datagrams. */
    private List<String> command(DrillDir dir, Server server) {
        if (!server.role().isReplicated()) {
            return List.of("drill-" + server.role().label(), dir.out().toString(), server.name());
        }
        List<Server> group = server.role() == Role.CONTROL
                ? cluster.spec().controls()
                : cluster.spec()
                        .ledgerGroup(server.index() / cluster.spec().controls().size());
        String peers = group.stream()
                .map(peer -> text(keep(ServerProxy.to(target(server, peer, peer.raftPort()), oneWayUs()))))
                .collect(Collectors.joining(","));
        if (server.role() == Role.CONTROL) {
            return List.of("drill-control", dir.out().toString(), Integer.toString(server.index()), peers);
        }
        return List.of(
                server.role().label(),
                "--cluster=" + cluster.path(),
                "--index=" + server.index(),
                "--raft-peers=" + peers);
    }

    private InetSocketAddress adminProxy(Server from) {
        Map<String, ServerProxy.Target> targets = new HashMap<>();
        for (Server to : cluster.spec().servers()) {
            targets.put(to.host() + ":" + to.adminPort(), target(from, to, to.adminPort()));
        }
        return keep(ServerProxy.proxy(targets, oneWayUs()));
    }

    private ServerProxy.Target target(Server from, Server to, int port) {
        return new ServerProxy.Target(to.socket(port), () -> !from.equals(to) && board.isCutBetween(from, to));
    }

    private long oneWayUs() {
        return world.scenario().network().schedulerRttUs() / 2;
    }

    private InetSocketAddress keep(ServerProxy relay) {
        relays.add(relay);
        return relay.address();
    }

    private static String text(InetSocketAddress address) {
        return address.getAddress().getHostAddress() + ":" + address.getPort();
    }
}
