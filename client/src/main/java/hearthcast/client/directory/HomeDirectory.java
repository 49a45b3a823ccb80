package hearthcast.client.directory;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.TrustStore;
import hearthcast.client.directory.DirectoryRoot.Whereabouts;
import hearthcast.client.directory.Inquirer.Call;
import hearthcast.client.directory.PollTimer.Demand;
import hearthcast.client.directory.TitleWishes.Batch;
import hearthcast.client.health.Experience;
import hearthcast.client.health.Subject;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A home's directory, from its region's schedulers. It has only the titles that the home has a use for, fetches another when
 * that is wanted, and keeps those that it has up to date as it polls.
 */
public final class HomeDirectory extends CachedDirectory<Excerpt> {
    /** The longest that looking for a title blocks. */
    public static final Duration FIND_TIMEOUT = Duration.ofSeconds(3);

    /** A catalogue of up to so many editions is kept whole, which costs a new home about 45 KB. */
    static final int SMALL_CATALOG = 256;

    private static final Duration SEARCH_WAIT = Duration.ofMillis(500);
    private static final Duration DOUBTS_APART = Duration.ofSeconds(30);
    private static final Duration PLAYING_POLLS_APART = BusyTitles.REMEMBERED.dividedBy(2);
    private static final Duration LOOK_EVERY = Duration.ofMillis(20);

    /** A home that is told of changes still polls this often, to notice a scheduler that is cut off from it or from control. */
    private static final long WATCHING_POLLS_APART_MS = 10_000;

    /** And reports what it has played this often, so that a small fleet's figures are fresh. */
    private static final long WATCHING_REPORTS_APART_MS = 1_000;

    private static final long MAX_BACKOFF_MS = 60_000;

    private final int region;
    private final Courier courier = new Courier(HomeDirectory::nowMs);
    private final Played played = new Played(courier);
    private final Experience experience = played.experience();
    private volatile Consumer<List<Subject>> retester = _ -> {};
    private final PollTriggers doubts = new PollTriggers();
    private final Revocation revocation;
    private volatile @Nullable Credentials me;
    private volatile @Nullable Credentials watchesAs;
    private volatile @Nullable Reckoning calendar;
    private volatile long doubtedNs = System.nanoTime() - DOUBTS_APART.toNanos();
    private volatile long polledNs = System.nanoTime();
    private final CountDownLatch ready = new CountDownLatch(1);
    private final TitleWishes wishes = new TitleWishes();
    private final PollTimer timer = new PollTimer();
    private final DirectoryFetcher fetcher;
    private final ExcerptFiles files;
    private final SecondOpinions opinions;
    private final boolean startedEmpty;
    private volatile @Nullable Supplier<Set<Integer>> cached;
    private volatile boolean wantsAll;
    private volatile boolean areWishesAnswered = true;

    private final Object reporting = new Object();
    private volatile @Nullable URI lastAnswered;
    private volatile boolean isPressing;
    private volatile boolean hasFailed;
    private volatile boolean isInTouch;

    /** When the poll that a scheduler asked for is due. Earlier ones follow what viewers do, so their samples would be biased. */
    private volatile long sampleDueMs = Long.MIN_VALUE;

    // The polling thread owns these, and lends the sources to one round at a time.
    private final HomeSources sources;
    private final NewsWatch watch;
    private long successorsAskedIn;
    private Future<@Nullable ExcerptReply> round = CompletableFuture.<@Nullable ExcerptReply>completedFuture(null);

    /** Ends with the round, or once that has only control left and control is slow. It may well be down. */
    private CompletableFuture<Boolean> searched = CompletableFuture.completedFuture(true);

    private final Backoff backoff = new Backoff(DirectoryOffer.MIN_POLL_MS * 3 / 2, MAX_BACKOFF_MS, 1.5);

    private HomeDirectory(JoinFile join, TrustStore trust, int region, Path dataDir, ExcerptFiles files) {
        super(AdminClient.home(trust), trust, dataDir, files::read);
        this.files = files;
        startedEmpty = current() == null;
        fetcher = new DirectoryFetcher(client, trust);
        watch = new NewsWatch(client, threads, () -> timer.demand(Demand.NEWS), courier::doubtHttpAt);
        sources = new HomeSources(join, region, new Random());
        opinions = new SecondOpinions(
                threads,
                timer::isBusy,
                () -> sources.others(listing().frame.servers().value()));
        this.region = region;
        revocation = new Revocation(dataDir, writes);
    }

    /** Returns at once if there is a cached copy, and otherwise when a server has supplied one. */
    public static HomeDirectory start(JoinFile join, int region, Path dataDir) throws IOException {
        return start(join, region, dataDir, null);
    }

    /** The same for an enrolled home, which may be told of changes from its first poll on. */
    public static HomeDirectory start(JoinFile join, int region, Path dataDir, @Nullable Credentials enrolled)
            throws IOException {
        HomeDirectory directory =
                new HomeDirectory(join, new TrustStore(join), region, dataDir, new ExcerptFiles(dataDir));
        directory.watchesAs = enrolled;
        directory.markReadyIfListed();
        directory.repeat(directory::poll);
        directory.awaitFirst(directory.ready, "a first directory");
        return directory;
    }

    /** What this home has played. Schedulers are told from the first {@link #reportAs} on. */
    public Played played() {
        return played;
    }

    /** Servers that have failed are tried again at the pace of reports, so a larger fleet does that no more often. */
    public void retestWith(Consumer<List<Subject>> task) {
        retester = task;
    }

    /** From now on, and from the first {@link #reportAs}, it calls its region's schedulers by datagram where it can. */
    public void inquireThrough(Inquirer inquirer) {
        courier.sendThrough(inquirer);
    }

    public void reportAs(Credentials current) {
        courier.sealAs(current);
        me = current;
        watchesAs = current;
        if (revocation.isOpen(current.id(), listing())) {
            refreshSoon();
        }
    }

    /** This home's own revocation counts however long ago it was. */
    @Override
    public boolean isLatelyRevoked(long home) {
        return revocation.covers(home, listing());
    }

    /** The time by the server that was polled last. Null until one has told it. */
    public @Nullable Instant serversCalendar() {
        Reckoning told = calendar;
        return told == null ? null : told.instant();
    }

    /** The epoch that homes should have their keys in. */
    public int keyEpoch() {
        return listing().frame.root().keyEpoch();
    }

    /** A home that finds its epoch out of date changes its key at a random moment within this time. */
    public Duration keyChangeOver() {
        return Duration.ofSeconds(listing().frame.root().keyChangeOverS());
    }

    /** Whether servers take keys of this epoch. */
    public boolean acceptsEpoch(int epoch) {
        DirectoryRoot root = listing().frame.root();
        return Math.floorMod(root.keyEpoch() - epoch, Keyring.EPOCHS) <= root.earlierEpochs();
    }

    /** Whether any server answered the last poll. */
    public boolean isInTouch() {
        return isInTouch;
    }

    /** Like {@link #lookUpTitle}, but null also if it cannot tell. */
    public @Nullable Title findTitle(String name) {
        try {
            return lookUpTitle(name);
        } catch (TimeoutException unanswered) {
            return null;
        }
    }

    /**
     * Blocks to ask for a title that it lacks. Null only if a server that hears control has just said that it has none of this name.
     *
     * @throws TimeoutException if it cannot tell
     */
    public @Nullable Title lookUpTitle(String name) throws TimeoutException {
        Excerpt before = listing();
        if (before.hasAllOf(name)) {
            return before.titleNamed(name);
        }
        CompletableFuture<Boolean> wish = pressFor(wishes.forName(name));
        if (ExcerptQuery.mayBeName(name)) {
            hedge(
                    wish,
                    ExcerptQuery.of(List.of(name), List.of()),
                    () -> listing().hasAllOf(name));
        }
        boolean isAnswered = await(wish);
        Title found = titleNamed(name);
        if (found == null && !isAnswered) {
            throw new TimeoutException("no server has answered");
        }
        return found;
    }

    /** Asks for a title by its id. Ends as false if no server has answered within the limit. Never blocks. */
    public CompletableFuture<Boolean> lookUp(int title, Duration limit) {
        CompletableFuture<Boolean> wish = pressFor(wishes.forId(title));
        hedge(wish, ExcerptQuery.of(List.of(), List.of(title)), () -> catalog().title(title) != null);
        return wish.copy().completeOnTimeout(false, limit.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** While servers fail, or if the title was not listed a moment ago, the wish waits for a {@link #doubt}. */
    @Override
    public void want(int title) {
        if (TitleTree.isId(title)) {
            var _ = wishes.forId(title);
        }
        if (areWishesAnswered && !listing().knows(title)) {
            timer.demand(Demand.WISH);
        }
    }

    /**
     * Blocks to ask for those that it lacks of the titles in a cache, which would otherwise be deleted. A home that had a
     * directory on its disk lacks only the few that a crash cut off, so it gives up if no server answers.
     */
    public void learn(Set<Integer> titles) throws InterruptedIOException {
        for (int lacking = Integer.MAX_VALUE; ; ) {
            List<Integer> unknown =
                    titles.stream().filter(id -> !listing().knows(id)).toList();
            if (unknown.isEmpty() || (unknown.size() >= lacking && !startedEmpty)) {
                return;
            }
            var last = unknown.stream().map(wishes::forId).toList().getLast();
            boolean isMoving = unknown.size() < lacking;
            lacking = unknown.size();
            if (!await(isMoving ? pressFor(last) : last)) {
                Pause.of(LOOK_EVERY);
            }
        }
    }

    /**
     * Keeps the whole catalogue from now on, and blocks for as long as more of it arrives.
     *
     * @throws TimeoutException if that ends before it is whole
     */
    public Catalog wholeCatalog() throws TimeoutException {
        wantsAll = true;
        for (Excerpt now = listing(); ; now = listing()) {
            if (now.isWhole()) {
                return now.catalog();
            }
            var _ = await(pressFor(wishes.forName("")));
            if (listing().titles == now.titles) {
                throw new TimeoutException("no server has answered");
            }
        }
    }

    /** From now on it forgets titles that have long been unused, except for these. */
    public void keepOnly(Supplier<Set<Integer>> inCache) {
        cached = inCache;
    }

    /** Never blocks. However often it is called, it causes two polls a second at most that bring nothing. */
    public void refreshSoon() {
        timer.demand(Demand.DOUBT);
    }

    @Override
    public void doubt() {
        if (doubts.heed(listing().version(), Loop.nowUs())) {
            refreshSoon();
        }
    }

    /**
     * No scheduler is asked for such a segment, so the home itself has to keep the edition from being purged once it is
     * replaced. It polls often enough to hear of that in time. Never blocks.
     */
    public void onPlayedFromCache(int title) {
        played.addEdition(title);
        if (System.nanoTime() - polledNs > PLAYING_POLLS_APART.toNanos()) {
            refreshSoon();
        }
    }

    /** A home takes nothing of a title that it does not list. Its catalogue may be the one that is behind. */
    @Override
    protected boolean takesEditionOf(Manifest claim) {
        Title listed = catalog().title(SegmentKey.title(claim.segment()));
        boolean isListed = listed != null && listed.nonce().equals(claim.nonce());
        if (!isListed) {
            onUnknownSignature();
        }
        return isListed;
    }

    /** It may be a new key's, though it is far more often a liar's. */
    @Override
    protected void onUnknownSignature() {
        long nowNs = System.nanoTime();
        if (nowNs - doubtedNs > DOUBTS_APART.toNanos()) {
            doubtedNs = nowNs;
            refreshSoon();
        }
    }

    @Override
    void write(Excerpt excerpt) throws IOException {
        files.write(excerpt);
    }

    private Urgency urgency() {
        if (ready.getCount() > 0) {
            return Urgency.FIRST;
        }
        return isPressing ? Urgency.PRESSING : hasFailed ? Urgency.AGAIN : Urgency.ROUTINE;
    }

    private void markReadyIfListed() {
        Excerpt known = current();
        if (known != null && listsRegion(known)) {
            ready.countDown();
        }
    }

    private boolean listsRegion(Excerpt excerpt) {
        return region < excerpt.topology().regions().size();
    }

    private CompletableFuture<Boolean> pressFor(CompletableFuture<Boolean> wish) {
        isPressing = true; // Also for the rest of a poll that is under way.
        timer.demand(Demand.WISH);
        return wish;
    }

    private void hedge(CompletableFuture<Boolean> wish, ExcerptQuery query, BooleanSupplier isFound) {
        opinions.back(wish, other -> pull(other, query, true) != null && isFound.getAsBoolean());
    }

    private static boolean await(CompletableFuture<Boolean> wish) {
        try {
            return wish.get(FIND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } catch (ExecutionException | TimeoutException unanswered) {
            return false;
        }
    }

    private void poll() throws InterruptedException {
        polledNs = System.nanoTime();
        Excerpt before = current();
        Demand demand = timer.take();
        Batch wished = wishes.take();
        isPressing = demand == Demand.DOUBT || demand == Demand.WISH;
        ExcerptReply reply = refresh(wished);
        isInTouch = reply != null;
        URI source = lastAnswered;
        boolean isGoingWell = reply != null && source != null && catchUp(source);
        isPressing = false;
        if (reply != null && reply.offer().mayBeOld()) {
            var _ = searched.thenRun(wished::end);
        } else {
            wished.end();
        }
        areWishesAnswered = wished.isAnswered();
        if (!wishes.isEmpty() && areWishesAnswered) {
            timer.demand(Demand.WISH);
        }
        boolean isNews = demand == Demand.NEWS && before != null && listing().version() != before.version();
        if (demand != Demand.NONE && !wished.hasFoundAny() && !isNews) {
            timer.onFruitless();
        }
        if (reply == null || source == null || !isGoingWell) {
            timer.await(backoff.next(ThreadLocalRandom.current()));
        } else {
            backoff.reset();
            rest(source, reply);
        }
    }

    private void rest(URI source, ExcerptReply reply) throws InterruptedException {
        if (isBehind(listing())) {
            timer.await(DirectoryOffer.MIN_POLL_MS);
            return;
        }
        markReadyIfListed();
        if (!reply.mayWatch()) {
            // A look-up does not put off the poll that was due, or no sample of viewing would ever hold a start.
            long dueMs = nowMs() + reply.offer().pollAfterMs();
            sampleDueMs = nowMs() >= sampleDueMs ? dueMs : Math.min(sampleDueMs, dueMs);
            timer.await(sampleDueMs - nowMs() + 1);
            return;
        }
        sampleDueMs = Long.MIN_VALUE;
        watch.keepAt(source, listing().levelIn);
        for (long leftMs = WATCHING_POLLS_APART_MS;
                leftMs > 0 && !timer.await(WATCHING_REPORTS_APART_MS) && report(source, false);
                leftMs -= WATCHING_REPORTS_APART_MS) {}
    }

    private boolean isBehind(Excerpt now) {
        return wantsAll(now) ? !now.isWhole() : now.titles.tree.hasStale();
    }

    private boolean wantsAll(Excerpt now) {
        return wantsAll || now.frame.root().editions() <= SMALL_CATALOG;
    }

    /** Brings its titles up to date, or stops after a step if something needs a poll. False if the server fails. */
    private boolean catchUp(URI source) {
        long since = listing().levelIn;
        for (Excerpt now = listing(); isBehind(now); now = listing()) {
            if (pull(source, ExcerptQuery.toCatchUp(now.titles.tree, wantsAll(now), since), true) == null) {
                return false;
            } else if (listing().titles != now.titles) {
                if (timer.isDemanded()) {
                    return true;
                }
            } else if (since > 0) {
                // A server that missed a version cannot tell that a title changed in it, and then changed back.
                since = 0;
            } else {
                return false;
            }
        }
        Excerpt level = listing();
        List<String> names = level.version() == successorsAskedIn || level.isWhole()
                ? List.of()
                : level.titles.namesWithoutSuccessor();
        successorsAskedIn = level.version();
        return names.isEmpty() || pull(source, ExcerptQuery.of(names, List.of()), true) != null;
    }

    /** An answer that may be old starts a search for a fresher one. That can take long, so polls go on beside it. */
    private @Nullable ExcerptReply refresh(Batch wished) throws InterruptedException {
        URI answering = lastAnswered;
        if (!round.isDone() && answering != null) {
            return Stream.concat(Stream.of(answering), sources.schedulers(whereabouts()).stream())
                    .distinct()
                    .flatMap(source -> Stream.ofNullable(ask(source, wished)))
                    .findFirst()
                    .orElse(null);
        }
        Whereabouts servers = whereabouts();
        boolean lacksTitle = !wished.query().equals(ExcerptQuery.NOTHING);
        CompletableFuture<@Nullable ExcerptReply> first = new CompletableFuture<>();
        CompletableFuture<Boolean> search = new CompletableFuture<>();
        searched = search;
        round = threads.<@Nullable ExcerptReply>submit(() -> {
            try {
                return sources.poll(servers, nowMs(), lacksTitle, source -> {
                    if (isControl(source)) {
                        var _ = search.completeOnTimeout(true, SEARCH_WAIT.toMillis(), TimeUnit.MILLISECONDS);
                    }
                    ExcerptReply reply = ask(source, wished);
                    if (reply != null) {
                        first.complete(reply);
                    }
                    return reply;
                });
            } finally {
                search.complete(true);
                first.complete(null);
            }
        });
        try {
            first.get();
            return round.get(SEARCH_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException searching) {
            return first.join();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
    }

    private @Nullable Whereabouts whereabouts() {
        Excerpt known = current();
        return known == null ? null : known.frame.servers().value();
    }

    private boolean isControl(URI source) {
        return sources.controls(whereabouts()).contains(source);
    }

    /** Null if it does not answer. */
    private @Nullable ExcerptReply ask(URI source, Batch wished) {
        List<URI> addresses = new ArrayList<>(Hosts.everyAddress(List.of(source)));
        // An address that has failed beside a working one would cost each poll a timeout.
        URI working = lastAnswered;
        addresses.sort(Comparator.comparing(address -> !address.equals(working)));
        for (URI address : addresses) {
            courier.locate(address, shardOf(source));
            ExcerptReply reply = pull(address, wished.query(), false);
            if (reply != null) {
                lastAnswered = address;
                subject(source).ifPresentOrElse(experience::onServed, experience::onHeard);
                if (reply.offer().calendarMs() != 0) {
                    calendar = new Reckoning(Instant.ofEpochMilli(reply.offer().calendarMs()));
                }
                wished.onReply(listing(), reply.version(), reply.offer().mayBeOld());
                if (reply.offer().wantsHead()) {
                    showHead(address);
                }
                var _ = report(address, true);
                return reply;
            }
        }
        subject(source).ifPresent(silent -> {
            experience.onAsked(silent);
            if (experience.blames(silent)) {
                // No report follows, and with every scheduler's port shut none ever would.
                Thread.startVirtualThread(() -> courier.say(addresses.getFirst(), experience.words()));
            }
        });
        return null;
    }

    /** Empty but for the schedulers of the home's own region. */
    private Optional<Subject> subject(URI source) {
        int place = placeOf(whereabouts(), source);
        return place < 0
                ? Optional.empty()
                : Optional.of(new Subject(
                        Subject.Service.DIRECTORY,
                        topology().regions().get(region).shards().get(place)));
    }

    /** The one of such a scheduler's shards that this home calls it through. */
    private @Nullable Long shardOf(URI source) {
        Whereabouts known = whereabouts();
        int place = placeOf(known, source);
        Credentials current = me;
        if (known == null || place < 0 || current == null) {
            return null;
        }
        List<Long> ring = known.layout().regions().get(region).shards();
        int schedulers = known.layout().schedulers(region, known.sources().get(region));
        int local = Math.floorMod(Scatter.mix(current.id()), ring.size() / schedulers);
        return ring.get((local * schedulers + place) % ring.size());
    }

    /** Among the schedulers of the home's region, or -1. */
    private int placeOf(@Nullable Whereabouts known, URI source) {
        return known == null || region >= known.sources().size()
                ? -1
                : known.layout().schedulerAt(region, known.sources().get(region), source, Hosts::lookUp);
    }

    /** False if the source has failed. */
    private boolean report(URI source, boolean hasPolled) {
        Credentials current = me;
        if (current == null) {
            return true;
        }
        List<Subject> retests = experience.takeRetests();
        if (!retests.isEmpty()) {
            retester.accept(retests);
        }
        synchronized (reporting) {
            if (hasPolled) {
                revocation.review(current.id(), listing(), client, source);
                if (revocation.isOpen(current.id(), listing())) {
                    courier.doubtHttpAt(source);
                }
                played.repeatAll(client, current, Thread::startVirtualThread);
            }
            boolean hasSample = nowMs() >= sampleDueMs && played.sampleViewing();
            return !(hasPolled || hasSample || played.hasNews() || experience.hasNews())
                    || played.tell(client, source, current, listing());
        }
    }

    /** Takes the source's root if that is newer, and the titles that it sends. Null if it failed. */
    private @Nullable ExcerptReply pull(URI source, ExcerptQuery query, boolean followsUp) {
        try {
            long askedMs = nowMs();
            String parameters = watch.application(watchesAs)
                    + urgency().inQuery()
                    + query.inQuery()
                    + (followsUp ? "&" + ExcerptReply.FOLLOWS_UP : "");
            ExcerptReply reply = fetcher.excerpt(
                    current(),
                    parameters,
                    target -> query.wanted().isEmpty()
                            ? courier.carry(
                                    source,
                                    new Call(target, new byte[0]),
                                    !isPressing && !followsUp,
                                    () -> fetcher.getPaced(source, target))
                            : fetcher.getPaced(source, target));
            merge(reply, fetcher.partsForHome(source, urgency()));
            onConfirmed(askedMs - reply.offer().uncheckedMs());
            hasFailed = hasFailed && isBehind(listing());
            return reply;
        } catch (IOException e) {
            hasFailed = true;
            courier.doubtHttpAt(source);
            onFailure(e);
            return null;
        }
    }

    private synchronized void merge(ExcerptReply reply, Part.Source parts) throws IOException {
        TitleTree offered = TreeCodec.readSent(new Unpacker(reply.titles()));
        Excerpt known = current();
        byte[] signed = reply.offer().head();
        DirectoryRoot root = known != null && signed.length == 0 ? null : DirectoryRoot.verify(signed, trust.now());
        if (root != null && !Arrays.equals(root.titles(), offered.hash)) {
            throw new Rejected("its titles do not match their hash");
        }
        if (known == null) {
            var frame = Excerpt.Frame.assemble(signed, Objects.requireNonNull(root), parts, null);
            adopt(Excerpt.of(frame, offered, 0));
            return;
        }
        Excerpt moved = root != null && root.version() > fetcher.standingVersion(known)
                ? known.movedTo(Excerpt.Frame.assemble(signed, root, parts, known.frame))
                : known;
        if (listsRegion(known) && !listsRegion(moved)) {
            // As after a restore from before the region was added, until the operator runs `apply`.
            throw new IOException("its directory does not list this home's region");
        }
        Excerpt next = moved.unfolded(offered);
        Supplier<Set<Integer>> inCache = cached;
        if (next.titles != known.titles && inCache != null && !wantsAll(next)) {
            // What has just come is kept whatever it is, since it may prove that a wanted title is gone.
            next = next.trimmed(inCache.get()).unfolded(offered);
        }
        adopt(next);
    }

    /** If every server has lost its disk, only homes can tell control which version it has to outrank. */
    private void showHead(URI source) {
        try {
            client.send(
                    source.resolve(DirectoryOffer.LATER),
                    "POST",
                    listing().signed(),
                    AdminClient.DEFAULT_MAX_BODY_BYTES);
        } catch (IOException | BadInput unheard) {
            // The next poll asks again.
        }
    }
}
