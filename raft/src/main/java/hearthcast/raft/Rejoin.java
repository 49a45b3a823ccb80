package hearthcast.raft;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Works out what a starting replica may have promised before, from the other two.
 *
 * <p>Raft assumes that a replica remembers its votes and the entries that it acknowledged. An old disk breaks that and
 * cannot be told from a good one, so every start is treated as a loss of memory, as in the recovery protocol of
 * Viewstamped Replication. Every promise was made to one of the other two, so between them they know of all:
 *
 * <ul>
 *   <li>No earlier vote was in a term above the higher of theirs. The replica starts there, with its vote spent.
 *   <li>Every entry that was or will be committed with its acknowledgement is in one of their logs. The further of the
 *       two is the <i>floor</i>: the replica supports no candidate whose log ends below it, itself included.
 * </ul>
 *
 * <p>Any answer given after this start proves as much as any other, so each peer's lowest counts. That keeps the floor
 * from chasing a busy leader, and lowers it when a peer drops a tail that was never committed. The argument holds while
 * only one replica at a time has lost data. Where two know that they have, only the operator can let them go on.
 */
final class Rejoin {
    private final List<Integer> peers;
    private final Standing own;
    private final Map<Integer, TermIndex> lowest = new HashMap<>();
    private Map<Integer, Standing> latest = Map.of();
    private long term;

    Rejoin(List<Integer> peers, Standing own) {
        this.own = own;
        this.peers = peers;
    }

    /** Takes the answers of those peers that could be reached just now. */
    void onAnswers(Map<Integer, Standing> answers) {
        latest = answers;
        answers.forEach((peer, standing) -> {
            term = Math.max(term, standing.term());
            if (!standing.lost() || (!own.lost() && !lowest.containsKey(peer))) {
                lower(peer, standing.last());
            }
        });
    }

    /** Makes do with the latest answers, at the operator's word. Returns false if there are none to make do with. */
    boolean waive() {
        if (latest.isEmpty()) {
            return false;
        }
        for (int peer : peers) {
            Standing standing = latest.get(peer);
            lower(peer, standing == null ? Standing.NOTHING : standing.last());
        }
        return true;
    }

    /** Empty until the replica may take part. */
    Optional<TermIndex> floor() {
        return lowest.size() == peers.size() ? Optional.of(Collections.max(lowest.values())) : Optional.empty();
    }

    long term() {
        return term;
    }

    /** The peer with the newest snapshot, among those that answered last. */
    Optional<Integer> snapshotSource() {
        return latest.entrySet().stream()
                .filter(answer -> answer.getValue().hasSnapshot())
                .max(Map.Entry.comparingByValue((a, b) -> Long.compare(a.snapshotIndex(), b.snapshotIndex())))
                .map(Map.Entry::getKey);
    }

    /** Why the replica may be stuck, and what the operator can do; empty if it only needs time. */
    String obstacle(String recoverCommand) {
        String risk = ", run `" + recoverCommand + "`, which gives up whatever only the lost disks held";
        if (Stream.concat(Stream.of(own), latest.values().stream())
                        .filter(Standing::hasSnapshot)
                        .map(Standing::lineage)
                        .distinct()
                        .count()
                > 1) {
            return "the replicas were founded from different data, as after a restore on only some of them; restore all three, or empty the data directory of the odd one";
        }
        if (!own.hasSnapshot()
                && latest.size() == peers.size()
                && snapshotSource().isEmpty()) {
            return "no replica has any data; restore a backup on all three, or set up a new cluster with `hearthcast init`";
        }
        for (int peer : peers) {
            Standing standing = latest.get(peer);
            if (standing == null) {
                return "replica " + peer + " does not answer; start it, or if it is gone for good" + risk;
            }
            if (standing.lost() && own.lost()) {
                return "this replica and replica " + peer + " have both lost data; if neither catches up" + risk;
            }
            if (standing.lost()) {
                return "replica " + peer + " has lost data; if no leader emerges" + risk;
            }
        }
        return "";
    }

    private void lower(int peer, TermIndex last) {
        lowest.merge(peer, last, (a, b) -> a.compareTo(b) <= 0 ? a : b);
    }
}
