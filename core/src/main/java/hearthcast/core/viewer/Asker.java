package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.Tuning;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReportEncoder;
import hearthcast.wire.ReviewEncoder;
import hearthcast.wire.StaleDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A home's conversation with shards: asks out, answers in, reviews back, and what it learns about shards on the way.
 *
 * <p>An ask stays open after it is overdue, because a late answer still carries leases that must be used or given up.
 * It closes with its first answer, so a repeated answer does nothing.
 */
final class Asker {
    private static final int MAX_OPEN_ASKS = 256;
    private static final int MAX_REMEMBERED = 64;
    private static final long HOT_US = 20_000_000;
    private static final int NUMBERS_PER_MS = 32;

    /** What one ask says. */
    record Query(
            long segment,
            int chunks,
            Purpose purpose,
            boolean first,
            boolean flexible,
            boolean rescue,
            int budgetUs,
            int leaseUs,
            List<Long> avoid) {}

    private record Open(
            long number, long sentUs, boolean wasReceiving, Step step, Query query, Consumer<Reply> listener) {}

    private record Review(Grant grant, Outcome outcome, float bytesPerS) {}

    private record Heard(int liveEdge, long hotUntilUs) {}

    private final HomeLink link;
    private final Congestion congestion;
    private final ArrayDeque<Open> open = new ArrayDeque<>(2);
    private final ArrayDeque<Review> reviews = new ArrayDeque<>(2);
    private final SequencedMap<Long, Long> suspectUntilUs = new LinkedHashMap<>();
    private final SequencedMap<Integer, Heard> renditions = new LinkedHashMap<>();
    private final RoundTrip atHome = new RoundTrip(10_000);
    private final RoundTrip abroad = new RoundTrip(60_000);
    private long nextNumber;

    Asker(HomeLink link, Congestion congestion) {
        this.link = link;
        this.congestion = congestion;
        this.nextNumber = link.env().wallMs() * NUMBERS_PER_MS;
    }

    /** Sends the ask and returns its number. */
    long ask(Step step, Query query, Consumer<Reply> listener) {
        long now = link.nowUs();
        long forgetUs = Sizes.PARK_US + (long) link.tuning().maxLeaseUs();
        while (!open.isEmpty() && (open.size() >= MAX_OPEN_ASKS || now - open.getFirst().sentUs > forgetUs)) {
            open.removeFirst();
        }
        long number = nextNumber++;
        open.addLast(new Open(number, now, congestion.isReceiving(), step, query, listener));

        AskEncoder ask = link.begin(new AskEncoder())
                .number(number)
                .segment(query.segment)
                .chunks((short) query.chunks)
                .purpose(query.purpose)
                .budgetUs(query.budgetUs)
                .leaseUs(query.leaseUs);
        ask.flags()
                .clear()
                .first(query.first)
                .central(step.central())
                .flexible(query.flexible)
                .lastResort(step.lastResort())
                .rescue(query.rescue)
                .hot(isHot(query.segment));
        AskEncoder.AvoidEncoder avoid = ask.avoidCount(query.avoid.size());
        query.avoid.forEach(box -> avoid.next().box(box));
        List<Review> due = takeReviews(step.shard());
        AskEncoder.ReviewsEncoder group = ask.reviewsCount(due.size());
        due.forEach(review -> write(review, group.next().review()));
        link.sendPadded(step.shard(), ask, Sizes.ASK_BYTES);

        link.counters().increment(step.abroad() ? HomeCounter.ASKS_ABROAD : HomeCounter.ASKS);
        link.witness().askSent(query.purpose != Purpose.PLAY && query.purpose != Purpose.STARTUP);
        return number;
    }

    long overdueUs(Step step) {
        return (step.abroad() ? abroad : atHome).overdueUs();
    }

    void onOverdue(Step step) {
        link.counters().increment(HomeCounter.ASKS_OVERDUE);
        remember(suspectUntilUs, step.shard(), link.nowUs() + Route.SUSPECT_US);
    }

    boolean isSuspect(long shard) {
        return !suspectUntilUs.isEmpty() && suspectUntilUs.getOrDefault(shard, 0L) > link.nowUs();
    }

    boolean isHot(long segment) {
        Heard heard = renditions.get(SegmentKey.rendition(segment));
        return heard != null && heard.hotUntilUs > link.nowUs();
    }

    int liveEdge(int rendition) {
        Heard heard = renditions.get(rendition);
        return heard == null ? -1 : heard.liveEdge;
    }

    /** Gives a lease up. Bad news and unused slots go at once; praise waits for the next ask to the same shard. */
    void review(Grant grant, Outcome outcome, float bytesPerS) {
        link.witness().leaseGivenUp(grant.ticket());
        if (grant.ticket().isCentral()) {
            return;
        }
        Review review = new Review(grant, outcome, bytesPerS);
        if (outcome == Outcome.DELIVERED) {
            if (reviews.size() == Sizes.MAX_REVIEWS) {
                reviews.removeFirst();
            }
            reviews.addLast(review);
        } else {
            ReportEncoder report = link.begin(new ReportEncoder());
            write(review, report.review());
            link.send(grant.shard(), report);
        }
    }

    boolean onMessage(Inbound inbound) {
        switch (inbound.type()) {
            case AnswerDecoder.TEMPLATE_ID -> onAnswer(inbound.read(new AnswerDecoder()));
            case StaleDecoder.TEMPLATE_ID ->
                nextNumber =
                        Math.max(nextNumber, inbound.read(new StaleDecoder()).highest() + 1);
            default -> {
                return false;
            }
        }
        return true;
    }

    private void onAnswer(AnswerDecoder answer) {
        Open ask = close(answer.number());
        if (ask == null) {
            return;
        }
        long now = link.nowUs();
        long shard = ask.step.shard();
        suspectUntilUs.remove(shard);
        if (ask.query.purpose != Purpose.FOLLOW) {
            (ask.step.abroad() ? abroad : atHome).sample(now - ask.sentUs);
            if (ask.step.abroad()) {
                congestion.onHeard(now - ask.sentUs, now);
            } else {
                congestion.onAnswer(now - ask.sentUs, ask.wasReceiving, now);
            }
        }
        boolean hot = answer.flags().hot();
        if (hot || answer.liveEdge() >= 0) {
            int rendition = SegmentKey.rendition(ask.query.segment);
            remember(
                    renditions,
                    rendition,
                    new Heard(Math.max(answer.liveEdge(), liveEdge(rendition)), hot ? now + HOT_US : 0));
        }
        long segment = SegmentKey.onTrack(ask.query.segment, answer.track());
        List<Grant> grants = new ArrayList<>(1);
        for (AnswerDecoder.GrantsDecoder lease : answer.grants()) {
            Ticket ticket = new Ticket(
                    lease.box(),
                    lease.term(),
                    lease.number(),
                    link.me().id(),
                    segment,
                    lease.expiresUs(),
                    lease.chunks(),
                    link.me().epoch(),
                    lease.mint(),
                    lease.seal());
            long expiresUs = ask.sentUs + Tuning.discountDrift(lease.durationUs());
            if (expiresUs > now) {
                link.witness().leaseArrived(ticket, expiresUs);
                grants.add(new Grant(ticket, lease.address(), shard, expiresUs, lease.bytesPerS()));
            }
        }
        ask.listener.accept(new Reply(
                ask.number,
                grants,
                answer.flags().shortage(),
                answer.flags().held(),
                answer.flags().overLimit(),
                answer.retryUs(),
                answer.liveEdge()));
    }

    private @Nullable Open close(long number) {
        for (Iterator<Open> asks = open.descendingIterator(); asks.hasNext(); ) {
            Open ask = asks.next();
            if (ask.number == number) {
                asks.remove();
                return ask;
            }
        }
        return null;
    }

    private List<Review> takeReviews(long shard) {
        List<Review> taken = new ArrayList<>(0);
        for (Iterator<Review> waiting = reviews.iterator(); waiting.hasNext(); ) {
            Review review = waiting.next();
            if (review.grant.shard() == shard) {
                taken.add(review);
                waiting.remove();
            }
        }
        return taken;
    }

    private static void write(Review review, ReviewEncoder into) {
        Ticket ticket = review.grant.ticket();
        into.box(ticket.box())
                .number(ticket.number())
                .mint(ticket.mint())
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
