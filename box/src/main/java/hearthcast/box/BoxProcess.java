package hearthcast.box;

import hearthcast.BadInput;
import hearthcast.box.gateway.Gateway;
import hearthcast.box.gateway.Pilot;
import hearthcast.client.HomeHost;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.core.Home;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.Address;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A box: plays for its household through the gateway and, within the household's limits, uploads to others. */
public final class BoxProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BoxProcess.class);

    private interface Change {
        void make() throws IOException;
    }

    private final Resources resources;
    private final SegmentFetcher fetcher;
    private final BoxInfo info;

    private BoxProcess(Resources resources, BoxSettings settings) throws IOException {
        this.resources = resources;
        JoinFile join = JoinFile.read(settings.joinFile());
        checkReachable(settings.listen(), join);
        Loop loop = resources.add(new Loop("box"));
        DatagramSocket socket = DatagramSocket.bind(loop, settings.listen());
        AdminServer admin = settings.metrics() == null ? null : resources.add(AdminServer.plain(settings.metrics()));
        if (admin != null) {
            admin.health("enrolment", () -> "waiting for control, or for a first directory");
        }
        Path dataDir = settings.dataDir();
        resources.add(FolderLock.take(dataDir));
        Path infoFile = dataDir.resolve(BoxInfo.FILE);
        orWarn(infoFile, () -> Files.deleteIfExists(infoFile));

        if (Enrolment.isSecondBox(join, dataDir, settings.token())) {
            Lender.leaveReceiptsToOriginal(dataDir);
        }
        if (settings.token() != null) {
            Enrolment.useToken(settings.token(), join, dataDir);
        }
        HomeHost host = resources.add(new HomeHost(loop, socket, join, settings.region(), dataDir));
        boolean isCopy = Enrolment.isCopy(join, dataDir);
        Lender lender = Lender.isNeeded(settings) ? new Lender(resources, loop, host, join, settings, isCopy) : null;
        if (lender != null && isCopy) {
            String advice =
                    "this data folder was copied or moved, so the box plays but lends nothing. Stop it. If the old folder"
                            + " will never be used again, run the same command once with --moved; otherwise "
                            + (settings.token() == null ? "" : "give it a token of its own and ")
                            + "delete identity.json here, to enrol as a new box. Then start it again";
            LOG.warn("{}: {}", dataDir, advice);
            if (admin != null) {
                admin.health("folder", () -> advice);
            }
        }
        resources.add(loop); // again, so that the core stops before its disks are closed
        BoxMetrics metrics = new BoxMetrics(admin, host, lender, loop);
        host.start(extras(lender, metrics));
        if (lender != null) {
            lender.start();
        }
        fetcher = new LocalFirst(host, lender == null ? null : lender.cache(), metrics);

        HomeDirectory directory = host.directory();
        Pilot pilot = new Pilot(
                title -> directory.listing().fallback(title),
                () -> directory.listing().leavesOut(host.id()),
                directory.played());
        Gateway gateway = settings.gateway() == null
                ? null
                : resources.add(
                        Gateway.start(settings.gateway(), fetcher, pilot, dataDir.resolve("live-players.json")));
        if (gateway != null) {
            Thread.ofPlatform().daemon().name("warm-up").start(WarmUp::run);
        }
        if (admin != null) {
            if (gateway != null) {
                admin.metrics().counters(gateway.counters(), BoxSeries::of);
            }
            admin.health("enrolment", () -> null);
            admin.ready();
        }
        info = new BoxInfo(
                host.id(),
                Address.format(socket.address()),
                gateway == null
                        ? null
                        : url(gateway.address(), gateway.address().getPort()),
                admin == null || settings.metrics() == null
                        ? null
                        : url(settings.metrics(), admin.metricsPort()) + "/metrics");
        orWarn(infoFile, () -> DurableFiles.write(infoFile, Json.MAPPER.writeValueAsBytes(info)));
    }

    /** Blocks until the box is enrolled and has a directory. */
    public static BoxProcess start(BoxSettings settings) throws IOException {
        return Resources.opening(resources -> new BoxProcess(resources, settings));
    }

    public BoxInfo info() {
        return info;
    }

    /** What the gateway fetches through. */
    public SegmentFetcher fetcher() {
        return fetcher;
    }

    @Override
    public void close() {
        resources.close();
    }

    /** For a file that only informs others. The household must be able to play on a full disk. */
    private static void orWarn(Path file, Change change) {
        try {
            change.make();
        } catch (IOException e) {
            LOG.warn("Cannot update {}: {}", file, e.toString());
        }
    }

    private static HomeHost.Extras extras(@Nullable Lender lender, BoxMetrics metrics) {
        return new HomeHost.Extras() {
            @Override
            public Home.@Nullable Box box() {
                return lender == null ? null : lender.box();
            }

            @Override
            public Set<Integer> cachedTitles() {
                return lender == null ? Set.of() : lender.cache().titles();
            }

            @Override
            public void onStarted(Home home) {
                metrics.onStarted(home);
            }

            @Override
            public void onDecision(long tookUs) {
                metrics.onDecision(tookUs);
            }
        };
    }

    /** Datagrams from a loopback address go nowhere else, and fail silently. */
    private static void checkReachable(long listen, JoinFile join) {
        if (Addresses.toSocket(listen).getAddress().isLoopbackAddress()
                && Hosts.lookUp(join.controls().getFirst().getHost()).stream()
                        .anyMatch(control -> !control.isLoopbackAddress())) {
            throw new BadInput("the cluster is on other machines, which cannot reach " + Address.format(listen)
                    + "; leave --listen out");
        }
    }

    private static String url(InetSocketAddress host, int port) {
        return Hosts.url(host.getAddress(), port).toString();
    }
}
