package hearthcast.raft;

import hearthcast.common.process.Health;
import org.apache.ratis.server.protocol.TermIndex;

/** An entry that a group has committed. Kept by a server outside the group, it shows when all three disks have gone back. */
public record Sighting(int lineage, long term, long index) {
    /** For one of the same lineage. */
    public boolean isAfter(Sighting other) {
        return position().compareTo(other.position()) > 0;
    }

    /** What stands for it once a restore has replaced its lineage. No disk reaches that, so only `recover` goes on from one. */
    public Sighting replaced() {
        return new Sighting(lineage, Health.TERMS_PER_RECOVERY * (recoveries() + 1) - 1, index);
    }

    public long recoveries() {
        return term / Health.TERMS_PER_RECOVERY;
    }

    boolean isReachedBy(Standing disk) {
        return disk.lineage() == lineage && disk.last().compareTo(position()) >= 0;
    }

    TermIndex position() {
        return TermIndex.valueOf(term, index);
    }
}
