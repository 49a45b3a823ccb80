package hearthcast.raft;

import hearthcast.common.process.Health;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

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
 *
 * <p>The folder that founded a replica can be put back after a loss. In a group that has run, such an {@link Standing#isUnused unused}
 * one counts as lost. One that has merely started late loses nothing by that, since the first leader had the other's vote.
 *
 * <p>Old disks that agree cannot tell either. So the replica also waits until one of the three reaches each {@link Sighting} that
 * other servers keep, or the operator has given that up.
 *
 * <p>A process that starts over after a fault of its disk still knows what it has {@link Promised}. That stands in for one peer.
 *
 * <p>The operator's word moves the term far ahead, past any that only the lost disks saw. Since terms travel with every vote, it
 * also tells whichever replica leads next that entries may be gone; see {@link Health#recoveries}.
 */
final class Rejoin {
    private final List<Integer> peers;
    private final Outsiders outsiders;
    private Standing own;
    private final Map<Integer, TermIndex> lowest = new HashMap<>();
    private final Map<Integer, Standing> heard = new HashMap<>();
    private Map<Integer, Standing> latest = Map.of();
    private final long ownWait = new SecureRandom().nextLong() | 1;
    private long peersWait;
    private long releasedWait;
    private @Nullable TermIndex remembered;
    private long term;
    private boolean waived;
    private boolean hasGroupRun;
    private boolean beginsAnew;
    private boolean reachesSightings;

    Rejoin(List<Integer> peers, Standing own) {
        this(peers, own, () -> Repute.NEW);
    }

    Rejoin(List<Integer> peers, Standing own, Outsiders outsiders) {
        this.outsiders = outsiders;
        this.own = own;
        this.peers = peers;
        term = own.term();
    }

    void remember(Promised promised) {
        if (own.hasSnapshot() && own.lineage() == promised.lineage()) {
            remembered = promised.floor();
            term = Math.max(term, promised.term());
        }
    }

    /** Takes the answers of those peers that could be reached just now. */
    void onAnswers(Map<Integer, Standing> answers) {
        // Once there is a floor the replica takes part, and the group's first entries may be of its own making.
        if (!hasGroupRun
                && promisedFloor().isEmpty()
                && Stream.concat(Stream.of(own), answers.values().stream()).anyMatch(Standing::showsUse)) {
            onGroupHasRun();
        }
        latest = answers.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, answer -> judged(answer.getValue())));
        peersWait = 0;
        heard.putAll(latest);
        latest.forEach((peer, standing) -> {
            term = Math.max(term, standing.term());
            // Places in two histories cannot be compared, and a majority does not show which is the later.
            boolean isComparable = lineages(Stream.of(own, standing)).size() < 2;
            if (isComparable && (!standing.lost() || (!own.lost() && !lowest.containsKey(peer)))) {
                lower(peer, standing.last());
            }
        });
        if (!reachesSightings
                && promisedFloor().isPresent()
                && outsiders.sightings().isPresent()) {
            if (beginsAnew && missedSighting().isPresent()) {
                term = termOfRecovery();
            }
            reachesSightings = missedSighting().isEmpty();
        }
    }

    /** For a folder that is as it was founded, before any answer. */
    void onRepute(Repute repute) {
        beginsAnew = repute == Repute.BEGINS_ANEW;
        if (repute == Repute.HAS_RUN) {
            onGroupHasRun();
        }
    }

    /** The furthest that no disk reaches, and no recovery has given up. */
    private Optional<Sighting> missedSighting() {
        List<Standing> disks = Stream.concat(Stream.of(own), heard.values().stream())
                .filter(Standing::hasSnapshot)
                .toList();
        return outsiders.sightings().orElse(List.of()).stream()
                .filter(seen ->
                        !disks.isEmpty() && seen.lineage() == disks.getFirst().lineage())
                .filter(seen -> seen.recoveries() >= term / Health.TERMS_PER_RECOVERY)
                .filter(seen -> disks.stream().noneMatch(seen::isReachedBy))
                .max(Comparator.comparing(Sighting::position));
    }

    private long termOfRecovery() {
        long recoveries = missedSighting().map(Sighting::recoveries).orElse(term / Health.TERMS_PER_RECOVERY);
        return (recoveries + 1) * Health.TERMS_PER_RECOVERY;
    }

    private void onGroupHasRun() {
        hasGroupRun = true;
        own = judged(own);
        lowest.clear();
    }

    private Standing judged(Standing standing) {
        return hasGroupRun && standing.isUnused() ? standing.asLost() : standing;
    }

    /** Whether this replica has lost data, which its own disk may not show. Settled once there is a floor. */
    boolean isLost() {
        return own.lost();
    }

    /** Makes do with the latest answers, at the operator's word. Returns false if they leave nothing to go on with. */
    boolean waive() {
        if (latest.isEmpty() || !(isAnyDataAtHand() || areAllLogsGone())) {
            return false;
        }
        makeDo(termOfRecovery());
        releasedWait = peersWait;
        return true;
    }

    /** Two empty or blank replicas would otherwise outvote the one that has everything, once that answers. */
    private boolean isAnyDataAtHand() {
        return Stream.concat(Stream.of(own), latest.values().stream())
                .anyMatch(standing -> standing.hasEntries() || standing.share() != 0);
    }

    /** Nobody is then left to outvote, and control can take its state back from the other servers. */
    private boolean areAllLogsGone() {
        return latest.size() == peers.size() && own.hasSnapshot() && own.showsUse();
    }

    Waiver waiver() {
        return new Waiver(ownWait, releasedWait, term);
    }

    /** From the only peer among the latest answers. */
    void onWaiver(Waiver theirs) {
        if (lineages(Stream.concat(Stream.of(own), latest.values().stream())).size() < 2) {
            peersWait = theirs.ownWait();
            if (theirs.releasedWait() == ownWait && !waived) {
                makeDo(Math.max(term, theirs.term()));
            }
        }
    }

    private void makeDo(long inTerm) {
        for (int peer : peers) {
            Standing standing = latest.get(peer);
            lower(peer, standing == null ? Standing.NOTHING : standing.last());
        }
        term = inTerm;
        waived = true;
        reachesSightings = true;
    }

    /**
     * For a restored replica: its draft of the lineage, with the peers' shares added. A peer that has a lineage already
     * is of this restore if that is the same sum, or lacks only this replica's share, having gone on without it.
     */
    OptionalInt agreeOnLineage() {
        // One more, so that the result differs from the draft even where the peers are empty and add nothing.
        int sum = own.lineage()
                + 1
                + latest.values().stream().mapToInt(Standing::share).sum();
        Set<Integer> settled = lineages(latest.values().stream());
        int agreed = settled.equals(Set.of(sum - own.share())) ? sum - own.share() : sum;
        if (settled.isEmpty() ? latest.size() < peers.size() && !waived : !settled.equals(Set.of(agreed))) {
            return OptionalInt.empty();
        }
        own = new Standing(own.term(), own.last(), own.snapshotIndex(), agreed, own.lost(), own.share());
        return OptionalInt.of(agreed);
    }

    /** Empty until the replica may take part. */
    Optional<TermIndex> floor() {
        return reachesSightings ? promisedFloor() : Optional.empty();
    }

    /** Of both peers and its memory, any two cover every promise. */
    private Optional<TermIndex> promisedFloor() {
        return Stream.concat(lowest.values().stream(), Stream.ofNullable(remembered))
                .sorted()
                .skip(peers.size() - 1L)
                .findFirst();
    }

    long term() {
        return term;
    }

    /** The peer with the newest snapshot, among those that answered last. A copy must not decide between two lineages. */
    Optional<Integer> snapshotSource() {
        if (lineages(heard.values().stream()).size() > 1) {
            return Optional.empty();
        }
        return latest.entrySet().stream()
                .filter(answer -> answer.getValue().hasSnapshot())
                .max(Map.Entry.comparingByValue((a, b) -> Long.compare(a.snapshotIndex(), b.snapshotIndex())))
                .map(Map.Entry::getKey);
    }

    /** Why the replica may be stuck, and what the operator can do; empty if it only needs time. */
    String obstacle(String recoverCommand) {
        String risk = latest.isEmpty() || isAnyDataAtHand()
                ? ", run `" + recoverCommand + "`, which gives up whatever only the lost disks held"
                : ", restore a backup on all three, since no other has any data";
        if (lineages(Stream.concat(Stream.of(own), heard.values().stream())).size() > 1) {
            return "the replicas were founded from different data, as after a restore on only some of them, or with disks from before one;"
                    + " restore the rest, or empty the data directories that are out of date, which may be two";
        }
        if (!own.hasSnapshot()
                && latest.size() == peers.size()
                && snapshotSource().isEmpty()) {
            return "no replica has any data; restore a backup on all three, or set up a new cluster with `hearthcast init`";
        }
        for (int peer : peers) {
            if (!latest.containsKey(peer)) {
                return "replica " + peer + " does not answer; start it, or if it is gone for good" + risk;
            }
        }
        for (int peer : peers) {
            Standing standing = Objects.requireNonNull(latest.get(peer));
            if (standing.lost() && own.lost()) {
                return "this replica and replica " + peer + " have both lost data; if neither catches up" + risk;
            }
            if (standing.lost()) {
                return "replica " + peer + " has lost data; if no leader emerges" + risk;
            }
        }
        if (reachesSightings) {
            return "";
        }
        if (outsiders.sightings().isEmpty()) {
            return "no other server says how far its group had come; start control, or on two replicas"
                    + risk.substring(1);
        }
        return missedSighting().isEmpty()
                ? ""
                : "its group has lost changes that it had acknowledged, as other servers show, so the disks are old copies;"
                        + " put the latest back, or restore a newer backup, or to go on without them" + risk;
    }

    private static Set<Integer> lineages(Stream<Standing> standings) {
        return standings.filter(Standing::hasSnapshot).map(Standing::lineage).collect(Collectors.toSet());
    }

    private void lower(int peer, TermIndex last) {
        lowest.merge(peer, last, (a, b) -> a.compareTo(b) <= 0 ? a : b);
    }
}
