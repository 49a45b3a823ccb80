package hearthcast.suite;

import hearthcast.suite.Result.Kind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs on a module's class path. It runs the units whose ids one file lists, and writes {@link Result}s to another. */
final class Worker implements TestExecutionListener {
    private static final Path STAT = Path.of("/proc/self/stat");

    /** An id starts with the engine, the class and the unit. */
    private static final int UNIT_DEPTH = 3;

    private final PrintWriter results;
    private final Map<TestIdentifier, Cost> started = new HashMap<>();

    private Worker(PrintWriter results) {
        this.results = results;
    }

    public static void main(String[] args) throws IOException {
        try (PrintWriter results = new PrintWriter(Files.newBufferedWriter(Path.of(args[1])), true)) {
            LauncherFactory.create()
                    .execute(
                            LauncherDiscoveryRequestBuilder.request()
                                    .selectors(Files.readAllLines(Path.of(args[0])).stream()
                                            .map(DiscoverySelectors::selectUniqueId)
                                            .toList())
                                    .build(),
                            new Worker(results));
        }
        // Tests may leave threads running.
        System.exit(0);
    }

    @Override
    public synchronized void executionStarted(TestIdentifier test) {
        if (test.getSource().isPresent()
                && test.getUniqueIdObject().getSegments().size() <= UNIT_DEPTH) {
            started.put(test, spent());
        }
    }

    @Override
    public synchronized void executionSkipped(TestIdentifier test, String reason) {
        write(Kind.SKIPPED, test, reason);
    }

    @Override
    public synchronized void executionFinished(TestIdentifier test, TestExecutionResult result) {
        switch (result.getStatus()) {
            case SUCCESSFUL -> {
                if (test.isTest()) {
                    write(Kind.PASSED, test, "");
                }
            }
            case ABORTED ->
                write(
                        Kind.SKIPPED,
                        test,
                        result.getThrowable().map(Throwable::getMessage).orElse(""));
            case FAILED -> {
                StringWriter trace = new StringWriter();
                result.getThrowable().ifPresent(thrown -> thrown.printStackTrace(new PrintWriter(trace)));
                write(Kind.FAILED, test, trace.toString());
            }
        }
        Cost before = started.remove(test);
        if (before != null) {
            write(Kind.COST, test, spent().minus(before).text());
        }
    }

    private void write(Kind kind, TestIdentifier test, String detail) {
        String name = switch (test.getSource().orElse(null)) {
            case MethodSource method -> method.getJavaClass().getSimpleName() + "#" + method.getMethodName();
            case ClassSource type -> type.getJavaClass().getSimpleName();
            case null, default -> test.getDisplayName();
        };
        boolean isCase = test.getUniqueIdObject().getSegments().size() > UNIT_DEPTH;
        String line =
                new Result(kind, test.getUniqueId(), isCase ? name + " " + test.getDisplayName() : name, detail).line();
        // Tests of bad input have half a surrogate pair in their names, which no file can hold.
        results.println(line.replaceAll("\\p{Cs}", "?"));
    }

    /** Only Linux tells what ended children used, so record times there. */
    private static Cost spent() {
        double wallS = System.nanoTime() / 1e9;
        if (!Files.exists(STAT)) {
            return new Cost(wallS, wallS);
        }
        try {
            // Fields 14 to 17 of proc_pid_stat(5), in hundredths of a second.
            String[] fields = Files.readString(STAT).split(" ", -1);
            return new Cost(
                    wallS,
                    Arrays.stream(fields, 13, 17).mapToLong(Long::parseLong).sum() / 100.0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
