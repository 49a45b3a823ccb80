package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.channel.ListingGate.Ground;
import hearthcast.publisher.live.Adoption;
import hearthcast.publisher.live.Leap;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.upload.Claim;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.Superseded;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The start of a publisher that does not stand by. Its edition is always a new one, which ends any other publisher. If the
 * channel is running, that edition carries its programme on from the last index, so players need not reload. A finished
 * encoder that only repeats the channel's recording gets no edition, since it may list just a part of that. Nor does an
 * unfinished one, until it has made a segment.
 */
final class LiveStart {
    /** A channel that has stood still for this long has lost its viewers, and what comes now is another programme. */
    static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);

    /** An encoder with a dead rung is taken for finished only once that has been silent for a while. */
    private static final long END_SHOWS_MS = 60_000;

    /** When the event of a replaced recording went on air. Control dates the replacement from its own listing, and forgets the old one. */
    private static final String ON_AIR_NOTE = "on air since";

    /** @param isClaimed whether its publisher has been shut out, and had written nothing but {@code newest} */
    private record Running(Title title, TitleIndex index, Map<Integer, Long> newest, boolean isClaimed) {}

    private final ListingGate gate;
    private final Destination destination;
    private final String name;
    private final InstantSource calendar;
    private final Executor background;
    private final Supplier<LiveStream> streams;
    private final Consumer<String> notices;

    private LiveStream stream;
    private @Nullable Running running;
    private boolean leaps;
    /** Whether it leaps for its encoder's {@linkplain LiveStream#hasFullerPast fuller past}. */
    private boolean replacesPast;

    private boolean hasSoughtRecording;
    private @Nullable Recording recording;
    /** Why not all is known of what the recording has. */
    private @Nullable IOException doubt;

    private @Nullable Restoration restoration;
    private boolean hasRestoredPages;
    /** When pages that every keeper lacks are given up. */
    private long salvageMs = Long.MAX_VALUE;

    private @Nullable Boolean ranBeside;

    /** The recording that it has repeated, once the encoder turns out to have all of that and more. */
    private @Nullable Recording lacking;

    private long lackingSinceMs;
    /** Whether its encoder has the rest of the channel's event, however long ago that was left. */
    private boolean finishesEvent;
    /** Whether its encoder has been seen to make a segment. */
    private boolean hasRun;
    /** The edition whose recording has nothing in common with what its encoder lists. */
    private int otherEvent = -1;
    /** The channel's edition, if the last look for its index found that or a page out of reach. */
    private @Nullable Prologue unread;
    /** Whether that is instead because its encoder has another shape. */
    private boolean isReshaped;

    LiveStart(ListingGate gate, LiveEnv env, LiveStream first, Supplier<LiveStream> streams, Consumer<String> notices) {
        this.gate = gate;
        this.destination = gate.destination();
        this.name = gate.name();
        this.calendar = env.calendar();
        this.background = env.background();
        this.stream = first;
        this.streams = streams;
        this.notices = notices;
    }

    static String waitsToReplace(String name) {
        return name + " stays as it is until the encoder makes a segment";
    }

    LiveStream stream() {
        return stream;
    }

    /** Call when {@link #stream} is ready. Whether it has only repeated the recording so far. If not, it may now be another stream. */
    boolean repeatsRecording(long nowMs) throws IOException {
        hasRun |= isEncoderRunning();
        if (!hasSoughtRecording) {
            recording = hasRun ? null : findRecording();
            hasSoughtRecording = true;
        }
        Recording last = recording;
        ranBeside = stream.source().hasEnded() ? ranBeside : null;
        if (last == null) {
            return false;
        }
        last.meet(stream.dropTaken());
        if (doubt != null && stream.source().hasEnded()) {
            Restoration tried = restore(last, nowMs);
            if (tried.isBusy()) {
                return true;
            } else if (tried.hasRestored() && !hasRestoredPages) {
                hasRestoredPages = true;
            } else if (!salvage(last, doubt, nowMs)) {
                return true;
            }
            startOver();
            return false;
        }
        boolean repeats = !hasRun;
        if (stream.source().hasEnded() && (!stream.source().hasUntaken() || stream.isEnding(nowMs))) {
            repeats = compare(last, nowMs);
        }
        if (!repeats) {
            recording = null;
            stream = streams.get().awaiting(lacking == null ? null : lacking.prologue());
        }
        return repeats;
    }

    /**
     * Lists what is left of a recording whose pages no keeper or box has, and tells whether that is settled. A keeper that has just
     * returned gets time to have its copies back.
     */
    private boolean salvage(Recording last, IOException why, long nowMs) throws IOException {
        if (!(why.getCause() instanceof Pager.Missing) || !destination.fence().areKeepersInReach(last.edition())) {
            throw why;
        }
        salvageMs = Math.min(salvageMs, nowMs + LiveChannel.RETURN_MS);
        if (nowMs < salvageMs) {
            return false;
        }
        Title title = destination.catalogue().currentNow(name);
        PageCache.Packed left =
                new PageCache().read(destination, destination.store().newest(last.edition()));
        if (title != null && title.id() == last.edition() && left != null && !left.isWhole()) {
            try {
                gate.relist(title, left.index(), nowMs);
                notices.accept("Origins have lost a part of the index of " + name + ", whose segments are left out");
            } catch (Superseded _) {
                // Another publisher was first.
            }
        }
        return true;
    }

    /** Once all that a finished encoder lists has been read. Tells whether the recording stays. */
    private boolean compare(Recording last, long nowMs) throws IOException {
        finishesEvent = last.isOfSameEvent();
        if (!finishesEvent && (stream.source().hasUntaken() || stream.source().problem() != null)) {
            throw new IOException("some of the encoder's files cannot be read, so it may have the event that " + name
                    + " has recorded. Run this again once they can, or unpublish it to start afresh.");
        }
        if (finishesEvent ? !last.hasEnded() : !last.sharesPictures() && !ranBeside(last)) {
            otherEvent = last.hasEnded() ? last.edition() : -1;
            return false;
        }
        if (!stream.isEnding(nowMs)) {
            return true;
        }
        if (restoration == null && last.gainsByReplacement(destination.store())) {
            notices.accept(name + "'s recording lacks some of what the encoder lists; sending all of that");
            lacking = last;
            lackingSinceMs = nowMs;
            return false;
        }
        if (!restore(last, nowMs).isBusy() && (!finishesEvent || last.differsEarlier())) {
            throw new BadInput("the encoder may have the event that " + name + " has recorded, but with other segments"
                    + (finishesEvent ? " before its last" : " at its end")
                    + ". To replace the recording, unpublish it first.");
        }
        return true;
    }

    /** Whether the encoder stopped while this finished recording was on air, as a spare does. Its bytes say nothing of that. */
    private boolean ranBeside(Recording last) throws IOException {
        if (ranBeside == null) {
            long stoppedMs = stream.source().lastWrittenMs();
            ranBeside = last.hasEnded() && stoppedMs <= last.index().writtenMs() && stoppedMs >= onAirSinceMs(last);
        }
        return ranBeside;
    }

    /** A publisher that started late has also recorded the time before it. */
    private long onAirSinceMs(Recording last) throws IOException {
        String noted = last.index().notes().get(ON_AIR_NOTE);
        long listedMs =
                noted != null ? Long.parseLong(noted) : destination.catalogue().onAirSinceMs(name, last.editions());
        return Math.min(listedMs, last.index().writtenMs() - LiveStream.longestPlaylistMs(last.index()));
    }

    private Restoration restore(Recording last, long nowMs) throws IOException {
        if (restoration == null) {
            restoration = new Restoration(destination.store(), last, stream, background, nowMs);
        }
        restoration.poll(nowMs);
        return restoration;
    }

    /** Whether it is still asking for what origins have lost of the recording that it has repeated. */
    boolean isRestoring() {
        return restoration != null && (restoration.isBusy() || doubt != null);
    }

    /** What the recording that it has repeated still lacks. */
    @Nullable
    Prologue prologueLeft() {
        return recording == null ? null : recording.prologue();
    }

    boolean replacesRecording() {
        return lacking != null;
    }

    /**
     * In place of {@link #proceed}: the same new programme, but listed only at its end, and if it has all of the recording. So a failure
     * costs nothing. Tells whether there is more to send.
     */
    boolean sendReplacement(long nowMs) throws IOException {
        Recording old = Objects.requireNonNull(lacking);
        try {
            if (!stream.hasEdition() && stream.prepare(nowMs) && stream.source().hasEnded()) {
                stream.live().notes.put(ON_AIR_NOTE, Long.toString(onAirSinceMs(old)));
                stream.begin(destination, name, nowMs);
            }
            boolean goesOn = !stream.source().hasEnded()
                    ? !stream.hasEdition() && nowMs - lackingSinceMs < END_SHOWS_MS
                    : stream.hasEdition() ? stream.poll(destination, nowMs) : !stream.isEnding(nowMs);
            if (goesOn) {
                return true;
            }
            if (!stream.hasEdition() || !stream.source().hasEnded() || !old.isPartOf(stream.recording())) {
                throw new IOException(name + "'s recording stays as it is, without what it lacks: the encoder"
                        + " does not give all of it and its end, with the same keys and maps");
            }
        } catch (IOException | BadInput e) {
            if (stream.hasEdition()) {
                destination.catalogue().discard(stream.described().id(), e);
            }
            throw e;
        }
        Title whole = stream.described();
        gate.list(whole, whole.tracks(), new Predecessor(old.edition()), Ground.CONTAINS_RECORDING);
        notices.accept(name + "'s recording now has all that the encoder lists, in a new edition");
        return false;
    }

    /** An encoder, or one of its streams, may have died without an end. */
    private boolean isEncoderRunning() {
        return !stream.source().hasEnded() && stream.source().isSeenToRun();
    }

    private @Nullable Recording findRecording() throws IOException {
        Title title = destination.catalogue().currentNow(name);
        if (title == null || !title.live()) {
            return null;
        }
        TitleIndex head = LiveStream.readHead(destination, destination.store().newest(title.id()));
        if ((head == null || !head.hasEnded()) && gate.isEndHidden(title)) {
            doubt = gate.hiddenEnd();
            return new Recording(title.id(), new TitleIndex("", Map.of(), Map.of(), List.of()));
        }
        if (head == null || !(head.hasEnded() || isAbandoned(title, head))) {
            return null;
        }
        if (!head.playlists().keySet().containsAll(stream.entries())) {
            otherEvent = head.hasEnded() ? title.id() : -1;
            return null;
        }
        try {
            return new Recording(title.id(), Pager.whole(head, title.id(), destination.store()::read));
        } catch (Pager.Missing e) {
            // It may only be out of reach, and the encoder may list less than the recording has.
            doubt = new IOException(
                    e.getMessage() + ". Start the origins and run this again, or unpublish " + name
                            + " to publish only what the encoder lists.",
                    e);
            return Recording.ofPages(title.id(), head);
        }
    }

    /** That of an edition which does without whatever it could not read of the channel. */
    private Ground ground() {
        return stream.source().hasEnded() && !hasRun ? Ground.LEFTOVER : Ground.UNFINISHED;
    }

    private boolean isAbandoned(Title title, TitleIndex index) throws IOException {
        return ageMs(title, index) > ABANDONED_AFTER.toMillis();
    }

    private long ageMs(Title title, TitleIndex index) throws IOException {
        return IndexAge.ms(index, destination.store().clocks(title.id()), calendar);
    }

    /** Call when {@link #stream} is ready. Gives the edition that it has listed, or null if that is now another stream. */
    @Nullable
    Title proceed(long nowMs) throws IOException {
        try {
            return running == null ? begin(nowMs) : carryOn(running, nowMs);
        } catch (Superseded _) {
            // A second seal could drive the same standby ahead of it again.
            leaps |= running != null;
            startOver();
            return null;
        }
    }

    private @Nullable Title begin(long nowMs) throws IOException {
        running = findRunning();
        if (running != null) {
            return adopt(running, nowMs);
        }
        boolean isCompared = !hasRun && otherEvent >= 0;
        Ground ground = hasRun || isCompared ? Ground.ANOTHER_EVENT : ground();
        gate.check(ground);
        if (!Objects.equals(unread, stream.prologue())) {
            stream = streams.get().awaiting(unread);
            return null;
        }
        if (unread != null) {
            notices.accept(isReshaped ? Reunion.reshapes(name) : Reunion.begins(name));
        }
        return stream.start(gate, isCompared ? new Predecessor(otherEvent) : null, ground, nowMs);
    }

    private @Nullable Title carryOn(Running from, long nowMs) throws IOException {
        if (!replacesPast && stream.hasFullerPast()) {
            gate.check(ground());
            replacesPast = true;
            leaps = true;
            return adopt(from, nowMs);
        }
        Predecessor after = leaps ? new Predecessor(from.title.id()) : ifNumbersAreFree(from);
        if (after == null) {
            gate.check(ground());
            leaps = true;
            return adopt(from, nowMs);
        }
        notices.accept(name + " is running, so its players carry on; unpublish it first to start afresh");
        stream.moveTo(destination.catalogue().newTitleId(name));
        return stream.start(gate, after, leaps ? ground() : Ground.UNFINISHED, nowMs);
    }

    /** The channel is no longer as it was found. */
    private void startOver() {
        running = null;
        replacesPast = false;
        hasSoughtRecording = false;
        hasRun = false;
        otherEvent = -1;
        doubt = null;
        restoration = null;
        salvageMs = Long.MAX_VALUE;
        ranBeside = null;
        stream = streams.get();
    }

    /** Null if players may have had, or may yet get, other segments under the numbers that follow the adopted index. */
    private @Nullable Predecessor ifNumbersAreFree(Running from) throws IOException {
        int edition = from.title.id();
        Predecessor alone = stream.source().wroteAdopted()
                ? new Rivals(destination.fence()).ifLastWriter(edition, stream.adoptedTerm())
                : null;
        // A standby takes a claimed edition back if this start is slow.
        if (alone != null
                || !from.isClaimed
                || !from.newest.equals(destination.store().newest(edition))) {
            return alone;
        }
        Claim last = destination.fence().seal(edition);
        return last != null && last.newest().equals(from.newest) ? new Predecessor(edition) : null;
    }

    /** Shuts out its publisher, if that can be done. */
    private @Nullable Running findRunning() throws IOException {
        Title title = destination.catalogue().currentNow(name);
        unread = null;
        isReshaped = false;
        otherEvent = title != null && title.id() == otherEvent ? otherEvent : -1;
        Running seen = title == null || !title.live()
                ? null
                : read(title, destination.store().newest(title.id()), false);
        Claim claim = seen == null ? null : destination.fence().claim(seen.title.id());
        return seen == null || claim == null ? seen : read(seen.title, claim.newest(), true);
    }

    private @Nullable Running read(Title title, Map<Integer, Long> newest, boolean isClaimed) throws IOException {
        TitleIndex head = LiveStream.readHead(destination, newest);
        if (head == null) {
            unread = destination.store().isLost(title.id()) ? null : new Prologue(title.id(), Prologue.Kind.UNREAD);
            return null;
        }
        if (head.hasEnded() || gate.isEndHidden(title) || (isAbandoned(title, head) && !finishesEvent)) {
            return null;
        }
        try {
            TitleIndex index = Pager.whole(head, title.id(), destination.store()::read);
            isReshaped = stream.isReshaped(index);
            unread = isReshaped ? new Prologue(title.id(), Prologue.Kind.UNREAD) : null;
            return stream.source().canFollow(index) ? new Running(title, index, newest, isClaimed) : null;
        } catch (Pager.Missing _) {
            unread = new Prologue(title.id(), Prologue.Kind.UNREAD);
            return null;
        }
    }

    private @Nullable Title adopt(Running from, long nowMs) throws IOException {
        long missedMs = IndexAge.missedMs(from.index, destination.store().clocks(from.title.id()), calendar);
        stream = streams.get()
                .awaiting(
                        leaps ? Prologue.ofLeap(from.index, from.title.id(), replacesPast, destination.fence()) : null);
        Adoption adoption = new Adoption(
                from.index,
                missedMs,
                calendar.millis(),
                leaps ? new Leap(calendar, from.index, missedMs, replacesPast) : null);
        stream.adopt(destination, from.title, adoption, from.newest, nowMs);
        stream.returnToEdge();
        return null;
    }
}
