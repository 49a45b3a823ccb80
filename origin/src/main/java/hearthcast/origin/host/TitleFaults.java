package hearthcast.origin.host;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.scheduler.Arguments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What keeps one origin from supplying a title.
 *
 * @param lacking how many of its segments are missing or damaged there
 * @param source why its source fails, or empty
 */
public record TitleFaults(long lacking, String source) {
    private static final String ROUTE = "/origin/faults";

    static void serve(AdminServer admin, Repair repair, Sources sources) {
        admin.route("GET", ROUTE, Access.SERVER, request -> {
            int title = Arguments.title(request);
            return AdminReply.json(new TitleFaults(repair.lacking(title), sources.failure(title)));
        });
    }

    /** A sentence for each fault, and for each origin that cannot say. */
    public static List<String> ask(AdminClient client, List<Server> origins, int title, Duration timeout) {
        ServerSurvey<TitleFaults> survey =
                ServerSurvey.of(client, origins, timeout, ROUTE + "?title=" + title, TitleFaults.class);
        List<String> lines = new ArrayList<>();
        for (Server origin : origins) {
            TitleFaults faults = survey.answers().get(origin);
            if (faults == null) {
                lines.add(
                        origin.name() + " does not answer: " + survey.failures().get(origin));
                continue;
            }
            if (faults.lacking > 0) {
                lines.add("%s lacks %,d of its segments. Unless another origin has them, publish it again."
                        .formatted(origin.name(), faults.lacking));
            }
            if (!faults.source.isEmpty()) {
                lines.add("At " + origin.name() + " its source fails: " + faults.source);
            }
        }
        return lines;
    }
}
