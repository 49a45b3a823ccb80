package hearthcast.server.directory;

import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.TrustStore;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.ExcerptQuery;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.ExcerptSource;
import hearthcast.client.directory.Head;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Urgency;
import hearthcast.client.directory.WatcherPass;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Handler;
import hearthcast.daemon.admin.Listener;
import hearthcast.server.directory.Outlet.Lane;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Hands a server's directory on: all of it to other servers, and its public parts to homes, within its share of the cap. */
public final class DirectorySupply {
    /** A scheduler's gauge: every home that it tells of changes acts on those up to this version. */
    public static final String VERSION_AT_WATCHERS = "directory_version_at_watchers";

    /** A scheduler's gauge: the newest version that such a home had yet to confirm when it fell silent. */
    public static final String VERSION_MISSED = "directory_version_missed";

    /** A scheduler's gauge: within this time, every home that it does not tell of changes has been asked to poll. */
    public static final String POLL_ROUND = "directory_poll_round_seconds";

    /** Homes are told to come back this far apart, which holds the polls of up to 60,000 to 200 a second. */
    private static final long POLL_SPACING_MS = 5;

    /** And further apart under a small cap, so that polls which bring nothing take a third of the share at most. */
    private static final int SPACING_OVER_COST = 3;

    private static final int EMPTY_OFFER_BYTES = 100;

    /** Where other homes wait longer than this for a change, telling a few at once would only hold commands up. */
    private static final long MOST_BACKLOG_FOR_WATCHERS_MS = 5_000;

    /** Versions stay exact as gauges, whatever the thief of a directory key shows. This is 35,000 years of milliseconds. */
    private static final long MAX_SHOWN_VERSION = 1L << 50;

    private final TrustStore trust;
    private final BooleanSupplier isCurrent;
    private final LongSupplier uncheckedMs;
    private final PartStock forServers = new PartStock();
    private final PartStock forHomes = new PartStock();
    private final AtomicLong newestAtCallers = new AtomicLong();
    private final AtomicLong newestAtHomes = new AtomicLong();
    private final ToLongFunction<Listing> share;
    private final Outlet outlet;
    private volatile @Nullable Listing stock;
    private final PollSchedule schedule = new PollSchedule();
    private final Watchers watchers = new Watchers(DirectorySupply::nowMs);
    private volatile Consumer<AdminRequest> pollListener = _ -> {};
    private volatile ToLongFunction<Listing> leastVersion = _ -> 0;
    private boolean servesHomes;
    private volatile @Nullable ExcerptSource excerpts;

    /** Null on control, which homes are to leave at their next poll. */
    private volatile @Nullable BooleanSupplier hearsAllSchedulers;

    /** Control's own. Callers are turned away while {@code isCurrent} is false. */
    public DirectorySupply(TrustStore trust, BooleanSupplier isCurrent, LongConsumer meter) {
        this(trust, isCurrent, () -> 0, listing -> listing.settings().cap().ofControlReplica(), new Outlet(meter));
    }

    DirectorySupply(
            TrustStore trust,
            BooleanSupplier isCurrent,
            LongSupplier uncheckedMs,
            ToLongFunction<Listing> share,
            Outlet outlet) {
        this.share = share;
        this.outlet = outlet;
        this.trust = trust;
        this.isCurrent = isCurrent;
        this.uncheckedMs = uncheckedMs;
    }

    public synchronized void publish(Listing listing) {
        forServers.stock(listing.parts(true));
        stock = listing;
        stockForHomes();
        followShare();
        notifyAll();
    }

    private synchronized void stockForHomes() {
        Listing now = stock;
        ExcerptSource before = excerpts;
        if (servesHomes && now != null) {
            ExcerptSource next = new ExcerptSource(now, before);
            forHomes.stock(next.parts());
            excerpts = next;
            watchers.onVersion(now.version(), before == null || next.isNewsAfter(before));
        }
    }

    synchronized void followShare() {
        Listing now = stock;
        if (now != null) {
            outlet.setShare(share.applyAsLong(now));
        }
    }

    /** Only for a server that supplies homes. */
    public void reportTo(Metrics metrics) {
        outlet.reportTo(metrics);
    }

    public void serveServers(AdminServer admin) {
        admin.route("GET", DirectoryOffer.HEAD, Access.SERVER, 0, request -> {
            newestAtCallers.accumulateAndGet(
                    request.number(request.optional("seen") == null ? "after" : "seen"), Math::max);
            awaitNewer(request.number("after"), Math.clamp(request.number("wait_ms"), 0, DirectoryOffer.MAX_WAIT_MS));
            return AdminReply.json(offer(request, 0, uncheckedMs.getAsLong(), stock(), Listing::signed));
        });
        admin.route(
                "GET", DirectoryOffer.PART, Access.SERVER, 0, request -> AdminReply.bytes(part(request, forServers)));
        admin.route("GET", TrustStore.ROUTE, Access.ANYONE, 0, request -> AdminReply.json(rotationsFor(request)));
    }

    /** The highest version that a server has said it holds since the last call. */
    public long takeNewestAtCallers() {
        return newestAtCallers.getAndSet(0);
    }

    /** The highest version that a home has proved it holds, when that was later than this server's. */
    long newestAtHomes() {
        return newestAtHomes.get();
    }

    public synchronized void serveHomes(Listener listener) {
        servesHomes = true;
        stockForHomes();
        limitErrors(listener);
        serveReports(listener, DirectoryOffer.LATER, Listener.DEFAULT_MAX_BODY_BYTES, request -> {
            long version = Head.versionOf(request.body(), trust.now());
            newestAtHomes.accumulateAndGet(Math.min(version, MAX_SHOWN_VERSION), Math::max);
            return AdminReply.empty();
        });
        listener.route(
                "GET",
                TrustStore.ROUTE,
                Access.ANYONE,
                0,
                request -> outlet.pace(Lane.PRESSING, () -> AdminReply.json(rotationsFor(request))));
        listener.route("GET", DirectoryOffer.HEAD, Access.ANYONE, 0, this::refuseOldHome);
        listener.route("GET", ExcerptReply.POLL, Access.ANYONE, 0, this::excerpt);
        listener.route("GET", DirectoryOffer.PART, Access.ANYONE, 0, this::partForHome);
        listener.route(
                "GET",
                DirectoryOffer.REVOKED,
                Access.ANYONE,
                0,
                request -> outlet.pace(Lane.POLL_AGAIN, () -> isRevoked(request)));
    }

    /** A home that has a version below this one keeps it: it knows more than this directory does. */
    public void spareHomesBelow(ToLongFunction<Listing> version) {
        leastVersion = version;
    }

    /** Part of {@link #serveHomes}, for a port that is open for a while before that. */
    public void limitErrors(Listener listener) {
        listener.limitErrors(error -> outlet.pace(Lane.REFUSAL, () -> error));
    }

    /** A route on which homes tell something. The handler runs only once its reply is sure of room. */
    void serveReports(Listener listener, String path, int maxBodyBytes, Handler handler) {
        listener.route("POST", path, Access.ANYONE, maxBodyBytes, outlet.paceBefore(handler));
    }

    /** Whether replies to homes wait for room, so that one should leave out what it can. */
    boolean isBusy() {
        return outlet.isBusy();
    }

    Outlet outlet() {
        return outlet;
    }

    /** The one listener is shown each home's poll. */
    void onPoll(Consumer<AdminRequest> listener) {
        pollListener = listener;
    }

    /** What only a scheduler does for homes. */
    void serveWatchers(Listener listener, BooleanSupplier hearsAll, Metrics metrics) {
        listener.route("GET", ExcerptReply.WATCH, Access.ANYONE, 0, request -> {
            boolean hasNews =
                    watchers.await(request.number(ExcerptReply.WATCHER), request.number("after"), spacingMs());
            return outlet.pace(Lane.POLL, () -> AdminReply.json(hasNews));
        });
        metrics.gauge(VERSION_AT_WATCHERS, "The version that has reached all homes that are told of changes.", () ->
                (double) watchers.versionAtAll());
        metrics.gauge(VERSION_MISSED, "The newest version that such a home lacked when it fell silent.", () ->
                (double) watchers.versionMissed());
        metrics.gauge(
                POLL_ROUND,
                "The time until the last poll that homes have been given.",
                () -> (double) schedule.backlogMs(nowMs()) / 1e3);
        hearsAllSchedulers = hearsAll;
    }

    /** The poll of a home of 0.4.0 or earlier. Until it lacks something it is only told when to come back, as refused homes come sooner. */
    private AdminReply refuseOldHome(AdminRequest request) {
        return outlet.pace(Lane.POLL, () -> {
            Listing listing = stock();
            if (listing.version() > request.number("after")) {
                throw new IOException("this home runs a release before 0.6.0; upgrade it");
            }
            return AdminReply.json(offer(request, nextPollInMs(), uncheckedMs.getAsLong(), listing, Listing::signed));
        });
    }

    private AdminReply partForHome(AdminRequest request) {
        return outlet.pace(lane(request, Lane.PAGE, Lane.PAGE_AGAIN), () -> AdminReply.bytes(part(request, forHomes)));
    }

    /** A home that is refused keeps no place among the polls to come, since it goes by its own back-off. */
    private AdminReply excerpt(AdminRequest request) {
        pollListener.accept(request);
        Poll poll = new Poll(request);
        Lane lane =
                poll.followsUp ? lane(request, Lane.PAGE, Lane.PAGE_AGAIN) : lane(request, Lane.POLL, Lane.POLL_AGAIN);
        return outlet.pace(lane, () -> {
            Draft draft = poll.draft();
            return AdminReply.bytes(poll.finish(draft, draft.source.answer(poll.query, poll.after)));
        });
    }

    /** The same reply, with less news if need be. Null if it is longer all the same, or cannot be paid for. */
    byte @Nullable [] excerptWithin(AdminRequest request, int mostBytes, IntPredicate pay) throws IOException {
        Poll poll = new Poll(request);
        Draft draft = poll.draft();
        // The titles' length may take one more byte to say.
        int otherBytes = draft.reply.toBytes().length + 1;
        byte[] titles = draft.source.answer(poll.query, poll.after, mostBytes - otherBytes);
        int bytes = otherBytes + titles.length;
        return bytes <= mostBytes && pay.test(bytes) ? poll.finish(draft, titles) : null;
    }

    /** @param reply without titles, and with the longest wait */
    private record Draft(ExcerptSource source, ExcerptReply reply) {}

    /** One home's poll, by either carrier. */
    private final class Poll {
        final AdminRequest request;
        final long after;
        final ExcerptQuery query;
        final boolean followsUp;
        final boolean mayWatch;

        Poll(AdminRequest request) {
            this.request = request;
            after = request.number("after");
            String asked = request.optional(ExcerptQuery.PARAMETER);
            query = asked == null ? ExcerptQuery.NOTHING : ExcerptQuery.parse(asked);
            followsUp = request.optional(ExcerptReply.FOLLOWS_UP) != null;
            mayWatch = hearsAllSchedulers != null
                    && request.optional(WatcherPass.SEAL) != null
                    && schedule.backlogMs(nowMs()) < MOST_BACKLOG_FOR_WATCHERS_MS
                    && admit(WatcherPass.read(request::number));
        }

        Draft draft() throws IOException {
            long unchecked = uncheckedMs.getAsLong();
            ExcerptSource source = excerpts();
            Listing listing = source.listing();
            if (listing.head().root().length == 0) {
                throw new IOException(
                        "this server's directory was signed by an earlier release; upgrade control first");
            }
            if (after > 0 && after < leastVersion.applyAsLong(listing)) {
                throw new IOException("control has lost its disks, and has yet to hear from another server");
            }
            BooleanSupplier hearsAll = hearsAllSchedulers;
            DirectoryOffer offer = offer(
                    request,
                    DirectoryOffer.MAX_POLL_MS,
                    unchecked,
                    listing,
                    signed -> signed.head().root());
            return new Draft(
                    source,
                    new ExcerptReply(
                            offer,
                            listing.version(),
                            mayWatch,
                            hearsAll != null && hearsAll.getAsBoolean(),
                            new byte[0]));
        }

        /** Books the next poll. */
        byte[] finish(Draft draft, byte[] titles) {
            return draft.reply
                    .with(followsUp || mayWatch ? 0 : nextPollInMs(), titles)
                    .toBytes();
        }
    }

    /** One that has a place keeps it, so that it hears at once of a new key, or that its revocation is undone. */
    private boolean admit(WatcherPass pass) {
        Listing now = stock;
        return (watchers.has(pass.name()) || (now != null && pass.isValid(now.keyring())))
                && watchers.admit(pass.name(), MOST_BACKLOG_FOR_WATCHERS_MS / spacingMs());
    }

    private static Lane lane(AdminRequest request, Lane routine, Lane again) {
        return switch (Urgency.of(request.optional(Urgency.PARAMETER))) {
            case ROUTINE -> routine;
            case AGAIN -> again;
            case FIRST -> Lane.FIRST;
            case PRESSING -> Lane.PRESSING;
        };
    }

    /** Waits for a version above this one, and says whether there is one. */
    public synchronized boolean awaitNewer(long version, long waitMs) throws InterruptedException {
        long untilMs = nowMs() + waitMs;
        for (Listing now = stock; now == null || now.version() <= version; now = stock) {
            long leftMs = untilMs - nowMs();
            if (leftMs <= 0) {
                return false;
            }
            wait(leftMs);
        }
        return true;
    }

    /** @param unchecked read before the listing, so that it covers its version */
    private DirectoryOffer offer(
            AdminRequest request, long pollAfterMs, long unchecked, Listing listing, Function<Listing, byte[]> top) {
        boolean isNewer = listing.version() > request.number("after");
        boolean lacksSome = request.optional("rotations") != null
                && request.number("rotations") < trust.now().rotations().size();
        return new DirectoryOffer(
                isNewer ? top.apply(listing) : new byte[0],
                pollAfterMs,
                lacksSome ? rotationsFor(request) : List.of(),
                request.number("after") > Math.max(listing.version(), newestAtHomes.get()),
                unchecked,
                System.currentTimeMillis());
    }

    private List<Rotation> rotationsFor(AdminRequest request) {
        List<Rotation> all = trust.now().rotations();
        return request.optional(TrustStore.KNOWN) == null
                ? all
                : all.subList(Math.clamp(request.number(TrustStore.KNOWN), 0, all.size()), all.size());
    }

    private AdminReply isRevoked(AdminRequest request) throws IOException {
        Listing listing = stock();
        if (listing.version() < request.number("version")) {
            throw new IOException("this server's directory is older than the caller's");
        }
        return AdminReply.json(listing.keyring().isRevoked(request.number("home")));
    }

    private byte[] part(AdminRequest request, PartStock parts) throws IOException {
        var _ = stock();
        byte[] bytes = parts.get(request.query("hash"));
        if (bytes == null) {
            throw new IOException("the directory has no such part now");
        }
        return bytes;
    }

    private Listing stock() throws IOException {
        return ifCurrent(stock);
    }

    private ExcerptSource excerpts() throws IOException {
        return ifCurrent(excerpts);
    }

    private <T> T ifCurrent(@Nullable T now) throws IOException {
        if (now == null || !isCurrent.getAsBoolean()) {
            throw new IOException("this server has no current directory");
        }
        return now;
    }

    private long nextPollInMs() {
        return schedule.book(nowMs(), spacingMs());
    }

    private long spacingMs() {
        return Math.max(POLL_SPACING_MS, SPACING_OVER_COST * outlet.costMs(EMPTY_OFFER_BYTES));
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
