package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A moved origin's share of the cap passes to the new address at once. The old process gives it up when it hears of that,
 * but one that is cut off serves on, and silence does not tell it from a dead one.
 */
final class MovedOrigins {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final int CONNECT_TIMEOUT_MS = 1_000;

    private MovedOrigins() {}

    /** Refuses unless each origin that moves follows control, or its host says that it has stopped. */
    static void checkGiveUpShares(ClusterDir cluster, ClusterSpec was, ClusterSpec spec) {
        List<Server> moved = was.origins().stream()
                .filter(origin -> origin.index() < spec.origins().size()
                        && spec.origins().stream().noneMatch(origin::isSameAs))
                .toList();
        if (moved.isEmpty()) {
            return;
        }
        Map<Server, ServerStatus> answers;
        try (AdminClient client = AdminClient.server(cluster)) {
            answers = ServerSurvey.of(client, moved, STATUS_TIMEOUT).answers();
        }
        for (Server origin : moved) {
            ServerStatus status = answers.get(origin);
            if (status == null ? !isStopped(origin) : status.sum("directory_controls_answering") == 0) {
                throw new BadInput(origin.name() + " at " + origin.hostAndPort()
                        + " is out of touch with control, and may still be sending its share of the cap;"
                        + " stop it, or if you know that its host is off, run `apply --stopped`");
            }
        }
    }

    private static boolean isStopped(Server origin) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(origin.host(), origin.adminPort()), CONNECT_TIMEOUT_MS);
            return false;
        } catch (ConnectException refused) {
            return true;
        } catch (IOException silent) {
            return false;
        }
    }
}
