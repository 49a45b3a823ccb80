package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.Tuning;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.reach.Reach;
import hearthcast.core.wire.Fields;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AnswerFlagsDecoder;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReportEncoder;
import hearthcast.wire.ReviewEncoder;
import hearthcast.wire.StaleDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A home's conversation with shards: asks out, answers in, reviews back, and what it learns about shards on the way.
 *
 * <p>An ask stays open after it is overdue, because a late answer still carries grants that must be used or given up.
 * It closes with its first answer, so a repeated answer does nothing.
 */
final class Asker {
    private static final int MAX_OPEN_ASKS = 256;
    private static final int MAX_REMEMBERED = 64;
    private static final int NUMBERS_PER_MS = 32;
    private static final long OPEN_US = 3_000_000;

    /** How long a shard whose answer was overdue, or that another says is down, is asked last. */
    private static final long SUSPECT_US = 8_000_000;

    /** After an answer that was queued, or several that were lost, the home holds back for this long. */
    private static final long CONGESTED_US = 8_000_000;

    private static final long CONGESTED_WAIT_US = 200_000;

    /** Whom to ask, and how much to settle for. */
    record Step(
            long shard,
            boolean abroad,
            boolean first,
            boolean central,
            boolean lastResort,
            boolean crowd,
            boolean nowhereElse) {}

    /** The newest segment of a live rendition, and when it was published. */
    record Edge(int sequence, long publishedUs) {}

    private record Open(long number, long sentUs, Step step, Query query, Consumer<Answer> listener) {}

    private record Review(Answer.Introduction of, Outcome outcome, float bytesPerS) {}

    private final HomeLink link;
    private final Reach reach;
    private final Downlink downlink;
    private final ArrayDeque<Open> open = new ArrayDeque<>(2);
    private final List<Review> reviews = new ArrayList<>(0);
    private final SequencedMap<Long, Long> suspectUntilUs = new LinkedHashMap<>();
    private final SequencedMap<Integer, Edge> edges = new LinkedHashMap<>();
    private final RoundTrip atHome = new RoundTrip(100_000);
    private final RoundTrip abroad = new RoundTrip(120_000);
    private long nextNumber;
    private long congestedUntilUs;
    private long foundBehindUs = Long.MIN_VALUE / 2;
    private long queueUs;
    private int overdueInARow;

    Asker(HomeLink link, Reach reach, Downlink downlink) {
        this.link = link;
        this.reach = reach;
        this.downlink = downlink;
        this.nextNumber = link.env().wallMs() * NUMBERS_PER_MS;
    }

    /** Sends the ask and returns its number. */
    long ask(Step step, Query query, Consumer<Answer> listener) {
        long now = link.nowUs();
        while (!open.isEmpty() && (open.size() >= MAX_OPEN_ASKS || now - open.getFirst().sentUs > OPEN_US)) {
            open.removeFirst();
        }
        long number = nextNumber++;
        open.addLast(new Open(number, now, step, query, listener));
        AskEncoder ask = link.begin(new AskEncoder())
                .number(number)
                .segment(query.segment())
                .whole(query.whole())
                .unbooked(query.unbooked())
                .missing(query.missing())
                .slackUs(query.slackUs())
                .purpose(query.purpose() == Purpose.STARTUP && isCongested() ? Purpose.PLAY : query.purpose())
                .spares((short) (isCongested() ? 0 : query.spares()))
                .lineBytesPerS((float) downlink.limitBytesPerS());
        ask.flags()
                .clear()
                .first(step.first)
                .central(step.central)
                .flexible(query.flexible())
                .lastResort(step.lastResort && query.mayLower())
                .urgent(query.urgent())
                .distrust(query.distrust())
                .crowd(step.crowd)
                .nowhereElse(step.nowhereElse)
                .congested(link.nowUs() < foundBehindUs + CONGESTED_US / 2)
                .buffered(query.buffered());
        reach.write(ask.candidates());
        AskEncoder.AvoidEncoder avoid = ask.avoidCount(query.avoid().size());
        query.avoid().forEach(source -> avoid.next().source(source));
        List<Review> due = reviews.stream()
                .filter(review -> review.of.shard() == step.shard)
                .limit(Sizes.MAX_REVIEWS)
                .toList();
        reviews.removeAll(due);
        AskEncoder.ReviewsEncoder group = ask.reviewsCount(due.size());
        due.forEach(review -> write(review, group.next().review()));
        link.sendPadded(step.shard, ask, Sizes.ASK_BYTES);
        link.counters().increment(step.abroad ? HomeCounter.ASKS_ABROAD : HomeCounter.ASKS);
        link.witness().askSent(!query.isForPlayer());
        return number;
    }

    /** @param patient whether a second ask is worth less than the load that it would add */
    long overdueUs(Step step, boolean patient) {
        long queuesUs = downlink.restraint().isOn()
                ? Math.max(queueUs(), downlink.restraint().silenceUs() / 2)
                : 0;
        return (step.abroad ? abroad : atHome).overdueUs()
                + queuesUs
                + (isCongested() || patient ? CONGESTED_WAIT_US : 0);
    }

    /** Whether shards are behind with their datagrams, so that any more than are needed would only put them further behind. */
    boolean isCongested() {
        return link.nowUs() < congestedUntilUs || downlink.restraint().isOn();
    }

    /** How much longer than usual the latest answer took, if it was queued and that was lately. */
    long queueUs() {
        return link.nowUs() < foundBehindUs + CONGESTED_US ? queueUs : 0;
    }

    void onOverdue(Step step) {
        link.counters().increment(HomeCounter.ASKS_OVERDUE);
        congestedUntilUs = ++overdueInARow > 3 ? link.nowUs() + CONGESTED_US : congestedUntilUs;
        remember(suspectUntilUs, step.shard, link.nowUs() + SUSPECT_US);
    }

    boolean isSuspect(long shard) {
        return !suspectUntilUs.isEmpty() && suspectUntilUs.getOrDefault(shard, 0L) > link.nowUs();
    }

    @Nullable
    Edge edge(int rendition) {
        return edges.get(rendition);
    }

    /** Notes what became of a grant. It goes with the next ask to the same shard, or at {@link #flush}. */
    void review(Answer.Introduction of, Outcome outcome, float bytesPerS) {
        reviews.add(new Review(of, outcome, bytesPerS));
    }

    /** Sends the reviews that cannot wait. Praise is not worth a datagram, and only the latest is kept. */
    void flush() {
        for (int at = reviews.size() - 1; at >= 0; at--) {
            Review review = reviews.get(at);
            if (review.outcome != Outcome.DELIVERED && !isCongested()) {
                ReportEncoder report = link.begin(new ReportEncoder());
                write(reviews.remove(at), report.review());
                link.send(review.of.shard(), report);
            } else if (reviews.size() - at > Sizes.MAX_REVIEWS) {
                reviews.remove(at);
            }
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
        Open ask = open.stream()
                .filter(one -> one.number == answer.number())
                .findFirst()
                .orElse(null);
        if (ask == null) {
            return;
        }
        open.remove(ask);
        learn(ask, answer);
        long me = link.me().id();
        List<Answer.Introduction> grants = new ArrayList<>(1);
        for (AnswerDecoder.GrantsDecoder field : answer.grants()) {
            Grant grant = Fields.grant(field.box(), me, field.permit());
            Key key = link.mac().wrap(new Key(field.key0(), field.key1()), grant.term(), grant.number(), grant.mint());
            grants.add(new Answer.Introduction(
                    grant,
                    key,
                    ask.step.shard,
                    field.booked(),
                    field.bytesPerS(),
                    field.open() != 0,
                    Fields.address(field.address()),
                    Fields.address(field.alternate())));
        }
        Answer.CentralLease central = null;
        for (AnswerDecoder.CentralDecoder field : answer.central()) {
            central = centralLease(field, SegmentKey.onTrack(ask.query.segment(), answer.track()), ask.sentUs);
        }
        AnswerFlagsDecoder flags = answer.flags();
        ask.listener.accept(new Answer(
                ask.query,
                ask.number,
                answer.track(),
                answer.advised(),
                grants,
                central,
                flags.covered(),
                flags.shortage(),
                flags.crowd(),
                flags.overLimit(),
                flags.single(),
                answer.retryUs()));
    }

    private Answer.@Nullable CentralLease centralLease(AnswerDecoder.CentralDecoder field, long segment, long sentUs) {
        List<Long> origins = link.directory().topology().origins();
        long expiresUs = sentUs + Tuning.discountDrift(field.durationUs());
        if (field.origin() >= origins.size() || expiresUs <= link.nowUs()) {
            return null;
        }
        Ticket ticket = new Ticket(
                HomeId.ORIGIN,
                field.term(),
                field.number(),
                link.me().id(),
                segment,
                field.expiresUs(),
                field.chunks(),
                link.me().epoch(),
                0,
                field.seal(),
                link.mac().wrap(new Key(field.key0(), field.key1()), field.term(), field.number(), field.seal()));
        return new Answer.CentralLease(ticket, field.origin(), origins.get(field.origin()), expiresUs);
    }

    private void learn(Open ask, AnswerDecoder answer) {
        long now = link.nowUs();
        RoundTrip roundTrip = ask.step.abroad ? abroad : atHome;
        long usualUs = Math.min(roundTrip.overdueUs(), roundTrip.leastUs());
        boolean queued = now - ask.sentUs > 2 * usualUs + CONGESTED_WAIT_US / 8;
        congestedUntilUs = queued || answer.flags().congested() ? now + CONGESTED_US : congestedUntilUs;
        foundBehindUs = queued ? now : foundBehindUs;
        queueUs = queued ? Math.min(OPEN_US, now - ask.sentUs - usualUs) : 0;
        overdueInARow = 0;
        roundTrip.sample(now - ask.sentUs);
        List<Long> shards = link.ownRegion().shards();
        for (long down = ask.step.abroad ? 0 : answer.down(); down != 0; down &= down - 1) {
            remember(
                    suspectUntilUs, shards.get(Long.numberOfTrailingZeros(down) % shards.size()), now + 8 * SUSPECT_US);
        }
        suspectUntilUs.remove(ask.step.shard);
        int rendition = SegmentKey.rendition(ask.query.segment());
        Edge known = edges.get(rendition);
        if (answer.liveEdge() >= (known == null ? 0 : known.sequence)) {
            remember(edges, rendition, new Edge(answer.liveEdge(), now - answer.edgeAgeUs()));
        }
    }

    private static void write(Review review, ReviewEncoder into) {
        Grant grant = review.of.grant();
        into.box(grant.box())
                .grant(grant.number())
                .mint(grant.mint())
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
