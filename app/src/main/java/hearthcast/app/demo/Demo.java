package hearthcast.app.demo;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Mbps;
import hearthcast.common.process.Child;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.Listener;
import hearthcast.publisher.ondemand.Preheat;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.ControlClient;
import hearthcast.server.migrate.Migration;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of the demo in its folder, which is also the cluster's. Its processes end with this one, however that ends. */
public final class Demo implements AutoCloseable {
    private static final int SCHEDULERS = 2;
    private static final Duration PREHEAT_LIMIT = Duration.ofMinutes(3);

    /** The demo waits for boxes only if the cap lets the whole sample out in this time. */
    private static final int MOST_SEEDING_S = 5;

    private final Consumer<String> progress;
    private final FileChannel lock;
    private final ClusterDir cluster;
    private final LocalCluster processes;
    private final Path infoFile;
    private @Nullable Listener listener;
    private @Nullable DemoSite site;

    /** Takes the folder, and makes a cluster in it unless there is one. It migrates that of an earlier release. */
    public Demo(Path dir, Consumer<String> progress) throws IOException {
        this.progress = progress;
        Path folder = dir.toAbsolutePath().normalize();
        lock = lock(folder);
        infoFile = folder.resolve(DemoInfo.FILE);
        Files.deleteIfExists(infoFile);
        ClusterDir.finishCreating(folder);
        cluster = ClusterDir.exists(folder) ? ClusterDir.open(folder) : create(folder);
        Migration migration = new Migration(cluster, false, progress);
        var _ = migration.ofFolder();
        migration.archives().convertPayouts(refusal -> progress.accept(refusal.getMessage()));
        processes = new LocalCluster(cluster);
    }

    /** Returns once the sample plays from boxes, unless the operator's settings stand in the way. */
    public DemoInfo start(List<String> gatewayOrigins) throws IOException, InterruptedException {
        progress.accept("Starting the servers and boxes; their logs are in "
                + cluster.path().resolve("logs"));
        Listener listening = DemoSite.listen();
        listener = listening;
        processes.start(
                Stream.concat(DemoSite.origins(listening).stream(), gatewayOrigins.stream())
                        .toList(),
                progress);
        progress.accept("Publishing the sample");
        Title sample = Sample.publish(cluster);
        ServerSettings settings;
        try (ControlClient control = new ControlClient(cluster)) {
            settings = control.listing().settings();
        }
        if (!boxesMayLend(settings)) {
            progress.accept("No box may lend: peer uploads are off, or every scheduler is drained");
        } else if (!sample.live()) {
            preheat(sample, settings.cap().bytesPerS());
        }

        String sampleUrl = processes.gateway() + "/" + Sample.TITLE + "/" + Sample.PLAYLIST;
        DemoSite pages = new DemoSite(listening, cluster, sampleUrl, processes.homeMetrics());
        site = pages;
        DemoInfo info = new DemoInfo(
                processes.gateway(),
                pages.dashboardUrl(),
                pages.watchUrl(),
                sampleUrl,
                processes.metrics(),
                processes.members());

        DurableFiles.write(
                infoFile, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(info));
        return info;
    }

    /** Reports each process that dies, and leaves it dead: killing one is a thing to try. Returns when all are. */
    public void watchProcesses() throws InterruptedException {
        Set<String> dead = new HashSet<>();
        while (dead.size() < processes.children().size()) {
            Thread.sleep(Duration.ofSeconds(1));
            for (Child child : processes.children()) {
                if (child.hasCrashed() && dead.add(child.name())) {
                    progress.accept(child.name() + " has stopped; see " + processes.log(child.name()));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(infoFile);
        if (listener != null) {
            listener.close();
        }
        if (site != null) {
            site.close();
        }
        processes.close();
        lock.close();
    }

    private void preheat(Title sample, long capBytesPerS) throws InterruptedException {
        long bytes = sample.tracks().stream()
                .mapToLong(track -> (long) track.segmentBytes() * track.segments())
                .sum();
        if (bytes > MOST_SEEDING_S * capBytesPerS) {
            progress.accept("The cap is only " + Mbps.format(capBytesPerS)
                    + " Mbps, so boxes may not hold it yet; `hearthcast set --cap-mbps` raises it");
            return;
        }
        progress.accept("Waiting for boxes to hold it");
        try {
            Preheat.await(cluster, List.of(sample.id()), PREHEAT_LIMIT, _ -> {});
        } catch (IOException e) {
            progress.accept("Starting all the same: " + e.getMessage());
        }
    }

    private static boolean boxesMayLend(ServerSettings settings) {
        return settings.peerUpload()
                && settings.spec().servers().stream()
                        .anyMatch(server -> server.role() == Role.SCHEDULER
                                && !settings.drained().contains(server.name()));
    }

    private static ClusterDir create(Path folder) {
        ClusterBuilder local = new ClusterBuilder(ClusterBuilder.freePorts());
        return NewCluster.init(
                folder, local.region("local", SCHEDULERS, 1, Region.UNLIMITED).build());
    }

    private static FileChannel lock(Path folder) throws IOException {
        FileChannel file;
        try {
            Files.createDirectories(folder);
            file = FileChannel.open(folder.resolve("demo.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new BadInput(folder + " is not a folder that the demo can write to", e);
        }
        if (file.tryLock() == null) {
            file.close();
            throw new BadInput("a demo is already running in " + folder + "; stop it, or choose another --dir");
        }
        return file;
    }
}
