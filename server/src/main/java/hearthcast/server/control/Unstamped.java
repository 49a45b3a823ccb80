package hearthcast.server.control;

import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.ServerSettings;
import java.util.List;

/**
 * Decides between two copies where stamps do not, as for all that 0.6.0 and earlier set. The copy that has heard more of that time
 * wins. Since it may have missed a revocation, it lets a box in again only if it has been through all the other's restores.
 */
record Unstamped(ServerSettings ours, long ourVersion, ServerSettings theirs, long theirVersion) {
    boolean theirsWin() {
        int order = Long.compare(heard(theirs, theirVersion, ours), heard(ours, ourVersion, theirs));
        return order == 0 ? theirVersion > ourVersion : order > 0;
    }

    /** A setting that one copy changed after a restore stays, if the other is from before that. */
    ServerSettings winnerOf(String setting) {
        boolean oursChanged = hasChanged(ours, theirs, setting);
        return (oursChanged == hasChanged(theirs, ours, setting) ? theirsWin() : !oursChanged) ? theirs : ours;
    }

    boolean theirPardonsCount() {
        return theirsWin() && restores(ours, ourVersion, theirs).isEmpty();
    }

    boolean ourPardonsCount() {
        return !theirsWin() && restores(theirs, theirVersion, ours).isEmpty();
    }

    private static boolean hasChanged(ServerSettings copy, ServerSettings other, String setting) {
        return copy.gapsSince(other).stream()
                .anyMatch(restore -> restore.changed().contains(setting));
    }

    private static long heard(ServerSettings copy, long version, ServerSettings other) {
        return restores(copy, version, other).stream()
                .mapToLong(ControlRestore::heard)
                .reduce(lastUnstamped(copy, version), Math::min);
    }

    /** Those without stamps that the other has not been through. */
    private static List<ControlRestore> restores(ServerSettings copy, long version, ServerSettings other) {
        return copy.gapsSince(other).stream()
                .filter(restore -> restore.resumedIn() <= lastUnstamped(copy, version))
                .toList();
    }

    private static long lastUnstamped(ServerSettings copy, long version) {
        return copy.stamps().map(DirectoryStamps::lastUnstamped).orElse(version);
    }
}
