package hearthcast.client.admin;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A server's health and metrics at one moment.
 *
 * @param problems empty while it is healthy
 */
public record ServerStatus(List<String> problems, List<Sample> samples) {
    /** A gauge that servers before 0.7.0 lack. */
    public static final String TAKES_PARITY = "takes_parity";

    private static final Pattern NOT_AT_WORK = Pattern.compile("^(start|directory|replica|ring-\\d+):");

    public ServerStatus {
        problems = List.copyOf(problems);
        samples = List.copyOf(samples);
    }

    /** One series, under the name that it was registered by. */
    public record Sample(String name, Map<String, String> labels, double value) {
        public Sample {
            labels = Map.copyOf(labels);
        }
    }

    /** The same as {@link #sum(String, String...)}, over many servers. */
    public static double sum(Collection<ServerStatus> servers, String name, String... labelValues) {
        return servers.stream()
                .mapToDouble(server -> server.sum(name, labelValues))
                .sum();
    }

    /** Whether it has started and does its job, though it may have other problems, such as a full disk or a lost title. */
    public boolean isAtWork() {
        return problems.stream().noneMatch(NOT_AT_WORK.asPredicate());
    }

    public boolean has(String name) {
        return samples.stream().anyMatch(sample -> sample.name.equals(name));
    }

    /** Adds up all series of this name, or those with the given label values; 0 if there are none. */
    public double sum(String name, String... labelValues) {
        return samples.stream()
                .filter(sample ->
                        sample.name.equals(name) && sample.labels.values().containsAll(List.of(labelValues)))
                .mapToDouble(Sample::value)
                .sum();
    }
}
