package hearthcast.app.cli;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.common.io.Json;
import hearthcast.server.viewing.ViewRow;
import java.util.Collection;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What {@code status --json} prints. Scripts rest on its keys, so they are spelt out. */
final class StatusJson {
    private final ObjectNode root = Json.MAPPER.createObjectNode().put("healthy", false);
    private final ArrayNode problems = root.putArray("problems");
    private final ArrayNode servers = root.putArray("servers");
    private final ArrayNode regions = root.putArray("regions");
    private final ArrayNode viewing = root.putArray("viewing");

    void addSettings(Listing listing) {
        root.put("titles", listing.titles().size())
                .put("cap_bytes_per_second", listing.settings().cap().bytesPerS())
                .put("peer_upload", listing.settings().peerUpload())
                .put("fill_hours", listing.settings().fillHours())
                .put("fill_bytes_per_second", listing.settings().fillBytesPerS().orElse(null));
    }

    void addProblem(String sentence) {
        problems.add(sentence);
    }

    void addServer(Server server, String state, String detail) {
        servers.addObject()
                .put("name", server.name())
                .put("role", server.role().label())
                .put("address", server.hostAndPort())
                .put("state", state)
                .put("detail", detail);
    }

    void addRegion(String name, Collection<ServerStatus> schedulers) {
        regions.addObject()
                .put("name", name)
                .put("boxes", (long) ServerStatus.sum(schedulers, "scheduler_boxes"))
                .put("slots", (long) ServerStatus.sum(schedulers, "scheduler_slots"))
                .put("leased_slots", (long) ServerStatus.sum(schedulers, "scheduler_leased_slots"));
    }

    void addPlayed(Collection<ServerStatus> all) {
        root.put("saved_bytes", (long) PilotSummary.netBytes(all));
        ObjectNode played = root.putObject("played_bytes");
        for (String source : List.of("peer", "central", "fallback", "cache")) {
            played.put(source, (long) ServerStatus.sum(all, Played.BYTES, source));
        }
    }

    void addViewing(ViewRow row) {
        ObjectNode one = viewing.addObject()
                .put("kind", row.cohort().kind().label())
                .put("name", row.cohort().name());
        row.figures().forEach(one::put);
    }

    String toText(boolean isHealthy) {
        return root.put("healthy", isHealthy).toPrettyString();
    }
}
