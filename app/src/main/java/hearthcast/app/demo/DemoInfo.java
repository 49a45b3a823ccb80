package hearthcast.app.demo;

import java.util.List;

/**
 * What a running demo writes to {@link #FILE}. All but the processes are URLs.
 *
 * @param watch the page that plays the sample
 * @param sample its playlist on the gateway
 * @param metrics one for each process, in the same order
 */
public record DemoInfo(
        String gateway, String dashboard, String watch, String sample, List<String> metrics, List<Member> processes) {
    public static final String FILE = "demo.json";

    /** The role is that of a server, or {@code box}, or {@code viewer} for the home that runs the gateway. */
    public record Member(String role, int index, long pid) {}
}
