package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.control.ControlClient;
import hearthcast.core.catalog.Title;
import hearthcast.hls.Uris;
import hearthcast.hls.publish.ClusterDestination;
import hearthcast.hls.publish.Destination;
import hearthcast.hls.publish.Edition;
import hearthcast.hls.publish.LiveStream;
import hearthcast.hls.publish.Preheat;
import hearthcast.hls.publish.Upload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "publish",
        sortOptions = false,
        description = "Publishes a local HLS package, in place of any title of the same name.",
        footer = "%nIt prints the path at which every gateway then plays it. No URI in a playlist is ever fetched.")
final class PublishCommand extends OperatorCommand {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration LISTING_CHECK = Duration.ofSeconds(2);
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration ENCODER_START = Duration.ofSeconds(20);

    @Parameters(
            paramLabel = "PLAYLIST",
            description = "A multivariant or media playlist, with its files in or below its folder.")
    Path playlist;

    @Option(names = "--title", required = true, paramLabel = "NAME", description = "The name that it plays under.")
    String name;

    @Option(names = "--preheat", description = "Returns once boxes hold the title.")
    boolean preheat;

    @Option(
            names = "--preheat-timeout-s",
            paramLabel = "S",
            description = "Gives up waiting for that. Default: ${DEFAULT-VALUE}.")
    int preheatTimeoutS = 3600;

    @Option(names = "--live", description = "Follows a growing playlist until it ends.")
    boolean live;

    @Option(
            names = "--end-after-s",
            paramLabel = "S",
            description =
                    "How long EXT-X-ENDLIST is held back in case the encoder restarts. Default: ${DEFAULT-VALUE}.")
    int endAfterS = 6;

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
        if (preheatTimeoutS < 0 || endAfterS < 0) {
            throw new BadInput((endAfterS < 0 ? "--end-after-s" : "--preheat-timeout-s") + " cannot be negative");
        }
        ControlClient.checkTitleName(name);
        if (name.isBlank() || name.contains("/") || name.equals(".") || name.equals("..")) {
            throw new BadInput("--title is one step of a URL's path, so it cannot be '" + name + "'");
        }
        try (ClusterDestination destination = new ClusterDestination(cluster, control)) {
            if (live) {
                follow(control, destination);
            } else {
                publish(cluster, destination);
            }
        }
        return DONE;
    }

    private void publish(ClusterDir cluster, Destination destination) throws IOException, InterruptedException {
        Edition edition = new Edition(playlist);
        edition.unendedPlaylists().stream()
                .findFirst()
                .ifPresent(path -> err().println(
                                path + " has no EXT-X-ENDLIST. It is published as it stands; --live would follow it."));
        ProgressLines progress = new ProgressLines(err(), Duration.ofSeconds(2));
        Title title;
        try (var _ = Signals.interruptThisThread()) {
            try {
                title = new Upload(
                                destination,
                                (sent, total) -> progress.accept("Uploaded %,.1f of %,.1f MB (%d%%)"
                                        .formatted(sent / 1e6, total / 1e6, 100 * sent / total)))
                        .publish(edition, name);
            } catch (InterruptedException _) {
                warn("interrupted; nothing was published");
                return;
            }
        }
        if (preheat) {
            Preheat.await(cluster, title.id(), Duration.ofSeconds(preheatTimeoutS), progress);
        }
        printPath(edition.entry());
    }

    private void follow(ControlClient control, Destination destination) throws IOException, InterruptedException {
        if (preheat) {
            err().println(
                            "--preheat adds nothing to --live: segments spread as they are published. See `hearthcast announce`.");
        }
        awaitPlaylist();
        LiveStream stream = new LiveStream(playlist, TimeUnit.SECONDS.toMillis(endAfterS), err()::println);
        ProgressLines progress = new ProgressLines(err(), Duration.ofSeconds(10));

        Title title = stream.start(destination, name, nowMs());
        Thread listed = Thread.startVirtualThread(() -> awaitWithdrawal(control, title));
        printPath(stream.entry());
        boolean running = true;
        while (running && listed.isAlive()) {
            try {
                Thread.sleep(POLL);
                running = stream.poll(destination, nowMs());
                progress.accept(stream.status());
            } catch (IOException e) {
                err().println("Trying again: " + e.getMessage());
                Thread.sleep(RETRY);
            }
        }
        listed.interrupt();
        err().println(running ? name + " has been unpublished or replaced." : "The stream has ended.");
    }

    /** On a thread of its own, since the stream carries on while control is down. */
    private static void awaitWithdrawal(ControlClient control, Title title) {
        while (true) {
            try {
                Thread.sleep(LISTING_CHECK);
                if (!control.listing().isCurrent(title)) {
                    return;
                }
            } catch (IOException _) {
                // Nothing can be withdrawn meanwhile.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    /** An encoder that was started a moment ago writes its playlist only with the first segment. */
    private void awaitPlaylist() throws InterruptedException {
        Path folder = playlist.toAbsolutePath().getParent();
        if (folder != null && Files.isDirectory(folder)) {
            for (long left = ENCODER_START.dividedBy(POLL); left > 0 && !Files.exists(playlist); left--) {
                Thread.sleep(POLL);
            }
        }
    }

    private void printPath(String entry) {
        say("/" + Uris.encodePath(name + "/" + entry));
    }

    private PrintWriter err() {
        return command.commandLine().getErr();
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
