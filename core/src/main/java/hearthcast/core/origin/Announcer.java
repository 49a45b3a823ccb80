package hearthcast.core.origin;

import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.message.AnswerEncoder;
import hearthcast.protocol.message.HeraldEncoder;
import hearthcast.protocol.message.PublishedEncoder;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Tells shards the newest segment of each live rendition that an origin keeps. In a large cluster it tells only two in each
 * region, its <em>heralds</em>, which pass it on. All origins choose the same two, so what several of them say is passed on once.
 */
final class Announcer {
    private static final long REPEAT_US = 500_000;
    private static final long UNLISTED_US = 60_000_000;

    /** Neither a lost datagram nor a dead scheduler delays the news. */
    private static final int HERALDS = 2;

    /** Up to so many shards are told directly, which costs what the heralds of 18 regions do. */
    private static final int FEW_SHARDS = 36;

    /** A shard that has missed two polls is no herald. */
    private static final long PROMPT_US = 900_000;

    /** News goes at once until it comes more often than this. Then it is gathered, and waits this long at most. */
    private static final long BATCH_US = 25_000;

    /** So many batches may go together, as when a ladder's rungs come one by one. */
    private static final int BURST = 32;

    interface Sender {
        void send(long shard, MessageEncoderFlyweight message);
    }

    /** @param edition null if the catalogue did not have it yet */
    private record Edge(
            long segment, long publishedUs, @Nullable Title edition) {}

    private record Listener(boolean isHeralded, boolean canHerald, long heardUs) {}

    private final Directory directory;
    private final ServerLink link;
    private final Sender sender;
    private final Map<Long, Listener> listeners = new TreeMap<>();

    /** Both by rendition. */
    private final Map<Integer, Edge> edges = new TreeMap<>();

    private final Map<Integer, Edge> untold = new LinkedHashMap<>();
    private long repeatUs;
    private long batchUs = Long.MIN_VALUE;

    Announcer(Directory directory, ServerLink link, Sender sender) {
        this.directory = directory;
        this.link = link;
        this.sender = sender;
    }

    void onPoll(long shard, boolean isHeralded, boolean canHerald, long nowUs) {
        listeners.put(shard, new Listener(isHeralded, canHerald, nowUs));
    }

    void onPublished(long segment, long nowUs) {
        int rendition = SegmentKey.rendition(segment);
        untold.put(
                rendition,
                edges.merge(
                        rendition,
                        new Edge(segment, nowUs, titleOf(segment)),
                        (old, next) -> next.segment > old.segment || isOfOther(old, next.edition) ? next : old));
        tellNews(nowUs);
    }

    boolean isBeyondEdge(long segment) {
        Edge edge = edges.get(SegmentKey.rendition(segment));
        return edge != null && segment > edge.segment;
    }

    /** Writes what it knows of this segment's rendition. */
    void describe(long segment, AnswerEncoder answer, long nowUs) {
        Edge edge = edges.get(SegmentKey.rendition(segment));
        answer.liveEdge(edge == null ? -1 : SegmentKey.sequence(edge.segment))
                .edgeAgeUs(edge == null ? 0 : Math.clamp(nowUs - edge.publishedUs, 0, Integer.MAX_VALUE));
    }

    void forget(IntPredicate titles) {
        edges.values().removeIf(edge -> titles.test(SegmentKey.title(edge.segment)));
    }

    /** When {@link #onWake} has news to tell, or {@link Long#MAX_VALUE}. */
    long dueUs() {
        return untold.isEmpty() ? Long.MAX_VALUE : batchUs;
    }

    /** @param silentUs after which a shard counts as down */
    void onWake(long silentUs, long nowUs) {
        listeners.values().removeIf(listener -> nowUs - listener.heardUs > silentUs);
        tellNews(nowUs);
        if (nowUs >= repeatUs) {
            repeatUs = nowUs + REPEAT_US;
            edges.values().removeIf(edge -> isOver(edge, nowUs));
            tell(List.copyOf(edges.values()), nowUs);
        }
    }

    private void tellNews(long nowUs) {
        if (nowUs >= dueUs()) {
            batchUs = Math.max(batchUs, nowUs - BURST * BATCH_US) + BATCH_US;
            tell(List.copyOf(untold.values()), nowUs);
            untold.clear();
        }
    }

    /** A title that is not in the catalogue may only not have reached this origin yet, so it is kept for a while. */
    private boolean isOver(Edge edge, long nowUs) {
        Title title = titleOf(edge.segment);
        return title == null ? nowUs - edge.publishedUs > UNLISTED_US : !title.live() || isOfOther(edge, title);
    }

    /** A restore of control may give an id to another edition. */
    private static boolean isOfOther(Edge edge, @Nullable Title listed) {
        return edge.edition != null && listed != null && !listed.isSameEdition(edge.edition);
    }

    private @Nullable Title titleOf(long segment) {
        return directory.catalog().title(SegmentKey.title(segment));
    }

    private void tell(List<Edge> news, long nowUs) {
        boolean areFew = listeners.size() <= FEW_SHARDS;
        List<Long> heralds = areFew || news.isEmpty() ? List.of() : heralds(nowUs);
        for (int at = 0; at < news.size(); at += Sizes.EDGES_PER_DATAGRAM) {
            List<Edge> page = news.subList(at, Math.min(news.size(), at + Sizes.EDGES_PER_DATAGRAM));
            HeraldEncoder herald = link.begin(new HeraldEncoder()).passOn((short) 1);
            HeraldEncoder.EdgesEncoder passed = herald.edgesCount(page.size());
            page.forEach(edge -> passed.next().segment(edge.segment));
            heralds.forEach(shard -> sender.send(shard, herald));

            PublishedEncoder published = link.begin(new PublishedEncoder());
            PublishedEncoder.EdgesEncoder direct = published.edgesCount(page.size());
            page.forEach(edge -> direct.next().segment(edge.segment));
            listeners.forEach((shard, listener) -> {
                if (areFew || !listener.isHeralded) {
                    sender.send(shard, published);
                }
            });
        }
    }

    /** The first that are fit in each region. Neighbours in its list never share a scheduler. */
    private List<Long> heralds(long nowUs) {
        List<Long> heralds = new ArrayList<>();
        for (Region region : directory.topology().regions()) {
            region.shards().stream()
                    .filter(shard -> {
                        Listener one = listeners.get(shard);
                        return one != null && one.canHerald && nowUs - one.heardUs < PROMPT_US;
                    })
                    .limit(HERALDS)
                    .forEach(heralds::add);
        }
        return heralds;
    }
}
