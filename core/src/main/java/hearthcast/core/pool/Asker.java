package hearthcast.core.pool;

import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.link.HomeLink;
import hearthcast.core.reach.Reach;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.KnockEncoder;
import hearthcast.protocol.message.Need;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.Outsiders;
import hearthcast.protocol.message.ReportEncoder;
import hearthcast.protocol.message.ReviewEncoder;
import hearthcast.protocol.message.StaleDecoder;
import hearthcast.protocol.message.TurnDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * A home's conversation with shards: asks out, answers in, reviews back, and what it learns about shards on the way.
 *
 * <p>An ask stays open after it is overdue, because a late answer still carries grants. It closes with its first answer,
 * so a repeated answer does nothing.
 */
public final class Asker {
    private static final int MAX_OPEN_ASKS = 256;
    private static final int MAX_OPEN_KNOCKS = 4;
    private static final int MAX_REMEMBERED = 64;
    private static final int NUMBERS_PER_MS = 32;

    /** How long a shard is asked last that has not answered, and one that is behind or that others say is down. */
    private static final long SUSPECT_US = 8_000_000;

    private static final long DOWN_US = 4 * SUSPECT_US;

    /** A shard's queue holds about this long before it drops datagrams, so an earlier repeat only adds to it. */
    private static final long QUEUE_US = 150_000;

    /** Takes an answer, which is valid only during the call. */
    @FunctionalInterface
    public interface Listener {
        void onAnswer(long shard, AnswerDecoder answer);
    }

    private record Open(long number, long sentUs, long shard, int rendition, Listener listener) {}

    private record OpenKnock(long number, long shard, Consumer<TurnDecoder> listener) {}

    /** A restore can give a title's id to another edition, which counts afresh. */
    private record Rendition(int number, Nonce edition) {}

    private record Review(Grant grant, long shard, Outcome outcome, float bytesPerS) {}

    final Silence silence = new Silence();

    private final HomeLink link;
    private final Reach reach;
    private final ArrayDeque<Open> open = new ArrayDeque<>(2);
    private final List<OpenKnock> knocks = new ArrayList<>(0);
    private final List<Review> reviews = new ArrayList<>(0);
    private final SequencedMap<Long, Long> suspectUntilUs = new LinkedHashMap<>();
    private final SequencedMap<Rendition, Edge> edges = new LinkedHashMap<>();
    private final RoundTrip atHome = new RoundTrip(100_000);
    private final RoundTrip abroad = new RoundTrip(120_000);
    private long nextNumber;
    private long congestedUntilUs;

    /** What the region's latest answer called down. Boxes return to a shard within seconds, so an earlier word must not outlast it. */
    private List<Long> saidDown = List.of();

    private long saidDownUntilUs;

    public Asker(HomeLink link, Reach reach) {
        this.link = link;
        this.reach = reach;
        this.nextNumber = Math.clamp(link.env().wallMs(), 1, Times.LATEST_CALENDAR_MS) * NUMBERS_PER_MS;
    }

    /** An ask for no boxes, to be filled in and then given to {@link #send}. */
    public AskEncoder begin(long segment) {
        AskEncoder ask = link.begin(new AskEncoder()).number(nextNumber).segment(segment);
        ask.chunks(0).count((short) 0).connected((short) 0).neededUs(0).lineBytesPerS(0);
        ask.outsiders(Outsiders.SPARES).tips((short) 1).flags().clear();
        reach.write(ask.candidates());
        return ask;
    }

    /**
     * Sends an ask, with the reviews that are due at that shard.
     *
     * @param grants the most that the answer may have */
    public void send(long shard, AskEncoder ask, long segment, int grants, List<Long> avoid, Listener listener) {
        long now = link.nowUs();
        while (!open.isEmpty()
                && (open.size() >= MAX_OPEN_ASKS || now - open.getFirst().sentUs > Sizes.GRANT_START_US)) {
            open.removeFirst();
        }
        open.addLast(new Open(nextNumber++, now, shard, SegmentKey.rendition(segment), listener));
        AskEncoder.AvoidEncoder avoided = ask.avoidCount(avoid.size());
        avoid.forEach(source -> avoided.next().source(source));
        List<Review> due = reviews.reversed().stream()
                .filter(review -> review.shard == shard)
                .limit(Sizes.MAX_REVIEWS)
                .toList();
        reviews.removeIf(review -> review.shard == shard);
        AskEncoder.ReviewsEncoder group = ask.reviewsCount(due.size());
        due.forEach(review -> write(review, group.next().review()));
        link.sendPadded(shard, ask, Sizes.answerBytes(grants) + Sizes.LAYOUT_BYTES + Sizes.RATION_BYTES);
        boolean isFar = isFar(shard);
        silence.onSent(shard, isFar, now, link.env().random());
        link.counters().increment(isFar ? HomeCounter.ASKS_ABROAD : HomeCounter.ASKS);
    }

    /** Asks for a turn at an origin. The answer is valid only during the call. */
    void knock(long shard, long origin, Need need, boolean isUnheard, Consumer<TurnDecoder> listener) {
        if (knocks.size() == MAX_OPEN_KNOCKS) {
            knocks.removeFirst();
        }
        knocks.add(new OpenKnock(nextNumber, shard, listener));
        KnockEncoder knock = link.begin(new KnockEncoder()).number(nextNumber++);
        link.send(shard, knock.origin(origin).need(need).unheard((short) (isUnheard ? 1 : 0)));
        silence.onSent(shard, isFar(shard), link.nowUs(), link.env().random());
        link.counters().increment(HomeCounter.KNOCKS);
    }

    /** The caller's own {@code nowUs}, if an ask or a knock may go to this server. Otherwise when to look again. */
    public long dueUs(long server, long nowUs) {
        return silence.dueUs(server, isFar(server), nowUs);
    }

    /**
     * How long an answer is waited for. A home that has had none yet may be one of a city that is starting, so it allows for a queue.
     *
     * @param hurried whether a second ask is worth more than the load that it would add */
    public long overdueUs(long shard, boolean hurried) {
        RoundTrip roundTrip = isAbroad(shard) ? abroad : atHome;
        return hurried && roundTrip.isMeasured() && !isCongested()
                ? roundTrip.promptUs()
                : roundTrip.overdueUs() + QUEUE_US;
    }

    /** How long after an answer the first greeting leaves. */
    long openingUs() {
        return reach.openingUs();
    }

    Reach reach() {
        return reach;
    }

    /** How long after a tip has gone to this shard its box will have opened its router. */
    long noticeUs(long shard) {
        return (isAbroad(shard) ? abroad : atHome).promptUs() + reach.openingUs();
    }

    public void suspect(long shard) {
        remember(suspectUntilUs, shard, link.nowUs() + SUSPECT_US);
    }

    public boolean isSuspect(long shard) {
        return isSaidDown(shard)
                || (!suspectUntilUs.isEmpty() && suspectUntilUs.getOrDefault(shard, 0L) > link.nowUs());
    }

    boolean isSaidDown(long shard) {
        return !saidDown.isEmpty() && link.nowUs() < saidDownUntilUs && saidDown.contains(shard);
    }

    /** The newest segment of a live rendition that was played or that any answer has mentioned, or -1. */
    public int liveEdge(int rendition) {
        Edge edge = edges.get(listed(rendition));
        return edge == null ? -1 : edge.sequence();
    }

    /** Whether that is too old to pass for the newest. */
    public boolean isEdgeOverdue(int rendition) {
        Edge edge = edges.get(listed(rendition));
        return edge == null || edge.isOverdue(link.nowUs());
    }

    /** For how long at least a live segment has been its rendition's newest, or 0. No calendar comes into it. */
    public long newestForUs(long segment) {
        Edge edge = edges.get(listed(SegmentKey.rendition(segment)));
        return edge == null ? 0 : edge.ageUs(SegmentKey.sequence(segment), link.nowUs());
    }

    /** This segment of a live rendition has existed for so long at least. */
    public void onPublished(int rendition, int sequence, long ageUs) {
        if (sequence > liveEdge(rendition)) {
            Edge edge = new Edge(periodUs(rendition));
            edge.onPublished(sequence, link.nowUs() - ageUs);
            remember(edges, listed(rendition), edge);
        }
    }

    /** Whether an answer shows that its shard is getting a live rendition's news. */
    public boolean isCurrent(int rendition, AnswerDecoder answer) {
        return answer.liveEdge() >= 0 && answer.edgeAgeUs() < Edge.overdueAfterUs(periodUs(rendition));
    }

    /** Another has shown that this shard misses a channel's news. Its passes and relays are then of no use either. */
    public void onBehind(long shard) {
        remember(suspectUntilUs, shard, link.nowUs() + DOWN_US);
    }

    private long periodUs(int rendition) {
        Reel reel = Reel.of(link.directory().catalog(), SegmentKey.inRendition(rendition, 0));
        return reel == null ? 0 : reel.periodUs();
    }

    private Rendition listed(int rendition) {
        Title title = link.directory().catalog().title(SegmentKey.title(SegmentKey.inRendition(rendition, 0)));
        return new Rendition(rendition, title == null ? Nonce.NONE : title.nonce());
    }

    public boolean onMessage(Inbound inbound) {
        switch (inbound.type()) {
            case AnswerDecoder.TEMPLATE_ID -> onAnswer(inbound.read(new AnswerDecoder()));
            case TurnDecoder.TEMPLATE_ID -> onTurn(inbound.read(new TurnDecoder()));
            case StaleDecoder.TEMPLATE_ID ->
                nextNumber =
                        Math.max(nextNumber, inbound.read(new StaleDecoder()).highest() + 1);
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Whether a shard has lately said that it is behind. */
    boolean isCongested() {
        return link.nowUs() < congestedUntilUs;
    }

    long congestedUntilUs() {
        return congestedUntilUs;
    }

    boolean isAbroad(long shard) {
        return !link.ownRegion().shards().contains(shard);
    }

    /** Whether it is another region's shard. */
    private boolean isFar(long server) {
        return isAbroad(server) && !link.directory().topology().origins().contains(server);
    }

    /** Notes what became of a grant. Only wrong bytes are worth a datagram; the rest goes with the next ask of that shard. */
    void review(Grant grant, long shard, Outcome outcome, double bytesPerS) {
        Review review = new Review(grant, shard, outcome, (float) bytesPerS);
        if (outcome == Outcome.CORRUPT) {
            ReportEncoder report = link.begin(new ReportEncoder());
            write(review, report.review());
            link.send(shard, report);
            return;
        }
        if (outcome == Outcome.UNANSWERED && !isAbroad(shard)) {
            reach.onUnanswered(shard);
        }
        reviews.add(review);
        if (reviews.size() > 4 * Sizes.MAX_REVIEWS) {
            reviews.removeFirst();
        }
    }

    /** The box has answered after all. Returns whether its review had not been sent yet. */
    boolean withdraw(Grant grant) {
        return reviews.removeIf(review -> review.grant.equals(grant));
    }

    /**
     * Comes before all else that an answer causes. The boxes punch a moment after their notices, and a home that has just
     * started takes longer than that to load the code of its first pool.
     */
    private void openRouters(AnswerDecoder answer) {
        for (AnswerDecoder.GrantsDecoder grant : answer.grants()) {
            if ((grant.open() & Fields.NEEDS_NO_PUNCH) == 0) {
                link.openTo(Fields.address(grant), Fields.address(grant.alternate()));
            }
        }
        answer.sbeRewind();
    }

    private void onAnswer(AnswerDecoder answer) {
        openRouters(answer);
        long now = link.nowUs();
        Open ask = open.stream()
                .filter(one -> one.number == answer.number())
                .findFirst()
                .orElse(null);
        if (ask == null) {
            return;
        }
        open.remove(ask);
        if (isAbroad(ask.shard)) {
            silence.onAnswerAbroad(ask.shard);
        } else {
            silence.onAnswer(ask.shard, answer);
        }
        (isAbroad(ask.shard) ? abroad : atHome).sample(now - ask.sentUs);
        congestedUntilUs = answer.flags().congested() ? now + SUSPECT_US : congestedUntilUs;
        boolean mayBeCutOff = answer.liveEdge() >= 0 && !isCurrent(ask.rendition, answer);
        if (!mayBeCutOff && !isAbroad(ask.shard)) {
            onDown(ask.shard, answer, now);
        }
        if (mayBeCutOff && answer.liveEdge() < liveEdge(ask.rendition)) {
            onBehind(ask.shard);
        } else {
            suspectUntilUs.remove(ask.shard);
        }
        onPublished(ask.rendition, answer.liveEdge(), answer.edgeAgeUs());
        ask.listener.onAnswer(ask.shard, answer);
    }

    private void onTurn(TurnDecoder turn) {
        for (int at = 0; at < knocks.size(); at++) {
            if (knocks.get(at).number == turn.number()) {
                silence.onAnswer(knocks.get(at).shard);
                knocks.remove(at).listener.accept(turn);
                return;
            }
        }
    }

    private void onDown(long from, AnswerDecoder answer, long nowUs) {
        if (answer.down() == 0) {
            saidDown = List.of();
            return;
        }
        List<Long> shards = link.ownRegion().shards();
        AnswerLayout layout = AnswerLayout.of(answer);
        if (layout != null && layout.shards() != shards.hashCode()) {
            link.directory().doubt();
            return;
        }
        saidDown = new ArrayList<>(Long.bitCount(answer.down()));
        for (long down = answer.down(); down != 0; down &= down - 1) {
            saidDown.add(shards.get(Long.numberOfTrailingZeros(down) % shards.size()));
        }
        saidDown.removeIf(shard -> shard == from);
        saidDownUntilUs = nowUs + DOWN_US;
    }

    private static void write(Review review, ReviewEncoder into) {
        into.box(review.grant.box())
                .grant(review.grant.number())
                .mint(review.grant.mint())
                .outcome(review.outcome)
                .bytesPerS(review.bytesPerS);
    }

    private static <K, V> void remember(SequencedMap<K, V> map, K key, V value) {
        map.putLast(key, value);
        if (map.size() > MAX_REMEMBERED) {
            map.pollFirstEntry();
        }
    }
}
