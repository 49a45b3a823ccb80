package hearthcast.lab.bench.placement;

import hearthcast.lab.bench.placement.PlacementTally.Time;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Turns a tally into the benchmark's figures. */
final class Summary {
    private static final double BUDGET_MS = 30;

    private Summary() {}

    static boolean wasHeld(PlacementTally tally) {
        return tally.percentileMs(Time.DECISION, 99.9) <= BUDGET_MS
                && tally.percentileMs(Time.DECISION_AFTER_KILL, 99.9) <= BUDGET_MS;
    }

    static String line(double perS, PlacementTally tally) {
        return String.format(
                Locale.ROOT,
                "%,.0f/s on %,d boxes: %,d of %,d decided, p99.9 %.1f ms (the generator's own %.1f), %,d per CPU-second",
                perS,
                tally.get(Count.BOXES),
                tally.decided(Time.DECISION),
                tally.decided(Time.DECISION) + tally.undecided(Time.DECISION),
                tally.percentileMs(Time.DECISION, 99.9),
                tally.percentileMs(Time.GENERATOR_DELAY, 99.9),
                perCpuS(tally));
    }

    static Map<String, Object> of(PlacementTally tally, long seconds) {
        long decided = tally.decided(Time.DECISION);
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("decisions_per_s", decided / seconds);
        result.put("decisions_per_cpu_s", perCpuS(tally));
        result.put("p50_ms", tally.percentileMs(Time.DECISION, 50));
        result.put("p99_ms", tally.percentileMs(Time.DECISION, 99));
        result.put("p999_ms", tally.percentileMs(Time.DECISION, 99.9));
        result.put("slowest_ms", tally.percentileMs(Time.DECISION, 100));
        result.put("wrong", tally.wrong());
        Arrays.stream(Count.values())
                .filter(count -> count.isWrong() && tally.get(count) > 0)
                .forEach(count -> result.put(count.name().toLowerCase(Locale.ROOT), tally.get(count)));
        result.put("boxes", tally.get(Count.BOXES));
        result.put("bytes_per_box", tally.get(Count.SCHEDULER_LIVE_BYTES) / Math.max(1, tally.get(Count.BOXES_EVER)));
        result.put("held", wasHeld(tally));
        result.put("undecided", tally.undecided(Time.DECISION));
        result.put("starved_pools", tally.get(Count.STARVED_POOLS));
        result.put("scheduler_cores", ratio(tally.get(Count.SCHEDULER_CPU_US), seconds * 1_000_000));
        result.put(
                "scheduler_kernel_share",
                ratio(tally.get(Count.SCHEDULER_KERNEL_US), tally.get(Count.SCHEDULER_CPU_US)));
        result.put("allocated_bytes_per_decision", ratio(tally.get(Count.SCHEDULER_ALLOCATED_BYTES), decided));
        result.put("asks_per_s", tally.get(Count.ASKS) / seconds);
        result.put(
                "asks_per_cpu_s", tally.get(Count.ASKS) * 1_000_000 / Math.max(1, tally.get(Count.SCHEDULER_CPU_US)));
        result.put("probes_per_s", tally.get(Count.PROBES) / seconds);
        result.put("announcements_per_s", tally.get(Count.ANNOUNCEMENTS) / seconds);
        result.put("polls_per_s", tally.get(Count.POLLS) / seconds);
        result.put("look_ups_per_s", tally.get(Count.LOOK_UPS) / seconds);
        result.put("polls_failed", tally.get(Count.POLLS_FAILED));
        result.put("calls_by_http", tally.get(Count.CALLS_BY_HTTP));
        result.put("copy_asks_per_s", tally.get(Count.COPY_ASKS) / seconds);
        result.put("notices_per_decision", ratio(tally.get(Count.NOTICES), decided));
        result.put("tips_per_decision", ratio(tally.get(Count.TIPS), decided));
        result.put("orders_per_s", tally.get(Count.ORDERS) / seconds);
        result.put("grants_per_decision", ratio(tally.get(Count.GRANTS), decided));
        result.put("grants_checked_share", ratio(tally.get(Count.GRANTS_CHECKED), tally.get(Count.GRANTS)));
        result.put("datagrams_in_per_decision", ratio(tally.get(Count.SENT), decided));
        result.put("datagrams_out_per_decision", ratio(tally.get(Count.RECEIVED), decided));
        result.put("repeated_asks", tally.get(Count.REPEATED_ASKS));
        result.put("late_answers", tally.get(Count.LATE_ANSWERS));
        result.put("short_answers", tally.get(Count.SHORT_ANSWERS));
        result.put("boxes_unready", tally.get(Count.BOXES_UNREADY));
        result.put("scheduler_drops", tally.get(Count.SCHEDULER_DROPS));
        result.put("unordered", Math.max(0, tally.get(Count.UNORDERED)));
        result.put("generator_drops", tally.get(Count.GENERATOR_DROPS));
        result.put("generator_p999_ms", tally.percentileMs(Time.GENERATOR_DELAY, 99.9));
        result.put("generator_max_ms", tally.percentileMs(Time.GENERATOR_DELAY, 100));
        result.put("round_trip_p50_ms", tally.percentileMs(Time.ROUND_TRIP, 50));
        result.put("round_trip_p999_ms", tally.percentileMs(Time.ROUND_TRIP, 99.9));
        result.put("first_asks", tally.get(Count.FIRST_ASKS));
        result.put("first_asks_unanswered", tally.get(Count.FIRST_ASKS) - tally.get(Count.FIRST_ANSWERS));
        result.put("scheduler", scheduler(tally, seconds));
        if (tally.total(Time.DECISION_AFTER_KILL) > 0) {
            result.put("kill", kill(tally));
        }
        if (tally.total(Time.OVERLOADED) > 0) {
            result.put("overload", overload(tally));
        }
        if (tally.total(Time.SECOND_DECIDED) > 0) {
            result.remove("bytes_per_box");
            result.put("restart", restart(tally, (decided + tally.undecided(Time.DECISION)) / seconds));
        }
        if (tally.total(Time.RECEIPT) > 0) {
            result.put("ledger", ledger(tally, seconds));
        }
        return result;
    }

    static double ratio(long amount, long base) {
        return Math.rint(1e3 * (double) amount / (double) Math.max(1, base)) / 1e3;
    }

    private static long perCpuS(PlacementTally tally) {
        return tally.decided(Time.DECISION) * 1_000_000 / Math.max(1, tally.get(Count.SCHEDULER_CPU_US));
    }

    /** The schedulers' own part in slow asks. */
    private static Map<String, Object> scheduler(PlacementTally tally, long seconds) {
        NavigableMap<Integer, Long> served = tally.served();
        Map<String, Object> own = new LinkedHashMap<>();
        served.entrySet().stream()
                .filter(step -> step.getValue() <= served.firstEntry().getValue() / 1_000)
                .findFirst()
                .ifPresent(step -> own.put("p999_under_ms", step.getKey()));
        own.put("datagrams_by_least_ms", served);
        own.put("asks_shed", tally.get(Count.ASKS_SHED));
        own.put("asks_crossed", tally.get(Count.ASKS_CROSSED));
        own.put("waiting_cores", ratio(tally.get(Count.SHARDS_QUEUED_US), seconds * 1_000_000));
        return own;
    }

    /** Asks are counted as the requests that they stood for before the overload. */
    private static Map<String, Object> overload(PlacementTally tally) {
        double requestsPerAsk =
                (double) tally.decided(Time.BEFORE_OVERLOAD) / (double) Math.max(1, tally.total(Time.BEFORE_OVERLOAD));
        double perS = requestsPerAsk * 1e6 / TrialWindow.OVERLOAD_US;
        Map<String, Object> overload = new LinkedHashMap<>();
        overload.put("before_p999_ms", tally.percentileMs(Time.BEFORE_OVERLOAD, 99.9));
        overload.put("offered_per_s", Math.round(perS * (double) tally.total(Time.OVERLOADED)));
        overload.put(
                "in_time_per_s",
                Math.round(perS * (double) tally.within(Time.OVERLOADED, Math.round(BUDGET_MS * 1_000))));
        overload.put("p50_ms", tally.percentileMs(Time.OVERLOADED, 50));
        overload.put("recovered_p999_ms", tally.percentileMs(Time.RECOVERED, 99.9));
        return overload;
    }

    /** Service is back from the first second after which none leaves over a thousandth of the requests undecided. */
    private static Map<String, Object> restart(PlacementTally tally, long perS) {
        List<Double> missed = LongStream.rangeClosed(0, Math.round(1e3 * tally.percentileMs(Time.SECOND_DECIDED, 100)))
                .map(second -> perS - tally.inSecond(Time.SECOND_DECIDED, second))
                .mapToObj(requests -> ratio(Math.max(0, requests), perS))
                .toList();
        int back = missed.size();
        while (back > 0 && missed.get(back - 1) <= 0.001) {
            back--;
        }
        Map<String, Object> restart = new LinkedHashMap<>();
        if (back < missed.size()) {
            restart.put("back_after_s", back);
        }
        restart.put("undecided_each_second", missed);
        restart.put("asks_each_second", each(missed, second -> tally.inSecond(Time.SECOND_ASKED, second)));
        restart.put("answers_each_second", each(missed, second -> tally.inSecond(Time.SECOND_ANSWERED, second)));
        restart.put("rejoined_by_second", each(missed, second -> tally.within(Time.BOX_REJOINED, second * 1_000_000)));
        restart.put("boxes_rejoined", tally.total(Time.BOX_REJOINED));
        restart.put("first_rejoin_s", Math.rint(tally.percentileMs(Time.BOX_REJOINED, 0)) / 1e3);
        restart.put("median_rejoin_s", Math.rint(tally.percentileMs(Time.BOX_REJOINED, 50)) / 1e3);
        restart.put("last_rejoin_s", Math.rint(tally.percentileMs(Time.BOX_REJOINED, 100)) / 1e3);
        return restart;
    }

    private static List<Long> each(List<Double> seconds, LongUnaryOperator figure) {
        return LongStream.range(0, seconds.size()).map(figure).boxed().toList();
    }

    private static Map<String, Object> ledger(PlacementTally tally, long seconds) {
        Map<String, Object> ledger = new LinkedHashMap<>();
        ledger.put("receipts", tally.total(Time.RECEIPT));
        ledger.put("cores", ratio(tally.get(Count.LEDGER_CPU_US), seconds * 1_000_000));
        ledger.put("p50_ms", tally.percentileMs(Time.RECEIPT, 50));
        ledger.put("p99_ms", tally.percentileMs(Time.RECEIPT, 99));
        return ledger;
    }

    /** From the kill on. */
    private static Map<String, Object> kill(PlacementTally tally) {
        Map<String, Object> kill = new LinkedHashMap<>();
        kill.put("before_p999_ms", tally.percentileMs(Time.DECISION_BEFORE_KILL, 99.9));
        kill.put("p99_ms", tally.percentileMs(Time.DECISION_AFTER_KILL, 99));
        kill.put("p999_ms", tally.percentileMs(Time.DECISION_AFTER_KILL, 99.9));
        kill.put("first_second_p999_ms", tally.percentileMs(Time.DECISION_AT_KILL, 99.9));
        kill.put("undecided", tally.undecided(Time.DECISION_AFTER_KILL));
        kill.put("boxes", tally.get(Count.BOXES_ORPHANED));
        kill.put("boxes_moved", tally.total(Time.BOX_MOVED));
        if (tally.total(Time.BOX_GRANTED) > 0) {
            kill.put("first_grant_s", Math.rint(tally.percentileMs(Time.BOX_GRANTED, 0)) / 1e3);
        }
        if (tally.total(Time.BOX_MOVED) > 0) {
            kill.put("median_move_s", Math.rint(tally.percentileMs(Time.BOX_MOVED, 50)) / 1e3);
            kill.put("last_move_s", Math.rint(tally.percentileMs(Time.BOX_MOVED, 100)) / 1e3);
        }
        return kill;
    }
}
