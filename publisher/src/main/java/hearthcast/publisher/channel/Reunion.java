package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.Pages;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.dash.DashJoint;
import hearthcast.publisher.hls.HlsJoint;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.EditionStore;
import hearthcast.publisher.upload.Superseded;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the origins that have a programme's {@link Prologue}, and then puts that before it. The result is an index as after a
 * {@link Leap}: new players get the whole, and those who are watching a sequel. The edge does not wait for any of this. For one thread.
 * See journal/prologue.md.
 */
final class Reunion {
    /** In an index that was joined after its end: the first edition of the later programme. */
    static final String JOINED_NOTE = "joined before";

    private static final long LOOK_EVERY_MS = 1_000;
    private static final long RETRY_MS = 10_000;

    /**
     * @param joined null if the earlier programme has nothing to add
     * @param tracks how many the earlier edition has
     * @param rest what is still awaited, since the earlier programme may have had a prologue too
     */
    record Outcome(
            @Nullable TitleIndex joined,
            int tracks,
            @Nullable Prologue rest) {
        static Outcome nothingOf(Prologue awaited) {
            return new Outcome(null, 0, awaited.then());
        }
    }

    /**
     * @param edition null once it is no longer listed
     * @param past the whole past that its index awaits, if the programme has been given that already
     */
    private record Sighting(
            int id,
            @Nullable Title edition,
            PageCache.@Nullable Packed index,
            boolean haveAllAnswered,
            @Nullable Sighting past) {
        boolean isAway(boolean needsAllKeepers) {
            return (edition != null && !haveAllAnswered && (needsAllKeepers || !isWhole()))
                    || (past != null && past.isAway(false));
        }

        boolean isWhole() {
            return index != null && index.isWhole() && index.isLast();
        }
    }

    private final Destination destination;
    private final String name;
    private final LiveEnv env;
    private final Consumer<String> notices;

    private PageCache pages = new PageCache();
    private @Nullable FutureTask<Sighting> look;
    private long lookMs = Long.MIN_VALUE;

    /** Since when it has had the index and not all keepers, or all keepers and not all of the index. */
    private long halfSinceMs = Long.MAX_VALUE;

    Reunion(Destination destination, String name, LiveEnv env, Consumer<String> notices) {
        this.destination = destination;
        this.name = name;
        this.env = env;
        this.notices = notices;
    }

    static String begins(String name) {
        return "The origins that have " + name
                + "'s past are out of reach. It goes on without that, and gets it back when they return";
    }

    static String reshapes(String name) {
        return "The encoder of " + name
                + " has changed between a lone playlist and a ladder. Players have to load it again, and keep its past";
    }

    /** What it last gave could not be listed. */
    void putOff(long nowMs) {
        lookMs = nowMs + RETRY_MS;
    }

    /** Null until it is settled what comes before this index of a running programme. */
    @Nullable
    Outcome poll(LiveTitle live, int edition, Pager.Paged present, long nowMs) throws IOException {
        Prologue awaited = Prologue.of(present.recent());
        // What its own encoder lists may be all that is needed.
        Sighting seen = awaited == null || present.recent().owesPast() ? null : sight(awaited, nowMs);
        return seen == null ? null : settle(live, edition, present.whole(), seen);
    }

    /** The same for the name's recording, whoever wrote it, and it lists the result. Tells whether nothing is left to wait for. */
    boolean completeRecording(LiveTitle live, long nowMs) throws IOException {
        if (look == null ? nowMs < lookMs : !look.isDone()) {
            return false;
        }
        Title title = destination.catalogue().currentNow(name);
        if (title == null || !title.live()) {
            return true;
        }
        TitleIndex head = LiveStream.readHead(destination, destination.store().newest(title.id()));
        Prologue awaited = Prologue.of(head);
        if (head == null || awaited == null || !awaited.isWorthStayingFor(destination.fence())) {
            lookMs = nowMs + LOOK_EVERY_MS;
            return head != null;
        }
        Sighting seen = sight(awaited, nowMs);
        if (seen == null || !head.hasEnded()) {
            return false;
        }
        TitleIndex present = Pager.whole(head, title.id(), destination.store()::read);
        Outcome outcome = settle(live, title.id(), present, seen);
        if (outcome.joined == null && outcome.rest == null) {
            return true;
        }
        try {
            new ListingGate(destination, name)
                    .relist(title, outcome.joined != null ? outcome.joined : awaiting(outcome.rest, present), nowMs);
            notices.accept(name + "'s recording has its past again");
        } catch (Superseded _) {
            // Another publisher was first, as the next look will show.
        }
        return false;
    }

    /** A keeper that has just returned may be behind the other, or have yet to get its copies back. */
    private @Nullable Sighting sight(Prologue awaited, long nowMs) {
        int id = awaited.edition();
        if (look == null && nowMs >= lookMs) {
            look = new FutureTask<>(() -> lookFor(id, !awaited.isWholePast(), pages));
            env.background().execute(look);
        }
        if (look == null || !look.isDone()) {
            return null;
        }
        Sighting seen = look.state() == Future.State.SUCCESS ? look.resultNow() : null;
        look = null;
        lookMs = nowMs + LOOK_EVERY_MS;
        if (seen == null || seen.id != id || seen.isAway(!awaited.isWholePast())) {
            halfSinceMs = Long.MAX_VALUE;
            return null;
        }
        halfSinceMs = Math.min(halfSinceMs, nowMs);
        boolean isSure = seen.edition == null || (seen.isWhole() && seen.haveAllAnswered);
        if (!isSure && nowMs - halfSinceMs < LiveChannel.RETURN_MS) {
            return null;
        }
        halfSinceMs = Long.MAX_VALUE;
        pages = new PageCache();
        return seen;
    }

    private Sighting lookFor(int id, boolean withPast, PageCache cache) throws IOException {
        // Only with control can anything come of it.
        var _ = destination.catalogue().currentNow(name);
        Title edition = destination.catalogue().editionsOf(name).stream()
                .filter(one -> one.id() == id)
                .findFirst()
                .orElse(null);
        boolean haveAllAnswered = destination.fence().areKeepersInReach(id);
        PageCache.Packed index = readLastSound(id, haveAllAnswered, cache);
        Prologue past = withPast && index != null ? Prologue.of(index.head()) : null;
        return new Sighting(
                id,
                edition,
                index,
                haveAllAnswered,
                past != null && past.isWholePast() ? lookFor(past.edition(), true, new PageCache()) : null);
    }

    /** If every keeper's copy of the last index is damaged, an earlier one has nearly as much. */
    private PageCache.@Nullable Packed readLastSound(int id, boolean haveAllAnswered, PageCache cache)
            throws IOException {
        Map<Integer, Long> newest = destination.store().newest(id);
        PageCache.Packed index = cache.read(destination, newest);
        int last = SegmentKey.sequence(newest.getOrDefault(TrackLayout.INDEX_TRACK, 0L));
        for (int back = 1; index == null && haveAllAnswered && back <= Math.min(last, LiveIndexes.KEPT); back++) {
            long key = SegmentKey.of(id, TrackLayout.INDEX_TRACK, last - back);
            PageCache.Packed earlier = cache.read(destination, Map.of(TrackLayout.INDEX_TRACK, key));
            index = earlier == null ? null : earlier.asEarlier();
        }
        return index;
    }

    private Outcome settle(LiveTitle live, int edition, TitleIndex present, Sighting seen) throws IOException {
        Prologue awaited = Objects.requireNonNull(Prologue.of(present));
        boolean isContinued = !awaited.isWholePast();
        TitleIndex stored = seen.index == null ? null : seen.index.index();
        if (seen.edition == null || stored == null) {
            if (!isContinued) {
                notices.accept("No origin has " + name + "'s past any more");
            }
            return Outcome.nothingOf(awaited);
        }
        if (!seen.isWhole()) {
            notices.accept("Origins have lost a part of the index of " + name + "'s past, whose segments are left out");
        }
        // The seam is found after what both begin with, so it needs the past that the programme has.
        Outcome before = seen.past == null
                ? new Outcome(null, 0, Prologue.of(stored))
                : settle(live, seen.id, stored, seen.past);
        TitleIndex earlier = Objects.requireNonNullElse(before.joined, stored);
        Prologue.Beginning beginning = Objects.requireNonNull(awaited.beginning());
        EditionStore store = destination.store();
        long missedMs = IndexAge.missedMs(stored, store.clocks(seen.id), env.calendar());
        long addedMs = before.joined == null
                ? 0
                : LiveStream.longestPlaylistMs(earlier) - LiveStream.longestPlaylistMs(stored);
        Joint joint = new Joint(
                earlier.inheritedFrom(seen.id),
                present,
                missedMs - IndexAge.missedMs(present, store.clocks(edition), env.calendar()),
                beginning.agoMs(store, env.calendar()) + addedMs - missedMs,
                isContinued);
        boolean wasAbandoned = -joint.overlapMs > LiveStart.ABANDONED_AFTER.toMillis();
        if ((stored.hasEnded() && !isContinued) || (wasAbandoned && awaited.kind() == Prologue.Kind.UNREAD)) {
            return Outcome.nothingOf(awaited); // It was another event.
        }
        Prologue further = seen.haveAllAnswered
                ? before.rest
                : Prologue.first(before.rest, new Prologue(seen.id, Prologue.Kind.READ_IN_PART).from(beginning));
        Map<String, String> texts = new HashMap<>();
        if (LiveStream.hasLongPast(earlier, 2 * LiveChannel.RETURN_MS)
                || LiveStream.hasLongPast(present, 2 * LiveChannel.RETURN_MS)) {
            try {
                texts.putAll(HlsJoint.join(live, joint, seen.id));
                texts.putAll(DashJoint.join(joint));
            } catch (BadInput unreadable) {
                notices.accept(name + "'s past cannot be joined to it: " + unreadable.getMessage());
                return Outcome.nothingOf(awaited);
            }
        }
        Prologue rest =
                Prologue.first(further != null && texts.isEmpty() ? further.from(beginning) : further, awaited.then());
        return texts.isEmpty()
                ? new Outcome(null, 0, rest)
                : new Outcome(
                        awaiting(rest, joined(joint, texts, beginning)),
                        Math.max(before.tracks, seen.edition.tracks().size()),
                        rest);
    }

    private static TitleIndex joined(Joint joint, Map<String, String> texts, Prologue.Beginning beginning) {
        Map<String, String> playlists = new HashMap<>(joint.later.playlists());
        Map<String, String> notes = new HashMap<>(joint.later.notes());
        String start = Leap.newStart();
        texts.forEach((path, text) -> {
            notes.putIfAbsent(TitleIndex.SEQUEL_NOTE + path, playlists.put(path, text));
            notes.put(TitleIndex.START_NOTE + path, start);
        });
        notes.put(JOINED_NOTE, Integer.toString(beginning.edition()));
        return joint.later.with(playlists, joint.files(), notes, Pages.NONE);
    }

    private static TitleIndex awaiting(@Nullable Prologue prologue, TitleIndex index) {
        Map<String, String> notes = new HashMap<>(index.notes());
        Prologue.note(prologue, notes);
        return index.with(index.playlists(), index.files(), notes, Pages.NONE);
    }
}
