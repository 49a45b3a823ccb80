package hearthcast.app.cli;

import hearthcast.publisher.ondemand.EditionUpload;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;

/** An upload's progress: redrawn in place on a terminal, and now and then as a line in a log. Thread-safe. */
final class ProgressBar implements EditionUpload.Listener {
    private static final int WIDTH = 20;
    private static final long REDRAW_NS = Duration.ofMillis(100).toNanos();
    private static final long LOG_NS = Duration.ofSeconds(2).toNanos();
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter err;
    private final boolean terminal;
    private final LongSupplier clockNs;
    private final long startNs;

    /** Each is named once, and not for every title of a library. */
    private final Set<String> leftOut = new HashSet<>();

    private long shownNs;
    private boolean drawn;

    ProgressBar(PrintWriter err, boolean terminal, LongSupplier clockNs) {
        this.err = err;
        this.terminal = terminal;
        this.clockNs = clockNs;
        startNs = clockNs.getAsLong();
        shownNs = startNs;
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 has none again without a terminal.
    static ProgressBar on(PrintWriter err) {
        var console = System.console();
        return new ProgressBar(err, console != null && console.isTerminal(), System::nanoTime);
    }

    @Override
    public synchronized void onProgress(long sentBytes, long totalBytes) {
        long nowNs = clockNs.getAsLong();
        if (nowNs - shownNs < (terminal ? REDRAW_NS : LOG_NS) || sentBytes <= 0) {
            return;
        }
        shownNs = nowNs;
        double share = Math.min(1, (double) sentBytes / (double) totalBytes);
        double elapsedS = (double) (nowNs - startNs) / 1e9;
        long leftS = Math.round(elapsedS * (1 - share) / share);
        int filled = (int) (WIDTH * share);
        String bar = String.format(
                Locale.ROOT,
                "[%s%s] %3d%%  %,.1f of %,.1f MB  %,.1f Mbps  %d:%02d left",
                "#".repeat(filled),
                "-".repeat(WIDTH - filled),
                (int) (100 * share),
                (double) sentBytes / 1e6,
                (double) totalBytes / 1e6,
                (double) sentBytes * Byte.SIZE / 1e6 / elapsedS,
                leftS / 60,
                leftS % 60);
        drawn = terminal;
        err.print(terminal ? ERASE_LINE + bar : bar + System.lineSeparator());
        err.flush();
    }

    @Override
    public synchronized void onTrouble(String why) {
        clear();
        err.println("Trying again: " + why);
    }

    @Override
    public synchronized void onLeftOut(String title, String origin, String why) {
        if (leftOut.add(origin)) {
            clear();
            err.println("Warning: " + origin + " may lack part of '" + title + "' (" + why
                    + "). Keep the package until `hearthcast status` passes.");
        }
    }

    @Override
    public synchronized void onNotice(String notice) {
        clear();
        err.println(notice);
    }

    /** Makes room for other output. */
    synchronized void clear() {
        err.print(drawn ? ERASE_LINE : "");
        err.flush();
        drawn = false;
    }
}
