package hearthcast.core.viewer;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One ladder of one title, as one consumer goes through it: the segments that are requested or read ahead, the boxes that
 * serve them, and the search for more. Every event ends in {@link #advance}, which works out what is needed now.
 *
 * <p>Each request's own timer ends it before the deadline, whatever has become of shards and sources.
 */
final class Stream {
    private static final long MOST_AHEAD_BYTES = 24 << 20;

    /** A segment further ahead than this waits for its wished rung rather than take a lower one. */
    private static final int LOWERED_AHEAD = 2;

    /** Sources are arranged so many segments before they are needed. */
    private static final int LEAD = 2;

    private static final long KEEP_US = 30_000_000;

    /** How long a relay's source may take, from when the segment is published. */
    private static final long RELAY_PATIENCE_US = 1_800_000;

    /** With less than this share of the time left, a fetch takes whatever can be had. */
    private static final double PRESSED = 0.4;

    /** What a change of rung costs before bytes move. */
    private static final long SWITCH_US = 450_000;

    /** A request that is still late after so many asks only adds to the trouble on its own rung. */
    private static final int MOST_ASKS = 6;

    private final Surroundings home;
    private final Purpose purpose;
    private final int whole;
    private final Peers peers;
    private final Search search;
    private final Steering steering;
    private final Recollection recollection;
    private final List<Fetch> fetches = new ArrayList<>(2);
    private Title title;
    private @Nullable Fetch hurried;
    private int aheadUs;
    private int position = -1;
    private long positionUs;
    private boolean sequential;
    private boolean overLimit;
    private boolean released;
    private long wakeUs;

    Stream(Surroundings home, Title title, int track, Purpose purpose, int whole, Recollection recollection) {
        this.home = home;
        this.title = title;
        this.purpose = purpose;
        this.whole = whole;
        this.recollection = recollection;
        this.peers = new Peers(home);
        this.search = new Search(home, recollection::relayShard, this::onAnswer);
        this.steering = new Steering(home.downlink(), track);
        this.positionUs = home.nowUs();
        steering.limitTo(recollection.limit(title, track, positionUs));
    }

    boolean carries(Title other, int track, Purpose use, int chunks) {
        return other.id() == title.id()
                && use == purpose
                && chunks == whole
                && (use == Purpose.PLAY
                        ? other.lowest(track) == other.lowest(steering.ceiling())
                        : track == steering.ceiling());
    }

    /** A live title may be committed again with more tracks. */
    void refresh(Title latest, int readAheadUs) {
        title = latest;
        aheadUs = purpose == Purpose.PLAY ? readAheadUs : 0;
    }

    boolean isForPlayer() {
        return purpose == Purpose.PLAY;
    }

    List<Peer> peers() {
        return peers.all();
    }

    int openRequests() {
        return (int) fetches.stream().filter(fetch -> fetch.requester != null).count();
    }

    long unplayedBytes() {
        return fetches.stream()
                .filter(fetch -> fetch.requester == null)
                .mapToLong(Fetch::receivedBytes)
                .sum();
    }

    void request(int sequence, int track, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        long now = home.nowUs();
        home.downlink().restraint().onRequest(now);
        steering.onRequest(track, mayDowngrade);
        steering.allow(segmentsAhead() == 0 ? timeUs : Integer.MAX_VALUE);
        sequential = sequence == position + 1 || mayDowngrade;
        position = sequence;
        positionUs = now;
        released = false;
        Fetch fetch = ahead(sequence);
        if (fetch == null
                || fetch.isLacking()
                || !(mayDowngrade ? title.isWithin(fetch.track(), track) : fetch.track() == track)) {
            int fitting = mayDowngrade ? steering.fitting(title, track, timeUs * 92L / 100) : track;
            fetch = begin(sequence, mayDowngrade ? bookedTrack(sequence, fitting) : track, fitting);
        }
        fetch.requester = requester;
        fetch.pinned = !mayDowngrade;
        fetch.timing.limit(timeUs, now);
        fetch.timing.dueAt(
                switch (purpose) {
                    case RELAY -> now + timeUs / 2;
                    // A copy goes before viewers, or a swamped holder would never get help.
                    case STOCK, SEED -> now + periodUs() / 4;
                    default -> fetch.timing.dueUs();
                });
        hurried = startup ? fetch : hurried;
        for (Fetch other : List.copyOf(fetches)) {
            boolean inWindow = other.sequence > sequence && other.sequence <= sequence + segmentsAhead();
            if (other.requester == null && (!inWindow || (steering.isStubborn() && other.track() != track))) {
                drop(other);
            }
        }
        advance();
    }

    void forsake(int sequence) {
        for (Fetch fetch : fetches) {
            if (fetch.sequence == sequence) {
                fetch.timing.limit(0, home.nowUs());
            }
        }
        wakeUs = home.nowUs();
        wish();
    }

    /** Moves a relay's fetch up the boxes' queues, and has it look again at once. */
    void hasten(int sequence, long dueUs) {
        for (Fetch fetch : fetches) {
            if (fetch.sequence == sequence) {
                fetch.timing.dueAt(Math.min(dueUs, fetch.timing.dueUs()));
                search.nudge();
                peers.all().forEach(Peer::nudge);
            }
        }
        wakeUs = home.nowUs();
        wish();
    }

    /** Asks that can wait are too rare to find a shortage while there is still time to warn a real player of it. */
    int outlook(int top) {
        // A player on a low rung has its sources for a whole run, so no answer would come to say that a shortage is
        // over.
        if (recollection.limit(title, top, home.nowUs()) == title.top(top)) {
            steering.limitTo(Track.NONE);
        }
        boolean starved = fetches.reversed().stream().limit(2).anyMatch(fetch -> fetch.starved);
        return starved ? title.lowest(top) : steering.sustainable(title, top);
    }

    /** Returns whether the stream is still needed. */
    boolean onWake() {
        if (home.nowUs() >= wakeUs) {
            advance();
        } else {
            wish();
        }
        return home.nowUs() - positionUs < KEEP_US || openRequests() > 0;
    }

    /** The consumer has paused or turned to another title. What is in hand is kept for a while, in case it comes back. */
    void rest() {
        if (openRequests() == 0) {
            released = true;
            fetches.stream().filter(fetch -> !fetch.isComplete()).toList().forEach(this::drop);
            peers.release();
            search.abandon();
        }
        sequential = false;
    }

    boolean isOf(int id) {
        return title.id() == id;
    }

    void close() {
        List.copyOf(fetches).forEach(this::drop);
        peers.release();
        search.abandon();
        home.asker().flush();
    }

    void advance() {
        long now = home.nowUs();
        List<Runnable> endings = new ArrayList<>(0);
        peers.all().forEach(peer -> peer.onWake(now));
        for (Fetch fetch : List.copyOf(fetches)) {
            review(fetch, now, endings);
        }
        int next = readAhead(now);
        peers.prune(
                fetches.stream()
                        .filter(fetch -> !fetch.isComplete())
                        .mapToInt(fetch -> fetch.sequence)
                        .min()
                        .orElse(next),
                now);
        wakeUs = openRequests() > 0 ? Long.MAX_VALUE : positionUs + (released ? KEEP_US : idleUs());
        boolean needy = false;
        for (Fetch fetch : fetches) {
            if (!fetch.isComplete() && !fetch.isLacking()) {
                int missing = supply(fetch, now);
                if (missing != 0 && !needy) {
                    needy = true;
                    askFor(fetch, missing, now);
                }
                wakeUs = Math.min(wakeUs, fetch.nextReadingUs(now));
            }
        }
        if (now - positionUs >= idleUs() && !released && openRequests() == 0) {
            rest();
        } else if (!needy && !released) {
            arrangeAhead(next, now);
        }
        for (Peer peer : peers.all()) {
            wakeUs = Math.min(wakeUs, peer.onWake(now));
        }
        wakeUs = Math.max(wakeUs, now + 1_000);
        for (Fetch fetch : fetches) {
            wakeUs = Math.min(wakeUs, fetch.timing.endUs());
        }
        home.asker().flush();
        wish();
        // A requester may make another request from its callback.
        endings.forEach(Runnable::run);
    }

    private void wish() {
        home.alarm().wakeAt(wakeUs);
        for (Fetch fetch : fetches) {
            if (fetch.requester != null && purpose == Purpose.PLAY) {
                home.link().env().wakeUrgentlyAt(fetch.timing.endUs());
            }
        }
    }

    /** Takes a reading, and ends a request that is complete or out of time. */
    private void review(Fetch fetch, long nowUs, List<Runnable> endings) {
        Requester requester = fetch.requester;
        pace(fetch, nowUs);
        fetch.observe(nowUs);
        if (fetch.isComplete()) {
            fetch.closeAll();
        } else if (requester == null && !title.live() && fetch.transfers().isEmpty()) {
            fetch.starved |= nowUs - fetch.begunUs > periodUs() * 5 / 4;
        }
        boolean lacking = fetch.isLacking();
        if (requester != null && fetch.isComplete()) {
            end(fetch, true, nowUs);
            endings.add(() -> requester.onPlayed(fetch.segment(), fetch.content(), fetch.centralBytes()));
        } else if (requester != null && (nowUs >= fetch.timing.endUs() || lacking)) {
            Refusal reason = lacking ? Refusal.UNAVAILABLE : reason(fetch);
            // Whoever is at fault, the next segment is not counted on from the same boxes.
            for (RangeTransfer transfer : fetch.transfers()) {
                if (transfer.peer != null) {
                    transfer.peer.giveUp(transfer.hasStarted());
                }
            }
            end(fetch, !lacking && reason != Refusal.NOT_PUBLISHED, nowUs);
            search.abandon();
            endings.add(
                    () -> requester.onRefused(reason, home.link().env().random().nextInt(500, 2_000)));
        }
    }

    private void end(Fetch fetch, boolean wasToBeHad, long nowUs) {
        drop(fetch);
        if (purpose == Purpose.PLAY && wasToBeHad) {
            home.downlink().restraint().onEnd(fetch, home.asker().queueUs(), nowUs);
        }
    }

    private void pace(Fetch fetch, long nowUs) {
        int away = fetch.sequence - position;
        if (fetch.requester == null) {
            long dueUs = positionUs + (away + 1) * periodUs();
            fetch.timing.pace(dueUs, periodUs() * (4 + away) / 4, 0, away <= 1);
        } else if (purpose == Purpose.RELAY) {
            long dueUs = fetch.timing.dueUs();
            fetch.timing.pace(
                    dueUs,
                    RELAY_PATIENCE_US,
                    Math.max(publishedUs(fetch.sequence), dueUs - RELAY_PATIENCE_US / 2),
                    true);
        } else if (purpose != Purpose.PLAY) {
            fetch.timing.pace(fetch.timing.dueUs(), 0, 0, false);
        } else {
            fetch.timing.allowForLateness(home.alarm().lateUs(nowUs));
        }
    }

    /** Starts on the next segment once all earlier ones are in. Returns the first that has not been begun. */
    private int readAhead(long nowUs) {
        int next = position + 1;
        while (ahead(next) != null) {
            next++;
        }
        int wished = steering.fitting(title, steering.ceiling(), periodUs() * 92 / 100);
        boolean lowered = steering.isLimited(title, wished)
                || home.downlink().restraint().limit(title, steering.ceiling()) != steering.ceiling();
        int most = lowered ? Math.min(LOWERED_AHEAD, segmentsAhead()) : segmentsAhead();
        boolean exists = title.live() ? publishedUs(next) + periodUs() / 2 <= positionUs : next < rung().segments();
        if (next > position + most
                || !exists
                || !sequential
                || released
                || !fetches.stream().allMatch(Fetch::isComplete)) {
            return next;
        }
        Fetch fetch = steering.isStubborn()
                ? begin(next, steering.ceiling(), steering.ceiling())
                : begin(next, bookedTrack(next, wished), wished);
        fetch.pinned = steering.isStubborn();
        pace(fetch, nowUs);
        return next + 1;
    }

    /** Returns the chunks that still have no source. */
    private int supply(Fetch fetch, long nowUs) {
        if (fetch.requester != null && !fetch.pinned && fetch.wasGranted() && fetch.willMiss(nowUs)) {
            int track = rescueTrack(fetch, fetch.timing.endUs() - nowUs);
            if (track != fetch.track()) {
                fetch.switchTo(track);
                search.nudge();
            }
        }
        peers.booked(title, fetch.sequence, fetch.track(), whole);
        return peers.assign(title, fetch, fetch.equals(hurried), nowUs);
    }

    /** For a request that is projected to be late: its own track while there is still time to look for another source. */
    private int rescueTrack(Fetch fetch, long leftUs) {
        double leftBytes = fetch.chunkBytes() * Integer.bitCount(fetch.unverified());
        int lowest = title.lowest(fetch.track());
        double lowestBytes = Objects.requireNonNull(title.track(lowest)).segmentBytes();
        if (leftBytes <= 2 * lowestBytes) {
            return fetch.track();
        } else if (fetch.isSaturated() && !home.downlink().carries(leftBytes, leftUs + SWITCH_US / 4)) {
            return steering.fitting(title, title.descend(fetch.track(), 1), leftUs - SWITCH_US);
        }
        long neededUs = SWITCH_US + (long) (1.5e6 * lowestBytes / Math.max(lowestBytes, peers.bestBytesPerS()));
        boolean hopeless = fetch.asks >= MOST_ASKS && fetch.timing.isWithin(2 * PRESSED, home.nowUs());
        return hopeless || (leftUs <= neededUs && fetch.timing.isWithin(PRESSED, home.nowUs()))
                ? lowest
                : fetch.track();
    }

    private void askFor(Fetch fetch, int missing, long nowUs) {
        int lowered = steering.isLimited(title, fetch.wished) ? LOWERED_AHEAD : 1;
        boolean flexible = !fetch.pinned && (fetch.requester != null || fetch.sequence - position <= lowered);
        if (isTimeToAsk(fetch.sequence, fetch.isUrgent() || purpose != Purpose.PLAY, nowUs)) {
            boolean fresh = flexible && fetch.unverified() == whole && !fetch.wasGranted();
            int track = fresh ? fetch.wished : fetch.track();
            boolean pressed = fetch.timing.isWithin(PRESSED, nowUs);
            Query query = new Query(
                    SegmentKey.of(title.id(), track, fetch.sequence),
                    whole,
                    track == fetch.wished || steering.isLimited(title, fetch.wished)
                            ? whole & ~peers.booked(title, fetch.sequence, track, whole)
                            : 0,
                    missing,
                    Math.clamp(fetch.timing.aimUs(nowUs, nowUs) - nowUs, 1, Integer.MAX_VALUE),
                    fetch.equals(hurried) && !fetch.wasGranted() ? Purpose.STARTUP : purpose,
                    fetch.isUrgent(),
                    flexible && fetch.unverified() == whole,
                    flexible && (fetch.requester == null || fetch.willMiss(nowUs)),
                    fetch.isUrgent()
                            && purpose == Purpose.PLAY
                            && (fetch.failed().size() > recollection.usualFailures()
                                    || pressed
                                    || (title.live() && fetch.wasGranted())),
                    segmentsAhead() > 1,
                    recollection.spares(),
                    peers.avoid(fetch, fetch.sequence));
            fetch.asks++;
            ask(query, pressed);
        }
    }

    /** Looks for sources of the next run, or for one to replace a source that was given up, before they are needed. */
    private void arrangeAhead(int next, long nowUs) {
        boolean wanted = (purpose == Purpose.PLAY && sequential) || (purpose == Purpose.RELAY && title.live());
        int wished = steering.fitting(title, steering.ceiling(), periodUs() * 92 / 100);
        int lead = steering.isLimited(title, wished) || segmentsAhead() > 1 || purpose == Purpose.RELAY ? 1 : LEAD;
        for (int sequence = next; wanted && search.mayArrange() && sequence < next + lead; sequence++) {
            int unbooked = whole & ~peers.booked(title, sequence, bookedTrack(sequence, wished), whole);
            if (unbooked != 0 && (title.live() || sequence < rung().segments())) {
                if (isTimeToAsk(sequence, false, nowUs)) {
                    Query query = new Query(
                            SegmentKey.of(title.id(), wished, sequence),
                            whole,
                            unbooked,
                            0,
                            Math.clamp(periodUs(), 1, Integer.MAX_VALUE),
                            purpose,
                            false,
                            purpose == Purpose.PLAY && !steering.isStubborn(),
                            false,
                            false,
                            segmentsAhead() > 1,
                            recollection.spares(),
                            peers.avoid(null, sequence));
                    ask(query, false);
                }
                return;
            }
        }
    }

    private boolean isTimeToAsk(int sequence, boolean urgent, long nowUs) {
        long dueUs = search.dueUs(sequence, urgent);
        wakeUs = dueUs > nowUs ? Math.min(wakeUs, dueUs) : wakeUs;
        return dueUs <= nowUs;
    }

    private void ask(Query query, boolean pressed) {
        boolean leisurely = purpose == Purpose.PLAY
                && SegmentKey.sequence(query.segment()) - position > LOWERED_AHEAD + 1
                && !query.urgent();
        search.ask(query, title.live(), periodUs(), pressed, leisurely);
        wakeUs = Math.min(
                wakeUs, search.dueUs(SegmentKey.sequence(query.segment()), query.urgent() || purpose != Purpose.PLAY));
    }

    private void onAnswer(Answer answer) {
        long now = home.nowUs();
        int sequence = SegmentKey.sequence(answer.query().segment());
        int track = answer.track();
        overLimit = answer.overLimit();
        if (title.track(track) == null || title.track(answer.advised()) == null) {
            return;
        }
        if (home.downlink().restraint().isOn()
                && 3 * home.asker().queueUs() > answer.query().slackUs()) {
            // A lease and its bytes would each take as long again, and only lengthen the queue.
            return;
        }
        boolean served = answer.covered() || answer.central() != null;
        if (purpose == Purpose.PLAY && (served || answer.advised() != title.top(track))) {
            steering.limitTo(answer.advised());
            recollection.onAdvice(title, answer.advised(), now);
        }
        Fetch fetch = fetches.stream()
                .filter(one -> one.sequence == sequence && !one.isComplete())
                .findFirst()
                .orElse(null);
        if (fetch != null && served && !fetch.pinned && title.isWithin(track, fetch.wished)) {
            fetch.observe(now);
            boolean lower = title.isWithin(track, fetch.track());
            fetch.switchTo((lower ? fetch.missing(now) != 0 : !fetch.wasGranted()) ? track : fetch.track());
        }
        if (answer.grants().stream().anyMatch(grant -> grant.booked() != 0)) {
            peers.releaseOtherThan(sequence, track);
        }
        int taken = peers.booked(title, sequence, track, whole);
        long segment = SegmentKey.of(title.id(), track, sequence);
        for (Answer.Introduction introduction : answer.grants()) {
            Peer peer = new Peer(home, introduction, segment, rung().segmentMs(), recollection::onConnection);
            if (released || (peer.booked != 0 && (peer.booked & ~taken) == 0)) {
                // Two shards have answered one need.
                peer.retire(Outcome.UNUSED);
            }
            peer.booked &= ~taken;
            peers.add(peer);
        }
        Answer.CentralLease central = answer.central();
        int missing = fetch == null || central == null || fetch.track() != track ? 0 : fetch.missing(now);
        if (fetch != null && central != null && missing != 0) {
            int end = Chunks.COUNT - Integer.numberOfLeadingZeros(missing);
            int chunks = Chunks.mask(
                    Math.max(Chunks.first(missing), end - central.ticket().chunks()), end);
            fetch.open(null, ~central.origin(), chunks).start(central.address(), central.ticket(), central.expiresUs());
        }
        advance();
    }

    /** This track, unless supply falls short of it and all of the segment is booked on a lower one. */
    private int bookedTrack(int sequence, int top) {
        for (int rungs = 0; rungs <= title.rungsBelow(top) && steering.isLimited(title, top); rungs++) {
            if (peers.booked(title, sequence, title.descend(top, rungs), whole) == whole) {
                return title.descend(top, rungs);
            }
        }
        return top;
    }

    private Fetch begin(int sequence, int track, int wished) {
        Fetch fetch = new Fetch(home, title, sequence, track, whole, this::advance);
        fetch.wished = wished;
        fetches.add(fetch);
        fetches.sort(Comparator.comparingInt(one -> one.sequence));
        return fetch;
    }

    private void drop(Fetch fetch) {
        fetch.closeAll();
        fetches.remove(fetch);
        hurried = fetch.equals(hurried) ? null : hurried;
    }

    /** The fetch that reads this segment ahead. */
    private @Nullable Fetch ahead(int sequence) {
        for (Fetch fetch : fetches) {
            if (fetch.sequence == sequence && fetch.requester == null) {
                return fetch;
            }
        }
        return null;
    }

    private Refusal reason(Fetch fetch) {
        Asker.Edge edge = home.asker().edge(SegmentKey.rendition(fetch.segment()));
        if (search.isUnanswered() && !fetch.wasGranted()) {
            return Refusal.NO_SCHEDULER;
        } else if (overLimit) {
            return Refusal.OVER_LIMIT;
        } else if (edge != null && fetch.sequence > edge.sequence() && fetch.unverified() == whole) {
            return Refusal.NOT_PUBLISHED;
        }
        return fetch.wasGranted() ? Refusal.TOO_SLOW : Refusal.NO_CAPACITY;
    }

    /** When a live segment was or will be published, as far as the home can tell. For any other, long ago. */
    private long publishedUs(int sequence) {
        Asker.Edge edge = title.live()
                ? home.asker().edge(SegmentKey.rendition(SegmentKey.of(title.id(), steering.ceiling(), 0)))
                : null;
        return edge == null
                ? (title.live() ? home.nowUs() : 0)
                : edge.publishedUs() + (sequence - edge.sequence()) * periodUs();
    }

    private int segmentsAhead() {
        return (int) Math.min(aheadUs / periodUs(), MOST_AHEAD_BYTES / Math.max(1, rung().segmentBytes()));
    }

    /** A consumer that has been silent for this long has paused or left. */
    private long idleUs() {
        return Math.min(KEEP_US, periodUs() * 5 / 2 + 1_000_000);
    }

    private long periodUs() {
        return Math.max(100, rung().segmentMs()) * 1_000L;
    }

    private Track rung() {
        return Objects.requireNonNull(title.track(steering.ceiling()));
    }
}
