package hearthcast.server.control;

import static hearthcast.server.control.CatalogRules.require;

import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Mbps;
import hearthcast.core.catalog.FillLimits;
import hearthcast.protocol.auth.Key;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** How each command changes the settings, or why it may not. */
final class SettingsRules {
    /** Every server holds the list, and control signs it whole with each change of the settings. */
    static final int MAX_REVOKED = 150_000;

    static final int MAX_EPOCHS = 8;

    /** Frees what a restore has {@linkplain ServerSettings#leavingRoomForUnknown held}. */
    static final Command.OfSettings NO_UNKNOWN_ORIGIN =
            new Command.ConfirmDirectoryShare(ServerSettings.UNKNOWN_ORIGIN, Long.MAX_VALUE);

    private SettingsRules() {}

    static ServerSettings found(Command.Found found, long version) {
        ClusterSpec spec = found.spec();
        return new ServerSettings(
                spec,
                true,
                Set.of(),
                CapSplit.NONE.withDirectory(spec.capBytesPerS(), spec, version),
                new AdmissionKeys(Map.of(0, found.master()), 0, 0, Set.of(), found.enrolmentTokenHash(), List.of()));
    }

    /** The version is that of the directory which will show the change. */
    static ServerSettings apply(ServerSettings old, Command.OfSettings command, long version) {
        ServerSettings next = changed(old, command, version);
        // An unknown origin's share is unknown too, so a higher cap frees nothing.
        return next.cap().leavers().containsKey(ServerSettings.UNKNOWN_ORIGIN)
                        && next.cap().ofOrigins() > 0
                ? next.with(next.cap().heldForLeaver(ServerSettings.UNKNOWN_ORIGIN, version))
                : next;
    }

    private static ServerSettings changed(ServerSettings old, Command.OfSettings command, long version) {
        AdmissionKeys keys = old.keys();
        return switch (command) {
            case Command.Apply(ClusterSpec spec) -> reshape(old, spec, version);
            case Command.ApplyMoving(ClusterSpec spec) -> {
                CapSplit split = old.cap();
                for (Server origin : movedOrigins(old.spec(), spec)) {
                    split = split.move(origin.index(), version);
                }
                ServerSettings reshaped = reshape(old.with(split), spec, version);
                CapSplit freed = reshaped.cap().withRetiredStopped();
                for (String scheduler : reshaped.cap().leavers().keySet()) {
                    freed = freed.hasLeft(scheduler, version, version);
                }
                yield reshaped.with(freed);
            }
            case Command.SetLookups(Map<String, List<String>> found) -> old.withLookups(found);
            case Command.Rotate(List<Rotation> all) -> {
                int made = old.rotations().size();
                require(
                        all.size() >= made && all.subList(0, made).equals(old.rotations()),
                        "another rotation of keys came first; run this again");
                yield old.withRotations(all);
            }
            case Command.SetCap(long bytesPerS) -> {
                long most = Mbps.toBytesPerS(BigDecimal.valueOf(Mbps.MAX));
                require(bytesPerS >= 0 && bytesPerS <= most, "the cap must be from 0 to " + Mbps.MAX + " Mbps");
                yield old.with(old.cap().change(bytesPerS, old.spec(), version));
            }
            case Command.ConfirmShare(int origin, long stored) -> {
                checkHasShare(old, origin);
                yield old.with(old.cap().confirm(origin, stored));
            }
            case Command.PledgeShare(int origin, long stored) -> {
                checkHasShare(old, origin);
                yield old.with(old.cap().pledge(origin, stored));
            }
            case Command.ClaimShare(String address, String seat) ->
                old.with(old.cap().claim(originAt(old, address), seat, version));
            case Command.HandShareOver(String address, String seat) ->
                old.with(old.cap().handOver(originAt(old, address), seat, version));
            case Command.ReviewShares found ->
                old.with(old.cap()
                        .review(found.absent(), found.back(), found.expired(), version)
                        .withoutSurpluses(found.lapsed()));
            case Command.ConfirmDirectoryShare(String scheduler, long stored) ->
                old.with(old.cap().confirm(scheduler, stored).hasLeft(scheduler, stored, version));
            case Command.NeedDirectoryShare(String scheduler, long bytesPerS) ->
                old.with(old.cap().need(scheduler, bytesPerS, version));
            case Command.ShareCapWithDirectory() ->
                old.with(old.cap().withDirectory(old.cap().bytesPerS(), old.spec(), version));
            case Command.SetIsps(List<String> hashes) -> old.withIsps(hashes);
            case Command.SetTokenKey(String key, boolean replaces) -> {
                require(key.matches("[0-9a-f]{64}"), "that is no public key");
                require(
                        replaces || old.tokenKey().isEmpty() || old.tokenKey().equals(key),
                        ControlClient.OTHER_TOKEN_KEY);
                yield old.withTokenKey(key);
            }
            case Command.SetFillHours(String hours) -> old.withFillHours(hours);
            case Command.SetFillBudget(long bytesPerS) ->
                old.withFillBytesPerS(Optional.of(bytesPerS).filter(most -> most != FillLimits.UNLIMITED));
            case Command.SetTokensOnly(boolean on) -> old.withTokensOnly(on);
            case Command.Suspend _ -> old;
            case Command.SetPeerUpload(boolean on) -> old.withPeerUpload(on);
            case Command.SetDefaultFallback(String template) -> {
                var _ = DefaultFallback.of(template, "name");
                yield old.withDefaultFallback(template);
            }
            case Command.LeaveOut(int ppm) -> {
                require(ppm >= 0 && ppm <= ServerSettings.ALL_PPM, "a share of homes must be from 0 to 100%");
                yield old.leavingOut(ppm);
            }
            case Command.Drain(String scheduler, boolean on) -> drain(old, scheduler, on);
            case Command.Revoke(long home, boolean on) -> old.with(revoke(old, List.of(home), on));
            case Command.RevokeAll(List<Long> homes, boolean on) -> old.with(revoke(old, homes, on));
            case Command.PrepareEpoch(Key master) -> old.with(prepareEpoch(keys, master));
            case Command.UseEpoch(int epoch, int changeOverS, Optional<Key> seen) -> {
                require(changeOverS >= 0, "the time to change over cannot be negative");
                require(
                        epoch == keys.nextEpoch() && keys.masters().containsKey(epoch),
                        "epoch " + epoch + " is not the one that was prepared");
                require(
                        seen.isEmpty() || seen.get().equals(keys.masters().get(epoch)),
                        "another rotation of keys came between; run this again");
                yield old.with(new AdmissionKeys(
                        keys.masters(), epoch, changeOverS, keys.revoked(), keys.enrolmentTokenHash(), keys.retired()));
            }
            case Command.RetireEpochs() -> old.with(Retirement.afterTheft(keys));
            case Command.RetireKeepingReceipts() ->
                old.with(Retirement.keepingReceipts(keys, new Retirement.Moment(version), false));
            case Command.RetireRoutinely() -> old.with(Retirement.routine(keys, version));
            case Command.RetireDated dated -> old.with(Retirement.routine(keys, dated.moment()));
            case Command.SetEnrolmentToken(String hash) ->
                old.with(new AdmissionKeys(
                        keys.masters(), keys.epoch(), keys.changeOverS(), keys.revoked(), hash, keys.retired()));
        };
    }

    /** Once the operator has set the cap again, what late servers knew of it is no news. */
    static ServerSettings settlingCap(ServerSettings before, ServerSettings after, Command.OfSettings command) {
        return command instanceof Command.SetCap
                        || before.cap().bytesPerS() != after.cap().bytesPerS()
                ? after.withGaps(after.gaps().stream()
                        .map(gap -> gap.withLowestCap(Optional.empty()))
                        .toList())
                : after;
    }

    /** At their former addresses. */
    static List<Server> movedOrigins(ClusterSpec was, ClusterSpec spec) {
        return was.origins().stream()
                .filter(origin -> !was.originsRetiredBy(spec).contains(origin)
                        && spec.origins().stream().noneMatch(origin::isSameAs))
                .toList();
    }

    /** The data of a replica or an origin belongs to its place in the list. */
    static void checkReplicasKeepPlaces(ClusterSpec was, ClusterSpec spec) {
        was.servers().stream()
                .filter(server -> server.role().isReplicated() || server.role() == Role.ORIGIN)
                .forEach(replica -> checkKeepsPlace(replica, spec));
    }

    private static int originAt(ServerSettings settings, String address) {
        int origin = settings.originAt(address);
        require(origin >= 0, "there is no origin at " + address);
        return origin;
    }

    private static void checkHasShare(ServerSettings settings, int origin) {
        require(origin >= 0 && origin < settings.cap().shares().size(), "there is no origin " + origin);
    }

    private static void checkKeepsPlace(Server server, ClusterSpec spec) {
        require(
                spec.servers().stream().noneMatch(after -> after.isSameAs(server) && after.index() != server.index()),
                server.name() + " cannot be moved in the list"
                        + (server.role() == Role.ORIGIN
                                ? "; to retire one before it, keep that entry, with retired = true"
                                : ""));
    }

    /** Homes' ids hold region and ledger group by number, and an origin's share is held by number, so those keep their places. */
    private static ServerSettings reshape(ServerSettings old, ClusterSpec spec, long version) {
        ClusterSpec was = old.spec();
        require(ClusterFile.parse("cluster.toml", ClusterFile.write(spec)).equals(spec), "the servers are misnumbered");
        List<String> regions = spec.regionNames();
        for (int index = 0; index < was.regions().size(); index++) {
            String name = was.regions().get(index).name();
            require(
                    regions.indexOf(name) == index,
                    "region '" + name + "' cannot be removed, renamed or moved in the list");
        }
        require(spec.ledgerGroups() >= was.ledgerGroups(), "a ledger group cannot be removed");
        was.origins().forEach(origin -> checkKeepsPlace(origin, spec));
        long cap = spec.capBytesPerS() == was.capBytesPerS() ? old.cap().bytesPerS() : spec.capBytesPerS();
        Set<String> drained = new HashSet<>();
        for (Server before : was.servers()) {
            if (old.drained().contains(before.name())) {
                spec.servers().stream().filter(before::isSameAs).forEach(after -> drained.add(after.name()));
            }
        }
        for (Server origin : spec.origins()) {
            require(
                    !old.cap().retiredHolders().contains(origin.index())
                            || old.cap().tenure(origin.index()).retiredAt().equals(origin.hostAndPort()),
                    "the retired " + origin.name() + " may still be sending its share of the cap; keep its entry, with"
                            + " retired = true, and add the new origin after it");
        }
        CapSplit split = old.cap().change(cap, spec, version);
        for (Server origin : was.originsRetiredBy(spec)) {
            split = split.retiredAt(origin.index(), origin.hostAndPort());
        }
        if (!addresses(was.witnesses()).equals(addresses(spec.witnesses()))) {
            split = split.withOtherGrantors(version);
        }
        return old.with(spec).withDrained(drained).with(split);
    }

    private static Set<String> addresses(List<Server> servers) {
        return servers.stream().map(Server::hostAndPort).collect(Collectors.toSet());
    }

    private static ServerSettings drain(ServerSettings old, String scheduler, boolean on) {
        Set<String> drained = toggle(old.drained(), scheduler, on);
        List<List<String>> regions = old.spec().regions().stream()
                .map(region -> region.schedulers().stream().map(Server::name).toList())
                .filter(names -> names.contains(scheduler))
                .toList();
        require(!regions.isEmpty(), "the cluster has no " + scheduler);
        require(
                !on || !drained.containsAll(regions.getFirst()),
                scheduler + " is the last scheduler at work in its region, so nothing could take over from it");
        return old.withDrained(drained);
    }

    private static AdmissionKeys revoke(ServerSettings old, List<Long> homes, boolean on) {
        homes.forEach(old.spec()::checkHome);
        Set<Long> revoked = new LinkedHashSet<>(old.keys().revoked());
        homes.forEach(on ? revoked::add : revoked::remove);
        // A merge may have left more, and an undoing must then still pass.
        require(!on || revoked.size() <= MAX_REVOKED, "no more than " + MAX_REVOKED + " boxes can be revoked");
        return old.keys().withRevoked(revoked);
    }

    /** The key of a rotation that was cut short is replaced: it has been on servers since, and no home has used it. */
    private static AdmissionKeys prepareEpoch(AdmissionKeys keys, Key master) {
        Map<Integer, Key> masters = new HashMap<>(keys.masters());
        masters.put(keys.nextEpoch(), master);
        require(masters.size() <= MAX_EPOCHS, MAX_EPOCHS + " epochs are in use; run `rotate-keys --retire` first");
        return keys.withMasters(masters);
    }

    private static <T> Set<T> toggle(Set<T> set, T member, boolean on) {
        Set<T> next = new LinkedHashSet<>(set);
        if (on) {
            next.add(member);
        } else {
            next.remove(member);
        }
        return next;
    }
}
