package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transport;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Purpose;
import java.util.ArrayList;
import java.util.List;

/** Runs all of a home's fetches, for its player and for its box's copies. */
public final class Fetcher implements Viewer {
    /** The most fetches that one home has open. */
    public static final int MAX_OPEN = 64;

    /** Copies leave so many of them to the household's player. */
    private static final int KEPT_FOR_PLAYER = 16;

    private static final int COPY_TIME_US = 15_000_000;

    final HomeLink link;
    final Transport transport;
    final Asker asker;
    final Alarm alarm;
    final Congestion congestion;
    final Downlink downlink = new Downlink();
    private final List<Fetch> fetches = new ArrayList<>(0);

    public Fetcher(HomeLink link, Transport transport) {
        this.link = link;
        this.transport = transport;
        this.alarm = new Alarm(link.env());
        this.congestion = new Congestion(alarm);
        this.asker = new Asker(link, congestion);
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        link.counters().increment(HomeCounter.REQUESTS);
        start(segment, timeUs, startup ? Purpose.STARTUP : Purpose.PLAY, mayDowngrade, new Counted(segment, requester));
    }

    /** Fetches a copy in the background, from wherever it costs viewers least. */
    public void stock(long segment, Requester requester) {
        start(segment, COPY_TIME_US, Purpose.STOCK, false, requester);
    }

    /** Fetches a relay's copy as soon as its shard has a source for it. */
    public void follow(long segment, Relayed requester) {
        start(segment, Sizes.PARK_US + COPY_TIME_US, Purpose.FOLLOW, false, requester);
    }

    /** Fetches a relay's copy that its own shard has no source for, as urgently as a viewer would. */
    public void seed(long segment, int timeUs, Requester requester) {
        start(segment, timeUs, Purpose.SEED, false, requester);
    }

    public int liveEdge(int rendition) {
        return asker.liveEdge(rendition);
    }

    /** Returns whether the message was for the viewer. */
    public boolean onMessage(Inbound inbound) {
        return asker.onMessage(inbound);
    }

    public void onWake() {
        alarm.onWake();
        fetches.removeIf(Fetch::isDone);
        // A requester may start another fetch from its callback.
        List.copyOf(fetches).forEach(Fetch::advance);
    }

    private void start(long segment, int timeUs, Purpose purpose, boolean mayDowngrade, Requester requester) {
        fetches.removeIf(Fetch::isDone);
        Title title = link.directory().catalog().title(SegmentKey.title(segment));
        boolean isCopy = purpose != Purpose.PLAY && purpose != Purpose.STARTUP;
        if (title == null || title.track(SegmentKey.track(segment)) == null) {
            requester.onRefused(Refusal.UNKNOWN_TITLE, 1_000);
        } else if (fetches.size() >= MAX_OPEN - (isCopy ? KEPT_FOR_PLAYER : 0)) {
            requester.onRefused(Refusal.OVER_LIMIT, 1_000);
        } else {
            congestion.forgetIfOld(link.nowUs());
            Fetch fetch = new Fetch(this, title, segment, timeUs, purpose, mayDowngrade, requester);
            fetches.add(fetch);
            fetch.advance();
        }
    }

    private final class Counted implements Requester {
        private final long asked;
        private final Requester requester;

        Counted(long asked, Requester requester) {
            this.asked = asked;
            this.requester = requester;
        }

        @Override
        public void onDecision() {
            requester.onDecision();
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
