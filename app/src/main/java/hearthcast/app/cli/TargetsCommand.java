package hearthcast.app.cli;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "targets", description = "Prints the servers in cluster.toml as JSON for Prometheus's file_sd_configs.")
public final class TargetsCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster;

    private record Group(List<String> targets, Map<String, String> labels) {
        static Group of(Server server) {
            String group = server.role().isReplicated()
                    ? server.role().label() + "-" + server.index() / ClusterSpec.REPLICAS
                    : "";
            return new Group(
                    List.of(server.metricsUri().getAuthority()),
                    Map.of(
                            "instance",
                            server.name(),
                            "role",
                            server.role().label(),
                            "region",
                            server.region(),
                            "group",
                            group));
        }
    }

    @Override
    public void run() {
        List<Group> groups =
                cluster.open().spec().servers().stream().map(Group::of).toList();
        command.commandLine()
                .getOut()
                .println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(groups));
    }
}
