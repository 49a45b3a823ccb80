package hearthcast.app.cli;

import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.Catalogue;
import hearthcast.publisher.channel.LiveChannel.State;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Runs a live channel's publisher on the real clock. */
final class LiveLoop {
    /** Each segment waits half of this, on average, before it is noticed. */
    private static final Duration POLL = Duration.ofMillis(10);

    private static final Duration LISTING_CHECK = Duration.ofSeconds(2);
    private static final Duration RETRY = Duration.ofMillis(200);

    private LiveLoop() {}

    /** Returns once the channel has ended or been withdrawn. {@code onPlaying} runs once, when players can find it. */
    static State run(LiveChannel channel, Catalogue catalogue, PrintWriter err, Runnable onPlaying)
            throws InterruptedException {
        ProgressLines progress = new ProgressLines(err, Duration.ofSeconds(10));
        Thread checks = Thread.startVirtualThread(() -> keepChecking(channel, catalogue));
        State state = State.STARTING;
        boolean isPlaying = false;
        String trouble = "";
        try {
            while (state != State.ENDED && state != State.WITHDRAWN) {
                try {
                    state = channel.poll(nowMs());
                    if (!isPlaying && state != State.STARTING) {
                        isPlaying = true;
                        onPlaying.run();
                    }
                    progress.accept(channel.status());
                    trouble = "";
                    Thread.sleep(POLL);
                } catch (IOException e) {
                    if (!trouble.equals(e.getMessage())) {
                        trouble = String.valueOf(e.getMessage());
                        err.println("Trying again: " + trouble);
                    }
                    Thread.sleep(RETRY);
                }
            }
            return state;
        } finally {
            checks.interrupt();
        }
    }

    private static void keepChecking(LiveChannel channel, Catalogue catalogue) {
        while (true) {
            try {
                channel.check(catalogue);
            } catch (IOException _) {
                // Nothing can be withdrawn while control is down.
            }
            try {
                Thread.sleep(LISTING_CHECK);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
