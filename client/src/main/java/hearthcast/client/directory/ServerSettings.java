package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Mbps;
import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.Tenure;
import hearthcast.core.catalog.FillLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of the directory that only servers get.
 *
 * @param spec as last applied; the cap in force is {@code cap}'s
 * @param drained the names of schedulers that shed their work
 * @param lookups the addresses that control has found for each host that is a name
 * @param leftOutPpm how many homes in a million play every title that has a fallback from there
 * @param gaps the restores that it has been through
 * @param defaultFallback the fallback of new titles, with {@code {title}} for the name
 * @param stamps from the moment that no replica of control is of 0.6.0
 * @param isps the hashes of the pieces of the table of ISPs, in their order
 * @param tokenKey the public key of devices' tokens, or empty
 * @param tokensOnly whether the join file's shared token is refused
 * @param fillHours {@link FillHours}, or empty for all day
 */
public record ServerSettings(
        ClusterSpec spec,
        boolean peerUpload,
        Set<String> drained,
        CapSplit cap,
        AdmissionKeys keys,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<String>> lookups,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rotation> rotations,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int leftOutPpm,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ControlRestore> gaps,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String defaultFallback,

        @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Optional<DirectoryStamps> stamps,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> isps,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String tokenKey,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tokensOnly,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String fillHours,

        @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Optional<Long> fillBytesPerS) {
    public static final int ALL_PPM = 1_000_000;

    /** In place of an address among the cap's {@linkplain CapSplit#leavers leavers}. */
    public static final String UNKNOWN_ORIGIN = "an unknown origin";

    public ServerSettings(ClusterSpec spec, boolean peerUpload, Set<String> drained, CapSplit cap, AdmissionKeys keys) {
        this(
                spec,
                peerUpload,
                drained,
                cap,
                keys,
                Map.of(),
                List.of(),
                0,
                List.of(),
                "",
                Optional.empty(),
                List.of(),
                "",
                false,
                "",
                Optional.empty());
    }

    public ServerSettings {
        rotations = List.copyOf(rotations);
        gaps = List.copyOf(gaps);
        isps = List.copyOf(isps);
        lookups = Map.copyOf(lookups);
        drained = Collections.unmodifiableSet(new TreeSet<>(drained));
    }

    public FillLimits fillLimits() {
        return new FillLimits(
                fillHours.isEmpty() ? null : FillHours.parse(fillHours)::contains,
                fillBytesPerS.orElse(FillLimits.UNLIMITED));
    }

    public CapTable<Server> capTable() {
        Map<Integer, Server> origins = new TreeMap<>();
        spec.origins().forEach(origin -> origins.put(origin.index(), origin));
        return cap.table(origins, spec.controls(), spec.witnesses());
    }

    /** The index of the origin that is listed at this host and port, or -1. */
    public int originAt(String address) {
        return spec.origins().stream()
                .filter(listed -> listed.hostAndPort().equals(address))
                .mapToInt(Server::index)
                .findFirst()
                .orElse(-1);
    }

    /** The names of the servers, retired ones too, that may still be using a share that has been cut. */
    public List<String> unconfirmed() {
        return unconfirmed(_ -> true).toList();
    }

    /** The addresses of the schedulers that were removed or moved, and may still be at work there. */
    public List<String> leavingSchedulers() {
        return cap.leavers().keySet().stream()
                .filter(address -> !address.equals(UNKNOWN_ORIGIN))
                .toList();
    }

    /** For people: what is held for servers that are not listed. */
    public List<String> leaverNotes() {
        return cap.leavers().entrySet().stream()
                .map(left -> Mbps.format(left.getValue().held()) + " Mbps is held for "
                        + (left.getKey().equals(UNKNOWN_ORIGIN)
                                ? "any origin that was added after the backup, until most schedulers and ledger replicas"
                                        + " answer with the disks that they had; if none runs that cluster.toml lacks"
                                : "the scheduler that was at " + left.getKey() + "; once it has stopped there")
                        + ", run `apply --stopped`")
                .toList();
    }

    /** For people: the shares of the cap that have moved, or should. */
    public List<String> shareNotes() {
        List<String> notes = new ArrayList<>(leaverNotes());
        cap.tenures().forEach((origin, tenure) -> {
            long held = cap.shares().get(origin).held();
            String standing = "origin-" + origin + (tenure.retired() ? " is retired" : " is silent or standing back");
            if (tenure.presence() != Tenure.Presence.PRESENT && held > 0) {
                notes.add(
                        standing + ", but " + Mbps.format(held) + " Mbps is held for it while it may still be sending");
            } else if (tenure.presence() == Tenure.Presence.ABSENT) {
                notes.add(standing + ", and the others have its share");
            }
        });
        return notes;
    }

    /**
     * For a control that has lost changes, and goes on without these servers. If they can renew each other's leases, they
     * may hold shares that were moved to them in what was lost.
     */
    public ServerSettings resumedWithout(List<Server> unheard, long version) {
        CapTable<Server> table = capTable();
        Predicate<Server> isUnheard = server -> unheard.stream().anyMatch(server::isSameAs);
        List<Integer> origins =
                spec.origins().stream().filter(isUnheard).map(Server::index).toList();
        boolean mostWitnesses = areMostWitnessesAmong(unheard);
        // A move takes most witnesses and two origins at least, so otherwise a server that was heard knows that it
        // began.
        boolean mayHaveGained =
                (mostWitnesses && origins.size() >= Math.min(2, spec.origins().size()))
                        || cap.shares().stream().anyMatch(CapSplit.Share::awaitsConfirmation);
        boolean canRenew = origins.size() >= (mostWitnesses ? 1 : table.terms().quorum());
        return mayHaveGained && canRenew && !cap.tenures().isEmpty() ? with(cap.allHeldBy(origins, version)) : this;
    }

    /** For the same control: any of these origins that it has no share for may have been given one in what was lost. */
    public ServerSettings leavingRoomFor(List<Server> unheard, long version) {
        List<Server> added = unheard.stream()
                .filter(server -> server.role() == Role.ORIGIN
                        && server.index() >= cap.shares().size())
                .distinct()
                .toList();
        return added.isEmpty()
                ? this
                : with(cap.alsoHeldBy(added, added.size() > 1 && areMostWitnessesAmong(unheard), spec, version));
    }

    /**
     * For the same control. No origin gets a share before most witnesses know of it. So while most are silent, one that control has
     * never heard of may have all.
     */
    public ServerSettings leavingRoomForUnknown(List<Server> silent, long version) {
        return areMostWitnessesAmong(silent) ? with(cap.heldForLeaver(UNKNOWN_ORIGIN, version)) : this;
    }

    public boolean areMostWitnessesAmong(List<Server> servers) {
        long among = spec.witnesses().stream()
                .filter(witness -> servers.stream().anyMatch(witness::isSameAs))
                .count();
        return 2 * among > spec.witnesses().size();
    }

    private Stream<String> unconfirmed(Predicate<CapSplit.Share> counts) {
        return Stream.concat(
                spec.servers().stream()
                        .filter(server -> cap.shareOf(server).awaitsConfirmation() && counts.test(cap.shareOf(server)))
                        .map(Server::name),
                cap.retiredHolders().stream().map(origin -> "the retired origin-" + origin));
    }

    /** Those that are granted nothing yet, since their former addresses, or other origins, could still be using their shares. */
    public List<Server> originsWithoutShare() {
        return spec.origins().stream()
                .filter(origin -> {
                    CapSplit.Share share = cap.shares().get(origin.index());
                    return share.moving() || (share.granted() == 0 && cap.originTarget() > 0);
                })
                .toList();
    }

    /** What those wait for. */
    public String shareAwaits() {
        String holders = unconfirmed(share -> !share.moving()).collect(Collectors.joining(" and "));
        return "most schedulers and ledger replicas are running and know of the "
                + (holders.isEmpty()
                        ? "move"
                        : "change, and it is confirmed by " + holders
                                + "; if that is gone for good, retire it or move it to a new host with `apply --stopped`");
    }

    /** A bit for each drained shard among the region's first 64. */
    public long drainedPlaces(String regionName) {
        long places = 0;
        for (RegionSpec region : spec.regions()) {
            List<Server> all = region.schedulers();
            int shards = region.name().equals(regionName) ? all.size() * region.shardsPerScheduler() : 0;
            for (int place = 0; place < Math.min(Long.SIZE, shards); place++) {
                places |= drained.contains(all.get(place % all.size()).name()) ? 1L << place : 0;
            }
        }
        return places;
    }

    /** The restores that the other settings have not been through. */
    public List<ControlRestore> gapsSince(ServerSettings other) {
        return gaps.stream()
                .filter(gap -> other.gaps.stream().noneMatch(theirs -> theirs.resumedIn() == gap.resumedIn()))
                .toList();
    }

    /** Whether a restore has left out changes that this other directory has. */
    public boolean hasNotHeard(Listing other) {
        return hasNotHeard(other.settings(), other.version());
    }

    public boolean hasNotHeard(ServerSettings other, long itsVersion) {
        // Servers of 0.6.0 go by this alone. It misses a lower version from another line of restores.
        if (gapsSince(other).stream().anyMatch(gap -> gap.heard() < itsVersion)) {
            return true;
        }
        return hasStamps()
                && (!other.gapsSince(this).isEmpty()
                        || other.stamps
                                .map(its -> stamps.orElseThrow().hasNotHeard(its, itsVersion))
                                .orElse(stamps.orElseThrow().lastUnstamped() < itsVersion));
    }

    public ServerSettings after(ControlRestore restore) {
        return withGaps(Stream.concat(gaps.stream(), Stream.of(restore)).toList());
    }

    /** Until then, control must do nothing that a replica of 0.6.0 would not. */
    public boolean hasStamps() {
        return stamps.isPresent();
    }

    public ServerSettings with(ClusterSpec changed) {
        return edited(copy -> copy.spec = changed);
    }

    public ServerSettings withPeerUpload(boolean changed) {
        return edited(copy -> copy.peerUpload = changed);
    }

    public ServerSettings withDrained(Set<String> changed) {
        return edited(copy -> copy.drained = changed);
    }

    public ServerSettings with(CapSplit changed) {
        return edited(copy -> copy.cap = changed);
    }

    public ServerSettings with(AdmissionKeys changed) {
        return edited(copy -> copy.keys = changed);
    }

    public ServerSettings withLookups(Map<String, List<String>> changed) {
        return edited(copy -> copy.lookups = changed);
    }

    public ServerSettings withRotations(List<Rotation> changed) {
        return edited(copy -> copy.rotations = changed);
    }

    public ServerSettings leavingOut(int changed) {
        return edited(copy -> copy.leftOutPpm = changed);
    }

    public ServerSettings withGaps(List<ControlRestore> changed) {
        return edited(copy -> copy.gaps = changed);
    }

    public ServerSettings withDefaultFallback(String changed) {
        return edited(copy -> copy.defaultFallback = changed);
    }

    public ServerSettings withIsps(List<String> changed) {
        return edited(copy -> copy.isps = changed);
    }

    public ServerSettings withTokenKey(String changed) {
        return edited(copy -> copy.tokenKey = changed);
    }

    public ServerSettings withTokensOnly(boolean changed) {
        return edited(copy -> copy.tokensOnly = changed);
    }

    public ServerSettings withFillHours(String changed) {
        return edited(copy -> copy.fillHours = changed);
    }

    public ServerSettings withFillBytesPerS(Optional<Long> changed) {
        return edited(copy -> copy.fillBytesPerS = changed);
    }

    public ServerSettings with(DirectoryStamps changed) {
        return edited(copy -> copy.stamps = Optional.of(changed));
    }

    private ServerSettings edited(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return copy.toSettings();
    }

    /** So that a new setting changes none of the methods above. */
    private final class Copy {
        ClusterSpec spec = spec();
        boolean peerUpload = peerUpload();
        Set<String> drained = drained();
        CapSplit cap = cap();
        AdmissionKeys keys = keys();
        Map<String, List<String>> lookups = lookups();
        List<Rotation> rotations = rotations();
        int leftOutPpm = leftOutPpm();
        List<ControlRestore> gaps = gaps();
        String defaultFallback = defaultFallback();
        Optional<DirectoryStamps> stamps = stamps();
        List<String> isps = isps();
        String tokenKey = tokenKey();
        boolean tokensOnly = tokensOnly();
        String fillHours = fillHours();
        Optional<Long> fillBytesPerS = fillBytesPerS();

        ServerSettings toSettings() {
            return new ServerSettings(
                    spec,
                    peerUpload,
                    drained,
                    cap,
                    keys,
                    lookups,
                    rotations,
                    leftOutPpm,
                    gaps,
                    defaultFallback,
                    stamps,
                    isps,
                    tokenKey,
                    tokensOnly,
                    fillHours,
                    fillBytesPerS);
        }
    }
}
