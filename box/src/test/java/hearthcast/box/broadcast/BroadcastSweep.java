package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Verdict.Detail;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** What {@code tools/broadcasts} runs. That has the usage. */
public final class BroadcastSweep {
    private static final int THREADS = Runtime.getRuntime().availableProcessors();

    private record Failure(String text, String rule) {}

    private BroadcastSweep() {}

    public static void main(String[] args) throws IOException {
        List<String> rest = List.of(args).subList(1, args.length);
        boolean holds = switch (args[0]) {
            case "sweep" ->
                sweep(
                        Long.parseLong(args[1]),
                        Long.parseLong(args[2]),
                        args.length > 3 ? Integer.parseInt(args[3]) : 1);
            case "play" -> play(args[1], Detail.EVENTS);
            case "show" -> play(args[1], Detail.MANIFESTS);
            case "judge" -> judge(rest).isEmpty();
            case "shrink" -> shrink(args[1], args.length > 2 ? args[2] : null);
            case "settle" -> settle();
            default -> throw new IllegalArgumentException("no such verb: " + args[0]);
        };
        System.exit(holds ? 0 : 1);
    }

    private static boolean play(String text, Detail detail) {
        System.out.println(Story.parse(text));
        Verdict verdict = Broadcast.play(Story.parse(text), detail, "");
        System.out.println(verdict);
        return verdict.breaches.isEmpty();
    }

    private static boolean settle() throws IOException {
        List<String> open =
                KeptStories.open().values().stream().flatMap(List::stream).toList();
        Map<String, List<String>> broken = judge(open);
        KeptStories.close(open.stream()
                        .filter(story -> !broken.containsKey(story))
                        .toList())
                .forEach(cause -> System.out.println(
                        cause + " is fixed: delete its test in OpenBroadcastsTest, and its line in the README"));
        return broken.isEmpty();
    }

    /** Prints a line for each, and returns the rules that each one breaks, if it does. */
    private static Map<String, List<String>> judge(List<String> texts) {
        Map<String, List<String>> broken = new ConcurrentSkipListMap<>();
        inParallel(texts, text -> {
            Verdict verdict = Broadcast.play(Story.parse(text));
            System.out.printf("%s\t%016x\t%s%n", text, verdict.fingerprint(), verdict.breaches.keySet());
            if (!verdict.breaches.isEmpty()) {
                broken.put(text, List.copyOf(verdict.breaches.keySet()));
            }
        });
        return broken;
    }

    /** A story counts under the first rule that it breaks. The shortest of each rule's are shrunk. */
    private static boolean sweep(long from, long until, int shrunkPerRule) {
        long startNs = System.nanoTime();
        Map<String, List<String>> broken =
                judge(LongStream.range(from, until).mapToObj(Long::toString).toList());
        double seconds = (System.nanoTime() - startNs) / 1e9;
        System.out.printf(
                "%d of %d fail; %.1f a second on %d threads%n",
                broken.size(), until - from, (until - from) / seconds, THREADS);
        Map<String, List<String>> byRule = new TreeMap<>();
        broken.forEach((seed, rules) ->
                byRule.computeIfAbsent(rules.getFirst(), _ -> new ArrayList<>()).add(seed));
        List<Failure> chosen = new ArrayList<>();
        byRule.forEach((rule, seeds) -> {
            System.out.println(
                    seeds.size() + " " + rule + " " + seeds.stream().limit(20).toList());
            seeds.stream()
                    .sorted(Comparator.comparingInt(seed -> Story.parse(seed).of(Trait.MOMENTS)))
                    .limit(shrunkPerRule)
                    .forEach(seed -> chosen.add(new Failure(seed, rule)));
        });
        inParallel(chosen, failure -> shrink(failure.text, failure.rule));
        return broken.isEmpty();
    }

    /** @param rule null for the first that it breaks */
    private static boolean shrink(String text, String rule) {
        Story story = Story.parse(text);
        Map<String, String> breaches = Broadcast.play(story).breaches;
        String sought =
                rule != null ? rule : breaches.keySet().stream().findFirst().orElse("");
        if (!breaches.containsKey(sought)) {
            System.out.println(text + " does not break that");
            return true;
        }
        Story small = StoryShrinker.shrink(
                story,
                smaller ->
                        Broadcast.play(smaller, Detail.NOTHING, sought).breaches.containsKey(sought));
        System.out.println(String.join(
                "\t",
                text,
                sought,
                small.toString(),
                Broadcast.play(small).breaches.get(sought)));
        return false;
    }

    private static <T> void inParallel(List<T> items, Consumer<T> work) {
        try (ExecutorService pool = Executors.newFixedThreadPool(THREADS)) {
            items.forEach(item -> pool.execute(() -> work.accept(item)));
        }
    }
}
