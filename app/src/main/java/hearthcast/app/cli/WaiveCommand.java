package hearthcast.app.cli;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import hearthcast.common.io.Mbps;
import hearthcast.server.control.ControlClient;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "waive",
        description = {
            "Lets servers that have started without control serve viewers, by the newest directory that any of them has.",
            "If all their disks are old, a revocation or a lower cap is not in force until a server that knows it returns."
        })
final class WaiveCommand extends OperatorCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final Duration LIMIT = Duration.ofSeconds(30);
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /**
     * Brings viewing back while a host is dead. Off, since only that host's disk may be current. Turn it on if no other
     * disk has been restored or replaced. See journal/bugs/old_disks_serve_revoked_home.md.
     */
    @Option(names = "--allow-silent", description = "Goes on even if servers other than control do not answer.")
    boolean allowSilent;

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
        try (AdminClient client = AdminClient.operator(cluster)) {
            ServerSurvey<ServerStatus> survey =
                    ServerSurvey.of(client, cluster.spec().servers(), TIMEOUT);
            Listing newest = new DirectoryFetcher(client, cluster.trust()).newestAmong(survey);
            if (newest == null) {
                throw new IOException("no server that answers has a directory; start control, or restore it");
            }
            List<Server> servers = new ArrayList<>(survey.answers().keySet());
            List<Server> silent = newest.settings().spec().servers().stream()
                    .filter(server ->
                            server.role() != Role.CONTROL && servers.stream().noneMatch(server::isSameAs))
                    .toList();
            if (!silent.isEmpty() && !allowSilent) {
                throw new IOException("these servers do not answer, and may know of later changes: " + names(silent)
                        + "; start them, or give --allow-silent");
            }
            servers.removeIf(server -> server.role() == Role.CONTROL);
            long untilNs = System.nanoTime() + LIMIT.toNanos();
            for (Server server : servers) {
                while (!client.withTimeout(TIMEOUT)
                        .post(server, DirectorySync.WAIVE, newest.version(), Boolean.class)) {
                    if (System.nanoTime() - untilNs > 0) {
                        throw new IOException(server.name() + " cannot fetch the newest directory from the others");
                    }
                    Thread.sleep(LOOK_EVERY);
                }
            }
            say("The servers go on without control, under a cap of "
                    + Mbps.format(newest.settings().cap().bytesPerS()) + " Mbps and with "
                    + newest.settings().keys().revoked().size() + " boxes revoked.");
            return DONE;
        }
    }
}
