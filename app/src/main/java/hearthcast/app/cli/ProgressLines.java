package hearthcast.app.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Consumer;

/** Shows how a long command is getting on, seldom enough for a log file. Thread-safe. */
final class ProgressLines implements Consumer<String> {
    private final PrintWriter err;
    private final long everyNs;
    private long shownNs = System.nanoTime();

    ProgressLines(PrintWriter err, Duration every) {
        this.err = err;
        this.everyNs = every.toNanos();
    }

    @Override
    public synchronized void accept(String line) {
        if (System.nanoTime() - shownNs >= everyNs) {
            shownNs = System.nanoTime();
            err.println(line);
        }
    }
}
