package hearthcast.lab.bench.placement;

import hearthcast.transport.net.ServiceTimes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The counts and times of one trial, of a thread or of any number of threads and hosts added up. */
final class PlacementTally {
    /** Stands for a request that was never decided. */
    static final long UNDECIDED_US = 10_000_000;

    private static final long MOST_US = 4_000_000_000L;

    enum Time {
        /** From when an ask was due until it had its sources. */
        DECISION,

        /** The same in a region that lost a scheduler: from then on, in the first second alone, and until then. */
        DECISION_AFTER_KILL,
        DECISION_AT_KILL,
        DECISION_BEFORE_KILL,

        /** The same before an overload, during it, and once it should have passed. */
        BEFORE_OVERLOAD,
        OVERLOADED,
        RECOVERED,

        /** The generator's own part of that: how late the ask left, and the longest that its answer can have waited. */
        GENERATOR_DELAY,
        /** From when a first ask left until its own answer was read: the network's part, and the scheduler's. */
        ROUND_TRIP,

        /** For each box of a killed scheduler, from the kill until a successor knew its shelves, and first granted it. */
        BOX_MOVED,
        BOX_GRANTED,

        /** For each box, from the restart of all schedulers until one of them knew its shelves. */
        BOX_REJOINED,

        /** No times: in which second after that restart each request was due that had sources. */
        SECOND_DECIDED,

        /** The same for each ask, and each answer. */
        SECOND_ASKED,
        SECOND_ANSWERED,

        /** From when a receipt was due until the ledger had credited it. */
        RECEIPT
    }

    /** The form in which hosts hand a tally over. */
    @SuppressWarnings("ArrayRecordComponent")
    record Packed(Map<Count, Long> counts, Map<Time, byte[]> times, long[] decided, Map<Integer, Long> served) {}

    private final Map<Count, Long> counts = new EnumMap<>(Count.class);
    private final Map<Time, Histogram> times = new EnumMap<>(Time.class);

    /** The requests that had their sources, in each span of the trial. */
    private final long[] decided = new long[TrialWindow.SPANS.size()];

    /** By milliseconds: how many datagrams took their scheduler at least so long, by its own {@link ServiceTimes}. */
    private final NavigableMap<Integer, Long> served = new TreeMap<>();

    PlacementTally() {
        for (Time time : Time.values()) {
            times.put(time, new Histogram(MOST_US, 3));
        }
    }

    void record(Time time, long us, long count) {
        times(time).recordValueWithCount(Math.clamp(us, 0, MOST_US), count);
    }

    /** Counts requests that were due then, and have their sources. */
    void onCovered(TrialWindow window, long dueUs, long requests) {
        for (int span = 0; span < decided.length; span++) {
            decided[span] += requests * window.within(TrialWindow.SPANS.get(span), dueUs);
        }
        onSecond(Time.SECOND_DECIDED, window, dueUs, requests);
    }

    void onSecond(Time time, TrialWindow window, long atUs, long count) {
        if (atUs >= window.restartUs()) {
            record(time, (atUs - window.restartUs()) / 1_000_000, count);
        }
    }

    long inSecond(Time time, long second) {
        return times(time).getCountAtValue(second);
    }

    void add(Time time, Histogram us) {
        us.recordedValues().forEach(step -> record(time, step.getValueIteratedTo(), step.getCountAtValueIteratedTo()));
    }

    /** Times an ask that has brought sources. */
    void onAnswered(TrialWindow window, long dueUs, long tookUs) {
        for (int span = 0; span < decided.length; span++) {
            record(TrialWindow.SPANS.get(span), tookUs, window.within(TrialWindow.SPANS.get(span), dueUs));
        }
    }

    /** Makes up the number of requests with undecided ones, each of which had an ask or should have. */
    void expect(Time span, long requests) {
        record(span, UNDECIDED_US, Math.max(0, requests - decided(span)));
    }

    long within(Time time, long us) {
        return times(time).getCountBetweenValues(0, us);
    }

    long total(Time time) {
        return times(time).getTotalCount();
    }

    long undecided(Time time) {
        return times(time).getCountAtValue(UNDECIDED_US);
    }

    long decided(Time span) {
        return decided[span.ordinal()];
    }

    double percentileMs(Time time, double percentile) {
        long us = times(time).getValueAtPercentile(percentile);
        return (double) (times(time).valuesAreEquivalent(us, UNDECIDED_US) ? UNDECIDED_US : us) / 1e3;
    }

    void add(Count count, long amount) {
        counts.merge(count, amount, Long::sum);
    }

    long get(Count count) {
        return counts.getOrDefault(count, 0L);
    }

    void addServed(int atLeastMs, long datagrams) {
        served.merge(atLeastMs, datagrams, Long::sum);
    }

    NavigableMap<Integer, Long> served() {
        return Collections.unmodifiableNavigableMap(served);
    }

    long wrong() {
        return Arrays.stream(Count.values())
                .filter(Count::isWrong)
                .mapToLong(this::get)
                .sum();
    }

    PlacementTally add(PlacementTally other) {
        other.counts.forEach(this::add);
        other.served.forEach(this::addServed);
        Arrays.setAll(decided, span -> decided[span] + other.decided[span]);
        other.times.forEach((time, histogram) -> times(time).add(histogram));
        return this;
    }

    Packed pack() {
        Map<Time, byte[]> packed = new EnumMap<>(Time.class);
        times.forEach((time, histogram) -> {
            ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            packed.put(time, Arrays.copyOf(bytes.array(), histogram.encodeIntoCompressedByteBuffer(bytes)));
        });
        return new Packed(counts, packed, decided, served);
    }

    static PlacementTally unpack(Packed packed) throws DataFormatException {
        PlacementTally tally = new PlacementTally();
        packed.counts.forEach(tally::add);
        packed.served.forEach(tally::addServed);
        System.arraycopy(packed.decided, 0, tally.decided, 0, Math.min(packed.decided.length, tally.decided.length));
        for (Map.Entry<Time, byte[]> entry : packed.times.entrySet()) {
            tally.times(entry.getKey())
                    .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), MOST_US));
        }
        return tally;
    }

    private Histogram times(Time time) {
        return Objects.requireNonNull(times.get(time));
    }
}
