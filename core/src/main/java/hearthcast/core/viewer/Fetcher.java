package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Asker;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Inbound;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs all of a player's streams. */
public final class Fetcher implements Viewer {
    /** The most requests that one home has open. */
    public static final int MAX_OPEN = 64;

    /** More televisions than a household has on one title. */
    private static final int MOST_ON_A_LADDER = 4;

    /** Only so many streams read ahead: those that began last, and are not resting. */
    private static final int MOST_READING_AHEAD = 4;

    /** All streams together hold no more of what they have read ahead, resting ones included. */
    private static final long MOST_AHEAD_BYTES = MOST_READING_AHEAD * Stream.MOST_AHEAD_BYTES;

    private final HomeLink link;
    private final Asker asker;
    private final Pools home;
    private final Steering steering;
    private final Turns turns;
    private final List<Stream> streams = new ArrayList<>(0);

    /** The same streams, in the order in which they were last asked of. The last has first call on memory. */
    private final List<Stream> byUse = new ArrayList<>(0);

    private final List<EdgeProbe> probes = new ArrayList<>(0);
    private @Nullable Followers followers;
    private @Nullable PartStreams parts;
    private int aheadUs;

    public Fetcher(HomeLink link, Asker asker, Transport transport) {
        this.link = link;
        this.asker = asker;
        home = new Pools(link, transport, asker, null);
        steering = new Steering(home);
        turns = new Turns(home, steering);
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        link.counters().increment(HomeCounter.REQUESTS);
        Requester counted = new Counted(segment, requester);
        Reel reel = reelOf(segment);
        if (reel == null) {
            counted.onRefused(Refusal.UNKNOWN_TITLE, 1_000);
        } else if (link.directory().isLatelyRevoked(link.me().id())) {
            for (Stream stream : streams) {
                stream.rest();
                stream.fitInto(0);
            }
            counted.onRefused(Refusal.REVOKED, 60_000);
        } else if (reel.isLive() && segment == SegmentKey.whole(segment)) {
            int segmentMs = reel.track(reel.rung(segment)).segmentMs();
            probes.add(new EdgeProbe(link, asker, segment, timeUs, reason -> counted.onRefused(reason, segmentMs)));
            link.env().wakeUrgentlyAt(link.nowUs());
        } else if (reel.isOfParts()) {
            parts().request(reel, segment, timeUs, counted);
        } else if (streams.stream().mapToInt(Stream::openRequests).sum() >= MAX_OPEN) {
            counted.onRefused(Refusal.OVER_LIMIT, 1_000);
        } else {
            Stream stream = stream(reel, segment);
            for (Stream other : streams) {
                // It is probably the same player that has moved. If not, the other's next request wakes its stream.
                boolean isSibling = other.carries(reel) && !other.equals(stream);
                if (isSibling
                        ? startup || stream.isNew()
                        : startup && other.titleId() != reel.title().id()) {
                    other.rest();
                }
            }
            stream.request(
                    reel, reel.rung(segment), SegmentKey.sequence(segment), timeUs, startup, mayDowngrade, counted);
            advance();
        }
    }

    @Override
    public void requestNewest(long from, int timeUs, Requester requester) {
        link.counters().increment(HomeCounter.REQUESTS);
        Requester counted = new Counted(from, requester);
        Reel reel = Reel.of(link.directory().catalog(), from);
        if (reel == null || !reel.isLive()) {
            counted.onRefused(Refusal.UNKNOWN_TITLE, 1_000);
        } else if (link.directory().isLatelyRevoked(link.me().id())) {
            counted.onRefused(Refusal.REVOKED, 60_000);
        } else {
            followers = followers == null ? new Followers(link, asker, home) : followers;
            followers.request(reel, from, timeUs, counted);
        }
    }

    @Override
    public void prepare(long segment) {
        Reel reel = Reel.of(link.directory().catalog(), segment);
        if (reel != null && reel.isOfParts()) {
            parts().stream(reel);
        } else if (reel != null && streams.stream().noneMatch(stream -> stream.carries(reel))) {
            stream(reel, segment).prepare();
        }
    }

    @Override
    public void abandon(long segment) {
        streams.forEach(stream -> stream.abandon(segment));
        home.soon();
    }

    @Override
    public void readAhead(int durationUs) {
        aheadUs = durationUs;
    }

    @Override
    public int outlook(long segment) {
        Reel reel = reelOf(segment);
        if (reel == null) {
            return SegmentKey.track(segment);
        } else if (reel.isOfParts()) {
            return SegmentKey.track(
                    reel.segment(parts().stream(reel).advise(reel.rung(segment), SegmentKey.sequence(segment)), 0));
        }
        return SegmentKey.track(
                reel.segment(stream(reel, segment).advise(reel, reel.rung(segment), SegmentKey.sequence(segment)), 0));
    }

    @Override
    public void followsSlowly(long segment) {
        Reel reel = reelOf(segment);
        if (reel != null && !reel.isOfParts()) {
            stream(reel, segment).followsSlowly();
        }
    }

    @Override
    public void onPlayedFromCache(long segment) {
        Reel reel = reelOf(segment);
        if (reel != null && reel.top() > 0 && !reel.isOfParts()) {
            stream(reel, segment).passOver(SegmentKey.sequence(segment));
            home.soon();
        }
    }

    @Override
    public long unplayedBytes() {
        return streams.stream().mapToLong(Stream::unplayedBytes).sum() + (parts == null ? 0 : parts.unplayedBytes());
    }

    /** See {@link Pools#onPeerMessage}. */
    public boolean onPeerMessage(Inbound inbound, long from) {
        return home.onPeerMessage(inbound, from)
                || (followers != null && followers.onPeerMessage(inbound, from))
                || (parts != null && parts.onPeerMessage(inbound, from));
    }

    public void onWake() {
        home.alarm.onWake();
        for (EdgeProbe probe : List.copyOf(probes)) {
            if (probe.onWake()) {
                probes.remove(probe);
            }
        }
        if (followers != null) {
            followers.onWake();
        }
        if (parts != null) {
            parts.onWake();
        }
        if (!streams.isEmpty()) {
            advance();
        }
    }

    private PartStreams parts() {
        parts = parts == null ? new PartStreams(link, home, () -> aheadUs) : parts;
        return parts;
    }

    private void advance() {
        List<Runnable> endings = new ArrayList<>(0);
        turns.review();
        double roomBytes = MOST_AHEAD_BYTES;
        for (int at = byUse.size() - 1; at >= 0; at--) {
            roomBytes -= byUse.get(at).fitInto(roomBytes);
        }
        for (Stream stream : List.copyOf(streams)) {
            if (!stream.advance(endings)) {
                close(stream);
            } else if (stream.endUs() != Times.NEVER) {
                link.env().wakeUrgentlyAt(stream.endUs());
            }
        }
        turns.dial();
        // A requester may make another request from its callback.
        endings.forEach(Runnable::run);
    }

    /** A player that has paused or started over is served in runs, and then for as long as there are whole ones. */
    private @Nullable Reel reelOf(long segment) {
        Reel reel = Reel.of(link.directory().catalog(), segment);
        if (reel == null || !reel.isLive()) {
            return reel;
        }
        int edge = -1;
        for (int rung = 0; rung <= reel.top(); rung++) {
            edge = Math.max(edge, asker.liveEdge(SegmentKey.rendition(reel.segment(rung, 0))));
        }
        int sequence = SegmentKey.sequence(segment);
        Reel run = reel.past(sequence, edge);
        return run != null
                        && (edge - sequence >= Shelf.RUN
                                || streams.stream().anyMatch(each -> each.carries(run) && each.isNear(sequence)))
                ? run
                : reel;
    }

    /** Players on one ladder are told apart by where they are, so that none throws away what was read ahead for another. */
    private Stream stream(Reel reel, long segment) {
        int sequence = SegmentKey.sequence(segment);
        List<Stream> siblings =
                byUse.reversed().stream().filter(each -> each.carries(reel)).toList();
        Stream stream = siblings.stream()
                .filter(each -> aheadUs == 0 || each.isNear(sequence))
                .min(Comparator.comparingLong(each -> each.distance(sequence)))
                .orElse(null);
        if (stream == null) {
            // It may take over from a ladder that has changed, whose open requests still end on their own tracks.
            streams.stream()
                    .filter(old -> !old.isIn(link.directory().catalog()))
                    .forEach(Stream::rest);
            boolean isCrowded = siblings.size() >= MOST_ON_A_LADDER;
            if (isCrowded || streams.size() >= MAX_OPEN) {
                (isCrowded ? siblings.reversed() : streams)
                        .stream()
                                .filter(old -> old.openRequests() == 0)
                                .findFirst()
                                .ifPresent(this::close);
            }
            boolean hasJumped = !siblings.isEmpty() && siblings.getFirst().hasJumped();
            stream = new Stream(home, steering, turns, reel, sequence, hasJumped);
            streams.add(stream);
        }
        byUse.remove(stream);
        byUse.add(stream);
        long later = streams.subList(streams.indexOf(stream) + 1, streams.size()).stream()
                .filter(each -> !each.isResting())
                .count();
        stream.readAhead(later < MOST_READING_AHEAD ? aheadUs : 0);
        return stream;
    }

    private void close(Stream stream) {
        streams.remove(stream);
        byUse.remove(stream);
        stream.rest();
    }

    private final class Counted implements Requester {
        private final long asked;
        private final Requester requester;

        Counted(long asked, Requester requester) {
            this.asked = asked;
            this.requester = requester;
        }

        @Override
        public void onPlayed(long segment, Segment content, int centralBytes) {
            link.counters()
                    .increment(
                            SegmentKey.track(segment) == SegmentKey.track(asked)
                                    ? HomeCounter.PLAYED
                                    : HomeCounter.DOWNGRADED);
            // A pool lasts for many segments without an answer.
            Title title = link.directory().catalog().title(SegmentKey.title(segment));
            if (title != null && title.live()) {
                // It may lie anywhere in the window, so it does not pass for the newest.
                asker.onPublished(SegmentKey.rendition(segment), SegmentKey.sequence(segment), Integer.MAX_VALUE);
            }
            requester.onPlayed(segment, content, centralBytes);
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            if (reason != Refusal.NOT_PUBLISHED) {
                link.counters().increment(HomeCounter.REFUSED);
            }
            requester.onRefused(reason, retryAfterMs);
        }
    }
}
