package hearthcast.raft;

import java.util.List;
import java.util.Optional;

/** What servers outside a group know of it. A starting replica asks often, so neither method may wait. */
@FunctionalInterface
public interface Outsiders {
    Repute repute();

    /** Empty until somebody has answered. The replica takes no part until one of the three disks reaches all of its lineage. */
    default Optional<List<Sighting>> sightings() {
        return Optional.of(List.of());
    }
}
