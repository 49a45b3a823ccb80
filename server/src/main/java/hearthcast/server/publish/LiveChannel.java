package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.Title;
import hearthcast.server.origin.Claim;
import hearthcast.server.origin.Superseded;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One publisher of a live channel, which either publishes or stands by.
 *
 * <p>Publishers do not talk to each other. A standby watches what the origins hold. When that has stood still for longer
 * than a segment while its own encoder has moved on, it carries on from the last index. That covers a dead publisher and
 * a dead encoder alike.
 *
 * <p>A key must never name two contents. So it stays in the same edition, where relays and caches notice nothing, only
 * if every origin has shut the other publisher out. Otherwise that one may have used keys out of sight, or still be using
 * them, and the standby goes on in a new edition from control. Either way the other stands by in turn.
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

    private static final long WATCH_EVERY_MS = 100;
    private static final long PROBE_EVERY_MS = 10_000;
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
     */
    private record Listed(@Nullable Title asked, @Nullable Title current, boolean isTakeover) {}

    /** An edition to take over in, and when control was asked for it. */
    private record Spare(int id, long askedMs) {}

    private final Destination destination;
    private final String name;
    private final Input input;
    private final long endAfterMs;
    private final boolean standby;
    private final Consumer<String> notices;

    private volatile @Nullable Title title;
    private volatile @Nullable Listed listed;
    private State state = State.STARTING;
    private LiveStream stream;
    private long sinceMs = Long.MAX_VALUE;
    private long readyMs = Long.MAX_VALUE;

    /** What a standby last saw at the origins, and whether {@link #stream} has adopted just that. */
    private Map<Integer, Long> newest = Map.of();

    private boolean adopted;
    private @Nullable Spare spare;
    private boolean sawItRun;
    private int endedId = -1;
    private long watchMs = Long.MIN_VALUE;
    private long probeMs = Long.MIN_VALUE;
    private boolean checked;

    /** @param standby whether a live title of this name is stood by for, and not replaced */
    public LiveChannel(
            Destination destination,
            String name,
            Input input,
            long endAfterMs,
            boolean standby,
            Consumer<String> notices) {
        this.destination = destination;
        this.name = name;
        this.input = input;
        this.endAfterMs = endAfterMs;
        this.standby = standby;
        this.notices = notices;
        this.stream = new LiveStream(input, endAfterMs, notices);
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
        return switch (state) {
            case PUBLISHING -> stream.status();
            case STANDING_BY -> "Standing by for " + name;
            default -> "Waiting for the encoder";
        };
    }

    /** Call now and then, from another thread than {@link #poll}, since the stream carries on while control is down. */
    public void check(Catalogue catalogue) throws IOException {
        Title mine = title;
        Title current = catalogue.current();
        boolean isOther = mine != null && current != null && current.id() != mine.id();
        listed = new Listed(mine, current, isOther && destination.isTakeover(idOf(current)));
    }

    /** Call again and again, from one thread. After a failure, the next call takes up where it left off. */
    public State poll(long nowMs) throws IOException {
        sinceMs = Math.min(sinceMs, nowMs);
        followCatalogue(nowMs);
        try {
            switch (state) {
                case STARTING -> start(nowMs);
                case PUBLISHING -> state = stream.poll(destination, nowMs) ? state : State.ENDED;
                case STANDING_BY -> watch(nowMs);
                case ENDED, WITHDRAWN -> {}
            }
        } catch (Superseded _) {
            giveWay(title, nowMs);
        }
        return state;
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
        } else if (news.isTakeover) {
            giveWay(current, nowMs);
        } else if (standby && current != null && current.live() && current.id() != endedId) {
            notices.accept("Standing by for " + name);
            standBy(current, nowMs);
        } else if (mine != null) {
            state = State.WITHDRAWN;
        }
    }

    private void start(long nowMs) throws IOException {
        if (!stream.prepare(nowMs)) {
            RuntimeException problem = stream.problem();
            readyMs = Long.MAX_VALUE;
            if (problem != null && nowMs - sinceMs >= patienceMs(problem)) {
                throw problem;
            }
            sinceMs = problem == null ? nowMs : sinceMs;
            return;
        }
        readyMs = Math.min(readyMs, nowMs);
        if (!standby || (listed != null && nowMs - readyMs >= START_GRACE_MS && !stream.hasEncoderEnded())) {
            title = stream.start(destination, name, nowMs);
            state = State.PUBLISHING;
        }
    }

    private long patienceMs(RuntimeException problem) {
        if (PackageFiles.isMissing(problem) || problem instanceof UncheckedIOException) {
            return standby ? Long.MAX_VALUE : stream.isOpen() ? INCOMPLETE_MS : ABSENT_MS;
        }
        return stream.isOpen() ? ABSENT_MS / 4 : MALFORMED_MS;
    }

    private void standBy(@Nullable Title of, long nowMs) {
        title = of;
        state = State.STANDING_BY;
        newest = Map.of();
        checked = false;
        onMoved(nowMs);
    }

    private void onMoved(long nowMs) {
        sinceMs = nowMs;
        readyMs = Long.MAX_VALUE;
        adopted = false;
        spare = null;
    }

    private void watch(long nowMs) throws IOException {
        Title watched = title;
        if (watched == null || nowMs < watchMs) {
            return;
        }
        watchMs = nowMs + WATCH_EVERY_MS;
        Map<Integer, Long> before = newest;
        // Should this fail, the other publisher may be cut off from the origins too, and its time starts again.
        newest = Map.of();
        newest = destination.newest(watched.id());
        if (!newest.equals(before)) {
            sawItRun |= !before.isEmpty();
            onMoved(nowMs);
        }
        if (!checked) {
            checked = newestIndex() != null;
        }
        if (!adopted && nowMs >= probeMs) {
            probeMs = nowMs + PROBE_EVERY_MS;
            String problem = stream.probe();
            if (problem != null) {
                notices.accept("This standby could not take over now: " + problem);
            }
        }
        int paceMs = watched.tracks().get(TrackLayout.INDEX_TRACK).segmentMs();
        if (nowMs - sinceMs < quietMs(paceMs) || (!adopted && !adopt(watched, nowMs))) {
            return;
        }
        // Both may read one encoder, which has only now gone on. The other publisher gets the first turn.
        boolean hasNews = stream.prepare(nowMs) && stream.hasNews(nowMs);
        readyMs = hasNews ? Math.min(readyMs, nowMs) : Long.MAX_VALUE;
        if (hasNews
                && nowMs - readyMs >= Math.max(LEAST_GRACE_MS, paceMs / 4)
                && nowMs - sinceMs >= quietMs(stream.segmentMs())) {
            takeOver(watched, nowMs);
        }
    }

    /** Whatever goes wrong, the watch starts again, since the other publisher may have come back meanwhile. */
    private void takeOver(Title watched, long nowMs) throws IOException {
        String notice = "%s has stood still for %.1f s; taking over".formatted(name, (double) (nowMs - sinceMs) / 1000);
        Spare fresh = spare;
        try {
            Claim claim = fresh == null ? destination.claim(watched.id()) : null;
            if (claim == null && fresh == null) {
                spare = new Spare(destination.beginTakeover(name), nowMs);
            } else if (claim != null && claim.newest().equals(newest)) {
                notices.accept(notice);
                stream.writeAs(watched, claim.term());
                state = State.PUBLISHING;
                stream.poll(destination, nowMs);
            } else if (fresh != null && nowMs - fresh.askedMs <= SPARE_LASTS_MS && isStillListed(watched)) {
                Title next = new Title(fresh.id, name, watched.tracks(), true, 0, 0);
                notices.accept(notice + " in a new edition, since an origin is out of reach or has restarted");
                stream.writeAs(next, 0);
                stream.poll(destination, nowMs);
                destination.list(next);
                title = next;
                state = State.PUBLISHING;
            } else {
                onMoved(nowMs);
            }
        } catch (IOException | BadInput e) {
            onMoved(nowMs);
            throw e instanceof IOException own ? own : new IOException("cannot take over: " + e.getMessage(), e);
        }
    }

    /** An operator may just have unpublished or replaced it. */
    private boolean isStillListed(Title watched) throws IOException {
        return idOf(destination.current(name)) == watched.id();
    }

    /** Throws {@link BadInput} if players could not follow this publisher on from it. */
    private @Nullable TitleIndex newestIndex() throws IOException {
        Long key = newest.get(TrackLayout.INDEX_TRACK);
        byte[] bytes = key == null ? null : destination.read(key);
        TitleIndex index = bytes == null ? null : TitleIndex.fromBytes(bytes);
        if (index != null && !index.hasEnded() && !index.playlists().keySet().containsAll(stream.entries())) {
            throw PackageFiles.bad(
                    "", name + " plays at " + index.entry() + ", so a standby's playlist needs that name too", null);
        }
        return index;
    }

    private boolean adopt(Title watched, long nowMs) throws IOException {
        TitleIndex index = newestIndex();
        if (index == null) {
            return false;
        }
        stream = new LiveStream(input, endAfterMs, notices);
        if (index.hasEnded()) {
            endedId = watched.id();
            title = sawItRun ? watched : null;
            state = sawItRun ? State.ENDED : State.STARTING;
            return false;
        }
        stream.adopt(destination, watched, index, newest, nowMs);
        adopted = true;
        return true;
    }

    private static int idOf(@Nullable Title title) {
        return title == null ? -1 : title.id();
    }
}
