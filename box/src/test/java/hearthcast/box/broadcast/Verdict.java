package hearthcast.box.broadcast;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** The rules that a broadcast has broken, each with its first breach, and the transcript. */
final class Verdict {
    /** How much of the transcript is printed. */
    enum Detail {
        NOTHING,
        EVENTS,
        MANIFESTS
    }

    final SequencedMap<String, String> breaches = new LinkedHashMap<>();

    private final Detail detail;
    private final Map<String, String> shown = new HashMap<>();
    private long fingerprint;

    Verdict(Detail detail) {
        this.detail = detail;
    }

    void add(String rule, String breach) {
        if (breaches.putIfAbsent(rule, breach) == null && detail != Detail.NOTHING) {
            System.out.println("BREACH " + rule + " " + breach);
        }
    }

    void onThrown(Throwable thrown) {
        String where = Arrays.stream(thrown.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("hearthcast"))
                .map(frame -> frame.getClassName().replaceFirst(".*\\.", "") + "." + frame.getMethodName())
                .findFirst()
                .orElse("");
        add("throws-in-" + where, thrown.toString());
        if (detail != Detail.NOTHING) {
            thrown.printStackTrace(System.out);
        }
    }

    void log(long nowMs, String line) {
        if (detail != Detail.NOTHING) {
            System.out.println("[" + nowMs + "] " + line);
        }
    }

    void show(long nowMs, String subject, String text) {
        fingerprint = 31 * (31 * (fingerprint + nowMs) + subject.hashCode()) + text.hashCode();
        if (detail == Detail.MANIFESTS && !text.equals(shown.put(subject, text))) {
            log(nowMs, subject + ": " + text);
        }
    }

    /** Of all that players were shown, and when. */
    long fingerprint() {
        return fingerprint;
    }

    @Override
    public String toString() {
        return breaches.isEmpty()
                ? "holds"
                : breaches.entrySet().stream()
                        .map(breach -> breach.getKey() + " " + breach.getValue())
                        .collect(Collectors.joining("\n"));
    }
}
