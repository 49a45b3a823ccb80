package hearthcast.common.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** This program in another JVM, which can be signalled and started again with the same command. Thread-safe. */
public final class Child {
    private static final String PROGRAM = "hearthcast.app.cli.Main";
    private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
    private static final JvmFlags FLAGS = new JvmFlags(JAVA);
    private static final int LOG_TAIL_BYTES = 2_000;

    private final String name;
    private final Path log;
    private final ProcessBuilder builder;
    private Process process;
    private boolean paused;
    private boolean ended;

    private Child(String name, ProcessBuilder builder, Path log) {
        this.name = name;
        this.log = log;
        this.builder = builder;
        this.process = launch(builder, log);
    }

    /** Runs a command of this program. Both of its output streams are appended to {@code log}. */
    public static Child start(String name, List<String> args, List<String> jvmFlags, Path log) {
        return start(List.of(), name, args, jvmFlags, log);
    }

    /** The same under a program such as {@code nice}, which must replace itself with the JVM. */
    static Child start(List<String> wrapper, String name, List<String> args, List<String> jvmFlags, Path log) {
        List<String> command = new ArrayList<>(wrapper);
        command.add(JAVA.toString());
        List<String> flags = FLAGS.of(args.getFirst(), jvmFlags);
        // A build's class path is its one jar.
        command.addAll(
                JvmFlags.archive(Path.of(System.getProperty("java.class.path")).resolveSibling(""), flags));
        command.addAll(flags);
        command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ChildMain.class.getName(), PROGRAM));
        command.addAll(args);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        return new Child(name, builder, log);
    }

    public String name() {
        return name;
    }

    public synchronized long pid() {
        return process.pid();
    }

    public synchronized boolean isAlive() {
        return process.isAlive();
    }

    /** Whether it ended without being told to. */
    public synchronized boolean hasCrashed() {
        return !ended && !process.isAlive();
    }

    /** The CPU time of the current process so far, or zero if it is gone. */
    public synchronized Duration cpuTime() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** Waits for the current process to end, and returns its exit status. */
    public int awaitExit() throws InterruptedException {
        Process current;
        synchronized (this) {
            current = process;
        }
        return current.waitFor();
    }

    /** Sends SIGKILL and waits for the process to go. */
    public synchronized void kill() {
        ended = true;
        paused = false;
        exit(process.destroyForcibly()).join();
    }

    /** Sends SIGTERM, then SIGKILL if the process outlasts {@code patience}. */
    public void stop(Duration patience) {
        Process stopping = terminate();
        exit(stopping)
                .completeOnTimeout(stopping, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        kill();
    }

    /** Starts the same command again, unless it is running. */
    public synchronized void restart() {
        if (!process.isAlive()) {
            process = launch(builder, log);
            ended = false;
            paused = false;
        }
    }

    public synchronized void pause() {
        paused = signal("STOP");
    }

    public synchronized void resume() {
        if (paused) {
            signal("CONT");
            paused = false;
        }
    }

    /** The last lines that the process wrote. */
    public String logTail() {
        try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(LOG_TAIL_BYTES, file.length())];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return new String(tail, StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGTERM through the handle, since {@link Process#destroy} would also close the pipe and so halt it. */
    synchronized Process terminate() {
        if (!ended) {
            ended = true;
            resume();
            process.toHandle().destroy();
        }
        return process;
    }

    /** Asked about a process that ended long ago, {@link Process#onExit} waits for whichever one has its id now. */
    private static CompletableFuture<Process> exit(Process process) {
        return process.isAlive() ? process.onExit() : CompletableFuture.completedFuture(process);
    }

    private boolean signal(String signal) {
        return process.isAlive() && Exits.succeeds("sh", "-c", "kill -" + signal + " " + process.pid());
    }

    private static Process launch(ProcessBuilder builder, Path log) {
        try {
            Files.createDirectories(log.toAbsolutePath().resolveSibling(".").normalize());
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
