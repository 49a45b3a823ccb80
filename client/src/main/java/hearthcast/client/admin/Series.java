package hearthcast.client.admin;

import java.util.List;

/**
 * How a core's count appears to operators. Its name is spelt out apart from the code's, so that a renaming in the code
 * breaks nobody's graphs.
 *
 * @param scale what the count is multiplied by
 * @param labels name, value, name, value
 */
public record Series(String name, String help, boolean isCounter, double scale, List<String> labels) {
    public static Series counter(String name, String help, String... labels) {
        return new Series(name, help, true, 1, List.of(labels));
    }

    public static Series gauge(String name, String help, String... labels) {
        return new Series(name, help, false, 1, List.of(labels));
    }

    /** For a count of microseconds. */
    public Series inSeconds() {
        return new Series(name, help, isCounter, 1e-6, labels);
    }
}
