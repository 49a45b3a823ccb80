package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.cli.Signals;
import hearthcast.daemon.admin.Listener;
import hearthcast.daemon.cli.Options;
import hearthcast.server.dashboard.Dashboard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "dashboard",
        description = "Serves a page of a cluster's health and figures, and prints its address.",
        footer = "%nServers know how they answered. What viewers then got is known only to homes, so give it a sample.")
public final class DashboardCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Port 0 is any. Default: ${DEFAULT-VALUE}.")
    String listen = "127.0.0.1:7800";

    @Option(
            names = "--homes",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The --metrics addresses of up to " + Dashboard.MAX_HOMES + " boxes.")
    List<String> homes = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<URI> sample = homes.stream()
                .map(home -> Options.address("--homes", home))
                .distinct()
                .map(home -> url(home, home.getPort()))
                .toList();
        if (sample.size() > Dashboard.MAX_HOMES) {
            throw new BadInput("--homes takes at most " + Dashboard.MAX_HOMES + " addresses, not " + sample.size());
        }
        ClusterDir opened = cluster.open();
        InetSocketAddress address = Options.address("--listen", listen);
        Listener listener = Listener.plain(address);
        Dashboard dashboard = new Dashboard(opened, sample, listener, "/");
        command.commandLine().getOut().println(url(address, listener.port()));
        return Signals.runUntilSignalled(dashboard::close);
    }

    private static URI url(InetSocketAddress host, int port) {
        return Hosts.url(host.getAddress(), port).resolve("/");
    }
}
