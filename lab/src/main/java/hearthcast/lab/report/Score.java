package hearthcast.lab.report;

import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Tally;
import hearthcast.lab.record.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * How well viewers were served. A request is filed under the second when it was due. One thread owns an instance, and
 * instances add up, in any order, to the same result.
 */
public final class Score {
    static final int REQUESTS = 0;
    static final int REFUSED = 1;
    static final int DOWNGRADED = 2;
    static final int KBPS = 3;

    /** The origin has no region, so its bytes are filed under the first. */
    static final int EGRESS_BYTES = 4;

    private static final int FIRST_MEASURE = 5;
    private static final int MAX_REASONS = 64;
    private static final int SIGNIFICANT_DIGITS = 3;

    private final long warmupUs;
    private final Tally series = new Tally(FIRST_MEASURE + Measure.values().length);
    private final long[] scored = new long[KBPS + 1];
    private final Map<String, Long> reasons = new TreeMap<>();
    private final List<Histogram> timings = Arrays.stream(Timing.values())
            .map(_ -> new Histogram(SIGNIFICANT_DIGITS))
            .toList();
    private long lastDeadlineUs;

    /**
     * A score as stored in a host's summary.
     *
     * @param cells region, second, column and amount
     * @param timings for each timing, pairs of a value and its count
     */
    public record Stored(
            List<String> regions,
            List<long[]> cells,
            long[] scored,
            Map<String, Long> reasons,
            List<List<long[]>> timings,
            long lastDeadlineUs) {}

    public Score(long warmupUs) {
        this.warmupUs = warmupUs;
    }

    static int column(Measure measure) {
        return FIRST_MEASURE + measure.ordinal();
    }

    public void asked(int region, long atUs, long deadlineUs) {
        addRequest(region, atUs, REQUESTS, 1);
        lastDeadlineUs = Math.max(lastDeadlineUs, deadlineUs);
    }

    public void played(int region, long askedAtUs, int askedKbps, int kbps) {
        addRequest(region, askedAtUs, KBPS, kbps);
        if (kbps < askedKbps) {
            addRequest(region, askedAtUs, DOWNGRADED, 1);
        }
    }

    public void refused(int region, long askedAtUs, String reason) {
        addRequest(region, askedAtUs, REFUSED, 1);
        if (askedAtUs >= warmupUs) {
            addReason(reason, 1);
        }
    }

    public void egress(long atUs, long bytes) {
        series.add(0, Tally.second(atUs), EGRESS_BYTES, bytes);
    }

    public void count(Measure measure, int region, int second, long amount) {
        series.add(region, second, column(measure), amount);
    }

    public void timing(Timing timing, long atUs, long durationUs) {
        if (atUs >= warmupUs) {
            timings.get(timing.ordinal()).recordValue(Math.clamp(durationUs, 0, Integer.MAX_VALUE));
        }
    }

    public void add(Score other) {
        other.series.forEach(series::add);
        addTotals(other.scored, other.reasons, other.lastDeadlineUs);
        for (int timing = 0; timing < timings.size(); timing++) {
            timings.get(timing).add(other.timings.get(timing));
        }
    }

    public void add(Stored other, Regions regions) {
        int[] region = other.regions().stream().mapToInt(regions::index).toArray();
        other.cells().forEach(cell -> series.add(region[(int) cell[0]], (int) cell[1], (int) cell[2], cell[3]));
        addTotals(other.scored(), other.reasons(), other.lastDeadlineUs());
        for (int timing = 0; timing < timings.size(); timing++) {
            Histogram histogram = timings.get(timing);
            other.timings().get(timing).forEach(pair -> histogram.recordValueWithCount(pair[0], pair[1]));
        }
    }

    public Stored store(Regions regions) {
        List<long[]> cells = new ArrayList<>();
        series.forEach((region, second, column, amount) -> cells.add(new long[] {region, second, column, amount}));
        List<List<long[]>> values = timings.stream().map(Score::pairs).toList();
        return new Stored(regions.names(), cells, scored.clone(), reasons, values, lastDeadlineUs);
    }

    /** Requests due from {@code fromS} up to, not including, {@code untilS}, scored or not. */
    public long requests(int fromS, int untilS) {
        return sum(REQUESTS, fromS, untilS);
    }

    public long refused(int fromS, int untilS) {
        return sum(REFUSED, fromS, untilS);
    }

    public long downgraded(int fromS, int untilS) {
        return sum(DOWNGRADED, fromS, untilS);
    }

    public long total(Measure measure, int fromS, int untilS) {
        return sum(column(measure), fromS, untilS);
    }

    /** Over the whole run. */
    public long total(Measure measure) {
        return sum(column(measure), 0, series.seconds());
    }

    public long totalEgressBytes() {
        return sum(EGRESS_BYTES, 0, series.seconds());
    }

    public long totalRequests() {
        return requests(0, series.seconds());
    }

    public long totalPlayed() {
        return totalRequests() - refused(0, series.seconds());
    }

    long scored(int column) {
        return scored[column];
    }

    /** Bytes and messages are scored by whole seconds, from the warm-up's end through the last deadline. */
    long scoredSum(int column) {
        return sum(column, firstScoredSecond(), Tally.second(lastDeadlineUs) + 1);
    }

    int firstScoredSecond() {
        return Tally.second(warmupUs);
    }

    /** The second after the last in which a request was due. */
    int askingSeconds() {
        int seconds = series.seconds();
        while (seconds > 0 && requests(seconds - 1, seconds) == 0) {
            seconds--;
        }
        return seconds;
    }

    long sum(int column, int fromS, int untilS) {
        long sum = 0;
        for (int region = 0; region < series.regions(); region++) {
            sum += sum(region, column, fromS, untilS);
        }
        return sum;
    }

    long sum(int region, int column, int fromS, int untilS) {
        long sum = 0;
        for (int second = Math.max(0, fromS); second < Math.min(untilS, series.seconds()); second++) {
            sum += series.get(region, second, column);
        }
        return sum;
    }

    Map<String, Long> reasons() {
        return reasons;
    }

    Histogram timing(Timing timing) {
        return timings.get(timing.ordinal());
    }

    private void addRequest(int region, long atUs, int column, long amount) {
        series.add(region, Tally.second(atUs), column, amount);
        if (atUs >= warmupUs) {
            scored[column] += amount;
        }
    }

    private void addTotals(long[] moreScored, Map<String, Long> moreReasons, long deadlineUs) {
        Arrays.setAll(scored, column -> scored[column] + moreScored[column]);
        moreReasons.forEach(this::addReason);
        lastDeadlineUs = Math.max(lastDeadlineUs, deadlineUs);
    }

    private void addReason(String reason, long count) {
        reasons.merge(reasons.size() < MAX_REASONS || reasons.containsKey(reason) ? reason : "other", count, Long::sum);
    }

    private static List<long[]> pairs(Histogram histogram) {
        List<long[]> pairs = new ArrayList<>();
        histogram
                .recordedValues()
                .forEach(each -> pairs.add(new long[] {each.getValueIteratedTo(), each.getCountAtValueIteratedTo()}));
        return pairs;
    }
}
