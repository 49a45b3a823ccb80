package hearthcast.server.control;

import static hearthcast.server.control.CatalogRules.require;
import static java.util.stream.Collectors.joining;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.ServerSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What must be so for a command to be wise, beyond what the rules need in order to carry it out. It is checked as the command is
 * applied, since whatever a caller saw earlier can change on the way through the log. {@code migrate} skips it for stored entries,
 * which have taken effect already, so a new refusal belongs here.
 */
record Preconditions(ServerSettings settings, CatalogRules titles, Enrolled enrolled, Losses losses, int format) {
    /** The version is that of the directory which would show the change. */
    void check(Command command, long version) {
        switch (command) {
            case Command.Publish(var title, var after, var since) -> {
                require(!titles.isStrandedTakeover(title.id()), "'" + title.name() + "' has been unpublished");
                require(
                        after.isEmpty() || titles.mayFollow(title, after.get()),
                        "'" + title.name() + "'" + Predecessor.CHANGED);
                require(
                        since.isEmpty() || !titles.isRemoved(title.name(), since.get()),
                        Removals.refusal(title.name()));
            }
            case Command.Begin begin ->
                require(
                        !begin.nonce().isNone() || settings.gaps().stream().noneMatch(ControlRestore::blind),
                        "upgrade this publisher: control was restored while most servers' directories were in doubt, so homes could take"
                                + " an earlier title's video for what it signs");
            case Command.Apply(ClusterSpec spec) -> {
                checkShape(spec);
                checkMovesNoOrigin(spec);
            }
            case Command.ApplyMoving(ClusterSpec spec) -> checkShape(spec);
            case Command.SetLookups(Map<String, List<String>> found) ->
                require(
                        Lookups.unknown(settings.spec(), found).stream().noneMatch(settings.lookups()::containsKey),
                        "the servers changed while their names were looked up; run this again");
            case Command.RetireKeepingReceipts _, Command.RetireRoutinely _ ->
                Retirement.checkRoom(settings.keys(), new Retirement.Moment(version));
            case Command.RetireDated dated -> Retirement.checkRoom(settings.keys(), dated.moment());
            case Command.PrepareEpoch _ -> requireAllHeard(losses.unheard(), "a later epoch");
            case Command.SetDefaultFallback _ ->
                require(settings.hasStamps(), "first upgrade all three control replicas");
            case Command.SetFillBudget(long bytesPerS) -> require(bytesPerS >= 0, "a budget cannot be negative");
            case Command.SetTokensOnly(boolean on) ->
                require(!on || !settings.tokenKey().isEmpty(), "no home could enrol; first run `hearthcast tokens`");
            case Command.Suspend(List<Long> homes, boolean on) -> {
                Set<Long> suspended = new HashSet<>(titles.suspended());
                homes.stream().filter(home -> !suspended.contains(home)).forEach(this::checkEnrolled);
                suspended.addAll(homes);
                require(
                        !on || suspended.size() <= SettingsRules.MAX_REVOKED,
                        "no more than " + SettingsRules.MAX_REVOKED + " boxes can be suspended");
            }
            case Command.Revoke(long home, boolean on) -> checkRevocation(List.of(home), on);
            case Command.RevokeAll(List<Long> homes, boolean on) -> checkRevocation(homes, on);
            default -> {}
        }
    }

    /** For a step after which control could no longer take in what these servers know. */
    static void requireAllHeard(List<Server> unheard, String what) {
        require(
                unheard.isEmpty(),
                "control has lost changes, and these servers may know of " + what + ": "
                        + unheard.stream().map(Server::name).distinct().collect(joining(", "))
                        + "; start them, empty if need be, or `apply` a cluster.toml with others in their place");
    }

    private void checkRevocation(List<Long> homes, boolean on) {
        homes.forEach(this::checkEnrolled);
        Set<Long> revoked = settings.keys().revoked();
        // Earlier releases refused this, and their entries must replay alike.
        require(
                on
                        || format == ControlEntry.FORMAT
                        || revoked.size()
                                        - homes.stream()
                                                .distinct()
                                                .filter(revoked::contains)
                                                .count()
                                <= SettingsRules.MAX_REVOKED,
                "first upgrade all three control replicas");
    }

    private void checkEnrolled(long home) {
        require(
                settings.keys().revoked().contains(home) || enrolled.mayInclude(home),
                "no box has enrolled under the id " + home);
    }

    private void checkShape(ClusterSpec spec) {
        SettingsRules.checkReplicasKeepPlaces(settings.spec(), spec);
        List<String> unknown = Lookups.unknown(spec, settings.lookups());
        require(unknown.isEmpty(), "control has no address for " + String.join(", ", unknown) + "; run this again");
        List<Server> drained = settings.spec().servers().stream()
                .filter(server -> settings.drained().contains(server.name()))
                .toList();
        for (RegionSpec region : spec.regions()) {
            require(
                    region.schedulers().stream()
                            .anyMatch(kept -> drained.stream().noneMatch(kept::isSameAs)),
                    "region " + region.name() + " would have only drained schedulers; run `drain --undo` first");
        }
    }

    /** Nothing that control can see tells a stopped origin from one that only homes can reach. */
    private void checkMovesNoOrigin(ClusterSpec spec) {
        List<Server> moved = SettingsRules.movedOrigins(settings.spec(), spec);
        require(
                moved.isEmpty(),
                "this moves "
                        + moved.stream()
                                .map(origin -> origin.name() + " from " + origin.hostAndPort())
                                .collect(joining(" and "))
                        + ", where it may go on sending its share of the cap; make sure that it has stopped there,"
                        + " and run `apply --stopped`");
    }
}
