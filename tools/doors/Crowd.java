package hearthcast.client;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.TrustStore;
import hearthcast.client.directory.Courier;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.Inquirer;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.protocol.auth.Credentials;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Homes that come to one door, each by the product's own code. Arguments: DOOR JOIN_FILE FOLDER. For each line "RATE SECONDS" it
 * sends homes at that rate, and then prints how many were served meanwhile and how many are still trying.
 */
final class Crowd {
    private static final int POLLING_HOMES = 5_000;

    private interface Visit {
        void make(int home) throws IOException, InterruptedException;
    }

    public static void main(String[] args) throws IOException {
        JoinFile join = JoinFile.read(Path.of(args[1]));
        Path folder = Path.of(args[2]);
        Credentials first = Enrolment.credentials(join, null, folder);
        Visit visit = switch (args[0]) {
            case "enrolment" -> home -> Enrolment.credentials(join, null, Files.createDirectory(folder.resolve("h" + home)));
            case "keys" -> home -> renew(join, Files.createDirectory(folder.resolve("h" + home)), first);
            default -> polls(join, first);
        };
        AtomicInteger served = new AtomicInteger();
        AtomicInteger trying = new AtomicInteger();
        int homes = 0;
        for (Scanner in = new Scanner(System.in); in.hasNextInt(); ) {
            int perS = in.nextInt();
            int seconds = in.nextInt();
            served.set(0);
            long beganNs = System.nanoTime();
            for (long nth = 1; nth <= (long) perS * seconds; nth++) {
                int home = homes++;
                trying.incrementAndGet();
                Thread.startVirtualThread(() -> {
                    try {
                        visit.make(home);
                        served.incrementAndGet();
                    } catch (IOException | InterruptedException unserved) {
                        // Only a poll gives up.
                    }
                    trying.decrementAndGet();
                });
                LockSupport.parkNanos(beganNs + nth * 1_000_000_000 / perS - System.nanoTime());
            }
            System.out.println(served.get() * 1e9 / (System.nanoTime() - beganNs) + " " + trying.get());
        }
    }

    /** As a home does whose key has been retired. */
    private static void renew(JoinFile join, Path folder, Credentials old) throws IOException, InterruptedException {
        Enrolment.store(join, folder, Enrolment.papers(folder, old));
        RenewalTurn turn = new RenewalTurn(new SplittableRandom());
        var retired = new RenewalTurn.Circumstances(RenewalTurn.KeyState.RETIRED, Duration.ZERO, true, true, false);
        for (; ; Thread.sleep(1_000)) {
            try {
                if (turn.take(retired, Loop.nowUs() / 1_000)) {
                    Enrolment.rekey(join, folder);
                    return;
                }
            } catch (IOException unanswered) {
                // Its turn comes again.
            }
        }
    }

    /** The same homes poll again and again, sooner than they are told to, and each remembers how its datagrams have fared. */
    private static Visit polls(JoinFile join, Credentials me) {
        URI source = join.regions().getFirst().getFirst();
        Loop loop = new Loop("homes");
        DatagramSocket socket = DatagramSocket.bind(loop, Addresses.LOOPBACK);
        Inquirer inquirer = new Inquirer(
                (shard, datagram) -> loop.execute(() -> socket.send(shard, new UnsafeBuffer(datagram), datagram.length)));
        loop.run(() -> socket.receive((datagram, length, _) -> inquirer.onDatagram(datagram, length)));
        List<Courier> couriers = Stream.generate(() -> new Courier(() -> Loop.nowUs() / 1_000)).limit(POLLING_HOMES).toList();
        for (Courier courier : couriers) {
            courier.sendThrough(inquirer);
            courier.sealAs(me);
            courier.locate(source, Addresses.of(new InetSocketAddress(source.getHost(), source.getPort())));
        }
        AdminClient http = AdminClient.home(new TrustStore(join)).withTimeout(Duration.ofSeconds(4));
        Inquirer.Call poll = new Inquirer.Call(ExcerptReply.POLL + "?after=" + Integer.MAX_VALUE * 1_000L + "&rotations=0", new byte[0]);
        return home -> couriers.get(home % POLLING_HOMES)
                .carry(source, poll, true, () -> http.send(source.resolve(poll.target()), "GET", poll.body(), 1 << 20));
    }
}
