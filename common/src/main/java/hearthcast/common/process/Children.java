package hearthcast.common.process;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** A set of children that are stopped together, on {@link #close} or when this process is told to end. */
public final class Children implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final List<Child> all = new CopyOnWriteArrayList<>();

    public Children() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "stop-children"));
    }

    public Child start(String name, List<String> args, List<String> jvmFlags, Path log) {
        return keep(Child.start(name, args, jvmFlags, log));
    }

    /** The same for a process that should yield the processor to the others. */
    public Child startNice(String name, List<String> args, List<String> jvmFlags, Path log) {
        return keep(Child.start(List.of("nice"), name, args, jvmFlags, log));
    }

    private Child keep(Child child) {
        all.add(child);
        return child;
    }

    public List<Child> all() {
        return List.copyOf(all);
    }

    /** A child that ended without being told to. */
    public Optional<Child> firstDead() {
        return all.stream().filter(Child::hasCrashed).findFirst();
    }

    @Override
    public void close() {
        all.forEach(Child::terminate);
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        all.forEach(child -> child.stop(Duration.ofNanos(Math.max(0, deadlineNs - System.nanoTime()))));
    }
}
