package hearthcast.raft;

import java.util.Collections;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The most that a replica can have promised, as its process remembers it. No fault of the disk touches this.
 *
 * @param term no vote was in a later one
 * @param floor no entry that it acknowledged or committed is further
 */
record Promised(int lineage, long term, TermIndex floor) {
    Promised and(Promised later) {
        return later.lineage == lineage
                ? new Promised(lineage, Math.max(term, later.term), Collections.max(List.of(floor, later.floor)))
                : later;
    }
}
