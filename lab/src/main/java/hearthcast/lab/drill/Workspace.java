package hearthcast.lab.drill;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.rig.DrillDir;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.world.World;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Readies a host's output folder. */
final class Workspace {
    private static final List<String> RESULTS =
            List.of("report.json", "report.html", "series.csv", "load.json", "logbook.json");

    private Workspace() {}

    /** Replaces whatever an earlier drill left. Hosts share keys through the scenario's seed; a lone host's are fresh. */
    static ClusterDir create(DrillDir dir, Path scenarioFile, World world, Plan plan) {
        if (Files.exists(dir.work()) && !Files.exists(dir.plan())) {
            throw new BadInput(dir.work() + " exists and was not made by a drill: choose another --out");
        }
        ClusterSpec spec = DrillCluster.cluster(world, plan);
        try {
            byte[] scenario = Files.readAllBytes(scenarioFile);
            Folders.delete(dir.work());
            Files.createDirectories(dir.work());
            DrillDir.write(dir.plan(), plan);
            Files.write(dir.scenario(), scenario);
            CsvRecorder.clear(dir.out());
            for (String result : RESULTS) {
                Files.deleteIfExists(dir.out().resolve(result));
            }
        } catch (IOException e) {
            throw new BadInput("cannot write to " + dir.out() + ": " + e, e);
        }
        return plan.isAlone()
                ? NewCluster.init(dir.cluster(), spec)
                : NewCluster.init(dir.cluster(), spec, world.scenario().seed());
    }

    /**
     * For a server host that starts after the drill has: it keeps the data that it had, and a new machine starts with
     * none. The plan is written again, since a power cut may have emptied it. That may also have taken an origin's last
     * rows without a trace, so the record is told.
     */
    static ClusterDir rejoin(DrillDir dir, Path scenarioFile, World world, Plan plan) throws IOException {
        ClusterDir cluster;
        if (ClusterDir.exists(dir.cluster())) {
            DrillDir.write(dir.plan(), plan);
            Files.write(dir.scenario(), Files.readAllBytes(scenarioFile));
            cluster = ClusterDir.open(dir.cluster());
        } else {
            cluster = create(dir, scenarioFile, world, plan);
            cluster.spec().servers().forEach(server -> Folders.delete(cluster.dataDir(server)));
        }
        if (cluster.spec().servers().stream()
                .anyMatch(
                        server -> server.role() == Role.ORIGIN && server.host().equals(plan.host()))) {
            CsvRecorder.markLost(dir.out(), RowKind.EGRESS, plan.label("before-restart"));
        }
        return cluster;
    }
}
