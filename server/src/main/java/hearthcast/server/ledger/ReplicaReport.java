package hearthcast.server.ledger;

import hearthcast.common.io.Json;
import hearthcast.common.process.Health;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a ledger replica says of itself. In JSON the other fields lie beside those of its health.
 *
 * @param group the one whose accounts it holds
 * @param groups how many its directory lists, or 0 while it has none
 * @param format the latest version of log entries that it reads
 * @param aheadMs how far its calendar is ahead of that of the process which holds this
 */
record ReplicaReport(Health health, int group, int groups, int format, long aheadMs) {
    /** A replica of an earlier release tells only its health, and is taken to be what the asker expects. */
    static ReplicaReport of(JsonNode json, int expectedGroup, int expectedGroups) {
        return new ReplicaReport(
                Json.MAPPER.treeToValue(json, Health.class),
                json.path("group").asInt(expectedGroup),
                json.path("groups").asInt(expectedGroups),
                json.path("format").asInt(0),
                json.has("calendarMs") ? json.get("calendarMs").asLong() - System.currentTimeMillis() : 0);
    }

    JsonNode toJson() {
        ObjectNode json = Json.MAPPER.valueToTree(health);
        return json.put("group", group)
                .put("groups", groups)
                .put("format", format)
                .put("calendarMs", System.currentTimeMillis() + aheadMs);
    }
}
