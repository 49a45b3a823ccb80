package hearthcast.suite;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts processes on this machine's cores, from what Maven has built. */
final class Launches {
    static final Path LOGS = Path.of("target/test-logs");

    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String BUILD = "target/checks";

    /** For what a test's own timeout cannot end: jqwik's properties, and loops that ignore an interrupt. */
    private static final int PATIENCE_MINUTES = 75;

    private final Properties maven = new Properties();

    Launches() throws IOException {
        try (var text = Launches.class.getResourceAsStream("/maven.properties")) {
            maven.load(text);
        }
    }

    static boolean canPin() {
        return Files.exists(STATUS);
    }

    /** Those that this process may use. */
    static List<Integer> cores() throws IOException {
        int count = Runtime.getRuntime().availableProcessors();
        if (!canPin()) {
            return IntStream.range(0, count).boxed().toList();
        }
        return Stream.of(Files.readString(STATUS)
                        .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1")
                        .split(","))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .limit(count)
                .toList();
    }

    List<Unit> list(String module) throws IOException, InterruptedException {
        Path units = LOGS.resolve(module + ".units");
        Path log = LOGS.resolve(module + ".log");
        List<String> command = java(module, false, Lister.class, Path.of(module, BUILD, "test-classes"), units);
        if (await(new ProcessBuilder(command), log) != 0) {
            throw new IOException("cannot list the tests of " + module + ":\n" + Files.readString(log));
        }
        return Files.readAllLines(units).stream().map(Unit::parse).toList();
    }

    /** A test that needs its cores no longer makes this exist. */
    static Path signOfRelease(Path log) {
        return Path.of(log + ".released").toAbsolutePath();
    }

    /** A process that fails, or leaves a unit unaccounted for, has a failure among its results. */
    List<Result> run(Dispatcher.Start start, Path log) throws IOException, InterruptedException {
        Job job = start.job();
        Path ids = Files.write(
                Path.of(log + ".ids"), job.units().stream().map(Unit::id).toList());
        Path ends = Files.createFile(Path.of(log + ".results"));
        List<String> command = new ArrayList<>();
        if (canPin()) {
            command.addAll(List.of(
                    "taskset", "-c", start.cores().stream().map(String::valueOf).collect(joining(","))));
        }
        if (start.yields()) {
            command.addAll(List.of("nice", "-n", "19", "chrt", "--idle", "0"));
        }
        command.addAll(
                job.equals(Job.LINT)
                        ? List.of("scripts/lint.sh")
                        : java(job.module(), job.ownCores() > 0, Worker.class, ids, ends));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("HEARTHCAST_PORT_SHARE", start.seat() + "/" + Dispatcher.SEATS);
        builder.environment()
                .put("HEARTHCAST_TIMED_PART_OVER", signOfRelease(log).toString());
        int status = await(builder, log);

        List<Result> results = new ArrayList<>();
        Files.readAllLines(ends).forEach(line -> results.add(Result.parse(line)));
        List<String> unrun = job.units().stream()
                .filter(unit -> results.stream().noneMatch(result -> result.accountsFor(unit)))
                .map(Unit::name)
                .toList();
        if (status != 0 || !unrun.isEmpty()) {
            List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
            String tail = String.join("\n", lines.subList(Math.max(0, lines.size() - 60), lines.size()));
            results.add(new Result(
                    Result.Kind.FAILED,
                    "",
                    job.name(),
                    "ended with status %d, and did not run %s%n%s".formatted(status, unrun, tail)));
        }
        return results;
    }

    private List<String> java(String module, boolean isTimed, Class<?> main, Path from, Path to) throws IOException {
        Path build = Path.of(module, BUILD).toAbsolutePath();
        String classPath = String.join(
                File.pathSeparator,
                build.resolve("test-classes").toString(),
                build.resolve("classes").toString(),
                Files.readString(build.resolve("class-path")),
                System.getProperty("java.class.path"));
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        if (!isTimed) {
            command.add("@suite/untimed.options");
        }
        command.addAll(List.of(
                "@common/src/main/resources/hearthcast/jvm/required.options",
                "@suite/jvm.options",
                "-DlocalRepository=" + maven.getProperty("localRepository"),
                "-cp",
                classPath,
                main.getName(),
                from.toString(),
                to.toString()));
        return command;
    }

    private static int await(ProcessBuilder builder, Path log) throws IOException, InterruptedException {
        Process process =
                builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES)) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        return process.waitFor();
    }
}
