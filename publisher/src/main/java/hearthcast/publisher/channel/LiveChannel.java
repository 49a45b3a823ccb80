package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.channel.ListingGate.Ground;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.upload.Claim;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.Superseded;
import hearthcast.publisher.upload.TermUnknown;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One publisher of a live channel, which either publishes or stands by.
 *
 * <p>Publishers do not talk to each other. A standby watches what the origins hold. When that has stood still for longer
 * than a segment, or its parts for a few, while its own encoder has moved on, it carries on from the last index. That covers a dead publisher and
 * a dead encoder alike. A waiting publisher only looks at its encoder's manifests, and takes a segment only if that continues
 * the channel's last one or was seen to appear since: anything else may be of any age.
 *
 * <p>A key must never name two contents. So it stays in the same edition, where relays and caches notice nothing, only
 * if every origin has shut the other publisher out. Otherwise that one may have used keys out of sight, or still be using
 * them, and the standby goes on in a new edition from control, with a {@link Leap} if its encoder is another or it has
 * {@link Rivals}. Either way the other stands by in turn. A publisher goes on in a new edition, too, when no origin can tell
 * whether it has been shut out.
 */
public final class LiveChannel {
    /** How long a top manifest is waited for: an encoder writes it only with its first segment. */
    private static final long ABSENT_MS = 20_000;

    /** The same for what it lists, and for a source that does not answer. */
    private static final long INCOMPLETE_MS = 60_000;

    /** A manifest that is unreadable for this long is not half written. */
    private static final long MALFORMED_MS = 2_000;

    /** How long a standby leaves it to another publisher to start the channel. */
    private static final long START_GRACE_MS = 5_000;

    /** If control took longer, a cut may just have healed, and the origins behind it get time to answer again. */
    private static final long SPARE_LASTS_MS = 2_000;

    /** How long origins that restart together get to find each other, before their doubt costs a new edition. */
    private static final long CONFIRMATION_MS = 2_000;

    /** How long the rest of them get to start, if a leap would cost those who are watching a long past. */
    static final long RETURN_MS = 30_000;

    /** The same for standbys to tell control, after a crash of the origins, that they have written nothing. */
    private static final long STAND_DOWN_MS = 6_000;

    private static final long WATCH_EVERY_MS = 100;
    private static final long RENEW_EVERY_MS = 10_000;
    private static final long WARN_EVERY_MS = 10_000;
    private static final long LEAST_GRACE_MS = 250;

    public enum State {
        STARTING,
        PUBLISHING,
        STANDING_BY,
        ENDED,
        WITHDRAWN
    }

    /** Finds the edition that the channel's name leads to. */
    public interface Catalogue {
        @Nullable
        Title current() throws IOException;
    }

    /**
     * @param asked the edition that this publisher was on when it asked
     * @param isTakeover whether another one is current, and a standby began it
     * @param isForeign whether the current one is of another channel that has taken the name
     */
    private record Listed(@Nullable Title asked, @Nullable Title current, boolean isTakeover, boolean isForeign) {}

    /** An edition to take over in, and when control was asked for it. */
    private record Spare(int id, Predecessor after, long askedMs) {}

    private final Destination destination;
    private final String name;
    private final Input input;
    private final long endAfterMs;
    private final boolean standby;
    private final LiveEnv env;
    private final Consumer<String> notices;
    private final Rivals rivals;
    private final Reunion reunion;
    private final ListingGate gate;

    private volatile @Nullable Title title;
    private volatile @Nullable Listed listed;

    /** Why control refused this publisher before it ever answered. */
    private volatile @Nullable BadInput refusal;

    private State state = State.STARTING;
    private LiveStream stream;

    /** Until a publisher that does not stand by has started. */
    private @Nullable LiveStart starting;

    private @Nullable EndCheck endCheck;

    /** Looks at the encoder while this publisher waits. */
    private LiveSource lookout;

    /** Whether {@link #stream} was made for the broadcast that a waiting publisher is now starting. */
    private boolean begun;

    /** What the name led to when it decided to start that. */
    private Predecessor replaced = Predecessor.NONE;

    private String told = "";

    /** The edition that a running publisher has moved to and has yet to list, and since when the origins are in doubt. */
    private @Nullable Title successor;

    /** The same programme with its prologue, in an edition that has yet to be listed. */
    private @Nullable LiveStream reunited;

    /** What a standby has given up waiting for, when it starts the channel. */
    private @Nullable Prologue unread;

    /** Whether it is starting the next programme of an event whose encoder has changed its shape. That waits for nothing. */
    private boolean isReshaping;

    /** Whether the channel has ended without its prologue. */
    private boolean isRecordingShort;

    /** The one that it has ended without, and does not stay for. */
    private @Nullable Prologue unawaited;

    private long doubtedMs = Long.MAX_VALUE;
    private long sinceMs = Long.MAX_VALUE;
    private long readyMs = Long.MAX_VALUE;

    /** What a standby last saw at the origins, and whether {@link #stream} has adopted just that. */
    private Map<Integer, Long> newest = Map.of();

    private boolean adopted;
    private boolean leaps;

    /** Whether it leaps for its encoder's {@linkplain LiveStream#hasFullerPast fuller past}. That needs control, so it tries once an edition. */
    private boolean replacesPast;

    private int replacedPastOf = -1;
    private @Nullable Spare spare;
    private boolean sawItRun;
    private int endedId = -1;
    private long watchMs = Long.MIN_VALUE;
    private long warnMs = Long.MIN_VALUE;

    /** The last index that a standby has read of its edition, in case the origins lose them all. */
    private PageCache.@Nullable Packed known;

    private PageCache pages = new PageCache();
    private PartWatch parts = new PartWatch();
    private long renewMs;
    private boolean seesOrigins;

    /** @param standby whether a live title of this name is stood by for, and not replaced */
    public LiveChannel(
            Destination destination,
            String name,
            Input input,
            long endAfterMs,
            boolean standby,
            Consumer<String> notices) {
        this(destination, name, input, endAfterMs, standby, LiveEnv.SYSTEM, notices);
    }

    public LiveChannel(
            Destination destination,
            String name,
            Input input,
            long endAfterMs,
            boolean standby,
            LiveEnv env,
            Consumer<String> notices) {
        this.env = env;
        this.destination = destination;
        this.name = name;
        this.input = input;
        this.endAfterMs = endAfterMs;
        this.standby = standby;
        this.notices = notices;
        this.rivals = new Rivals(destination.fence());
        this.reunion = new Reunion(destination, name, env, notices);
        this.gate = new ListingGate(destination, name);
        this.stream = newStream();
        this.lookout = stream.newLookout();
        this.starting = standby ? null : new LiveStart(gate, env, stream, this::newStream, notices);
    }

    /** After a silence this long, a standby may have taken over. */
    static long quietMs(int segmentMs) {
        return segmentMs * 5L / 4;
    }

    public List<String> entries() {
        return stream.entries();
    }

    /** A line for the operator. */
    public String status() {
        if (isRecordingShort) {
            return "Waiting for the origins that have the first part of " + name
                    + "'s recording. If this is stopped, run it again once they are back";
        }
        return switch (state) {
            case PUBLISHING -> stream.status();
            case STANDING_BY -> "Standing by for " + name;
            default -> starting != null && starting.replacesRecording() ? stream.status() : "Waiting for the encoder";
        };
    }

    /** Call now and then, from another thread than {@link #poll}, since the stream carries on while control is down. */
    public void check(Catalogue catalogue) throws IOException {
        try {
            Listed news = look(catalogue);
            refusal = null;
            Title current = news.current;
            if (current != null
                    && current.live()
                    && !news.isForeign
                    && (news.isTakeover || current.id() == idOf(news.asked))) {
                if (rivals.isWaitingFor(current.id()) && destination.fence().haveKeepersCrashed(current.id())) {
                    rivals.standDown(current.id());
                } else {
                    rivals.join(current.id());
                }
            }
        } catch (BadInput e) {
            refusal = listed == null ? e : null;
            throw new IOException(e.getMessage(), e);
        }
    }

    private Listed look(Catalogue catalogue) throws IOException {
        Title mine = title;
        Title current = catalogue.current();
        boolean isOther = mine != null && current != null && current.id() != mine.id();
        boolean isForeign = mine != null && current != null && isOther && !isSameChannel(mine, current);
        Listed news =
                new Listed(mine, current, isOther && destination.catalogue().isTakeover(idOf(current)), isForeign);
        listed = news;
        return news;
    }

    /** Whether the name has been live all the way from the one edition to the other. This publisher may not have seen each step. */
    private boolean isSameChannel(Title mine, Title current) throws IOException {
        if (mine.programme() != 0 && mine.programme() == current.programme()) {
            return true;
        }
        List<Title> editions = destination.catalogue().editionsOf(name);
        return editions.stream().anyMatch(mine::isSameEdition)
                && editions.stream()
                        .dropWhile(edition -> !mine.isSameEdition(edition))
                        .allMatch(Title::live);
    }

    /**
     * Call again and again, from one thread. After an {@link IOException} the next call takes up where it left off, and
     * anything else is the end. What the cluster refuses may pass, as when a key is on its way; if this edition is over, the
     * catalogue will say so.
     */
    public State poll(long nowMs) throws IOException {
        BadInput unwelcome = refusal;
        if (unwelcome != null) {
            throw unwelcome;
        }
        sinceMs = Math.min(sinceMs, nowMs);
        if ((state != State.ENDED || isRecordingShort)
                && destination.catalogue().isRemoved(name)) {
            state = State.WITHDRAWN;
            isRecordingShort = false;
        } else if (state == State.ENDED) {
            isRecordingShort = isRecordingShort && !reunion.completeRecording(stream.live(), nowMs);
        } else {
            followCatalogue(nowMs);
            step(nowMs);
        }
        return isRecordingShort ? State.PUBLISHING : state;
    }

    private void end(@Nullable Prologue lacking) {
        state = State.ENDED;
        isRecordingShort = lacking != null && lacking.isWorthStayingFor(destination.fence());
        unawaited = isRecordingShort ? null : lacking;
    }

    /**
     * Call last, since origins may have returned since the end. Tells whether one of them may have some of the recording. Further polls
     * then join that to it.
     */
    public boolean hasPastToJoin() {
        end(unawaited);
        if (unawaited != null) {
            notices.accept("An origin that is out of reach may have more of " + name
                    + "'s recording. Run this again once it is back");
        }
        return isRecordingShort;
    }

    private void step(long nowMs) throws IOException {
        try {
            switch (state) {
                case STARTING -> start(nowMs);
                case PUBLISHING -> publish(nowMs);
                case STANDING_BY -> watch(nowMs);
                case ENDED, WITHDRAWN -> {}
            }
        } catch (Superseded _) {
            giveWay(title, nowMs);
        } catch (LiveStream.Reshaped _) {
            beginReshaped(nowMs);
        } catch (BadInput | UncheckedIOException e) {
            if (e instanceof BadInput && state == State.STARTING && isRemovedNow()) {
                state = State.WITHDRAWN;
                return;
            }
            if (state == State.PUBLISHING || (state == State.STANDING_BY && e instanceof Unauthorized)) {
                throw new IOException(e.getMessage(), e);
            }
            throw e;
        }
    }

    private void beginReshaped(long nowMs) {
        notices.accept(Reunion.reshapes(name));
        Title earlier = Objects.requireNonNull(title);
        successor = null;
        endCheck = null;
        unread = new Prologue(earlier.id(), Prologue.Kind.STOOD_BY_FOR);
        leave(earlier, false, null, nowMs);
        isReshaping = true;
    }

    /** That would be why a start is refused. It is no failure, for which a supervisor would start it again. */
    private boolean isRemovedNow() {
        try {
            if (stream.hasEdition()) {
                var _ = destination.catalogue().currentNow(name);
            }
        } catch (IOException | BadInput _) {
            // Control's last word has to do.
        }
        return destination.catalogue().isRemoved(name);
    }

    private void publish(long nowMs) throws IOException {
        Title next = successor;
        if (next != null) {
            if (stream.prepare(nowMs) && stream.hasNews(nowMs)) {
                // No standby can claim an edition that an origin does not vouch for.
                list(stream, next, new Predecessor(idOf(title)), Ground.UNFINISHED, nowMs);
            }
            return;
        }
        if (reunited != null) {
            reunite(reunited, nowMs);
            return;
        }
        try {
            if (!stream.poll(destination, nowMs, () -> mayEnd(nowMs))) {
                end(stream.prologue());
            }
            endCheck = stream.isEnding(nowMs) ? endCheck : null;
            doubtedMs = Long.MAX_VALUE;
            LiveStream whole = stream.reunite(reunion, this::newStream, destination, nowMs);
            if (whole != null) {
                reunion.putOff(nowMs);
                whole.moveTo(destination.catalogue().beginTakeover(name));
                reunited = whole;
            }
        } catch (TermUnknown e) {
            doubtedMs = Math.min(doubtedMs, nowMs);
            if (nowMs - doubtedMs < CONFIRMATION_MS) {
                throw e;
            }
            boolean isLost = isPastLost(stream.lastIndex(), idOf(title));
            // A leap also drops a lost window, but would stop ffmpeg's reader of an MPD.
            boolean mustLeap = rivals.ifUncontested(idOf(title)) == null || (isLost && !stream.hasMpd());
            if (mustLeap
                    && nowMs - doubtedMs < (e.mayPass() ? RETURN_MS : STAND_DOWN_MS)
                    && stream.keepsPast(2 * RETURN_MS)) {
                throw e;
            }
            int edition = destination.catalogue().beginTakeover(name);
            stream = mustLeap ? stream.leapTo(newStream(), destination, isLost, nowMs) : stream;
            successor = stream.moveTo(edition);
            notices.accept(
                    name + " goes on in a new edition, since an origin has restarted and no other can vouch for it");
        }
    }

    /** Should it fail, the channel goes on as it was. */
    private void reunite(LiveStream whole, long nowMs) throws IOException {
        reunited = null;
        if (whole.prepare(nowMs) && whole.hasNews(nowMs)) {
            list(whole, whole.edition(), new Predecessor(idOf(title)), Ground.UNFINISHED, nowMs);
            notices.accept(name + " has its past again, in a new edition");
        } else {
            reunited = whole;
        }
    }

    /** A long past is kept while an origin may yet come back with it. A short one will have slid out by then. */
    private boolean isPastLost(TitleIndex last, int edition) throws IOException {
        return LiveStream.hasLongPast(last, 2 * RETURN_MS)
                ? destination.store().isLost(edition)
                : !destination.store().newest(edition).containsKey(TrackLayout.INDEX_TRACK);
    }

    private boolean mayEnd(long nowMs) {
        if (endCheck == null) {
            endCheck = new EndCheck(
                    this::isStillCurrent,
                    () -> destination.fence().isCurrentAtAllKeepers(idOf(title)),
                    stream.source().segmentMs(),
                    nowMs);
        }
        boolean allows = endCheck.allows(nowMs);
        tellOnce(
                allows || !endCheck.isOverdue(nowMs)
                        ? ""
                        : "The end of " + name + " waits until control or all of its origins answer");
        return allows;
    }

    /** Why it waits, or nothing. */
    private void tellOnce(String reason) {
        if (!reason.isEmpty() && !reason.equals(told)) {
            notices.accept(reason);
        }
        told = reason;
    }

    /** The last check may be seconds old. The next poll acts on this one. */
    private boolean isStillCurrent() throws IOException {
        Listed news = look(() -> destination.catalogue().currentNow(name));
        return news.current == null || news.current.id() == idOf(news.asked);
    }

    /** Sends the window of the edition that the stream has moved to, and lists that in place of the present one. */
    private void list(LiveStream moved, Title next, Predecessor after, Ground ground, long nowMs) throws IOException {
        moved.poll(destination, nowMs);
        Title own = written(next);
        gate.list(next, moved.described().tracks(), after, ground);
        stream = moved;
        stream.writeInTerm(0);
        title = own;
        successor = null;
        doubtedMs = Long.MAX_VALUE;
        state = State.PUBLISHING;
    }

    private void giveWay(@Nullable Title to, long nowMs) {
        notices.accept("Another publisher has taken over " + name + "; standing by");
        sawItRun = true;
        standBy(to, nowMs);
    }

    private void followCatalogue(long nowMs) {
        Listed news = listed;
        Title mine = title;
        if (news == null || idOf(news.asked) != idOf(mine) || (mine == null && !standby)) {
            return;
        }
        Title current = news.current;
        if (current != null && current.id() == idOf(mine)) {
            title = current;
        } else if (news.isForeign) {
            state = State.WITHDRAWN;
        } else if (news.isTakeover) {
            giveWay(current, nowMs);
        } else if (!(standby && standsByFor(current, nowMs)) && mine != null) {
            state = State.WITHDRAWN;
        }
    }

    /** Reading the encoder may have taken long, so the catalogue is asked again at the last moment. */
    private boolean findsRunning(long nowMs) throws IOException {
        try {
            Title current = destination.catalogue().currentNow(name);
            replaced = current == null ? Predecessor.NONE : new Predecessor(current.id());
            return standsByFor(current, nowMs);
        } catch (Unauthorized e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private boolean standsByFor(@Nullable Title current, long nowMs) {
        boolean isRunning = current != null && current.live() && current.id() != endedId;
        if (isRunning) {
            notices.accept("Standing by for " + name);
            standBy(current, nowMs);
        }
        return isRunning;
    }

    private void start(long nowMs) throws IOException {
        LiveStart start = starting;
        if (start != null) {
            while (state == State.STARTING && (start.replacesRecording() || isReady(nowMs))) {
                try {
                    if (start.replacesRecording()) {
                        if (!start.sendReplacement(nowMs)) {
                            end(stream.prologue());
                        }
                        return;
                    }
                    if (start.repeatsRecording(nowMs)) {
                        leaveRecording(start, nowMs);
                        return;
                    }
                    title = stream.equals(start.stream()) ? written(start.proceed(nowMs)) : null;
                } catch (IOException e) {
                    throw new UncheckedIOException(e); // The operator is still there to hear of it.
                }
                stream = start.stream();
                if (start.replacesRecording()) {
                    return;
                }
                starting = title == null ? start : null;
                state = title == null ? state : State.PUBLISHING;
            }
        } else if ((begun && stream.hasEdition()) || (isTimeToStart(nowMs) && isReady(nowMs) && !findsRunning(nowMs))) {
            try {
                Ground ground = lookout.isSeenToRun() ? Ground.ANOTHER_EVENT : Ground.UNFINISHED;
                title = written(stream.offer(gate, replaced, ground, nowMs));
            } catch (Superseded e) {
                onMoved(nowMs);
                destination.catalogue().discard(stream.described().id(), e);
                var _ = findsRunning(nowMs);
                return;
            } catch (BadInput e) {
                onMoved(nowMs);
                throw new IOException("cannot start " + name + ": " + e.getMessage(), e);
            }
            state = State.PUBLISHING;
            isReshaping = false;
        }
    }

    /** The encoder first gets the usual time to return, as with the next event. */
    private void leaveRecording(LiveStart start, long nowMs) {
        tellOnce(stream.source().hasEnded() ? "" : LiveStart.waitsToReplace(name));
        if (stream.isEnding(nowMs) && !start.isRestoring()) {
            notices.accept(name + " has this event's recording, which stays; unpublish it first to start afresh");
            end(start.prologueLeft());
        }
    }

    /** Gives it as the catalogue has it, since another may replace it before this publisher has seen it there. */
    private @Nullable Title written(@Nullable Title edition) {
        if (edition == null) {
            return null;
        }
        rivals.onWriting(edition.id());
        return edition.withNonce(destination.catalogue().nonce(edition.id()));
    }

    /** Whether it outwaits an encoder that is not running, and a cluster that fails it at the start. */
    private boolean waits() {
        return standby || sawItRun || isReshaping;
    }

    private boolean isTimeToStart(long nowMs) {
        if (isReshaping) {
            stream = begun ? stream : newStream().awaiting(unread);
            begun = true;
            return true;
        }
        lookout.look(nowMs);
        if (!lookout.listsSegments() || lookout.hasEnded()) {
            RuntimeException problem = lookout.listsSegments() ? null : lookout.problem();
            tellOnce(problem == null ? "" : "Waiting: " + problem.getMessage());
            bearWith(problem, lookout, nowMs);
            state = sawItRun && lookout.hasEnded() ? State.ENDED : state;
            readyMs = Long.MAX_VALUE;
            begun = false;
            return false;
        }
        readyMs = Math.min(readyMs, nowMs);
        Listed news = listed;
        boolean isDue = !begun && news != null && nowMs - readyMs >= START_GRACE_MS;
        if (isDue && news != null && news.current != null && !lookout.isSeenToRun()) {
            tellOnce(LiveStart.waitsToReplace(name));
            lookout.sample(nowMs);
        } else if (isDue) {
            stream = newStream().awaiting(unread);
            tellOnce(unread == null ? "" : Reunion.begins(name));
            begun = true;
            sinceMs = nowMs;
        }
        return begun;
    }

    private boolean isReady(long nowMs) {
        boolean isReady = stream.prepare(nowMs);
        bearWith(stream.problem(), stream.source(), nowMs);
        return isReady;
    }

    /** Throws a problem that has lasted too long. */
    private void bearWith(@Nullable RuntimeException problem, LiveSource source, long nowMs) {
        if (problem == null) {
            sinceMs = nowMs;
        } else if (nowMs - sinceMs >= patienceMs(problem, source.isOpen())) {
            throw problem;
        }
    }

    private long patienceMs(RuntimeException problem, boolean isOpen) {
        // Object stores deny a file that they lack.
        if (PackageFiles.isMissing(problem)
                || PackageFiles.isDenial(problem)
                || problem instanceof UncheckedIOException) {
            return waits() ? Long.MAX_VALUE : isOpen ? INCOMPLETE_MS : ABSENT_MS;
        }
        return isOpen ? ABSENT_MS / 4 : MALFORMED_MS;
    }

    private void standBy(@Nullable Title of, long nowMs) {
        if (state == State.PUBLISHING || begun) {
            lookout = stream.newLookout(); // What the last one missed meanwhile would pass for new.
        }
        title = of;
        state = State.STANDING_BY;
        newest = Map.of();
        known = null;
        pages = new PageCache();
        parts = new PartWatch();
        successor = null;
        reunited = null;
        unread = null;
        isReshaping = false;
        endCheck = null;
        doubtedMs = Long.MAX_VALUE;
        onMoved(nowMs);
        // At once, since control has just answered. Each check tries again.
        env.background().execute(new FutureTask<>(() -> {
            rivals.join(idOf(of));
            return true;
        }));
    }

    private void onMoved(long nowMs) {
        sinceMs = nowMs;
        readyMs = Long.MAX_VALUE;
        begun = false;
        adopted = false;
        leaps = false;
        replacesPast = false;
        spare = null;
    }

    private void watch(long nowMs) throws IOException {
        Title watched = title;
        if (watched == null || nowMs < watchMs) {
            return;
        }
        watchMs = nowMs + WATCH_EVERY_MS;
        lookout.look(nowMs);
        Map<Integer, Long> before = newest;
        // Should this fail, the other publisher may be cut off from the origins too, and its time starts again.
        boolean sawOrigins = seesOrigins;
        seesOrigins = false;
        newest = destination.store().newest(watched.id());
        seesOrigins = true;
        if (!sawOrigins || !newest.equals(before)) {
            sawItRun |= sawOrigins && !before.isEmpty();
            onMoved(nowMs);
        }
        if (known == null || (nowMs >= renewMs && !newest.equals(before))) {
            renewMs = nowMs + RENEW_EVERY_MS;
            PageCache.Packed stored = newestIndex(nowMs);
            known = stored == null ? known : stored;
        }
        RuntimeException problem = lookout.problem();
        if (nowMs >= warnMs) {
            warnMs = nowMs + WARN_EVERY_MS;
            if (problem != null) {
                notices.accept("This standby could not take over now: " + problem.getMessage());
            }
        }
        int paceMs = watched.tracks().get(TrackLayout.INDEX_TRACK).segmentMs();
        if (watched.hasParts()) {
            parts.look(destination, newest, nowMs);
        }
        if ((nowMs - sinceMs < quietMs(paceMs) && !parts.areLate(nowMs)) || (!adopted && !adopt(watched, nowMs))) {
            return;
        }
        // Both may read one encoder, which has only now gone on. The other publisher gets the first turn.
        boolean hasNews = hasNews(paceMs, nowMs);
        if (hasNews && readyMs == Long.MAX_VALUE) {
            // A new publisher's claim stops an edition too, and its homes must not get other segments under the same
            // numbers.
            env.background().execute(new FutureTask<>(this::isStillCurrent));
        }
        readyMs = hasNews || leaps ? Math.min(readyMs, nowMs) : Long.MAX_VALUE;
        // Only the same encoder shows that there were parts to be had.
        boolean isDue = parts.haveStopped(nowMs) && stream.source().wroteAdopted()
                ? nowMs - readyMs >= (parts.isInSegment() ? WATCH_EVERY_MS : LEAST_GRACE_MS)
                : nowMs - readyMs >= Math.max(LEAST_GRACE_MS, paceMs / 4)
                        && nowMs - sinceMs >= quietMs(stream.source().segmentMs());
        if (hasNews
                && isDue
                && (stream.hasTaken()
                        || nowMs - sinceMs
                                >= (LiveStream.LIFE_SIGN_SEGMENTS + 1L)
                                        * stream.source().segmentMs())) {
            takeOver(watched, nowMs);
        }
    }

    /**
     * Another encoder's end counts only if it ran until the channel stood still, and once the other publisher has had its
     * time to say the same.
     */
    private boolean hasNews(int paceMs, long nowMs) {
        stream.source().look(nowMs);
        if (stream.source().continuesAdopted() || isEncoderRunning()) {
            return stream.prepare(nowMs) && stream.hasNews(nowMs);
        }
        return lookout.hasEnded()
                && lookout.sightedMs() >= sinceMs - quietMs(paceMs)
                && stream.prepare(nowMs)
                && stream.isEnding(nowMs);
    }

    /** Whether it has made a segment since the channel last moved. */
    private boolean isEncoderRunning() {
        return !lookout.hasEnded() && lookout.sightedMs() >= sinceMs;
    }

    /** Whatever goes wrong, the watch starts again, since the other publisher may have come back meanwhile. */
    private void takeOver(Title watched, long nowMs) throws IOException {
        String notice = "%s has stood still for %.1f s; taking over".formatted(name, (double) (nowMs - sinceMs) / 1000);
        Spare fresh = spare;
        try {
            if (nowMs - sinceMs < 2 * STAND_DOWN_MS
                    && stream.keepsPast(2 * RETURN_MS)
                    && destination.fence().haveKeepersCrashed(watched.id())) {
                return; // If the other publisher is alive, it can go on with the past.
            }
            if (replacedPastOf != watched.id() && fresh == null && stream.hasFullerPast()) {
                replacedPastOf = watched.id();
                replacesPast = true;
                leaps = true;
                adopted = false;
                return;
            }
            rivals.beforeClaim(watched.id());
            Claim claim = fresh == null && !leaps ? destination.fence().claim(watched.id()) : null;
            if (claim == null && fresh == null) {
                askForEdition(watched.id(), nowMs);
            } else if (claim != null && claim.newest().equals(newest)) {
                notices.accept(notice);
                rivals.onWriting(watched.id());
                stream.writeInTerm(claim.term());
                state = State.PUBLISHING;
                stream.poll(destination, nowMs, () -> mayEnd(nowMs));
            } else if (fresh != null && nowMs - fresh.askedMs <= SPARE_LASTS_MS) {
                notices.accept(notice + " in a new edition, since "
                        + (replacesPast
                                ? "its encoder has more of the past"
                                : "an origin is out of reach or has restarted"));
                list(stream, stream.moveTo(fresh.id), fresh.after, groundOfTakeover(), nowMs);
            } else {
                onMoved(nowMs);
            }
        } catch (IOException | BadInput e) {
            onMoved(nowMs);
            throw e instanceof IOException own ? own : new IOException("cannot take over: " + e.getMessage(), e);
        }
    }

    private Ground groundOfTakeover() {
        return leaps && lookout.hasEnded() && !lookout.isSeenToRun() ? Ground.LEFTOVER : Ground.UNFINISHED;
    }

    /** Unless it first has to adopt the index again, with a leap. That waits as long as the other publisher may be waiting. */
    private void askForEdition(int watched, long nowMs) throws IOException {
        Predecessor after = leaps
                ? new Predecessor(watched)
                : stream.source().wroteAdopted() ? rivals.ifLastWriter(watched, stream.adoptedTerm()) : null;
        if (after != null) {
            gate.check(groundOfTakeover());
            spare = new Spare(destination.catalogue().beginTakeover(name), after, nowMs);
        } else if (nowMs - sinceMs >= RETURN_MS
                || !stream.keepsPast(2 * RETURN_MS)
                || !destination.fence().isRestarting(watched)) {
            leaps = true;
            adopted = false;
        }
    }

    /** Throws {@link BadInput} if players could not follow this publisher on from it. */
    private PageCache.@Nullable Packed newestIndex(long nowMs) throws IOException {
        PageCache.Packed packed = pages.read(destination, newest);
        if (packed != null && !packed.isWhole() && !packed.head().hasEnded()) {
            if (nowMs - sinceMs < RETURN_MS) {
                throw new IOException("a page of " + name + "'s past is on no origin in reach");
            }
            return null; // The channel cannot wait for good. What is left of its past is joined to it later.
        }
        TitleIndex index = packed == null ? null : packed.head();
        if (index != null && !index.hasEnded() && !index.playlists().keySet().containsAll(stream.entries())) {
            throw PackageFiles.bad(
                    "", name + " plays at " + index.entry() + ", so a standby's playlist needs that name too", null);
        }
        return packed;
    }

    private boolean adopt(Title watched, long nowMs) throws IOException {
        PageCache.Packed stored = newestIndex(nowMs);
        known = stored == null ? known : stored;
        if ((stored == null || !stored.head().hasEnded()) && gate.isEndHidden(watched)) {
            leave(watched, true, null, nowMs);
            return false;
        }
        if (stored == null && nowMs - sinceMs < START_GRACE_MS) {
            return false; // A publisher that is well needs this long to find that its edition is lost.
        }
        TitleIndex index = known == null ? null : known.index();
        boolean isAway = index == null && !destination.store().isLost(watched.id());
        if (isAway && nowMs - sinceMs < RETURN_MS) {
            return false;
        }
        // With no index to go on from, it begins another programme.
        if (index == null || index.hasEnded()) {
            unread = isAway ? new Prologue(watched.id(), Prologue.Kind.STOOD_BY_FOR) : null;
            leave(watched, index != null, Prologue.of(index), nowMs);
            return false;
        }
        leaps |= stored == null;
        stream = newStream()
                .awaiting(leaps ? Prologue.ofLeap(index, watched.id(), replacesPast, destination.fence()) : null);
        long ageMs = IndexAge.missedMs(index, destination.store().clocks(watched.id()), env.calendar());
        Leap leap = leaps
                ? new Leap(
                        env.calendar(),
                        index,
                        ageMs,
                        replacesPast || (stored == null && isPastLost(index, watched.id())))
                : null;
        stream.adopt(
                destination, watched, new Adoption(index, ageMs, env.calendar().millis(), leap), newest, nowMs);
        adopted = true;
        return true;
    }

    /** It ends with a channel that it saw run, unless its encoder goes on. Otherwise it waits to begin the next programme. */
    private void leave(Title watched, boolean hasEnded, @Nullable Prologue lacking, long nowMs) {
        boolean isOver = hasEnded && sawItRun && !isEncoderRunning();
        endedId = watched.id();
        title = isOver ? watched : null;
        state = State.STARTING;
        if (isOver) {
            end(lacking);
        }
        onMoved(nowMs);
    }

    private LiveStream newStream() {
        return new LiveStream(input, endAfterMs, env, notices);
    }

    private static int idOf(@Nullable Title title) {
        return title == null ? -1 : title.id();
    }
}
