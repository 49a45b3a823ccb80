package hearthcast.raft;

import hearthcast.common.process.Health;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A replica that submits ids of its own whenever it leads, and reports on standard output: {@code ack ID PLACE} for each
 * answer, and {@code health SERVING STATE SIZE DETAIL} now and then. It ends when its standard input does.
 */
final class ReplicaProcess {
    private static final int COMMAND_BYTES = 16 << 10;
    private static final long SNAPSHOT_EVERY_BYTES = 4 << 20;
    private static final int WINDOW = 16;

    private ReplicaProcess() {}

    /** The test's folder, the index, the first id, the port, and the three ports to dial. */
    public static void main(String[] args) throws Exception {
        Path root = Path.of(args[0]);
        int index = Integer.parseInt(args[1]);
        List<InetSocketAddress> addresses = Stream.of(args)
                .skip(3)
                .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port)))
                .toList();
        IdList machine = new IdList();
        machine.midSnapshot = () -> {
            if (Files.exists(root.resolve("stall-" + index))) {
                System.out.println("mid-snapshot");
                new Semaphore(0).acquireUninterruptibly();
            }
        };
        Replica replica = Replica.start(
                new ReplicaConfig(
                        Group.CLUSTER,
                        Group.NAME,
                        index,
                        root.resolve("data-" + index),
                        addresses.getFirst(),
                        addresses.subList(1, 4),
                        Group.tlsOf("cluster"),
                        SNAPSHOT_EVERY_BYTES,
                        Group.RECOVER),
                machine);
        Thread.ofPlatform().daemon().start(() -> load(replica, Long.parseLong(args[2])));
        Thread.ofPlatform().daemon().start(() -> report(replica, machine));
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    private static void load(Replica replica, long firstId) {
        Semaphore window = new Semaphore(WINDOW);
        for (long next = firstId; ; next++) {
            long id = next;
            LockSupport.parkNanos(2_000_000);
            window.acquireUninterruptibly();
            var _ = replica.submit(IdList.command(id, COMMAND_BYTES)).whenComplete((result, _) -> {
                window.release();
                if (result != null) {
                    System.out.println("ack " + id + " " + IdList.place(result));
                }
            });
        }
    }

    private static void report(Replica replica, IdList machine) {
        while (true) {
            Health health = replica.health();
            System.out.println("health %s %s %d %s"
                    .formatted(health.isServing(), health.state(), machine.size(), health.detail()));
            LockSupport.parkNanos(50_000_000);
        }
    }
}
