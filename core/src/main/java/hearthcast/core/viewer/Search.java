package hearthcast.core.viewer;

import hearthcast.core.Backoff;
import hearthcast.core.Scatter;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.wire.HomeLink;
import hearthcast.wire.Purpose;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whom one stream asks, and when. It settles for less in a fixed order: boxes of its own region, a neighbour's boxes, the
 * origin or a lower rung, and a neighbour's lower rung. One ask is open at a time.
 *
 * <p>Work must not grow with failure. So a need that can wait asks about once for each segment played, whatever the
 * answers, an urgent one pauses ever longer, and a stream that has had to settle starts where it last succeeded.
 */
final class Search {
    private static final long FIRST_PAUSE_US = 20_000;
    private static final long CONGESTED_PAUSE_US = 250_000;
    private static final int MOST_DOUBLINGS = 5;

    /** So many asks for one segment follow each other without a pause: one round, with a hedge. */
    private static final int PROMPT_ASKS = 4;

    /** The share of a segment's duration between asks that can wait. */
    private static final double CALM_GAP = 0.7;

    private enum Stage {
        FIRST,
        SECOND,
        ABROAD,
        CENTRAL,
        ABROAD_LOWER
    }

    private final Surroundings home;
    private final HomeLink link;
    private final LongSupplier relayShard;
    private final Consumer<Answer> listener;
    private Stage stage = Stage.FIRST;
    private Asker.@Nullable Step awaited;
    private long awaitedNumber;
    private long overdueUs;
    private long urgentAfterUs;
    private long calmAfterUs;
    private long abroadAfterUs;
    private long undecidedSinceUs = -1;
    private long answeredBy;
    private long periodUs;
    private int sequence = -1;
    private int asks;
    private int unanswered;
    private boolean lean;
    private boolean crowd;
    private boolean single;
    private boolean shortage;
    private boolean leisurely;

    Search(Surroundings home, LongSupplier relayShard, Consumer<Answer> listener) {
        this.home = home;
        this.link = home.link();
        this.relayShard = relayShard;
        this.listener = listener;
    }

    /** Whether sources can be arranged before they are needed. */
    boolean mayArrange() {
        return !lean && !single;
    }

    /** The need has become more pressing. */
    void nudge() {
        urgentAfterUs = 0;
    }

    /** Whether the latest asks have had no answer at all. A single one may still be on its way. */
    boolean isUnanswered() {
        return unanswered > 0 && unanswered >= Math.min(asks, 2);
    }

    /** When the stream may ask about this segment. */
    long dueUs(int about, boolean urgent) {
        long afterUs = !urgent ? calmAfterUs : about == sequence ? urgentAfterUs : 0;
        return awaited == null
                ? afterUs
                : Math.max(overdueUs, unanswered > 1 || home.asker().isCongested() ? afterUs : 0);
    }

    /**
     * @param pressed whether there is time for one more answer only
     * @param isLeisurely whether the segment is so far ahead that each step can wait for the next turn
     */
    void ask(Query query, boolean live, long segmentUs, boolean pressed, boolean isLeisurely) {
        long now = link.nowUs();
        periodUs = segmentUs;
        if (awaited != null) {
            home.asker().onOverdue(awaited);
            stage = stage == Stage.ABROAD ? Stage.CENTRAL : stage == Stage.ABROAD_LOWER ? start() : stage;
        }
        boolean homeIsSilent = awaited != null && !awaited.abroad() && unanswered >= PROMPT_ASKS - 1 && hasNeighbour();
        boolean first = SegmentKey.sequence(query.segment()) != sequence;
        if (first) {
            sequence = SegmentKey.sequence(query.segment());
            asks = 0;
            stage = start();
        }
        if ((pressed || query.distrust()) && stage.compareTo(Stage.CENTRAL) < 0 && (pressed || stage != Stage.ABROAD)) {
            stage = Stage.CENTRAL;
        }
        stage = homeIsSilent && query.purpose() != Purpose.RELAY ? Stage.ABROAD_LOWER : stage;
        awaited = step(query, live, first);
        awaitedNumber = home.asker().ask(awaited, query, this::onAnswer);
        overdueUs = now
                + home.asker().overdueUs(awaited, !query.urgent() && (shortage || asks > 0))
                + 2 * home.alarm().lateUs(now);
        undecidedSinceUs = undecidedSinceUs < 0 && first && query.isForPlayer() ? now : undecidedSinceUs;
        unanswered++;
        int doublings = Math.min(++asks - PROMPT_ASKS, MOST_DOUBLINGS);
        urgentAfterUs = doublings < 0
                ? 0
                : now + Backoff.jittered(FIRST_PAUSE_US, doublings, link.env().random());
        calmAfterUs = (unanswered > 1 && home.asker().isCongested()) || asks > 1 ? calmPause(now) : 0;
        leisurely = isLeisurely;
        if (home.asker().isCongested()) {
            long pauseUs = Backoff.jittered(
                    CONGESTED_PAUSE_US, Math.min(asks - 1, 1), link.env().random());
            urgentAfterUs = Math.max(urgentAfterUs, now + pauseUs);
        }
    }

    /** The need has gone, or its time is up. */
    void abandon() {
        if (undecidedSinceUs >= 0) {
            undecidedSinceUs = -1;
            link.witness().undecided();
        }
        awaited = null;
    }

    private void onAnswer(Answer answer) {
        long now = link.nowUs();
        if (undecidedSinceUs >= 0) {
            link.witness().decided(now - undecidedSinceUs);
            undecidedSinceUs = -1;
        }
        unanswered = 0;
        single = answer.single();
        boolean served = answer.covered() || answer.central() != null;
        if (awaited != null && (served || answer.number() == awaitedNumber)) {
            answeredBy = awaited.shard();
            shortage = awaited.abroad() ? shortage : answer.shortage();
            boolean wasAbroad = awaited.abroad();
            awaited = null;
            if (answer.crowd() && !crowd) {
                crowd = true;
                asks--;
            } else if (served) {
                // A stream that a neighbour serves looks now and then whether its own region has recovered.
                lean = (!answer.covered()
                                && !(answer.query().distrust() && answer.query().unbooked() == 0))
                        || (wasAbroad && shortage && sequence % PROMPT_ASKS != 0);
                stage = start();
                calmAfterUs = lean || answer.shortage() || asks > 1 || leisurely ? calmPause(now) : 0;
            } else {
                settle(answer, now);
            }
        }
        listener.accept(answer);
    }

    private void settle(Answer answer, long nowUs) {
        Query query = answer.query();
        if (stage == Stage.ABROAD || stage == Stage.ABROAD_LOWER) {
            abroadAfterUs = nowUs + Backoff.jittered(periodUs, 1, link.env().random());
        }
        Stage next = switch (stage) {
            case FIRST -> answer.shortage() && query.isForPlayer() ? Stage.ABROAD : Stage.SECOND;
            case SECOND -> Stage.ABROAD;
            case ABROAD -> Stage.CENTRAL;
            case CENTRAL ->
                (query.mayLower() || query.urgent() || (lean && !shortage && mayGoAbroad())) && hasNeighbour()
                        ? Stage.ABROAD_LOWER
                        : null;
            case ABROAD_LOWER -> null;
        };
        boolean mayUseCentral = query.missing() != 0 && query.purpose() != Purpose.STOCK;
        boolean onlyCentralLeft = next == Stage.CENTRAL || (next == Stage.ABROAD && !mayGoAbroad());
        boolean over = next == null || query.purpose() == Purpose.RELAY || (onlyCentralLeft && !mayUseCentral);
        lean |= mayUseCentral && (answer.shortage() || (over && query.purpose() == Purpose.SEED));
        stage = over || next == null ? start() : next;
        if (over) {
            urgentAfterUs = Math.max(urgentAfterUs, nowUs + answer.retryUs());
        }
        calmAfterUs = over || leisurely || (answer.shortage() && !hasNeighbour()) ? calmPause(nowUs) : 0;
    }

    private Stage start() {
        return !lean ? Stage.FIRST : shortage ? Stage.ABROAD : Stage.CENTRAL;
    }

    private long calmPause(long nowUs) {
        return nowUs
                + (long) ((leisurely ? 1 : CALM_GAP)
                        * (double) Backoff.jittered(periodUs, 0, link.env().random()));
    }

    private Asker.Step step(Query query, boolean live, boolean first) {
        boolean isRelay = query.purpose() == Purpose.RELAY;
        if (stage == Stage.ABROAD && (isRelay || !mayGoAbroad())) {
            stage = Stage.CENTRAL;
        }
        long key = crowd ? link.me().id() : live ? ~SegmentKey.title(query.segment()) : Shelf.of(query.segment());
        // A channel has one anchor. A shelf has two shards, and each viewer prefers one, or tries both in turn while it
        // finds no box.
        int swap = live ? 0 : (int) (Scatter.mix(link.me().id() + key) + (lean ? sequence : 0)) & 1;
        if (stage == Stage.ABROAD || stage == Stage.ABROAD_LOWER) {
            Region region = neighbour();
            long shard = region.shards()
                    .get(region.choice(key, live ? 0 : link.env().random().nextInt(2)));
            return new Asker.Step(shard, true, first, false, stage == Stage.ABROAD_LOWER, crowd, asks >= PROMPT_ASKS);
        }
        long own = isRelay ? relayShard.getAsLong() : 0;
        boolean another = stage == Stage.SECOND || (stage == Stage.CENTRAL && asks > 2 && !live);
        long shard = own != 0 && !home.asker().isSuspect(own) ? own : atHome(key, swap, another ? answeredBy : 0);
        boolean central = isRelay || (stage == Stage.CENTRAL && query.purpose() != Purpose.STOCK);
        return new Asker.Step(
                shard, false, first, central, stage == Stage.CENTRAL, crowd, !hasNeighbour() || asks >= PROMPT_ASKS);
    }

    /** The first shard in the key's order that is not under suspicion. If all are, each in turn. */
    private long atHome(long key, int swap, long except) {
        int size = link.ownRegion().shards().size();
        for (int rank = 0; rank < size; rank++) {
            long shard = link.shard(key, rank < 2 ? rank ^ swap : rank);
            if (!home.asker().isSuspect(shard) && (shard != except || size == 1)) {
                return shard;
            }
        }
        return except != 0 && unanswered == 0 ? except : link.shard(key, unanswered);
    }

    private boolean hasNeighbour() {
        return link.directory().topology().regions().size() > 1
                && link.ownRegion().inboundBytesPerS() > 0;
    }

    private boolean mayGoAbroad() {
        return hasNeighbour() && link.nowUs() >= abroadAfterUs;
    }

    /** Another region, weighted by shards as the link's budget is. */
    private Region neighbour() {
        List<Region> regions = link.directory().topology().regions();
        int others = regions.stream().mapToInt(region -> region.shards().size()).sum()
                - link.ownRegion().shards().size();
        int draw = link.env().random().nextInt(Math.max(1, others));
        for (int at = 0; at < regions.size(); at++) {
            draw -= at == link.region() ? 0 : regions.get(at).shards().size();
            if (draw < 0) {
                return regions.get(at);
            }
        }
        return link.ownRegion();
    }
}
