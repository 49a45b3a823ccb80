package hearthcast.app.cli;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.BoxProcess;
import hearthcast.box.BoxSettings;
import hearthcast.box.Household;
import hearthcast.client.ViewerClient;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Hours;
import hearthcast.common.io.Json;
import hearthcast.common.process.Child;
import hearthcast.common.process.Children;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.Sizes;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.ControlClient;
import hearthcast.server.scheduler.SchedulerClient;
import hearthcast.transport.media.Signer;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day, through the commands, on servers that are real processes. */
@Tag("real-time")
class OperationsTest {
    private static final int BOXES = 24;
    private static final int VIEWERS = 8;
    private static final int SERIAL_RUNS = 6;
    private static final List<String> SMALL_JVM = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx256m");

    private record Result(int status, String text) {}

    private final Map<Server, Child> running = new HashMap<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path temp;

    private ClusterDir cluster;
    private AdminClient admin;

    @Test
    @Timeout(900)
    void everyRoleIsRestartedAndASchedulerAddedUnderLoadWithNoRefusals() throws Exception {
        run("init");
        cluster = ClusterDir.open(temp.resolve("cluster"));
        try (Children children = new Children();
                Resources resources = Resources.opening(opened -> opened)) {
            admin = resources.add(AdminClient.operator(cluster));
            cluster.spec().servers().forEach(server -> start(children, server));
            awaitHealth();
            publish();
            List<BoxProcess> boxes = new ArrayList<>();
            for (int i = 0; i < BOXES; i++) {
                boxes.add(resources.add(startBox(i)));
            }
            List<ViewerClient> viewers = new ArrayList<>();
            for (int i = 0; i < VIEWERS; i++) {
                viewers.add(resources.add(ViewerClient.connect(cluster.joinFile(), temp.resolve("viewer-" + i), null)));
            }
            awaitCopies();
            assertThat(run("explain", "--title", "film"))
                    .contains("Nothing stands in its way", BOXES + " boxes are lending");

            Audience audience = new Audience(viewers);
            try (audience) {
                changeSettings(audience);
                for (Server server : cluster.spec().servers()) {
                    audience.during("restart of " + server.name());
                    restart(server);
                }
                audience.during("a new scheduler");
                addScheduler(children, viewers.getFirst());
                audience.during("peer upload off");
                switchPeerUploadOff(audience);
                audience.during("revocation");
                revoke(boxes.getFirst().info().id(), temp.resolve("box-0"));
            }
            assertThat(audience.failures).isEmpty();
            assertThat(audience.fromPeers.sum()).isGreaterThan(audience.fromCentral.sum());
            assertThat(children.firstDead()).isEmpty();
            System.out.printf(
                    "Played %d from peers and %d from central%n", audience.fromPeers.sum(), audience.fromCentral.sum());
        }
    }

    private void changeSettings(Audience audience) throws IOException {
        audience.during("changes of settings");
        Path popularity = Files.writeString(temp.resolve("popularity.csv"), "title,requests\nfilm,9\nTotal,9\n");
        assertThat(run("popularity", popularity.toString())).contains("such as 'Total'");
        assertThat(run("titles")).containsPattern("1.000000 +[0-9.]+ +- +film");
        run("set", "--cap-mbps", "200");
        run("rotate-keys", "--over-s", "60");
        assertThat(run("status")).contains("Cap          200 Mbps", "share 196", "epoch 1, 2 accepted");
    }

    /** The first scheduler is drained, as planned work should be. The second is not, as after a crash. */
    private void restart(Server server) throws Exception {
        boolean drains = server.role() == Role.SCHEDULER && server.index() == 0;
        if (drains) {
            assertThat(run("drain", "--region", "local", "--index", "0")).contains("can be stopped");
        }
        running.get(server).stop(Duration.ofSeconds(30));
        running.get(server).restart();
        awaitHealth();
        if (drains) {
            run("drain", "--region", "local", "--index", "0", "--undo");
            eventually("boxes return", () -> sum(List.of(server), "scheduler_boxes") > 0);
        }
    }

    private void addScheduler(Children children, ViewerClient viewer) throws Exception {
        int port = ClusterBuilder.freePorts().take(ClusterBuilder.LOOPBACK, 3);
        Files.writeString(
                cluster.specFile(), "\n[[region.scheduler]]\nport = " + port + "\n", StandardOpenOption.APPEND);
        cluster = ClusterDir.open(cluster.path());
        Server added = cluster.spec().server(Role.SCHEDULER, "local", 2);
        start(children, added);
        eventually("the new scheduler waits to be listed", () -> sum(List.of(added), "directory_version") > 0);

        assertThat(run("apply"))
                .contains("Now in the cluster: scheduler-local-2")
                .doesNotContain("cap");
        // A run is asked for at two of the three shards, and the film is a single run.
        AtomicInteger runs = new AtomicInteger();
        eventually("it grants leases", () -> {
            long segment = SegmentKey.of(1, 0, runs.getAndIncrement() % SERIAL_RUNS * Shelf.RUN);
            assertThat(viewer.fetch(segment, Duration.ofSeconds(4), false, false)
                            .get()
                            .content())
                    .isEqualTo(Audience.content(segment));
            Thread.sleep(1_000);
            return sum(List.of(added), "scheduler_leases") > 0;
        });
    }

    private void switchPeerUploadOff(Audience audience) throws Exception {
        run("set", "--peer-upload", "off");
        eventually("two seconds pass with central alone", () -> {
            long peers = audience.fromPeers.sum();
            long central = audience.fromCentral.sum();
            Thread.sleep(2_000);
            return audience.fromPeers.sum() == peers && audience.fromCentral.sum() > central;
        });
        run("set", "--peer-upload", "on");
    }

    /** A box that hears of its revocation falls silent, so its key is also used as a thief would use it. */
    private void revoke(long box, Path data) throws Exception {
        List<Server> schedulers = cluster.spec().regions().getFirst().schedulers();
        Credentials stolen = Json.MAPPER.treeToValue(
                Json.MAPPER.readTree(data.resolve("identity.json").toFile()).get("credentials"), Credentials.class);
        eventually("its key is welcome", () -> isWelcome(stolen, schedulers.getFirst()));
        assertThat(sum(schedulers, "scheduler_datagrams_refused")).isZero();
        run("revoke", "--box", Long.toString(box));

        for (Server scheduler : schedulers) {
            assertThat(isWelcome(stolen, scheduler)).isFalse();
        }
        eventually("its datagrams are refused", () -> sum(schedulers, "scheduler_datagrams_refused") > 0);
        assertThat(run("explain", "--box", Long.toString(box))).contains("It is revoked");
    }

    private static boolean isWelcome(Credentials home, Server scheduler) throws IOException {
        Outbound outbound = new Outbound();
        HelloEncoder hello = outbound.begin(new HelloEncoder());
        byte[] bytes =
                new byte[outbound.seal(hello, home.id(), home.epoch(), new Mac().use(home.key()), Sizes.HELLO_BYTES)];
        outbound.datagram().getBytes(0, bytes);
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(Addresses.toSocket(scheduler.shardAddress(0)));
            socket.setSoTimeout(1_000);
            socket.send(new DatagramPacket(bytes, bytes.length));
            socket.receive(new DatagramPacket(bytes, bytes.length));
            return true;
        } catch (SocketTimeoutException _) {
            return false;
        }
    }

    private void publish() throws IOException {
        Signer signer = Signer.of(cluster.manifestSigningKey());
        try (OriginClient origins = OriginClient.open(cluster);
                ControlClient control = new ControlClient(cluster)) {
            List<Title> titles =
                    List.of(title(0, "film", Audience.SEGMENTS, 1), title(1, "serial", SERIAL_RUNS * Shelf.RUN, 0));
            for (Title title : titles) {
                origins.put(IntStream.range(0, title.tracks().getFirst().segments())
                        .mapToLong(sequence -> SegmentKey.of(title.id(), 0, sequence))
                        .mapToObj(segment -> signer.sign(segment, Audience.content(segment)))
                        .toList());
            }
            control.load(titles);
        }
    }

    private static Title title(int id, String name, int segments, float popularity) {
        Track track = new Track(80, Audience.SEGMENT_BYTES, 4_000, segments, Track.NONE);
        return new Title(id, name, List.of(track), false, popularity, 0);
    }

    private BoxProcess startBox(int number) throws IOException {
        Household household = new Household(8, 2_500_000, 100_000_000, Hours.ALWAYS, Household.UNLIMITED);
        return BoxProcess.start(new BoxSettings(
                cluster.joinFile(), temp.resolve("box-" + number), null, Addresses.LOOPBACK, null, null, household));
    }

    private void awaitCopies() throws Exception {
        try (SchedulerClient schedulers = new SchedulerClient(cluster)) {
            eventually("all boxes lend", () -> sum(cluster.spec().servers(), "scheduler_boxes") == BOXES);
            eventually(
                    "boxes hold the title",
                    () -> schedulers.explainTitle(0).stream().allMatch(answer -> answer.leastCopies() >= 2));
        }
    }

    private void start(Children children, Server server) {
        List<String> args = new ArrayList<>(
                List.of(server.role().label(), "--cluster", cluster.path().toString(), "--index", "" + server.index()));
        if (server.role() == Role.SCHEDULER) {
            args.addAll(List.of("--region", server.region()));
        }
        running.put(server, children.start(server.name(), args, SMALL_JVM, temp.resolve(server.name() + ".log")));
    }

    private void awaitHealth() throws Exception {
        eventually("status finds every server healthy", () -> {
            Thread.sleep(300);
            return attempt("status").status == 0;
        });
    }

    private double sum(List<Server> servers, String metric) throws InterruptedException {
        Thread.sleep(100);
        return ServerSurvey.of(admin, servers, Duration.ofSeconds(10)).answers().values().stream()
                .mapToDouble(status -> status.sum(metric))
                .sum();
    }

    private String run(String... args) {
        Result result = attempt(args);
        assertThat(result.status).as(result.text).isZero();
        return result.text;
    }

    private Result attempt(String... args) {
        List<String> line = new ArrayList<>(List.of(args));
        line.addAll(List.of("--cluster", temp.resolve("cluster").toString()));
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text, true);
        int status = Main.commandLine().setOut(out).setErr(out).execute(line.toArray(String[]::new));
        return new Result(status, text.toString());
    }
}
