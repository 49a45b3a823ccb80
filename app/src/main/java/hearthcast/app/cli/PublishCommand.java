package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.index.Uris;
import hearthcast.common.cli.Signals;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.ondemand.EditionUpload.Result;
import hearthcast.publisher.ondemand.Library;
import hearthcast.publisher.ondemand.LibraryUpload;
import hearthcast.publisher.ondemand.Preheat;
import hearthcast.publisher.ondemand.Stamps;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.FormerTops;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "publish",
        sortOptions = false,
        description = "Publishes an HLS or DASH package, in place of any title of the same name.",
        footer = "%nIt prints the path at which every gateway then plays it.")
public final class PublishCommand extends OperatorCommand {
    /** In the cluster's folder. */
    private static final String STAMPS = "library-stamps.json";

    @Parameters(
            paramLabel = "PLAYLIST",
            arity = "0..*",
            description = "The path or URL of a playlist or MPD. Several make one title, and share their segments.")
    List<String> manifests = new ArrayList<>();

    @Option(names = "--title", paramLabel = "NAME", description = "The name that it plays under.")
    @Nullable
    String name;

    @Option(
            names = "--library",
            paramLabel = "PATH",
            description = "Publishes every title in a folder, or in a CSV file with the columns title and playlist.")
    @Nullable
    Path library;

    /**
     * Spares the origins a title's first audience, by waiting until boxes hold it. Off, since the wait can last an
     * hour, and copies follow demand anyway. Turn it on before a launch. The gain was not measured by itself. See
     * journal/cold-start.md and journal/bugs/preheat_returns_with_no_copies.md.
     */
    @Option(names = "--preheat", description = "Returns once boxes hold the title.")
    boolean preheat;

    @Option(
            names = "--preheat-timeout-s",
            paramLabel = "S",
            description = "Gives up waiting for that. Default: ${DEFAULT-VALUE}.")
    int preheatTimeoutS = 3600;

    @Option(names = "--live", description = "Follows a growing playlist until it ends.")
    boolean live;

    /**
     * Keeps a channel going when its publisher dies: in one trial it took over 3.0 s after the last segment. Off, since
     * it waits while the channel runs, where a publish should replace it. Turn it on for a second publisher on another
     * host. See journal/standby.md.
     */
    @Option(
            names = "--standby",
            description = "Like --live, but takes a running channel over only when it stands still.")
    boolean standby;

    /**
     * Has relays stand by before viewers come. Off, since they use boxes' uplinks for as long as the channel runs, watched or not.
     * Turn it on if a crowd will join within a minute. See journal/feeds.md for what it gains.
     */
    @Option(
            names = "--expect",
            paramLabel = "N",
            description = "With --live: enlists relays beforehand for so many viewers.")
    int expect;

    @Option(
            names = "--end-after-s",
            paramLabel = "S",
            description = "How long the end is held back in case the encoder restarts. Default: 10 plus two segments.")
    @Nullable
    Integer endAfterS;

    /**
     * Saves the origins' disks, which keep about 0.65 KB a segment. Off, since the title then needs its source to stay
     * up and unchanged. Turn it on for a large library in a store of your own. An uncached 1 MB segment took 25 ms from
     * the same machine; a distant store was not measured. See journal/editions.md.
     */
    @Option(
            names = "--in-place",
            description = "Leaves the media at their URLs: origins keep the hashes, and read them as needed.")
    boolean inPlace;

    /**
     * Lets a title appear while only one origin is well. Off, since that origin's disk then holds the only copy until the
     * others catch up. Turn it on in an outage, and keep the package. See journal/two-copies.md.
     */
    @Option(names = "--one-copy", description = "Confirms a title or a recording even if only one origin takes it.")
    boolean oneCopy;

    @Mixin
    SourceOptions source = new SourceOptions();

    @Override
    boolean handlesSignals() {
        return true;
    }

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
        checkOptions();
        tellOfNames(manifests.stream());
        try (ClusterDestination destination = new ClusterDestination(cluster, control)) {
            name = name == null ? null : TitleNames.among(control::knows, name);
            if (name != null && (live || standby)) {
                destination.expect(expect);
                follow(cluster, control, destination, name);
                return DONE;
            }
            List<Title> titles = new ArrayList<>();
            int status;
            try (var _ = Signals.interruptThisThread()) {
                try {
                    status = library != null
                            ? publishLibrary(cluster, destination, library, titles)
                            : publishOne(cluster, destination, String.valueOf(name), titles);
                } catch (InterruptedException _) {
                    warn(library == null ? "interrupted; nothing was published" : "interrupted; run it again to go on");
                    return INCOMPLETE;
                }
            }
            if (preheat) {
                Preheat.await(
                        cluster,
                        control.listing().settings(),
                        titles.stream().map(Title::id).toList(),
                        Duration.ofSeconds(preheatTimeoutS),
                        new ProgressLines(err(), Duration.ofSeconds(2)));
            }
            return status;
        }
    }

    private void tellOfNames(Stream<String> tops) {
        if (!source.publicUrls && tops.anyMatch(top -> top.matches("(?is)https?://.*"))) {
            err().println("The files below a fetched top playlist get new names, since the source's may hold tokens."
                    + " --public-urls keeps them, which a fallback needs to take over in mid-play.");
        }
    }

    private void checkOptions() {
        if (preheatTimeoutS < 0 || (endAfterS != null && endAfterS < 0)) {
            throw new BadInput((preheatTimeoutS < 0 ? "--preheat-timeout-s" : "--end-after-s") + " cannot be negative");
        }
        if (library != null && (!manifests.isEmpty() || name != null || live || standby)) {
            throw new BadInput("--library goes without a PLAYLIST, --title, --live or --standby");
        }
        if (library == null && (manifests.isEmpty() || name == null)) {
            throw new BadInput("give a PLAYLIST and --title NAME, or --library PATH");
        }
        if (expect < 0 || (expect > 0 && !live && !standby)) {
            throw new BadInput(
                    expect < 0
                            ? "--expect cannot be negative"
                            : "--expect goes with --live or --standby; for a title on demand, use --preheat");
        }
        if (inPlace && (live || standby)) {
            throw new BadInput(
                    "--in-place is for on-demand titles: a live segment is copied before its encoder deletes it");
        }
        if (name != null) {
            checkName(name);
        }
    }

    private static void checkName(String name) {
        ControlClient.checkTitleName(name);
        // Java puts this for bytes that it cannot decode, which makes different names equal.
        if (name.contains("\uFFFD")) {
            throw new BadInput("the name '" + name + "' could not be read as text; give it in the locale's encoding");
        }
        if (name.isBlank() || name.contains("/") || name.equals(".") || name.equals("..")) {
            throw new BadInput("a title's name is one step of a URL's path, so it cannot be '" + name + "'");
        }
    }

    private int publishOne(ClusterDir cluster, Destination destination, String title, List<Title> titles)
            throws IOException, InterruptedException {
        Edition edition = new Edition(source.input(manifests, cluster));
        edition.notices().forEach(err()::println);
        ProgressBar bar = ProgressBar.on(err());
        try {
            titles.add(upload(destination, bar).publish(edition, title));
        } finally {
            bar.clear();
        }
        printPaths(title, edition.entries());
        return DONE;
    }

    private int publishLibrary(ClusterDir cluster, Destination destination, Path path, List<Title> titles)
            throws IOException, InterruptedException {
        Map<String, List<String>> found = new LinkedHashMap<>();
        for (var title : Library.read(path, this::warn).entrySet()) {
            found.put(
                    TitleNames.among(one -> destination.catalogue().current(one) != null, title.getKey()),
                    title.getValue());
        }
        tellOfNames(found.values().stream().flatMap(List::stream));
        ProgressBar bar = ProgressBar.on(err());
        Stamps stamps = new Stamps(cluster.path().resolve(STAMPS), inPlace);
        LibraryUpload all = new LibraryUpload(destination, upload(destination, bar), stamps, (result, entries) -> {
            bar.clear();
            report(result, entries);
        });
        List<Result> results = all.run(found.keySet(), title -> {
            checkName(title);
            Edition edition = new Edition(source.input(Objects.requireNonNull(found.get(title)), cluster));
            edition.notices().forEach(notice -> err().println(title + ": " + notice));
            return edition;
        });
        try {
            stamps.save();
        } catch (IOException e) {
            warn("cannot write " + STAMPS + ", so the next run will read every title again: " + e.getMessage());
        }
        results.stream().filter(one -> one.title() != null).forEach(one -> titles.add(one.title()));
        long unchanged = results.stream().filter(Result::unchanged).count();
        int failed = results.size() - titles.size();
        err().println("%,d published, %,d unchanged, %,d failed."
                .formatted(titles.size() - unchanged, unchanged, failed));
        boolean refused = results.stream().anyMatch(one -> one.failure() instanceof BadInput);
        return refused ? ExitCode.USAGE : failed > 0 ? INCOMPLETE : DONE;
    }

    private EditionUpload upload(Destination destination, ProgressBar bar) {
        return new EditionUpload(destination, bar, inPlace, oneCopy);
    }

    private void report(Result result, List<String> entries) {
        if (result.failure() != null) {
            warn((result.name() + ": " + result.failure().getMessage()).replaceAll("\\p{Cc}", "?"));
        } else if (!result.unchanged()) {
            printPaths(result.name(), entries);
        }
    }

    private void follow(ClusterDir cluster, ControlClient control, ClusterDestination destination, String title)
            throws IOException, InterruptedException {
        if (preheat) {
            err().println("--preheat adds nothing to --live: segments spread as they are published.");
        }
        long endAfterMs = endAfterS == null ? LiveStream.USUAL_END : TimeUnit.SECONDS.toMillis(endAfterS);
        try {
            destination.resume(title);
        } catch (IOException e) {
            warn("cannot send what an earlier run has left: " + e.getMessage());
        }
        LiveChannel channel = new LiveChannel(
                destination, title, source.input(manifests, cluster), endAfterMs, standby, err()::println);
        LiveChannel.State last = LiveLoop.run(channel, () -> control.listing().titleNamed(title), err(), () -> {
            printPaths(title, channel.entries());
            confirmMeanwhile(control);
            Thread.startVirtualThread(() -> tellOfFormerTops(destination, title, channel.entries()));
        });
        err().println(
                        last == LiveChannel.State.ENDED
                                ? "The stream has ended."
                                : title + " has been unpublished or replaced.");
        if (last == LiveChannel.State.ENDED && !oneCopy) {
            destination.awaitSecondCopy(title, err()::println);
        }
        if (last == LiveChannel.State.ENDED && channel.hasPastToJoin()) {
            last = LiveLoop.run(channel, () -> control.listing().titleNamed(title), err(), () -> {});
            if (last == LiveChannel.State.ENDED && !oneCopy) {
                destination.awaitSecondCopy(title, err()::println);
            }
        }
    }

    private void tellOfFormerTops(Destination destination, String title, List<String> entries) {
        try {
            destination.catalogue().editionsOf(title).reversed().stream()
                    .skip(1)
                    .findFirst()
                    .flatMap(replaced -> FormerTops.notice(destination.store(), replaced, entries))
                    .ifPresent(err()::println);
        } catch (IOException | BadInput _) {
            // The channel runs on while control is away.
        }
    }

    private void printPaths(String title, List<String> entries) {
        entries.forEach(entry -> say("/" + Uris.encodePath(title + "/" + entry)));
    }

    private PrintWriter err() {
        return command.commandLine().getErr();
    }
}
