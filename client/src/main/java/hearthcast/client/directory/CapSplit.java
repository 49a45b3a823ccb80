package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.LeaseTerms;
import hearthcast.core.cap.Tenure;
import hearthcast.core.cap.Tenure.Presence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cap, divided among the servers that send to homes: origins for content, and schedulers and control for the directory.
 * A share falls at once, but what it gave up stays {@code held} until its server has confirmed the fall. Other shares rise
 * only into what nobody holds, so servers that act on different versions of the directory never together pass the cap, or
 * the earlier cap while a cut is on its way. An origin uses its share under a {@link hearthcast.core.cap.ShareLease lease},
 * whose end does for a confirmation.
 *
 * @param shares the origins', by index
 * @param directory each scheduler's by its address, and one for all of control. Empty in what 0.4.0 stored, until {@link #withDirectory}.
 * @param tenures the origins', by index, other than {@link Tenure#FIXED}
 * @param seats by index, the one place from which each origin's share may be used, once an origin has claimed it
 * @param needs by address, what each scheduler has asked for beyond its usual share
 * @param surpluses the loosest {@linkplain LeaseTerms#forSurplus terms for a surplus} of each origin that last pledged among an even number
 * @param leavers by address, what is held for each scheduler that was removed or moved, and may not know
 * @param termsVersion see {@link CapTable}
 */
public record CapSplit(
        long bytesPerS,
        List<Share> shares,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Share> directory,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Tenure> tenures,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, String> seats,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> needs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, LeaseTerms> surpluses,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Share> leavers,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long termsVersion) {
    public static final CapSplit NONE =
            new CapSplit(0, List.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), 0);

    /** Under any cap, even 0, a scheduler may send about two heads a second. Otherwise no revocation would reach a home. */
    public static final long LEAST_OF_SCHEDULER = 4_000;

    public static final long LEAST_OF_CONTROL_REPLICA = 1_000;

    /** The directory's part of the cap, in percent. See journal/directory-under-the-cap.md. */
    private static final int USUAL_PERCENT = 2;

    /** Of a small cap it takes up to this part, until a scheduler has enough for a full page a second. */
    private static final int MOST_PERCENT = 5;

    private static final long PAGE_BYTES = 32_000;

    /** Homes turn to control only when schedulers fail them, so a replica gets this many times less than a scheduler. */
    private static final int CONTROL_DIVISOR = 8;

    private static final String CONTROL = "control";

    /**
     * One server's part, in bytes a second.
     *
     * @param held the most that the server may still believe it has been granted
     * @param loweredInVersion the directory that last lowered {@code granted}
     * @param moving it is held for the origin's former address, and nothing is granted until the new one has confirmed
     */
    public record Share(
            long granted,
            long held,
            long loweredInVersion,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean moving) {
        Share(long granted, long held, long loweredInVersion) {
            this(granted, held, loweredInVersion, false);
        }

        public boolean awaitsConfirmation() {
            return held > granted;
        }

        private static Share none(long version) {
            return new Share(0, 0, version);
        }

        private Share loweredTo(long target, long version) {
            return granted > target ? new Share(target, held, version) : this;
        }

        private Share raisedTo(long more) {
            return more > granted && !moving ? new Share(more, Math.max(more, held), loweredInVersion) : this;
        }

        private Share confirmed(long version) {
            return version < loweredInVersion ? this : new Share(granted, granted, loweredInVersion);
        }

        private Share alsoHeld(Share other, long version) {
            return new Share(
                    Math.min(granted, other.granted), Math.max(held, other.held), version, moving || other.moving);
        }
    }

    public CapSplit {
        shares = List.copyOf(shares);
        directory = Collections.unmodifiableMap(new TreeMap<>(directory));
        tenures = new TreeMap<>(tenures);
        tenures.values().removeIf(Tenure.FIXED::equals);
        tenures = Collections.unmodifiableMap(tenures);
        seats = Map.copyOf(seats);
        leavers = Collections.unmodifiableMap(new TreeMap<>(leavers));
        needs = new TreeMap<>(needs);
        needs.keySet().retainAll(directory.keySet());
        needs.values().removeIf(more -> more <= 0);
        needs = Collections.unmodifiableMap(needs);
        Map<Integer, Tenure> known = tenures;
        surpluses = new TreeMap<>(surpluses);
        surpluses
                .keySet()
                .removeIf(origin -> known.getOrDefault(origin, Tenure.FIXED).pledgedInVersion() == 0);
        surpluses = Collections.unmodifiableMap(surpluses);
    }

    public Tenure tenure(int origin) {
        return tenures.getOrDefault(origin, Tenure.FIXED);
    }

    /** This split as leases need it, with the servers that the same directory lists. */
    public <S> CapTable<S> table(Map<Integer, S> origins, List<S> controls, List<S> witnesses) {
        List<CapTable.Holding> holdings = indexes()
                .mapToObj(origin -> new CapTable.Holding(
                        shares.get(origin).granted,
                        shares.get(origin).awaitsConfirmation() ? cutInVersion(origin) : 0,
                        tenure(origin),
                        shares.get(origin).held > keptWithoutSurplus(origin) ? surplusTerms(origin) : LeaseTerms.NONE))
                .toList();
        boolean settled = termsVersion > 0
                && directory.values().stream().noneMatch(Share::awaitsConfirmation)
                && indexes()
                        .allMatch(origin -> tenure(origin).retired()
                                ? shares.get(origin).held == 0
                                : tenure(origin).pledgedInVersion() == termsVersion && !shares.get(origin).moving);
        return new CapTable<>(holdings, terms(), termsVersion, settled, origins, controls, witnesses);
    }

    /** That of an origin or a scheduler, as the directory lists it. */
    public Share shareOf(Server listed) {
        return switch (listed.role()) {
            case ORIGIN -> shares.get(listed.index());
            case SCHEDULER -> directory.getOrDefault(listed.hostAndPort(), Share.none(0));
            default -> Share.none(0);
        };
    }

    /** What each control replica may send. */
    public long ofControlReplica() {
        return Math.max(
                LEAST_OF_CONTROL_REPLICA,
                directory.getOrDefault(CONTROL, Share.none(0)).granted / ClusterSpec.REPLICAS);
    }

    /** Heads for the shares of a new cap, among as many origins as before or more. */
    public CapSplit change(long capBytesPerS, int origins, long version) {
        return change(capBytesPerS, IntStream.range(0, origins).boxed().toList(), version);
    }

    /** The same among the origins with these indexes. Any other is retired. */
    public CapSplit change(long capBytesPerS, Collection<Integer> origins, long version) {
        return change(capBytesPerS, origins, directory.keySet(), version);
    }

    /** The same among these servers. What any other scheduler held stays held, until it {@link #hasLeft}. */
    public CapSplit change(long capBytesPerS, ClusterSpec spec, long version) {
        return change(capBytesPerS, origins(spec), directory.isEmpty() ? Set.of() : suppliers(spec), version);
    }

    /** Has the origins make room for the directory, as they would for another origin. */
    public CapSplit withDirectory(long capBytesPerS, ClusterSpec spec, long version) {
        return change(capBytesPerS, origins(spec), suppliers(spec), version);
    }

    /** The former address could start again on its share, for as long as most witnesses do not know of the move. */
    public CapSplit move(int origin, long version) {
        List<Share> next = new ArrayList<>(shares);
        long held = shares.get(origin).held;
        next.set(origin, new Share(0, held, version, held > 0));
        return with(next, directory)
                .with(origin, Tenure::handedOver)
                .withSeat(origin, "")
                .onNewTerms(version);
    }

    /** Whether an origin in this seat may use the share. */
    public boolean admits(int origin, String seat) {
        return seats.getOrDefault(origin, seat).equals(seat);
    }

    /** Gives the share to this seat, unless another may still be sending it. */
    public CapSplit claim(int origin, String seat, long version) {
        if (admits(origin, seat)) {
            return withSeat(origin, seat).notingSurplusTerms(origin);
        }
        // The other may still run, and grant leases in this index's name.
        return shares.get(origin).held == 0 ? handOver(origin, seat, version).withOtherGrantors(version) : this;
    }

    /** A {@link #move} to another seat under the same name. */
    public CapSplit handOver(int origin, String seat, long version) {
        return move(origin, version).withSeat(origin, seat).lowered(version).raised();
    }

    /** Notes the address from which an origin can still confirm, once a {@link #change} has retired it. */
    public CapSplit retiredAt(int origin, String address) {
        return with(origin, tenure -> tenure.retiredAt(address));
    }

    /** A scheduler has stored a version without itself, or has stopped. */
    public CapSplit hasLeft(String scheduler, long storedVersion, long version) {
        Map<String, Share> left = new HashMap<>(leavers);
        Share share = left.remove(scheduler);
        return share == null || storedVersion < share.loweredInVersion
                ? this
                : new CapSplit(bytesPerS, shares, directory, tenures, seats, needs, surpluses, left, termsVersion)
                        .onNewTerms(version)
                        .lowered(version)
                        .raised();
    }

    /** Holds all of the origins' part for a sender that is not listed, until it {@link #hasLeft}. */
    public CapSplit heldForLeaver(String sender, long version) {
        Map<String, Share> left = new HashMap<>(leavers);
        left.put(sender, new Share(0, ofOrigins() + left.getOrDefault(sender, Share.none(0)).held, version));
        return new CapSplit(bytesPerS, shares, directory, tenures, seats, needs, surpluses, left, termsVersion)
                .onNewTerms(version)
                .lowered(version);
    }

    /** The operator's word that no retired origin runs. */
    public CapSplit withRetiredStopped() {
        return withEach(tenure -> tenure.retired() ? tenure.with(Presence.STOPPED) : tenure);
    }

    /** The origin has stored this version, and will send only under leases on its terms or later ones. */
    public CapSplit pledge(int origin, long version) {
        return version < termsVersion || tenure(origin).retired()
                ? this
                : with(origin, tenure -> tenure.pledged(terms(), termsVersion)).notingSurplusTerms(origin);
    }

    /** Fixes every share until its origin has pledged again, since it may have grantors that control no longer asks. */
    public CapSplit withOtherGrantors(long version) {
        return withEach(tenure -> tenure.pledged(tenure.terms(), 0)).onNewTerms(version);
    }

    /** Takes the findings of a {@link hearthcast.core.cap.ShareWarden}. */
    public CapSplit review(List<Integer> absent, List<Integer> back, Map<Integer, Long> expired, long version) {
        CapSplit next = this;
        for (int origin = 0; origin < shares.size(); origin++) {
            if (!tenure(origin).retired() && (absent.contains(origin) || back.contains(origin))) {
                Presence presence = back.contains(origin) ? Presence.PRESENT : Presence.ABSENT;
                next = next.with(origin, tenure -> tenure.with(presence));
            }
        }
        next = next.lowered(version).raised();
        for (int origin = 0; origin < shares.size(); origin++) {
            next = next.confirm(origin, expired.getOrDefault(origin, -1L));
        }
        return next;
    }

    /** These origins can send no more than their even shares, or what these versions give them. */
    public CapSplit withoutSurpluses(Map<Integer, Long> lapsed) {
        List<Share> next = new ArrayList<>(shares);
        for (int origin = 0; origin < next.size(); origin++) {
            Share share = next.get(origin);
            if (lapsed.getOrDefault(origin, -1L) >= cutInVersion(origin)) {
                next.set(
                        origin,
                        new Share(share.granted, keptWithoutSurplus(origin), share.loweredInVersion, share.moving));
            }
        }
        return next.equals(shares) ? this : with(next, directory).raised();
    }

    /** Nothing for any origin, given that these may have been given all of it in versions that control has lost. */
    public CapSplit allHeldBy(Collection<Integer> origins, long version) {
        List<Share> next = new ArrayList<>(shares);
        for (int origin = 0; origin < next.size(); origin++) {
            long held = origins.contains(origin) ? ofOrigins() : 0;
            next.set(origin, next.get(origin).alsoHeld(new Share(0, held, version), version));
        }
        return with(next, directory);
    }

    /** Holds even shares, or else all, for origins that may have been added in versions that control has lost, as if they were retired. */
    public CapSplit alsoHeldBy(List<Server> added, boolean mayHaveAll, ClusterSpec spec, long version) {
        List<Integer> unlisted = added.stream().map(Server::index).toList();
        CapSplit among = change(
                bytesPerS,
                Stream.concat(origins(spec).stream(), unlisted.stream()).toList(),
                version);
        List<Share> even = new ArrayList<>(among.shares);
        unlisted.forEach(origin -> even.set(origin, new Share(0, among.originTarget(), version)));
        CapSplit next = (mayHaveAll ? among.allHeldBy(unlisted, version) : among.with(even, among.directory))
                .change(bytesPerS, origins(spec), version);
        for (Server origin : added) {
            next = next.retiredAt(origin.index(), origin.hostAndPort());
        }
        return next;
    }

    /** This split, given that servers may still be keeping to another. */
    public CapSplit alsoHeld(CapSplit other, long version) {
        List<Share> origins = new ArrayList<>(shares);
        for (int origin = 0; origin < other.shares.size(); origin++) {
            if (origin == origins.size()) {
                origins.add(Share.none(version));
            }
            origins.set(origin, origins.get(origin).alsoHeld(other.shares.get(origin), version));
        }
        Map<String, Share> suppliers = new HashMap<>(other.directory);
        suppliers.putAll(directory);
        suppliers.replaceAll((key, _) -> directory
                .getOrDefault(key, Share.none(version))
                .alsoHeld(other.directory.getOrDefault(key, Share.none(version)), version));
        Map<Integer, Tenure> either = new HashMap<>(tenures);
        other.tenures.forEach((origin, tenure) -> either.merge(origin, tenure, Tenure::or));
        Map<String, Share> left = new HashMap<>(other.leavers);
        left.putAll(leavers);
        return new CapSplit(bytesPerS, origins, suppliers, either, seats, needs, surpluses, left, version)
                .withOtherGrantors(version);
    }

    /** The origin has stored this version of the directory and keeps to its share in it. */
    public CapSplit confirm(int origin, long version) {
        if (version < cutInVersion(origin)) {
            return this;
        }
        List<Share> next = new ArrayList<>(shares);
        next.set(origin, shares.get(origin).confirmed(version));
        return with(next, directory).raised();
    }

    /** The same for the scheduler at this address. */
    public CapSplit confirm(String scheduler, long version) {
        Map<String, Share> next = new HashMap<>(directory);
        next.computeIfPresent(scheduler, (_, share) -> share.confirmed(version));
        return with(shares, next).raised();
    }

    /** Has the origins make room for this scheduler to send so much, out of half of their part. With 0 it needs only the usual again. */
    public CapSplit need(String scheduler, long neededBytesPerS, long version) {
        List<Integer> origins =
                indexes().filter(origin -> !tenure(origin).retired()).boxed().toList();
        // An origin of 0.5.0, which claims no seat, would reckon the even share of a pact without it.
        boolean mayHaveMore = neededBytesPerS > 0 && seats.keySet().containsAll(origins);
        Map<String, Long> next = new HashMap<>(needs);
        next.put(scheduler, mayHaveMore ? neededBytesPerS - usual(scheduler) : 0);
        CapSplit needy =
                new CapSplit(bytesPerS, shares, directory, tenures, seats, next, surpluses, leavers, termsVersion);
        return needy.equals(this)
                ? this
                : needy.onNewTerms(version).lowered(version).raised();
    }

    /** The indexes of retired origins that may still be sending. */
    public List<Integer> retiredHolders() {
        return indexes()
                .filter(origin -> tenure(origin).retired() && shares.get(origin).held > 0)
                .boxed()
                .toList();
    }

    /** The most that all servers may be sending. */
    public long heldBytesPerS() {
        return held(shares) + held(directory.values());
    }

    /** True only until a cut has been confirmed. */
    public boolean mayBePassed() {
        return heldBytesPerS() > Math.max(bytesPerS, directoryTarget());
    }

    /** What is left for each origin that is present, once all have confirmed. */
    public long originTarget() {
        return ofOrigins() / Math.max(1, indexes().filter(this::takesShare).count());
    }

    /** The origins' part of the cap. */
    public long ofOrigins() {
        return Math.max(0, bytesPerS - directoryTarget());
    }

    /** What an origin holds may cover another's pact on earlier terms, so it must have left those too. */
    private long cutInVersion(int origin) {
        boolean neverLeased = tenure(origin).terms().equals(LeaseTerms.NONE);
        return Math.max(shares.get(origin).loweredInVersion, neverLeased ? 0 : termsVersion);
    }

    private LeaseTerms surplusTerms(int origin) {
        return surpluses.getOrDefault(origin, LeaseTerms.NONE);
    }

    private long keptWithoutSurplus(int origin) {
        Share share = shares.get(origin);
        return surpluses.containsKey(origin) && !share.moving
                ? Math.min(
                        share.held, Math.max(share.granted, surplusTerms(origin).evenBytesPerS()))
                : share.held;
    }

    /** An origin of 0.5.0 claims no seat, and takes a surplus on the word of half. */
    private CapSplit notingSurplusTerms(int origin) {
        if (tenure(origin).pledgedInVersion() != termsVersion) {
            return this;
        }
        LeaseTerms terms = terms().forSurplus();
        Map<Integer, LeaseTerms> next = new HashMap<>(surpluses);
        next.compute(origin, (_, _) -> seats.containsKey(origin) && !terms.equals(terms()) ? terms : null);
        return new CapSplit(bytesPerS, shares, directory, tenures, seats, needs, next, leavers, termsVersion);
    }

    private boolean takesShare(int origin) {
        return tenure(origin).presence() == Presence.PRESENT;
    }

    private IntStream indexes() {
        return IntStream.range(0, shares.size());
    }

    private LeaseTerms terms() {
        long listed = indexes()
                .filter(origin -> !tenure(origin).retired())
                .mapToLong(origin -> 1L << origin)
                .sum();
        return LeaseTerms.among(listed, ofOrigins());
    }

    private CapSplit onNewTerms(long version) {
        LeaseTerms terms = terms();
        Map<Integer, LeaseTerms> loosest = new HashMap<>(surpluses);
        loosest.replaceAll((_, was) -> was.orForSurplus(terms.forSurplus()));
        return new CapSplit(bytesPerS, shares, directory, tenures, seats, needs, loosest, leavers, version)
                .withEach(tenure -> tenure.terms().equals(LeaseTerms.NONE)
                        ? tenure
                        : tenure.pledged(tenure.terms().or(terms), tenure.pledgedInVersion()));
    }

    private CapSplit with(List<Share> origins, Map<String, Share> suppliers) {
        return new CapSplit(bytesPerS, origins, suppliers, tenures, seats, needs, surpluses, leavers, termsVersion);
    }

    private CapSplit with(int origin, UnaryOperator<Tenure> change) {
        Map<Integer, Tenure> next = new HashMap<>(tenures);
        next.put(origin, change.apply(tenure(origin)));
        return new CapSplit(bytesPerS, shares, directory, next, seats, needs, surpluses, leavers, termsVersion);
    }

    private CapSplit withSeat(int origin, String seat) {
        Map<Integer, String> next = new HashMap<>(seats);
        next.compute(origin, (_, _) -> seat.isEmpty() ? null : seat);
        return new CapSplit(bytesPerS, shares, directory, tenures, next, needs, surpluses, leavers, termsVersion);
    }

    private CapSplit withEach(UnaryOperator<Tenure> change) {
        Map<Integer, Tenure> next = new HashMap<>(tenures);
        next.replaceAll((_, tenure) -> change.apply(tenure));
        return new CapSplit(bytesPerS, shares, directory, next, seats, needs, surpluses, leavers, termsVersion);
    }

    private static List<Integer> origins(ClusterSpec spec) {
        return spec.origins().stream().map(Server::index).toList();
    }

    private static Set<String> suppliers(ClusterSpec spec) {
        return Stream.concat(
                        Stream.of(CONTROL),
                        spec.servers().stream()
                                .filter(server -> server.role() == Role.SCHEDULER)
                                .map(Server::hostAndPort))
                .collect(Collectors.toSet());
    }

    private CapSplit change(long capBytesPerS, Collection<Integer> origins, Set<String> suppliers, long version) {
        List<Share> ofOrigins = new ArrayList<>(shares);
        ofOrigins.addAll(
                Collections.nCopies(Math.max(0, Collections.max(origins) + 1 - shares.size()), Share.none(version)));
        Map<String, Share> ofSuppliers = new HashMap<>();
        suppliers.forEach(key ->
                ofSuppliers.put(key, directory.getOrDefault(key, leavers.getOrDefault(key, Share.none(version)))));
        Map<String, Share> left = new HashMap<>(leavers);
        // Origins of 0.5.0 claim no seats. That release's log must replay as it ran.
        if (!seats.isEmpty()) {
            directory.forEach((key, share) -> left.put(key, new Share(0, share.held, version)));
        }
        left.entrySet().removeIf(each -> suppliers.contains(each.getKey()) || each.getValue().held == 0);
        CapSplit next = new CapSplit(
                capBytesPerS, ofOrigins, ofSuppliers, tenures, seats, needs, surpluses, left, termsVersion);
        for (int origin = 0; origin < ofOrigins.size(); origin++) {
            if (origins.contains(origin) && tenure(origin).retired()) {
                // The retired process may still run, and grant leases in this index's name.
                next = next.with(origin, Tenure::handedOver).withOtherGrantors(version);
                next = ofOrigins.get(origin).held == 0 ? next.withSeat(origin, "") : next;
            } else if (!origins.contains(origin) && !tenure(origin).retired()) {
                next = next.with(origin, tenure -> tenure.with(Presence.RETIRED));
            }
        }
        boolean same = capBytesPerS == bytesPerS
                && suppliers.equals(directory.keySet())
                && next.terms().equals(terms());
        return (same ? next : next.onNewTerms(version)).lowered(version).raised();
    }

    /** Control needs no confirmation: a replica supplies homes only while it is in a quorum, and so has the change. */
    private CapSplit lowered(long version) {
        Map<String, Share> suppliers = new HashMap<>(directory);
        suppliers.replaceAll((key, share) -> share.loweredTo(target(key), version));
        suppliers.computeIfPresent(CONTROL, (_, share) -> share.confirmed(Long.MAX_VALUE));
        long target = originTarget();
        return with(
                indexes()
                        .mapToObj(origin -> shares.get(origin).loweredTo(takesShare(origin) ? target : 0, version))
                        .toList(),
                suppliers);
    }

    /** The directory goes first, and all its shares rise alike, since a home keeps to the schedulers of its region. */
    private CapSplit raised() {
        long free = Math.max(bytesPerS, directoryTarget()) - heldBytesPerS();
        long wanted = directory.keySet().stream().mapToLong(this::wanted).sum();
        double met = free >= wanted ? 1 : (double) free / (double) wanted;
        Map<String, Share> suppliers = new HashMap<>(directory);
        if (free >= 0) {
            suppliers.replaceAll((key, share) ->
                    share.raisedTo(Math.min(target(key), share.held + (long) (met * (double) wanted(key)))));
        }
        List<Share> origins = new ArrayList<>(shares);
        long target = originTarget();
        long left = bytesPerS - held(suppliers.values());
        for (int origin : indexes().filter(this::takesShare).toArray()) {
            Share share = origins.get(origin);
            origins.set(origin, share.raisedTo(Math.min(target, left - (held(origins) - share.held))));
        }
        return with(origins, suppliers);
    }

    private long wanted(String supplier) {
        return Math.max(0, target(supplier) - directory.getOrDefault(supplier, Share.none(0)).held);
    }

    private long directoryTarget() {
        return directory.keySet().stream().mapToLong(this::target).sum() + held(leavers.values());
    }

    private long target(String supplier) {
        Long more = needs.get(supplier);
        if (more == null) {
            return usual(supplier);
        }
        long spare =
                bytesPerS - directory.keySet().stream().mapToLong(this::usual).sum();
        return usual(supplier) + Math.clamp(spare / 2 / needs.size(), 0, more);
    }

    private long usual(String supplier) {
        long ofScheduler = partOfScheduler(bytesPerS, directory.size() - 1L);
        return supplier.equals(CONTROL)
                ? ClusterSpec.REPLICAS * Math.max(LEAST_OF_CONTROL_REPLICA, ofScheduler / CONTROL_DIVISOR)
                : Math.max(LEAST_OF_SCHEDULER, ofScheduler);
    }

    /** What each of so many schedulers is given for the directory. */
    public static long usualOfScheduler(long capBytesPerS, int schedulers) {
        return Math.max(LEAST_OF_SCHEDULER, partOfScheduler(capBytesPerS, schedulers));
    }

    private static long partOfScheduler(long capBytesPerS, long schedulers) {
        long percent = capBytesPerS / 100 * CONTROL_DIVISOR / (schedulers * CONTROL_DIVISOR + ClusterSpec.REPLICAS);
        return Math.max(percent * USUAL_PERCENT, Math.min(percent * MOST_PERCENT, PAGE_BYTES));
    }

    private static long held(Collection<Share> some) {
        return some.stream().mapToLong(Share::held).sum();
    }
}
