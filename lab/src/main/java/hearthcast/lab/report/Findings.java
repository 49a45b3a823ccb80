package hearthcast.lab.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Counts violations and keeps the earliest of each promise, whatever order they are found in. Thread-safe. */
public final class Findings {
    public static final int MAX_EXAMPLES = 100;

    /** The time of a finding about the record as a whole, which sorts it first. */
    public static final long WHOLE_RUN = Long.MIN_VALUE;

    private static final Comparator<Example> ORDER =
            Comparator.comparingLong(Example::atUs).thenComparing(Example::text);

    private final long[] counts = new long[Promise.values().length];
    private final List<TreeSet<Example>> examples = new ArrayList<>();

    public record Example(long atUs, String text) {}

    /** One promise's findings, as stored in a host's summary. */
    public record Stored(Promise promise, long count, List<Example> examples) {}

    public Findings() {
        while (examples.size() < counts.length) {
            examples.add(new TreeSet<>(ORDER));
        }
    }

    public static String seconds(long us) {
        return String.format(Locale.ROOT, "%.6f s", us / 1e6);
    }

    public synchronized void add(Promise promise, long atUs, Supplier<String> text) {
        counts[promise.ordinal()]++;
        TreeSet<Example> kept = examples.get(promise.ordinal());
        if (kept.size() < MAX_EXAMPLES || atUs <= kept.getLast().atUs()) {
            keep(promise, new Example(atUs, text.get()));
        }
    }

    /** The record cannot show that the promise held, which counts as not holding. */
    public void unproven(Promise promise, String why) {
        add(promise, WHOLE_RUN, () -> "evidence is missing: " + why);
    }

    public synchronized void add(Stored stored) {
        counts[stored.promise().ordinal()] += stored.count();
        stored.examples().forEach(example -> keep(stored.promise(), example));
    }

    public synchronized Stored of(Promise promise) {
        return new Stored(promise, counts[promise.ordinal()], List.copyOf(examples.get(promise.ordinal())));
    }

    private void keep(Promise promise, Example example) {
        TreeSet<Example> kept = examples.get(promise.ordinal());
        kept.add(example);
        if (kept.size() > MAX_EXAMPLES) {
            kept.removeLast();
        }
    }
}
