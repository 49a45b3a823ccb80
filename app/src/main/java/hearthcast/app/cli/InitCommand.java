package hearthcast.app.cli;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.common.process.Shell;
import hearthcast.common.toml.Table;
import hearthcast.core.catalog.Region;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Makes a cluster's folder: its keys, tokens, join file and empty replica groups.")
public final class InitCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The TOML file that describes the cluster. Default: one region on free loopback ports.")
    @Nullable
    Path config;

    @Override
    public void run() {
        ClusterDir made;
        if (config == null) {
            ClusterBuilder local = new ClusterBuilder(ClusterBuilder.freePorts());
            made = ClusterDir.finishCreating(cluster.path)
                    ? ClusterDir.open(cluster.path)
                    : NewCluster.init(
                            cluster.path,
                            local.region("local", 2, 1, Region.UNLIMITED).build());
        } else {
            String toml = Table.load(config);
            ClusterFile.parse(config.toString(), toml);
            made = NewCluster.init(cluster.path, toml);
        }
        PrintWriter out = command.commandLine().getOut();
        out.println("Made the cluster in " + made.path() + ". Start each server on its host:");
        for (Server server : made.spec().servers()) {
            String region = server.role() == Role.SCHEDULER ? " --region '" + server.region() + "'" : "";
            out.printf(
                    "  %-15s  hearthcast %s --cluster %s%s --index %d%n",
                    server.host(), server.role().label(), Shell.word(made.path()), region, server.index());
        }
        out.println("Give boxes " + made.joinFile() + " and nothing else.");
        Sites.risks(made.spec()).forEach(out::println);
        out.flush();
    }
}
