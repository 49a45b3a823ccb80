package hearthcast.lab.rig;

import java.util.Map;
import java.util.TreeMap;

/**
 * Where a host's time went: the content of {@code logbook.json}. Logbooks add up, in any order. One thread owns each.
 *
 * @param seconds for each name, its amount in each second of true time
 * @param stages for each stage of a request, how often it took so many microseconds, rounded down by up to 3%
 */
public record Logbook(Map<String, Map<Long, Long>> seconds, Map<String, Map<Long, Long>> stages) {
    private static final int SIGNIFICANT_BITS = 6;

    public static Logbook empty() {
        return new Logbook(new TreeMap<>(), new TreeMap<>());
    }

    public void count(String name, long atUs, long amount) {
        add(seconds, name, Math.floorDiv(atUs, 1_000_000), amount);
    }

    public void time(String stage, long tookUs) {
        long us = Math.max(0, tookUs);
        add(stages, stage, us - us % Math.max(1, Long.highestOneBit(us) >> (SIGNIFICANT_BITS - 1)), 1);
    }

    public void add(Logbook other) {
        other.seconds.forEach((name, amounts) -> amounts.forEach((key, amount) -> add(seconds, name, key, amount)));
        other.stages.forEach((name, counts) -> counts.forEach((key, count) -> add(stages, name, key, count)));
    }

    /** The sum over these seconds, of which the last is left out. */
    public long sum(String name, long fromS, long untilS) {
        return seconds.getOrDefault(name, Map.of()).entrySet().stream()
                .filter(second -> second.getKey() >= fromS && second.getKey() < untilS)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private static void add(Map<String, Map<Long, Long>> table, String name, long key, long amount) {
        if (amount != 0) {
            table.computeIfAbsent(name, _ -> new TreeMap<>()).merge(key, amount, Long::sum);
        }
    }
}
