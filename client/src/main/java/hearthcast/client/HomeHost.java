package hearthcast.client;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Inquirer;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.client.health.Experience;
import hearthcast.client.health.Lookout;
import hearthcast.core.Home;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.link.HomeLink;
import hearthcast.core.reach.Reach;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transport;
import hearthcast.transport.media.VerifyingTransport;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import hearthcast.transport.net.OwnAddresses;
import hearthcast.transport.net.OwnNat;
import hearthcast.transport.peer.HomeTransport;
import hearthcast.transport.peer.Supply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Home} on a loop: enrols it, follows the directory, renews its key, and takes requests from any thread.
 * {@link ViewerClient} and the box process are both built on it.
 */
public final class HomeHost implements SegmentFetcher, AutoCloseable {
    /** The longest that one request may take. */
    public static final Duration MAX_DEADLINE = Duration.ofMinutes(1);

    /** Bounds the loop's queue. The core has a lower limit of its own on the requests that it works on. */
    private static final int MAX_OPEN_REQUESTS = 1_024;

    private static final int OVER_LIMIT_RETRY_MS = 1_000;

    /** The core may give these with no jitter. */
    private static final Set<Refusal> FIXED_WAITS = Set.of(Refusal.UNKNOWN_TITLE, Refusal.REVOKED, Refusal.OVER_LIMIT);

    private static final long QUIET_POLL_US = 50_000;

    /** How long a new core waits for a moment without requests. Those that are open then lose what they had fetched. */
    private static final long MOST_QUIET_WAIT_US = 4_000_000;

    /** What a box adds to a viewer. Called on the loop. */
    public interface Extras {
        Extras NONE = new Extras() {};

        /** Asked whenever a core is made: at the start, and after a change of key. */
        default Home.@Nullable Box box() {
            return null;
        }

        /** The titles that its cache has segments of. Called on any thread. */
        default Set<Integer> cachedTitles() {
            return Set.of();
        }

        default void onStarted(Home home) {}

        /** The time from the first ask for a segment or run to the first answer from a scheduler. */
        default void onDecision(long tookUs) {}
    }

    private final Loop loop;
    private final HomeSocket socket;
    private final OwnNat nat;
    private final JoinFile join;
    private final Path dataDir;
    private final Credentials enrolled;
    private final HomeDirectory directory;
    private final HomeTransport transfers;
    private final Transport transport;
    private final SchedulerWatch schedulers;
    private final Experience experience;
    private final Lookout lookout;
    private final Inquirer inquirer;
    private final Set<Pending<?>> open = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Throwable stoppedBy;
    private volatile @Nullable KeyRenewal renewal;

    // The loop's own.
    private Extras extras = Extras.NONE;
    private @Nullable Core core;
    private final Set<Request> atCore = new LinkedHashSet<>();

    /** The key that the next core will have, while this one is retiring. */
    private @Nullable Credentials successor;

    private int readAheadUs;
    private int greetings;

    private record Core(Home home, LoopEnv env, HomeLink link, int epoch) {}

    /** Blocks until the home is enrolled and has a directory. Both come from {@code dataDir} after the first time. */
    public HomeHost(Loop loop, DatagramSocket socket, JoinFile join, @Nullable String region, Path dataDir)
            throws IOException {
        this.loop = loop;
        this.join = join;
        this.dataDir = dataDir;
        this.enrolled = Enrolment.credentials(join, region, dataDir);
        this.directory = HomeDirectory.start(join, HomeId.region(enrolled.id()), dataDir, enrolled);
        this.socket = new HomeSocket(loop, socket, directory, this::ownShards, this::greet);
        this.nat = new OwnNat(loop, this.socket, this.socket::ownAddresses);
        this.transfers = loop.call(() -> new HomeTransport(loop, this.socket::sendToPeer, this.socket::routes));
        this.experience = directory.played().experience();
        this.lookout = new Lookout(experience, directory, enrolled.id());
        this.inquirer = new Inquirer((shard, datagram) ->
                loop.execute(() -> this.socket.send(shard, new UnsafeBuffer(datagram), datagram.length)));
        this.transport = new VerifyingTransport(
                directory.played().viewing().arrivals().watching(lookout.watching(transfers)), directory.verifier());
        this.schedulers = new SchedulerWatch(loop, this::greetShards);
    }

    public void start(Extras with) {
        directory.keepOnly(with::cachedTitles);
        loop.run(() -> {
            extras = with;
            startCore(enrolled);
            socket.receive(nat.before(transfers.before(this::onDatagram)));
            if (with.box() != null) {
                watchAddresses();
            }
        });
        directory.inquireThrough(inquirer);
        directory.retestWith(due -> loop.execute(() -> lookout.retest(due, this::greet, socket::route)));
        renewal = new KeyRenewal(enrolled, directory, join, dataDir, renewed -> loop.execute(() -> retireFor(renewed)));
    }

    /** Lets the home upload. Only on the loop, and once started. */
    public void serve(Supply supply) {
        transfers.serve(supply);
    }

    public long id() {
        return enrolled.id();
    }

    public HomeDirectory directory() {
        return directory;
    }

    /** The current core. Only on the loop, and once started. */
    public Home home() {
        if (core == null) {
            throw new IllegalStateException("the home has not started");
        }
        return core.home;
    }

    /** Only on the loop. */
    public void advertise(Offer offer) {
        if (successor == null) {
            home().advertise(offer);
            noteOffer(offer);
        }
    }

    /** How long it is since a datagram came from a scheduler of this home's region. */
    public long schedulerSilenceUs() {
        return schedulers.silenceUs();
    }

    /** Fails a fetch that has just begun with {@link CutOffException}, as soon as it is clear that no scheduler answers. */
    public CompletableFuture<Fetched> unlessCutOff(CompletableFuture<Fetched> fetch) {
        return schedulers.watch(fetch);
    }

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        return request(
                segment,
                true,
                deadline,
                (requester, timeUs) ->
                        home().request(segment, timeUs, startup, mayDowngrade, lookout.watching(requester)));
    }

    @Override
    public void abandon(long segment) {
        loop.execute(() -> {
            home().abandon(segment);
            for (Request request : List.copyOf(atCore)) {
                if (request.segment == segment) {
                    atCore.remove(request);
                    request.pending.fail(new CancellationException("nobody waits for the segment"));
                }
            }
        });
    }

    @Override
    public CompletableFuture<Fetched> fetchNewest(long from, Duration deadline) {
        return request(from, false, deadline, (requester, timeUs) -> home().requestNewest(from, timeUs, requester));
    }

    private CompletableFuture<Fetched> request(
            long segment, boolean isExact, Duration deadline, ObjIntConsumer<Requester> call) {
        long askedUs = Loop.nowUs();
        if (segment < 0 || !deadline.isPositive() || deadline.compareTo(MAX_DEADLINE) > 0) {
            throw new IllegalArgumentException("cannot fetch segment " + segment + " within " + deadline);
        }
        if (open.size() >= MAX_OPEN_REQUESTS) {
            return CompletableFuture.failedFuture(refusal(Refusal.OVER_LIMIT, OVER_LIMIT_RETRY_MS));
        }
        Pending<Fetched> pending = track();
        long dueUs = askedUs + TimeUnit.MICROSECONDS.convert(deadline);
        Request request = new Request(isExact ? segment : -1, pending, dueUs, call);
        int title = SegmentKey.title(segment);
        if (directory.listing().knows(title)) {
            if (catalog().title(title) == null) {
                directory.refreshSoon();
            }
            loop.execute(request::ask);
        } else {
            var _ = directory.lookUp(title, deadline.dividedBy(2)).thenAccept(isAnswered -> {
                if (isAnswered) {
                    loop.execute(request::ask);
                } else {
                    pending.fail(unanswered());
                }
            });
        }
        return pending.result;
    }

    @Override
    public void prepare(long segment) {
        loop.execute(() -> home().prepare(segment));
    }

    @Override
    public void followsSlowly(long segment) {
        loop.execute(() -> home().followsSlowly(segment));
    }

    @Override
    public CompletableFuture<Integer> outlook(long segment) {
        Pending<Integer> pending = track();
        loop.execute(() -> pending.complete(home().outlook(segment)));
        return pending.result;
    }

    @Override
    public void readAhead(Duration duration) {
        int durationUs = Math.clamp(TimeUnit.MICROSECONDS.convert(duration), 0, Integer.MAX_VALUE);
        loop.execute(() -> {
            readAheadUs = durationUs;
            home().readAhead(durationUs);
        });
    }

    @Override
    public void onPublished(long segment) {
        loop.execute(() -> home().onPublished(segment));
    }

    @Override
    public CompletableFuture<Integer> liveEdge(int rendition) {
        Pending<Integer> pending = track();
        loop.execute(() -> pending.complete(home().liveEdge(rendition)));
        return pending.result;
    }

    @Override
    public CompletableFuture<Duration> newestFor(long segment) {
        Pending<Duration> pending = track();
        loop.execute(() -> pending.complete(Duration.ofNanos(1_000 * home().newestForUs(segment))));
        return pending.result;
    }

    @Override
    public @Nullable Title findTitle(String name) {
        return directory.findTitle(name);
    }

    @Override
    public @Nullable Title lookUpTitle(String name) {
        try {
            return directory.lookUpTitle(name);
        } catch (TimeoutException unanswered) {
            throw unanswered();
        }
    }

    @Override
    public void refreshCatalog() {
        directory.refreshSoon();
    }

    @Override
    public void onPlayedFromCache(long segment) {
        directory.onPlayedFromCache(SegmentKey.title(segment));
        loop.execute(() -> home().onPlayedFromCache(segment));
    }

    @Override
    public boolean isRevoked() {
        return directory.isLatelyRevoked(id());
    }

    @Override
    public Catalog catalog() {
        return directory.catalog();
    }

    /** Fails all requests, open and to come. From any thread. */
    public void abandon(Throwable cause) {
        stoppedBy = cause;
        open.forEach(pending -> pending.result.completeExceptionally(cause));
    }

    /** Leaves the loop and the socket to their owner. */
    @Override
    public void close() {
        abandon(new IllegalStateException("the viewer is closed"));
        KeyRenewal running = renewal;
        if (running != null) {
            running.close();
        }
        directory.close();
        nat.close();
    }

    /** For a title that no server has said anything about. */
    static RefusedException unanswered() {
        return refusal(Refusal.NO_SCHEDULER, (int) DirectoryOffer.MIN_POLL_MS);
    }

    static RefusedException unknownTitle() {
        return refusal(Refusal.UNKNOWN_TITLE, (int) DirectoryOffer.MIN_POLL_MS);
    }

    static RefusedException refusal(Refusal reason, int leastMs) {
        return new RefusedException(
                reason, leastMs + ThreadLocalRandom.current().nextInt(leastMs / 2 + 1));
    }

    private <T> Pending<T> track() {
        Pending<T> pending = new Pending<>();
        open.add(pending);
        Throwable cause = stoppedBy;
        if (cause != null) {
            pending.result.completeExceptionally(cause);
            open.remove(pending);
        }
        return pending;
    }

    private void onDatagram(DirectBuffer datagram, int length, long from) {
        if (inquirer.onDatagram(datagram, length)) {
            // The directory answers even while the shard sheds every ask, so this says nothing of the shard.
            return;
        }
        if (directory.topology().regions().get(HomeId.region(id())).shards().contains(from)) {
            schedulers.onHeard();
        }
        lookout.onDatagram(datagram, length, from);
        home().onDatagram(datagram, length, from);
    }

    /** A box looks at its addresses whenever it wakes, which an idle one does only to beat. */
    private void watchAddresses() {
        Objects.requireNonNull(core).env.wakeAt(0);
        loop.after(OwnAddresses.FRESH_US / 2, this::watchAddresses);
    }

    /** Neighbours in the ring never share a process. */
    private void greetShards(int count) {
        List<Long> shards = ownShards();
        for (int left = count; left > 0; left--) {
            greet(shards.get(Math.floorMod(id() + greetings++, shards.size())));
        }
    }

    private List<Long> ownShards() {
        return Objects.requireNonNull(core).link.ownRegion().shards();
    }

    private void noteOffer(Offer offer) {
        experience.lendsWhile(() -> offer.slots() > 0 && directory.topology().peerUpload());
    }

    private void greet(long shard) {
        new Reach(Objects.requireNonNull(core).link, 0).hello(shard, false);
    }

    private void startCore(Credentials me) {
        LoopEnv env = new LoopEnv(loop, lookout.watching(nat), socket::ownAddresses);
        Witness witness = new Witness() {
            @Override
            public void decided(long tookUs) {
                extras.onDecision(tookUs);
            }

            @Override
            public void originOutpaced(long origin) {
                experience.onOutpaced(origin);
            }

            @Override
            public List<Long> words() {
                return experience.words();
            }
        };
        Home.Box box = extras.box();
        if (box != null) {
            noteOffer(box.offer());
        }
        Home home = new Home(env, me, directory, transport, Tuning.DEFAULT, witness, box);
        core = new Core(
                home, env, new HomeLink(env, me, directory, Tuning.DEFAULT, Witness.NONE, home.counters()), me.epoch());
        directory.reportAs(me);
        env.start(home);
        home.readAhead(readAheadUs);
        extras.onStarted(home);
    }

    /** A core has one key for life. The old one stops lending and lets its leases end, so no viewer is cut off. */
    private void retireFor(Credentials renewed) {
        if (successor != null) {
            successor = renewed;
            return;
        }
        Home.Box box = extras.box();
        boolean isShutOut = !directory.acceptsEpoch(Objects.requireNonNull(core).epoch);
        long noticeUs = 0;
        if (box != null) {
            advertise(new Offer(0, box.offer().uplinkBytesPerS(), box.offer().cacheBytes()));
            // Schedulers ignore a retired key, and grant nothing on a box that they do not hear.
            noticeUs = Math.max(0, Tuning.DEFAULT.maxLeaseUs() - (isShutOut ? schedulers.silenceUs() : 0));
        }
        successor = renewed;
        loop.after(noticeUs, () -> replaceWhenQuiet(Loop.nowUs() + MOST_QUIET_WAIT_US));
    }

    /** A busy home is never quiet, so in the end its open requests move to the new core, with their own deadlines. */
    private void replaceWhenQuiet(long latestUs) {
        if (!atCore.isEmpty() && Loop.nowUs() < latestUs) {
            loop.after(QUIET_POLL_US, () -> replaceWhenQuiet(latestUs));
            return;
        }
        List<Request> unanswered = List.copyOf(atCore);
        atCore.clear();
        Credentials renewed = Objects.requireNonNull(successor);
        successor = null;
        Objects.requireNonNull(core).env.stop();
        startCore(renewed);
        unanswered.forEach(request -> request.again().ask());
    }

    /** Each outcome is a task of its own, so that the caller's continuations never run inside the core. */
    private final class Pending<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();

        void complete(T value) {
            settle(() -> result.complete(value));
        }

        void fail(Throwable cause) {
            settle(() -> result.completeExceptionally(cause));
        }

        private void settle(Runnable outcome) {
            loop.execute(() -> {
                open.remove(this);
                outcome.run();
            });
        }
    }

    /** A fetch as one core was given it. What a core says after it has been replaced is ignored. */
    private final class Request implements Requester {
        /** By which it can be abandoned, or -1 if it is for whichever is newest. */
        private final long segment;

        private final Pending<Fetched> pending;
        private final long dueUs;
        private final ObjIntConsumer<Requester> call;

        /** @param call gives it to the current core, with the microseconds that are left */
        Request(long segment, Pending<Fetched> pending, long dueUs, ObjIntConsumer<Requester> call) {
            this.segment = segment;
            this.pending = pending;
            this.dueUs = dueUs;
            this.call = call;
        }

        Request again() {
            return new Request(segment, pending, dueUs, call);
        }

        void ask() {
            atCore.add(this);
            call.accept(this, (int) Math.max(0, dueUs - Loop.nowUs()));
        }

        @Override
        public void onPlayed(long played, Segment content, int centralBytes) {
            if (!atCore.remove(this)) {
                return;
            }
            pending.complete(Fetched.counted(played, content.content(), centralBytes));
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            if (atCore.remove(this)) {
                pending.fail(
                        FIXED_WAITS.contains(reason)
                                ? refusal(reason, retryAfterMs)
                                : new RefusedException(reason, retryAfterMs));
            }
        }
    }
}
