package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.reach.Reach;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transport;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.wire.Purpose;
import hearthcast.wire.StatusDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs all of a home's streams, for its player and for its box's copies. */
public final class Fetcher implements Viewer {
    /** The most requests that one home has open. */
    public static final int MAX_OPEN = 64;

    /** Copies leave so many of them to the household's player. */
    private static final int KEPT_FOR_PLAYER = 16;

    /** Only so many streams read ahead, which bounds the memory: those that began last. */
    private static final int MOST_READING_AHEAD = 4;

    private final Surroundings home;
    private final HomeLink link;
    private final Recollection recollection = new Recollection();
    private final List<Stream> streams = new ArrayList<>(0);
    private final List<EdgeProbe> probes = new ArrayList<>(0);
    private int aheadUs;

    public Fetcher(HomeLink link, Reach reach, Transport transport) {
        Downlink downlink = new Downlink(new Restraint(link.env().random()));
        this.link = link;
        this.home =
                new Surroundings(link, transport, new Asker(link, reach, downlink), new Alarm(link.env()), downlink);
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        link.counters().increment(HomeCounter.REQUESTS);
        Requester counted = new Counted(segment, requester);
        Title title = title(segment);
        if (title != null && title.live() && segment == SegmentKey.whole(segment)) {
            probes.add(new EdgeProbe(home, title, segment, timeUs, counted));
            link.env().wakeUrgentlyAt(link.nowUs());
        } else {
            start(segment, Purpose.PLAY, -1, timeUs, startup, mayDowngrade, counted);
        }
    }

    @Override
    public void readAhead(int durationUs) {
        aheadUs = durationUs;
    }

    @Override
    public int outlook(long segment) {
        Title title = title(segment);
        int top = SegmentKey.track(segment);
        Stream stream = title == null ? null : find(title, top, Purpose.PLAY, -1);
        return stream == null ? top : stream.outlook(top);
    }

    @Override
    public long unplayedBytes() {
        return streams.stream().mapToLong(Stream::unplayedBytes).sum();
    }

    /** Fetches a copy in the background, from wherever it costs viewers least. */
    public void stock(long segment, boolean fromOrigin, int timeUs, Requester requester) {
        start(segment, fromOrigin ? Purpose.SEED : Purpose.STOCK, -1, timeUs, false, false, requester);
    }

    /** Fetches one stripe of a segment for a relay. The requester gets only that part. */
    public void relay(long segment, int chunks, int timeUs, Requester requester) {
        start(segment, Purpose.RELAY, chunks, timeUs, false, false, requester);
    }

    /** Says by when a stripe that is being fetched is needed. */
    public void hasten(long segment, int chunks, long dueUs) {
        Stream stream = relaying(segment, chunks);
        if (stream != null) {
            stream.hasten(SegmentKey.sequence(segment), dueUs);
        }
    }

    /** Ends the fetch of a stripe that nobody wants any more. Its requester is refused at the next wake. */
    public void forsake(long segment, int chunks) {
        Stream stream = relaying(segment, chunks);
        if (stream != null) {
            stream.forsake(SegmentKey.sequence(segment));
        }
    }

    private @Nullable Stream relaying(long segment, int chunks) {
        Title title = title(segment);
        return title == null ? null : find(title, SegmentKey.track(segment), Purpose.RELAY, chunks);
    }

    /** Names the shard that a relay's asks go to. */
    public void relayThrough(LongSupplier shard) {
        recollection.relayThrough(shard);
    }

    public int liveEdge(int rendition) {
        Asker.Edge edge = home.asker().edge(rendition);
        return edge == null ? -1 : edge.sequence();
    }

    /** Takes a message from a server, and returns whether it was for the viewer. */
    public boolean onMessage(Inbound inbound) {
        return home.asker().onMessage(inbound);
    }

    /** Takes a framed status whose seal has not been checked, and returns whether it was genuine. */
    public boolean onStatus(Inbound inbound, long from) {
        StatusDecoder status = inbound.read(new StatusDecoder());
        for (Stream stream : streams) {
            for (Peer peer : stream.peers()) {
                if (peer.grant.box() == status.box()
                        && peer.grant.number() == status.grant()
                        && peer.grant.term() == status.term()) {
                    boolean genuine = peer.onStatus(inbound, status, from);
                    if (genuine) {
                        stream.advance();
                    }
                    return genuine;
                }
            }
        }
        // A punch can overtake the answer that it belongs to.
        return status.number() < 0;
    }

    public void onWake() {
        home.alarm().onWake();
        for (EdgeProbe probe : List.copyOf(probes)) {
            if (probe.onWake()) {
                probes.remove(probe);
            }
        }
        for (Stream stream : List.copyOf(streams)) {
            if (!stream.onWake()) {
                close(stream);
            }
        }
    }

    private void start(
            long segment,
            Purpose purpose,
            int chunks,
            int timeUs,
            boolean startup,
            boolean mayDowngrade,
            Requester requester) {
        Title title = title(segment);
        int open = streams.stream().mapToInt(Stream::openRequests).sum();
        if (title == null) {
            requester.onRefused(Refusal.UNKNOWN_TITLE, 1_000);
        } else if (open >= MAX_OPEN - (purpose == Purpose.PLAY ? 0 : KEPT_FOR_PLAYER)) {
            requester.onRefused(Refusal.OVER_LIMIT, 1_000);
        } else {
            for (Stream other : streams) {
                if (startup && other.isForPlayer() && !other.isOf(title.id())) {
                    other.rest();
                }
            }
            int track = SegmentKey.track(segment);
            stream(title, track, purpose, chunks)
                    .request(SegmentKey.sequence(segment), track, timeUs, startup, mayDowngrade, requester);
        }
    }

    /** Null unless the catalogue has the segment's title and track. */
    private @Nullable Title title(long segment) {
        Title title = link.directory().catalog().title(SegmentKey.title(segment));
        return title == null || title.track(SegmentKey.track(segment)) == null ? null : title;
    }

    private @Nullable Stream find(Title title, int track, Purpose purpose, int chunks) {
        for (Stream stream : streams) {
            if (stream.carries(title, track, purpose, chunks)) {
                return stream;
            }
        }
        return null;
    }

    private Stream stream(Title title, int track, Purpose purpose, int chunks) {
        Stream stream = find(title, track, purpose, chunks);
        if (stream == null) {
            if (streams.size() >= MAX_OPEN) {
                streams.stream()
                        .filter(old -> old.openRequests() == 0)
                        .findFirst()
                        .ifPresent(this::close);
            }
            stream = new Stream(home, title, track, purpose, chunks, recollection);
            streams.add(stream);
        }
        long later = streams.stream()
                .skip(streams.indexOf(stream) + 1L)
                .filter(Stream::isForPlayer)
                .count();
        stream.refresh(title, later < MOST_READING_AHEAD ? aheadUs : 0);
        return stream;
    }

    private void close(Stream stream) {
        streams.remove(stream);
        stream.close();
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
            link.counters().increment(segment == asked ? HomeCounter.PLAYED : HomeCounter.DOWNGRADED);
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
