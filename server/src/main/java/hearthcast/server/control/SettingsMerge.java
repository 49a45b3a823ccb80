package hearthcast.server.control;

import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.ServerSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Merges another copy's settings into control's. Revocations are {@link Revocations merged apart}. */
final class SettingsMerge {
    private SettingsMerge() {}

    /**
     * Each setting has the value with the higher stamp. Shares of the cap stay held for whichever origins may be using them.
     *
     * @param version of the directory that will show the result
     */
    static ServerSettings of(
            ServerSettings ours, long ourVersion, ServerSettings theirs, long theirVersion, long version) {
        Unstamped ties = new Unstamped(ours, ourVersion, theirs, theirVersion);
        DirectoryStamps stamps = ours.stamps()
                .orElseThrow()
                .mergedWith(
                        theirs.stamps().orElse(DirectoryStamps.after(theirVersion)),
                        theirs.hasStamps() ? theirVersion : 0);
        Function<Setting<?>, ServerSettings> later = setting -> {
            int order = Long.compare(setting.stampIn(theirs), setting.stampIn(ours));
            return order > 0
                    ? theirs
                    : order < 0 ? ours : setting.stampIn(ours) == 0 ? ties.winnerOf(setting.name()) : ours;
        };
        ServerSettings merged = ours.with(KeyStamps.merged(ours, theirs, stamps, ties.theirsWin())
                .withRevoked(ours.keys().revoked()));
        for (Setting<?> setting : Setting.ALL) {
            merged = setting.copy(later.apply(setting), merged);
        }
        Map<String, List<String>> lookups = new HashMap<>(theirs.lookups());
        lookups.putAll(ours.lookups());
        return merged.with(stamps)
                .withDrained(DrainStamps.merged(merged.spec(), stamps, ties.winnerOf(DrainStamps.UNSTAMPED)))
                .with(ours.cap()
                        .alsoHeld(theirs.cap(), version)
                        .change(later.apply(Setting.CAP).cap().bytesPerS(), merged.spec(), version))
                .withLookups(lookups)
                .withRotations(
                        ours.rotations().size() < theirs.rotations().size() ? theirs.rotations() : ours.rotations())
                .withGaps(Stream.concat(
                                ours.gaps().stream().map(restore -> having(restore, ours, theirs, theirVersion)),
                                theirs.gapsSince(ours).stream()
                                        .map(restore ->
                                                heard(restore, ourVersion).withLowestCap(Optional.empty())))
                        .toList());
    }

    private static ControlRestore having(
            ControlRestore restore, ServerSettings ours, ServerSettings theirs, long theirVersion) {
        return ours.gapsSince(theirs).contains(restore)
                ? heard(restore, theirVersion)
                        .withLowestCap(restore.lowestCap()
                                .map(lowest -> Math.min(lowest, theirs.cap().bytesPerS())))
                : restore;
    }

    private static ControlRestore heard(ControlRestore restore, long version) {
        return restore.with(Math.max(restore.heard(), version), restore.changed());
    }
}
