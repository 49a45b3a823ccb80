package hearthcast.suite;

import hearthcast.suite.Dispatcher.Start;
import hearthcast.suite.Result.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Runs the tests of all modules from one queue. {@code ./hearthcast test} builds them, and starts this in the checkout. */
final class Suite {
    /** The quick form leaves out what takes longer. */
    private static final double QUICK_S = 8;

    /** Long enough for a job that has just started to show its load. */
    private static final Duration ROUND = Duration.ofSeconds(1);

    private static final int LINES_OF_A_FAILURE = 12;

    private record Ended(Start start, Path log, long tookS, List<Result> results) {}

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Launches launches = new Launches();
    private final RecordedTimes times = RecordedTimes.read();
    private final long beganNs = System.nanoTime();
    private final List<String> names = new ArrayList<>();
    private boolean isQuick;
    private int repeats = 1;

    private Suite(String[] args) throws IOException {
        for (String arg :
                String.join(" ", args).replace("--repeat ", "--repeat=").split(" ", -1)) {
            switch (arg) {
                case "" -> {}
                case "--quick" -> isQuick = true;
                case String option
                when option.matches("--repeat=[1-9]\\d{0,3}") ->
                    repeats = Integer.parseInt(option.replace("--repeat=", ""));
                default -> names.add(arg);
            }
        }
    }

    public static void main(String[] args) throws Exception {
        System.exit(new Suite(args).run() ? 0 : 1);
    }

    private boolean run() throws Exception {
        Files.createDirectories(Launches.LOGS);
        List<Job> jobs = jobs();
        List<Result> results = runAll(jobs);
        RecordedTimes.measured(
                        jobs.stream().flatMap(job -> job.units().stream()).toList(), results)
                .write(Launches.LOGS.resolve("times.tsv"));
        for (Result skip : only(Kind.SKIPPED, results)) {
            System.out.printf(
                    "SKIPPED %s: %s%n",
                    skip.name(), skip.detail().lines().findFirst().orElse(""));
        }
        List<Result> failures = only(Kind.FAILED, results);
        for (Result failure : failures) {
            // Whoever sees only the end of the output should still learn why.
            System.out.println("ERROR " + failure.name());
            failure.detail().lines().limit(LINES_OF_A_FAILURE).forEach(line -> System.out.println("    " + line));
        }
        System.out.printf(
                "%d passed, %d failed, %d skipped%n",
                only(Kind.PASSED, results).size(),
                failures.size(),
                only(Kind.SKIPPED, results).size());
        return failures.isEmpty();
    }

    private List<Job> jobs() throws IOException, InterruptedException, ExecutionException {
        Map<String, Future<List<Unit>>> listed = new LinkedHashMap<>();
        try (Stream<Path> folders = Files.list(Path.of(""))) {
            folders.filter(folder -> Files.exists(folder.resolve("target/checks/test-classes")))
                    .map(Path::toString)
                    .forEach(module -> listed.put(module, threads.submit(() -> launches.list(module))));
        }
        List<Job> jobs = new ArrayList<>();
        List<String> unmatched = new ArrayList<>(names);
        for (var module : listed.entrySet()) {
            List<Unit> chosen = new ArrayList<>();
            for (Unit unit : module.getValue().get()) {
                List<String> its = List.of(module.getKey(), unit.type(), unit.name());
                unmatched.removeAll(its);
                if ((names.isEmpty() || !Collections.disjoint(names, its)) && (!isQuick || isQuick(unit))) {
                    chosen.add(unit);
                }
            }
            Collections.nCopies(repeats, Job.of(module.getKey(), chosen, times)).forEach(jobs::addAll);
        }
        if (!unmatched.isEmpty()) {
            refuse("no option, module, test class or Class#method is called " + String.join(" or ", unmatched));
        }
        if (names.isEmpty() && !isQuick) {
            jobs.add(Job.LINT);
        }
        return jobs;
    }

    private boolean isQuick(Unit unit) {
        return unit.need().ownCores() == 0 && times.cost(times.row(unit)).cpuS() < QUICK_S;
    }

    private List<Result> runAll(List<Job> jobs) throws IOException, InterruptedException, ExecutionException {
        Dispatcher dispatcher = new Dispatcher(jobs, Launches.cores(), Launches.canPin());
        CompletionService<Ended> ends = new ExecutorCompletionService<>(threads);
        List<Result> results = new ArrayList<>();
        Map<Start, Path> logs = new LinkedHashMap<>();
        int started = 0;
        IdleMeter idle = new IdleMeter();
        int done = 0;
        while (!dispatcher.isDone()) {
            for (Start start : dispatcher.poll(idle.read())) {
                Path log = Launches.LOGS.resolve(++started + ".log");
                logs.put(start, log);
                long startS = elapsedS();
                ends.submit(() -> {
                    List<Result> its = launches.run(start, log);
                    return new Ended(start, log, elapsedS() - startS, its);
                });
            }
            Thread.sleep(ROUND);
            logs.forEach((start, log) -> {
                if (Files.exists(Launches.signOfRelease(log))) {
                    dispatcher.onReleased(start);
                }
            });
            for (Future<Ended> next = ends.poll(); next != null; next = ends.poll()) {
                Ended ended = next.get();
                dispatcher.onEnded(ended.start());
                logs.remove(ended.start());
                results.addAll(ended.results());
                print(ended, ++done + " of " + jobs.size());
            }
        }
        return results;
    }

    private void print(Ended ended, String progress) {
        System.err.printf(
                "%4d s  %s  took %d s  %s%n",
                elapsedS(), progress, ended.tookS(), ended.start().job().name());
        for (Result failure : only(Kind.FAILED, ended.results())) {
            System.out.printf("ERROR %s (see %s): %s%n", failure.name(), ended.log(), failure.detail());
        }
    }

    private long elapsedS() {
        return (System.nanoTime() - beganNs) / 1_000_000_000;
    }

    private static List<Result> only(Kind kind, List<Result> results) {
        return results.stream().filter(result -> result.kind() == kind).toList();
    }

    private static void refuse(String why) {
        System.err.println("hearthcast: " + why);
        System.exit(2);
    }
}
