package hearthcast.client.admin;

import hearthcast.protocol.Counters;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Label;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The numbers that a process reports, read when they are scraped and from any thread. Names leave out the common prefix
 * and a counter's {@code _total}. Labels are given as name, value, name, value. Registering a series again replaces it.
 */
public final class Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    private static final String PREFIX = "hearthcast_";

    private record Family(String help, boolean isCounter, Map<Labels, DoubleSupplier> series) {}

    private final Map<String, Family> families = new ConcurrentSkipListMap<>();

    public void gauge(String name, String help, DoubleSupplier value, String... labels) {
        register(name, help, false, value, labels);
    }

    public void counter(String name, String help, DoubleSupplier value, String... labels) {
        register(name, help, true, value, labels);
    }

    /** Reports each constant as the series that {@code names} gives it. */
    public <E extends Enum<E>> void counters(Counters<E> counters, Function<E, Series> names, String... labels) {
        for (E constant : counters.names().getEnumConstants()) {
            Series series = names.apply(constant);
            register(
                    series.name(),
                    series.help(),
                    series.isCounter(),
                    () -> (double) counters.get(constant) * series.scale(),
                    Stream.concat(Stream.of(labels), series.labels().stream()).toArray(String[]::new));
        }
    }

    /** For gauges whose labels come and go: these values, by their labels, take the place of all of this name. */
    public void replaceGauges(String name, String help, Map<List<String>, Double> values) {
        Family family = new Family(help, false, new ConcurrentSkipListMap<>());
        values.forEach((labels, value) -> family.series.put(Labels.of(labels.toArray(String[]::new)), () -> value));
        families.put(name, family);
    }

    /** Stops reporting every series that has all these labels. */
    public void forget(String... labels) {
        List<Label> all = Labels.of(labels).stream().toList();
        for (Family family : families.values()) {
            family.series.keySet().removeIf(own -> own.stream().toList().containsAll(all));
        }
    }

    public List<ServerStatus.Sample> samples() {
        List<ServerStatus.Sample> samples = new ArrayList<>();
        families.forEach((name, family) -> family.series.forEach((labels, value) -> {
            Map<String, String> pairs = new TreeMap<>();
            labels.forEach(label -> pairs.put(label.getName(), label.getValue()));
            samples.add(new ServerStatus.Sample(name, pairs, value.getAsDouble()));
        }));
        return samples;
    }

    public void writeTo(OutputStream out) throws IOException {
        List<MetricSnapshot> snapshots = new ArrayList<>();
        families.forEach((name, family) -> snapshots.add(snapshot(PREFIX + name, family)));
        PrometheusTextFormatWriter.create().write(out, new MetricSnapshots(snapshots));
    }

    private void register(String name, String help, boolean isCounter, DoubleSupplier value, String... labels) {
        families.computeIfAbsent(name, _ -> new Family(help, isCounter, new ConcurrentSkipListMap<>()))
                .series
                .put(Labels.of(labels), value);
    }

    private static MetricSnapshot snapshot(String name, Family family) {
        if (family.isCounter) {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(name).help(family.help);
            family.series.forEach((labels, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.getAsDouble())
                    .build()));
            return counter.build();
        }
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(family.help);
        family.series.forEach((labels, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.getAsDouble())
                .build()));
        return gauge.build();
    }
}
