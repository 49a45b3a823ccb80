package hearthcast.lab.bench.placement;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Child;
import hearthcast.common.process.Resources;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.server.scheduler.ShardSeries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** This host's scheduler processes, watched from outside. */
final class Schedulers implements Meter {
    /** See proc_pid_stat(5). */
    private static final int STIME = 12;

    private static final long CLOCK_TICK_US = 10_000;

    private record Watched(Server server, Child child, Jvm jvm, Set<Long> shards, long emptyBytes, boolean isVictim) {}

    private final BenchCluster local;
    private final AdminClient admin;
    private final List<Watched> running = new ArrayList<>();

    /** Call once they have the catalogue, and before any box has joined. */
    Schedulers(Resources resources, BenchCluster local, int killed) throws IOException {
        this.local = local;
        admin = resources.add(AdminClient.operator(local.cluster()));
        ClusterSpec spec = local.cluster().spec();
        for (Server server : local.servers(Role.SCHEDULER)) {
            Child child = local.process(server);
            Jvm jvm = resources.add(new Jvm(child.pid()));
            Set<Long> shards = IntStream.range(0, spec.regions().getFirst().shardsPerScheduler())
                    .mapToObj(server::shardAddress)
                    .collect(Collectors.toSet());
            running.add(new Watched(server, child, jvm, shards, jvm.liveBytes(), server.index() < killed));
        }
    }

    @Override
    public void read(PlacementTally into, int sign) {
        local.checkAlive();
        running.forEach(one -> readCpu(one, into, sign));
    }

    @Override
    public void readAside(PlacementTally into, int sign) {
        running.forEach(one -> readRest(one, into, sign));
    }

    /** What the victim has used is read first, which makes the kill a few milliseconds late. */
    @Override
    public void onKill(PlacementTally into) {
        for (Watched victim : running.stream().filter(Watched::isVictim).toList()) {
            readRest(victim, into, 1);
            readCpu(victim, into, 1);
            victim.child.kill();
            running.remove(victim);
        }
    }

    @Override
    public void onRestart() {
        running.clear();
        local.crashAndRestart(Role.SCHEDULER);
    }

    /** Adds the memory that the survivors have gained since they started. Collects their garbage to find it. */
    void conclude(PlacementTally into) {
        running.forEach(one -> into.add(Count.SCHEDULER_LIVE_BYTES, one.jvm.liveBytes() - one.emptyBytes));
    }

    private static void readCpu(Watched one, PlacementTally into, int sign) {
        into.add(Count.SCHEDULER_CPU_US, sign * one.child.cpuTime().toNanos() / 1_000);
        into.add(Count.SCHEDULER_KERNEL_US, sign * kernelUs(one.child.pid()));
    }

    private static long kernelUs(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
            String[] afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return Long.parseLong(afterName[STIME]) * CLOCK_TICK_US;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** See the kernel's sched-stats. */
    private static long shardsQueuedUs(long pid) throws IOException {
        long queuedNs = 0;
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
            for (Path thread : threads) {
                try {
                    if (Files.readString(thread.resolve("comm")).startsWith("shard-")) {
                        queuedNs += Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
                    }
                } catch (IOException endedOrUncounted) {
                    // Shards' threads never end, and some kernels keep no such count.
                }
            }
        }
        return queuedNs / 1_000;
    }

    private void readMetrics(Watched one, PlacementTally into, int sign) throws IOException {
        ServerStatus status = admin.get(one.server, "/status", ServerStatus.class);
        into.add(Count.ASKS_SHED, sign * (long) status.sum("scheduler_asks_shed"));
        into.add(Count.ASKS_CROSSED, sign * (long) status.sum("scheduler_asks_crossed"));
        for (ServerStatus.Sample sample : status.samples()) {
            if (sample.name().equals(ShardSeries.SERVED)) {
                int ms = Integer.parseInt(Objects.requireNonNull(sample.labels().get(ShardSeries.AT_LEAST_MS)));
                into.addServed(ms, sign * (long) sample.value());
            }
        }
    }

    private void readRest(Watched one, PlacementTally into, int sign) {
        try {
            readMetrics(one, into, sign);
            into.add(Count.SHARDS_QUEUED_US, sign * shardsQueuedUs(one.child.pid()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        into.add(Count.SCHEDULER_ALLOCATED_BYTES, sign * one.jvm.allocatedBytes());
        into.add(Count.SCHEDULER_DROPS, sign * UdpDrops.at(one.shards));
    }
}
