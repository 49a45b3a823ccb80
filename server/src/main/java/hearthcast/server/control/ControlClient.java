package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.isp.IspTable;
import hearthcast.protocol.auth.Key;
import hearthcast.server.directory.Keepers;
import hearthcast.server.directory.Seat;
import hearthcast.server.isp.IspPieces;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The operator's side of control, for any thread. Each call finds the leader, retries, and takes effect once. A change
 * returns the version of the directory that shows it. A refusal is {@code BadInput}; after an {@link IOException} the
 * change may or may not have been made.
 */
public final class ControlClient implements AutoCloseable {
    public static final String OTHER_TOKEN_KEY =
            "this cluster's tokens have another key than accounts/tokens.key: copy accounts/ from the folder in which"
                    + " `hearthcast tokens` last ran, or add --replace-key, which voids them all";

    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(6);
    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofMillis(50);

    /** A scheduler gives a silent home up sooner. Only one that is held up by the cap takes this long. */
    private static final Duration WATCHERS_PATIENCE = Duration.ofSeconds(10);

    /** A call that takes this long may be waiting on a replica that has been cut off and replaced. */
    private static final Duration SUSPECT_AFTER = Duration.ofMillis(500);

    /** Batches of these sizes fit one log entry, whatever their names. */
    private static final int TRACKS_PER_BATCH = 8_000;

    private static final int NAMES_PER_BATCH = 2_000;

    /** A library that is being published changes the catalogue during most checks, but each is shorter than the last. */
    private static final int MOST_CHECKS = 20;

    /** A live title grows without a word to control, so a check of its copies holds for no longer. */
    private static final Duration LIVE_CHECK_HOLDS = Duration.ofSeconds(2);

    public interface CopyCheck {
        /** Throws unless the origins that stay hold all that this lists. */
        void requireCopies(Listing listing) throws InterruptedException;
    }

    private interface Call<T> {
        T on(Server control) throws IOException;
    }

    private final ControlFinder finder;
    private final int majority;
    private final Duration patience;
    private final AdminClient client;
    private final DirectoryFetcher fetcher;
    private final SecureRandom random = new SecureRandom();
    private final AtomicLong newestChange = new AtomicLong();
    private volatile @Nullable Server leader;
    private volatile @Nullable Listing known;
    private volatile @Nullable Key prepared;
    private volatile boolean hasSent;

    public ControlClient(ClusterDir cluster) {
        this(cluster, DEFAULT_PATIENCE);
    }

    /** Patience is how long a call keeps trying. */
    public ControlClient(ClusterDir cluster, Duration patience) {
        this(cluster, patience, CALL_TIMEOUT);
    }

    ControlClient(ClusterDir cluster, Duration patience, Duration callTimeout) {
        this.majority = cluster.spec().controls().size() / 2 + 1;
        this.patience = patience;
        this.client = AdminClient.operator(cluster).withTimeout(callTimeout);
        this.fetcher = new DirectoryFetcher(client, cluster.trust());
        this.finder = new ControlFinder(cluster, fetcher);
    }

    /** Refuses a name that {@link #commit} would refuse, before any work has been done for it. */
    public static void checkTitleName(String name) {
        CatalogRules.checkName(name);
    }

    /** The replica that leads now, from one quick question to each. */
    public OptionalInt leader() {
        return leaderAmong(finder.replicas());
    }

    private OptionalInt leaderAmong(List<Server> replicas) {
        return ServerSurvey.of(client, replicas, Duration.ofSeconds(1)).answers().entrySet().stream()
                .filter(answer -> answer.getValue().sum("replica_leader") > 0)
                .sorted(Comparator.comparingDouble(answer -> -answer.getValue().sum("replica_term")))
                .mapToInt(answer -> answer.getKey().index())
                .findFirst();
    }

    /** Returns the first of {@code count} ids that have never been used. */
    public int allocateTitles(int count) throws IOException {
        return (int) send(new Command.Allocate(count)).value();
    }

    /** Returns a new id to upload under. Unfinished uploads with this name and fingerprint get the nonce, and are its to use. */
    public int begin(String name, String fingerprint, boolean inPlace, Nonce nonce) throws IOException {
        return (int) send(new Command.Begin(name, fingerprint, inPlace, nonce)).value();
    }

    /** For a title that is signed without a nonce. */
    public int begin(String name, String fingerprint, boolean inPlace) throws IOException {
        return begin(name, fingerprint, inPlace, Nonce.NONE);
    }

    /** Purges an upload, unless it has been committed. */
    public long discard(int title) throws IOException {
        return change(new Command.Discard(List.of(title)));
    }

    /** Publishes a title in one step, in place of any other of its name. The same id again updates it. */
    public long commit(Title title) throws IOException {
        return change(new Command.Publish(title));
    }

    /** The same, unless the name's edition is no longer as its publisher knew it. */
    public long commit(Title title, Predecessor after) throws IOException {
        return change(new Command.Publish(title, Optional.of(after)));
    }

    /**
     * The same with or without a predecessor, and unless the name has been removed since this {@linkplain #stampAt stamp}. Empty, and
     * nothing is listed, if one of the origins on which its copies were counted has been retired.
     */
    public OptionalLong commit(Title title, @Nullable Predecessor after, long since, List<Server> counted)
            throws IOException {
        try {
            return OptionalLong.of(noted(send(
                    new Command.Publish(title, Optional.ofNullable(after), Optional.of(since)),
                    "&" + ControlServer.CHECKED + "=" + Keepers.bits(counted))));
        } catch (BadInput refusal) {
            if (OriginDuties.RETIRED.equals(refusal.getMessage())) {
                return OptionalLong.empty();
            }
            throw refusal;
        }
    }

    /** The stamp that parts the {@link Removals} before this {@link System#nanoTime} from later ones. The listing is from after it. */
    public long stampAt(long thenNs, Listing listing) throws IOException {
        List<Mark> tombstones = Removals.in(listing);
        long era = Eras.of(listing.settings());
        if (tombstones.stream().noneMatch(Removals::isDated)) {
            return Removals.stampBefore(tombstones, era, 0, 0);
        }
        long nowMs = atLeader(control -> client.get(control, ControlServer.CALENDAR, Long.class));
        long agoMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - thenNs);
        return Removals.stampBefore(tombstones, era, nowMs - agoMs, nowMs);
    }

    /** Counts a publisher that may take this live edition over from now on. */
    public long standBy(int edition) throws IOException {
        return change(new Command.StandBy(edition));
    }

    /** Takes that back. */
    public long standDown(int edition) throws IOException {
        return change(new Command.StandDown(edition));
    }

    /** Notes that origins must have this version of an in-place edition's links. */
    public long relink(int edition, long linksVersion) throws IOException {
        return change(new Command.Relink(edition, linksVersion));
    }

    /** Publishes many titles under ids of the caller's choosing, a batch at a time. Safe to repeat. */
    public long load(List<Title> titles) throws IOException {
        List<Title> batch = new ArrayList<>();
        int tracks = 0;
        for (Title title : titles) {
            if (tracks >= TRACKS_PER_BATCH || batch.size() == NAMES_PER_BATCH) {
                change(new Command.Load(batch));
                batch.clear();
                tracks = 0;
            }
            batch.add(title);
            tracks += title.tracks().size();
        }
        return change(new Command.Load(batch));
    }

    public long unpublish(String name) throws IOException {
        return change(new Command.Unpublish(name));
    }

    /** Unpublishes, and marks every edition of this name for deletion. */
    public long purge(String name) throws IOException {
        return change(new Command.Purge(name));
    }

    /** Whether a purge would find anything of this name. */
    public boolean knows(String name) throws IOException {
        Listing now = listing();
        return now.titleNamed(name) != null
                || now.pages().stream()
                        .anyMatch(page -> page.withdrawn().containsValue(name)
                                || page.drafts().values().stream()
                                        .anyMatch(draft -> draft.name().equals(name)));
    }

    /** A purge of a name that is known to have been purged, of which nothing may be left. */
    public long purgeAgain(String name) throws IOException {
        return unlessGone(new Command.Purge(name), new Command.Gone(name, true));
    }

    /** The same for a name that may be unpublished already. */
    public long unpublishAgain(String name) throws IOException {
        return unlessGone(new Command.Unpublish(name), new Command.Gone(name, false));
    }

    private long unlessGone(Command removal, Command.Gone gone) throws IOException {
        try {
            return change(removal);
        } catch (BadInput refusal) {
            if (!String.valueOf(refusal.getMessage()).startsWith(CatalogRules.NO_SUCH_TITLE)) {
                throw refusal;
            }
            return change(gone);
        }
    }

    /** Sets yesterday's share of all requests for each title named. */
    public long popularity(Map<String, Double> shares) throws IOException {
        return inBatches(shares, Command.SetPopularity::new);
    }

    /** Sets the fallback of each title named, or takes it away where the URL is empty. */
    public long fallbacks(Map<String, String> urls) throws IOException {
        return inBatches(urls, Command.SetFallbacks::new);
    }

    /** Gives every title its {@link DefaultFallback}, and new titles too, or takes them all away if the template is empty. */
    public long setDefaultFallback(String template) throws IOException {
        return change(new Command.SetDefaultFallback(template));
    }

    /** Replaces the table of ISPs. The earlier one stays in force until this is all there. */
    public long setIsps(IspTable table) throws IOException {
        List<byte[]> pieces = IspPieces.pack(table);
        for (byte[] piece : pieces) {
            var _ = send(new Command.StageIsps(piece));
        }
        return change(new Command.SetIsps(pieces.stream().map(Sha256::hex).toList()));
    }

    public IspTable isps() throws IOException {
        List<byte[]> pieces = new ArrayList<>();
        for (String hash : listing().settings().isps()) {
            pieces.add(atLeader(control -> IspPieces.fetch(client, control.adminUri(), hash)));
        }
        return IspPieces.unpack(pieces);
    }

    public long leaveOut(int homesPpm) throws IOException {
        return change(new Command.LeaveOut(homesPpm));
    }

    /** Changes the servers and regions, and the cap if the spec's has changed since it was last applied. */
    public long apply(ClusterSpec spec) throws IOException {
        return apply(spec, false);
    }

    /** The same, perhaps on the operator's word that the origins which it moves have stopped at their old addresses. */
    public long apply(ClusterSpec spec, boolean movedAreStopped) throws IOException {
        return noted(send(new Command.Apply(spec), movedAreStopped ? "&" + ControlServer.STOPPED : ""));
    }

    /** The same for a spec that retires origins. It takes effect only on a catalogue that has passed the check. */
    public long retire(ClusterSpec spec, boolean movedAreStopped, CopyCheck check)
            throws IOException, InterruptedException {
        ClusterSpec was = listing().settings().spec();
        for (int round = 1; ; round++) {
            Listing seen = listing();
            if (!seen.settings().spec().equals(was)) {
                throw new BadInput(
                        "another command has changed the servers or the cap; put that in cluster.toml, and run this again");
            }
            check.requireCopies(seen);
            boolean isGrowing =
                    seen.titles().stream().anyMatch(title -> title.live() && !seen.isKnownToHaveEnded(title.id()));
            long untilMs = isGrowing ? calendarAt(System.nanoTime() + LIVE_CHECK_HOLDS.toNanos()) : Long.MAX_VALUE;
            try {
                return noted(send(
                        new Command.Apply(spec),
                        (movedAreStopped ? "&" + ControlServer.STOPPED : "") + "&" + ControlServer.CHECKED + "="
                                + OriginDuties.digest(seen.settings().spec(), seen.pages())
                                + "&" + ControlServer.HOLDS_UNTIL + "=" + untilMs));
            } catch (BadInput refusal) {
                if (round == MOST_CHECKS || !OriginDuties.CHANGED.equals(refusal.getMessage())) {
                    throw refusal;
                }
            }
        }
    }

    /** What control's calendar shows at this {@link System#nanoTime}, or a little less. */
    private long calendarAt(long thenNs) throws IOException {
        long nowMs = atLeader(control -> client.get(control, ControlServer.CALENDAR, Long.class));
        return nowMs + TimeUnit.NANOSECONDS.toMillis(thenNs - System.nanoTime());
    }

    /** The origins that answer from another {@link Seat} than the one that has their share, each with its own. */
    public Map<Server, String> unseatedOrigins() throws IOException {
        ServerSettings settings = listing().settings();
        Map<Server, String> seats = ServerSurvey.of(
                        client, settings.spec().origins(), Duration.ofSeconds(3), Seat.ROUTE, String.class)
                .answers();
        seats.entrySet()
                .removeIf(each -> each.getValue().isEmpty()
                        || settings.cap().admits(each.getKey().index(), each.getValue()));
        return seats;
    }

    /** On the operator's word that the origin has stopped in its former seat. */
    public long handShareOver(Server origin, String seat) throws IOException {
        return change(new Command.HandShareOver(origin.hostAndPort(), seat));
    }

    public long setCap(long bytesPerS) throws IOException {
        return change(new Command.SetCap(bytesPerS));
    }

    public long setPeerUpload(boolean on) throws IOException {
        return change(new Command.SetPeerUpload(on));
    }

    public long drain(Server scheduler, boolean on) throws IOException {
        return change(new Command.Drain(scheduler.name(), on));
    }

    public long revoke(long home) throws IOException {
        return change(new Command.Revoke(home, true));
    }

    /** Revokes all of them in one step, or lets them all in again. */
    public long setRevoked(List<Long> homes, boolean on) throws IOException {
        return change(new Command.RevokeAll(homes, on));
    }

    public long setSuspended(List<Long> homes, boolean on) throws IOException {
        return change(new Command.Suspend(homes, on));
    }

    public long setTokenKey(String key, boolean replaces) throws IOException {
        return change(new Command.SetTokenKey(key, replaces));
    }

    public long setFillHours(String hours) throws IOException {
        return change(new Command.SetFillHours(hours));
    }

    public long setFillBudget(long bytesPerS) throws IOException {
        return change(new Command.SetFillBudget(bytesPerS));
    }

    public long setTokensOnly(boolean on) throws IOException {
        return change(new Command.SetTokensOnly(on));
    }

    /** Takes an id for a home in each of these regions, as if they had enrolled. No restore gives one out again. */
    public List<Long> reserveIds(List<Integer> regions) throws IOException {
        ServerSettings settings = listing().settings();
        List<Long> ids = new ArrayList<>();
        for (int from = 0; from < regions.size(); from += Skips.SERIALS_PER_S) {
            List<Integer> some = regions.subList(from, Math.min(regions.size(), from + Skips.SERIALS_PER_S));
            Command.EnrolAll all = new Command.EnrolAll(some, settings);
            ids.addAll(all.ids(send(all)));
        }
        return ids;
    }

    public long reinstate(long home) throws IOException {
        return change(new Command.Revoke(home, false));
    }

    /** Gives servers a fresh master key for the next epoch. Wait for them all before {@link #useEpoch}. */
    public long prepareEpoch() throws IOException {
        Key master = ClusterDir.randomKey();
        prepared = master;
        return change(new Command.PrepareEpoch(master));
    }

    /** Homes spread their changes of key over the given time. Refused if another client has replaced the key that this one prepared. */
    public long useEpoch(int epoch, int changeOverS) throws IOException {
        return change(new Command.UseEpoch(epoch, changeOverS, Optional.ofNullable(prepared)));
    }

    /** Stops accepting every epoch but the current one. The ledger still credits their receipts, unless stolen. */
    public long retireEpochs(boolean stolen) throws IOException {
        return stolen
                ? change(new Command.RetireEpochs())
                : noted(send(
                        new Command.RetireRoutinely(),
                        "&" + ControlServer.CALLED_AT + "=" + System.currentTimeMillis()));
    }

    /** A caller that retires a manifest key must sign every title again, before and after. */
    public long rotate(Trust next) throws IOException {
        return noted(send(new Command.Rotate(next.rotations()), "&" + ControlServer.SIGNS_ALL));
    }

    public long setEnrolmentToken(String token) throws IOException {
        return change(new Command.SetEnrolmentToken(Sha256.ofToken(token)));
    }

    /** The directory with every change made before this call. */
    public Listing listing() throws IOException {
        Listing newest = atLeader(control -> {
            client.get(control, ControlServer.VERSION, Long.class);
            Listing last = known;
            Listing next = fetcher.newest(control.adminUri(), last);
            if (last != null
                    && Eras.isAsFounded(next.settings())
                    && next.settings().hasNotHeard(last)) {
                throw new IOException("it has lost its disks, and has yet to hear from another server");
            }
            return next;
        });
        known = newest;
        finder.learn(newest);
        return newest;
    }

    /** The last that {@link #listing} gave, for what must go on while control is down. */
    public @Nullable Listing lastListing() {
        return known;
    }

    /**
     * Lets a control that has lost changes go on with the servers that answer now, under this cap. Without one, it is refused
     * unless all have answered. Returns the version in force.
     */
    public long resume(@Nullable Long capBytesPerS) throws IOException {
        return resume(capBytesPerS, false);
    }

    /** The same, perhaps on the operator's word that no origin runs which control does not know of. */
    public long resume(@Nullable Long capBytesPerS, boolean othersAreStopped) throws IOException {
        String path = ControlServer.RESUME
                + (capBytesPerS == null
                        ? ""
                        : "?" + ControlServer.CAP + "=" + capBytesPerS
                                + (othersAreStopped ? "&" + ControlServer.STOPPED : ""));
        return atLeader(control -> Json.MAPPER.readValue(client.send(control, "POST", path, new byte[0]), Long.class));
    }

    /** Gives that word to a control that has resumed without it. */
    public long noOtherOriginRuns() throws IOException {
        return change(SettingsRules.NO_UNKNOWN_ORIGIN);
    }

    /** Whether control has lost changes, and a server that it has yet to hear may know of them. */
    public boolean awaitsServers() throws IOException {
        return atLeader(control -> client.get(control, ControlServer.ALL_HEARD, Long.class)) == 0;
    }

    /** Whether control has lost changes, and a server that it has yet to hear may know that this edition was purged. */
    public boolean isInDoubt(int title) throws IOException {
        return atLeader(control -> client.get(control, ControlServer.DOUBTED + "?title=" + title, Boolean.class));
    }

    /** The content of a {@link ControlBackup}, with every change made before this call. */
    byte[] backup() throws IOException {
        return atLeader(
                control -> client.withTimeout(BACKUP_TIMEOUT).send(control, "GET", ControlServer.BACKUP, new byte[0]));
    }

    /** The version that shows every change made through this client, or 0 if it has made none. */
    public long newestChange() {
        return newestChange.get();
    }

    /** Whether it has sent a change, answered or not. */
    public boolean hasSent() {
        return hasSent;
    }

    /** Waits until this version is in force on every server that answers. */
    public Rollout awaitRollout(long version, Duration limit) throws IOException {
        return Rollout.await(client, listing().settings().spec().servers(), version, limit);
    }

    /** Waits for servers that are down as well, and returns those where the version is not in force in time. */
    public List<Server> awaitServers(long version, Duration limit) throws IOException {
        long untilNs = System.nanoTime() + limit.toNanos();
        while (true) {
            List<Server> missing = awaitRollout(version, Duration.ZERO).missing();
            if (missing.isEmpty() || System.nanoTime() - untilNs >= 0) {
                return missing;
            }
            Pause.of(PAUSE);
        }
    }

    /**
     * Waits for a change to reach players: first the servers, then the homes that schedulers tell of changes, until each has
     * said that it acts on this one. In a small fleet those are all. Others learn of a new name when it is asked for, and of
     * other changes at their next poll, which is given the time that it takes at the least.
     */
    public HomeRollout awaitPlayers(long version) throws IOException {
        return HomeRollout.await(client, listing().settings().spec().servers(), version, WATCHERS_PATIENCE);
    }

    @Override
    public void close() {
        client.close();
    }

    private <V> long inBatches(Map<String, V> byName, Function<Map<String, V>, Command> command) throws IOException {
        for (List<Map.Entry<String, V>> batch : byName.entrySet().stream()
                .gather(Gatherers.windowFixed(NAMES_PER_BATCH))
                .toList()) {
            change(command.apply(batch.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
        }
        return change(new Command.Barrier());
    }

    long change(Command command) throws IOException {
        return noted(send(command));
    }

    private long noted(Outcome outcome) {
        long version = outcome.version();
        newestChange.accumulateAndGet(version, Math::max);
        return version;
    }

    private Outcome send(Command command) throws IOException {
        return send(command, "");
    }

    private Outcome send(Command command, String parameters) throws IOException {
        hasSent = true;
        String path = ControlServer.COMMAND + "?request=" + random.nextLong(1, Long.MAX_VALUE) + parameters;
        return atLeader(control -> client.post(control, path, command, Outcome.class));
    }

    /** A call that is given up runs on to its timeout, unheard. */
    private <T> T unlessReplaced(Call<T> call, Server replica) throws IOException {
        FutureTask<T> answer = new FutureTask<>(() -> call.on(replica));
        Thread.startVirtualThread(answer);
        List<Server> others = finder.replicas().stream()
                .filter(other -> !other.equals(replica))
                .toList();
        while (true) {
            try {
                return answer.get(SUSPECT_AFTER.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                if (leaderAmong(others).isPresent() && !answer.isDone()) {
                    throw new IOException(replica.name() + " does not answer, and another replica leads");
                }
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException failure -> throw failure;
                    case RuntimeException refusal -> throw refusal;
                    case null, default -> throw new IllegalStateException(e);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }

    /** A replica that refuses the admin token may only have yet to restart, so it takes most of them to settle that. */
    private <T> T atLeader(Call<T> call) throws IOException {
        long untilNs = System.nanoTime() + patience.toNanos();
        int first = Math.max(0, finder.replicas().indexOf(leader));
        Map<Server, Unauthorized> refusals = new HashMap<>();
        Map<Server, String> waits = new HashMap<>();
        for (int tried = 0; ; tried++) {
            List<Server> controls = finder.replicas();
            Server replica = controls.get((first + tried) % controls.size());
            Exception failure;
            try {
                T result = unlessReplaced(call, replica);
                leader = replica;
                return result;
            } catch (Unauthorized e) {
                refusals.put(replica, e);
                failure = e;
            } catch (IOException e) {
                refusals.remove(replica);
                failure = e;
                waits.compute(
                        replica,
                        (_, _) -> String.valueOf(e.getMessage()).contains(ControlServer.AWAITS_SERVERS)
                                ? e.getMessage()
                                : null);
            }
            if (tried >= controls.size() - 1) {
                finder.searchSoon();
                failure = refusals.isEmpty()
                        ? failure
                        : refusals.values().iterator().next();
                if (failure instanceof Unauthorized refusal && refusals.size() >= majority) {
                    throw refusal;
                }
                if (System.nanoTime() - untilNs >= 0) {
                    // Only the leader says what it waits for, and so says the most.
                    throw new IOException(
                            waits.values().stream()
                                    .max(Comparator.comparingInt(String::length))
                                    .orElse("control has no leader in reach (" + failure.getMessage()
                                            + "); see `hearthcast status`"),
                            failure);
                }
            }
            Pause.of(tried < controls.size() ? Duration.ZERO : PAUSE);
        }
    }
}
