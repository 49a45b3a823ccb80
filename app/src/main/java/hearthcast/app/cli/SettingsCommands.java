package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.FillHours;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.index.FallbackUrl;
import hearthcast.common.io.Mbps;
import hearthcast.core.cap.Tenure;
import hearthcast.core.catalog.FillLimits;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.cli.Options;
import hearthcast.origin.host.OnlyCopies;
import hearthcast.origin.host.OriginProcess;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.DefaultFallback;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that change a running cluster's servers and settings. */
public final class SettingsCommands {
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    private SettingsCommands() {}

    enum Switch {
        ON,
        OFF
    }

    /** A command that may change the cap. It needs the word of every origin and scheduler that could pass it, down or not. */
    abstract static class OfCap extends OperatorCommand {
        /** Time enough to wait out the lease of an origin that does not confirm. */
        static final Duration SETTLE_LIMIT = Duration.ofSeconds(20);

        /**
         * Lets a script go on in an outage. Off, since a silent server
         * may only be cut off, and serving without the change. It lifts a failure, and no gain was measured. See
         * journal/bugs/silent_server_lacks_revocation.md.
         */
        @Option(
                names = "--allow-silent",
                description = "Succeeds even if some servers do not answer. They take the change when they return.")
        boolean allowSilent;

        @Override
        boolean needs(Server silent) {
            return !allowSilent;
        }

        static String capIs(long bytesPerS) {
            return "The cap is " + Mbps.format(bytesPerS) + " Mbps.";
        }

        int spreadSettled(ControlClient control, long version, String change) throws IOException {
            return spread(control, version, change);
        }

        final int settle(ControlClient control, String change) throws IOException, InterruptedException {
            long untilNs = System.nanoTime() + SETTLE_LIMIT.toNanos();
            Listing now = control.listing();
            for (; now.settings().cap().mayBePassed(); now = control.listing()) {
                if (System.nanoTime() - untilNs > 0) {
                    warn(
                            "the cap is stored, but these servers may still use their earlier share, now or after a restart: "
                                    + String.join(", ", now.settings().unconfirmed()));
                    return INCOMPLETE;
                }
                Thread.sleep(LOOK_EVERY);
            }
            return spreadSettled(control, now.version(), change);
        }
    }

    @Command(
            name = "apply",
            description = "Puts an edited cluster.toml into force: servers, regions, link budgets, cap.")
    public static final class Apply extends OfCap {
        private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

        /**
         * Lets an origin move, or frees a retired one's share if its lease cannot be waited out. Off, since control cannot tell whether it is still sending its share of the cap from the
         * old address. Turn it on once you know that it has stopped there. It lifts a refusal, and no gain was
         * measured. See journal/bugs/moved_origin_restarts_with_share.md.
         */
        @Option(
                names = "--stopped",
                description =
                        "Your word that all retired origins and removed schedulers have stopped, and all servers that have moved, on their old hosts.")
        boolean stopped;

        private int earlierLedgers = Integer.MAX_VALUE;

        /** A ledger group that this adds has served nobody yet, and may be started afterwards. */
        @Override
        boolean needs(Server silent) {
            return super.needs(silent) && (silent.role() != Role.LEDGER || silent.index() < earlierLedgers);
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
            Listing listing = control.listing();
            ClusterSpec was = listing.settings().spec();
            ClusterSpec spec = cluster.spec();
            CapSplit split = listing.settings().cap();
            if (spec.equals(was)
                    && (!stopped
                            || (split.withRetiredStopped().equals(split)
                                    && split.leavers().isEmpty()))) {
                return finish(
                        cluster,
                        control,
                        updateJoinFile(cluster)
                                ? "It was in force already. Rewrote " + cluster.joinFile() + "."
                                : "Nothing has changed.");
            }
            List<Server> retired = was.originsRetiredBy(spec);
            if (!retired.isEmpty()) {
                ClusterFile.requireEntries(cluster.specFile(), retired);
            }
            earlierLedgers = was.ledgers().size();
            // First, since a group that control lists may have run, and can then no longer be founded.
            for (Server ledger : spec.ledgers().stream().skip(earlierLedgers).toList()) {
                if (!Replicas.knowsEveryGroup(listing.settings())) {
                    say("Control has been restored, and cannot tell whether " + ledger.name()
                            + " is new. If no replica of its group has data, " + Replicas.howToStart(ledger) + ".");
                } else if (Replicas.createAdded(cluster, ledger, cluster.dataDir(ledger))) {
                    say("Made " + cluster.dataDir(ledger) + ": start " + ledger.name()
                            + " from it, unless it is running.");
                }
            }
            if (retired.isEmpty()) {
                control.apply(spec, stopped);
            } else {
                retire(retired, was, cluster, control);
            }
            JoinFile join = cluster.joinNow();
            join.with(spec, join.enrolmentToken()).write(cluster.joinFile());
            list("Now in the cluster: ", spec.servers(), was.servers());
            list("No longer in the cluster: ", was.servers(), spec.servers());
            String cap = spec.capBytesPerS() == was.capBytesPerS() ? "" : " " + capIs(spec.capBytesPerS());
            awaitLeavers(cluster, control, was);
            return finish(cluster, control, "Applied " + cluster.specFile() + "." + cap);
        }

        /** An origin shows its copies only once it is listed, so those that are new come in before the others go. */
        private void retire(List<Server> retired, ClusterSpec was, ClusterDir cluster, ControlClient control)
                throws IOException, InterruptedException {
            ClusterSpec spec = cluster.spec();
            try (AdminClient client = AdminClient.operator(cluster)) {
                List<Server> added = spec.origins().stream()
                        .filter(origin -> was.origins().stream().noneMatch(origin::isSameAs))
                        .toList();
                List<Server> running = List.copyOf(
                        ServerSurvey.of(client, added, SETTLE_LIMIT).answers().keySet());
                if (!running.isEmpty()) {
                    List<Server> all = Stream.concat(spec.origins().stream(), retired.stream())
                            .sorted(Comparator.comparingInt(Server::index))
                            .toList();
                    control.apply(
                            new ClusterSpec(spec.capBytesPerS(), spec.regions(), all, spec.ledgers(), spec.controls()),
                            stopped);
                    var _ = updateJoinFile(cluster);
                    say("Applied all but the retirement of " + names(retired) + ".");
                    awaitAtWork(client, running);
                }
                ProgressLines progress = new ProgressLines(command.commandLine().getErr(), Duration.ofSeconds(5));
                control.retire(spec, stopped, new OnlyCopies(retired, control.listing(), client, progress));
            }
        }

        private static void awaitAtWork(AdminClient client, List<Server> origins) throws InterruptedException {
            long untilNs = System.nanoTime() + SETTLE_LIMIT.toNanos();
            while (System.nanoTime() - untilNs < 0
                    && !ServerSurvey.of(client, origins, PROBE_TIMEOUT).answers().values().stream()
                            .allMatch(ServerStatus::isAtWork)) {
                Thread.sleep(LOOK_EVERY);
            }
        }

        /** A removed scheduler that still runs gives its share of the cap up, unless it is stopped first. */
        private void awaitLeavers(ClusterDir cluster, ControlClient control, ClusterSpec was)
                throws IOException, InterruptedException {
            long untilNs = System.nanoTime() + SETTLE_LIMIT.toNanos();
            try (AdminClient client = AdminClient.operator(cluster)) {
                while (System.nanoTime() - untilNs < 0) {
                    var held = control.listing().settings().cap().leavers().keySet();
                    List<Server> leavers = was.servers().stream()
                            .filter(server -> held.contains(server.hostAndPort()))
                            .toList();
                    if (ServerSurvey.of(client, leavers, PROBE_TIMEOUT)
                            .answers()
                            .isEmpty()) {
                        break;
                    }
                    Thread.sleep(LOOK_EVERY);
                }
            }
            control.listing().settings().leaverNotes().forEach(this::say);
        }

        /** Moving or adding an origin is done once it has a share, and retiring one once its share is free. One that has yet to be started is named as silent. */
        private int finish(ClusterDir cluster, ControlClient control, String change)
                throws IOException, InterruptedException {
            Map<Server, String> unseated = control.unseatedOrigins();
            if (!unseated.isEmpty() && !stopped) {
                warn("another host has taken the place of " + names(List.copyOf(unseated.keySet()))
                        + ", and the old one may go on sending its share of the cap; make sure that it has stopped,"
                        + " and run `apply --stopped`");
                return INCOMPLETE;
            }
            for (Map.Entry<Server, String> origin : unseated.entrySet()) {
                control.handShareOver(origin.getKey(), origin.getValue());
            }
            int status = settle(
                    control,
                    unseated.isEmpty()
                            ? change
                            : "The share of the cap has moved to the new host of "
                                    + names(List.copyOf(unseated.keySet())) + ".");
            long untilNs = System.nanoTime() + SETTLE_LIMIT.toNanos();
            try (AdminClient client = AdminClient.operator(cluster)) {
                while (status == DONE) {
                    ServerSettings settings = control.listing().settings();
                    List<Server> waiting =
                            ServerSurvey.of(client, settings.originsWithoutShare(), PROBE_TIMEOUT)
                                    .answers()
                                    .entrySet()
                                    .stream()
                                    .filter(origin -> origin.getValue().sum(OriginProcess.LENDING) > 0
                                            || settings.cap()
                                                            .tenure(origin.getKey()
                                                                    .index())
                                                            .presence()
                                                    == Tenure.Presence.PRESENT)
                                    .map(Map.Entry::getKey)
                                    .toList();
                    if (waiting.isEmpty() && settings.cap().retiredHolders().isEmpty()) {
                        break;
                    }
                    if (System.nanoTime() - untilNs > 0) {
                        warn(
                                waiting.isEmpty()
                                        ? "the change is stored, but a share of the cap is still held for "
                                                + String.join(", ", settings.unconfirmed())
                                                + "; with most schedulers and ledger replicas running, make sure that every retired origin has stopped, and run `apply --stopped`"
                                        : "there is no share of the cap for " + names(waiting) + " until "
                                                + settings.shareAwaits());
                        return INCOMPLETE;
                    }
                    Thread.sleep(LOOK_EVERY);
                }
            }
            return status;
        }

        /** Returns whether it was out of date. */
        private static boolean updateJoinFile(ClusterDir cluster) throws IOException {
            JoinFile was = cluster.joinNow();
            JoinFile now = was.with(cluster.spec(), was.enrolmentToken());
            boolean differs = !now.controls().equals(was.controls())
                    || !now.regions().equals(was.regions())
                    || !now.regionNames().equals(was.regionNames());
            if (differs) {
                now.write(cluster.joinFile());
            }
            return differs;
        }

        private void list(String heading, List<Server> these, List<Server> except) {
            these.stream()
                    .filter(server -> except.stream().noneMatch(server::isSameAs))
                    .forEach(server -> say(heading + server.name() + " at " + server.hostAndPort()));
        }
    }

    @Command(
            name = "set",
            sortOptions = false,
            description =
                    "Changes the cap, uploads from boxes, filling, a fallback or the share of homes, while running.")
    public static final class Set extends OfCap {
        private static final String OFF = "off";
        private static final String ANY = "any";
        private static final String EACH_TITLE = DefaultFallback.EACH_TITLE;

        @Option(
                names = "--cap-mbps",
                paramLabel = "MBPS",
                description = "The most that all servers together may send to homes.")
        @Nullable
        BigDecimal capMbps;

        @Option(names = "--peer-upload", paramLabel = "on|off", description = "While off, only origins serve viewers.")
        @Nullable
        Switch peerUpload;

        /**
         * Both keep down what origins send for titles that nobody may play. Off, since viewers then take more of a new title from the
         * origins at the peak. Turn them on where egress is paid for, or a large library is published. See journal/filling.md.
         */
        @Option(
                names = "--fill-hours",
                paramLabel = "HH:MM-HH:MM [ZONE]|" + ANY,
                description =
                        "When origins may fill caches, in UTC or such a zone as Europe/Berlin. Viewers' copies and"
                                + " --preheat pass this and the budget.")
        @Nullable
        String fillHours;

        @Option(
                names = "--fill-mbps",
                paramLabel = "MBPS|" + ANY,
                description = "What origins may send for that in those hours, on average.")
        @Nullable
        String fillMbps;

        /**
         * Keeps a title playing while no scheduler answers: the first picture came in 0.3 to 1.5 s, against 10 to 37 s
         * with failover written by hand. Off, since those bytes pass neither the cap nor the hashes. Turn it on while a
         * CDN still holds the title, as in a pilot. See journal/fallback.md.
         */
        @Option(
                names = "--fallback",
                paramLabel = "URL|off",
                description = "The title's manifest or folder at a CDN, where players go while no scheduler answers.")
        @Nullable
        String fallback;

        @Option(
                names = "--title",
                paramLabel = "NAME",
                description = "Whose fallback. Default: every title's, new ones too, with its name for " + EACH_TITLE
                        + " in the URL.")
        @Nullable
        String title;

        @Option(
                names = "--share-percent",
                paramLabel = "P",
                description = "The share of homes that play from Hearthcast. The rest use each title's fallback.")
        @Nullable
        BigDecimal sharePercent;

        @Option(
                names = "--shared-token",
                paramLabel = "on|off",
                description = "While off, only devices with a token of their own can enrol.")
        @Nullable
        Switch sharedToken;

        @Override
        boolean needsUpgraded(Server server) {
            return (fillHours != null || fillMbps != null) && server.role() == Role.SCHEDULER;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
            if (title != null && fallback == null) {
                throw new BadInput("--title goes with --fallback");
            }
            Options.requireMbps("--cap-mbps", capMbps);
            Options.requireWithin("--share-percent", sharePercent, 0, 100);
            String hours = fillHours == null
                    ? null
                    : fillHours.equals(ANY) ? "" : FillHours.parse(fillHours).text();
            Long budget = fillMbps == null ? null : budget(fillMbps);
            StringJoiner changes = new StringJoiner(" ");
            if (hours != null) {
                control.setFillHours(hours);
            }
            if (budget != null) {
                control.setFillBudget(budget);
            }
            if (hours != null || budget != null) {
                changes.add("Origins fill caches "
                        + PilotSummary.filling(control.listing().settings()) + ".");
            }
            if (fallback != null) {
                changes.add(setFallback(cluster, control, fallback));
            }
            if (sharePercent != null) {
                control.leaveOut(ServerSettings.ALL_PPM
                        - (int) Math.round(sharePercent.doubleValue() * ServerSettings.ALL_PPM / 100));
                changes.add(PilotSummary.share(control.listing()) + ".");
            }
            if (sharedToken != null) {
                control.setTokensOnly(sharedToken != Switch.ON);
                changes.add("The shared token is "
                        + (sharedToken == Switch.ON ? "on." : "off. Homes that used it carry on."));
            }
            if (peerUpload != null) {
                boolean on = peerUpload == Switch.ON;
                control.setPeerUpload(on);
                changes.add(
                        "Peer upload is " + (on ? "on." : "off. Boxes stop as their terms end, within about 20 s."));
            }
            if (capMbps != null) {
                long bytesPerS = Mbps.toBytesPerS(capMbps);
                control.setCap(bytesPerS);
                return settle(control, changes.add(capIs(bytesPerS)).toString());
            }
            if (changes.length() == 0) {
                throw new BadInput(
                        "give --cap-mbps, --peer-upload, --fallback or --share-percent, or --shared-token, --fill-hours or --fill-mbps");
            }
            return spreadSettled(control, control.newestChange(), changes.toString());
        }

        @Override
        int spreadSettled(ControlClient control, long version, String change) throws IOException {
            return fallback != null || sharePercent != null
                    ? spreadToPlayers(control, version, change)
                    : spread(control, version, change);
        }

        private static long budget(String given) {
            if (given.equals(ANY)) {
                return FillLimits.UNLIMITED;
            }
            try {
                Options.requireMbps("--fill-mbps", new BigDecimal(given));
                return Mbps.toBytesPerS(new BigDecimal(given));
            } catch (NumberFormatException e) {
                throw new BadInput("--fill-mbps takes a number or " + ANY + ", not '" + given + "'", e);
            }
        }

        private String setFallback(ClusterDir cluster, ControlClient control, String url) throws IOException {
            if (title == null && !url.equals(OFF) && !url.contains(EACH_TITLE)) {
                throw new BadInput("give --title, or put " + EACH_TITLE + " in the URL to set every title's fallback");
            }
            String template = url.equals(OFF) ? "" : url;
            if (title == null) {
                control.setDefaultFallback(template);
            }
            Listing listing = control.listing();
            List<String> names = title != null
                    ? List.of(TitleNames.in(listing, title))
                    : listing.titles().stream()
                            .sorted(Comparator.comparingDouble(one -> -one.popularity()))
                            .map(Title::name)
                            .toList();
            Map<String, String> urls = new LinkedHashMap<>();
            names.forEach(name -> urls.put(name, DefaultFallback.of(template, name)));
            boolean isFolder = !template.isEmpty() && !new FallbackUrl(url).namesManifest();
            if (isFolder) {
                TopManifests.complete(urls, listing, cluster);
            }
            if (title != null || isFolder) {
                control.fallbacks(urls);
            }
            if (!template.isEmpty()) {
                FallbackCheck.warning(
                                urls.values().stream().map(FallbackUrl::new).toList())
                        .ifPresent(this::warn);
            }
            return "The fallback of %s is %s."
                    .formatted(title != null ? title : names.size() + " titles, and of new ones,", url);
        }
    }

    @Command(
            name = "drain",
            description = "Moves a scheduler's boxes and viewers to the others, and waits until it is idle.")
    public static final class Drain extends OperatorCommand {
        private static final Duration DRAIN_LIMIT = Duration.ofMinutes(5);
        private static final Duration ASK_LIMIT = Duration.ofSeconds(10);
        private static final int LOOKS_PER_REPORT = 20;

        @Option(names = "--region", required = true, paramLabel = "NAME", description = "The scheduler's region.")
        String region;

        @Option(names = "--index", required = true, paramLabel = "I", description = "Its place in the region, from 0.")
        int index;

        @Option(names = "--undo", description = "Puts it back to work.")
        boolean undo;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
            ServerSettings settings = control.listing().settings();
            Server scheduler = settings.spec().server(Role.SCHEDULER, region, index);
            if (undo) {
                return spread(control, control.drain(scheduler, false), scheduler.name() + " is back at work.");
            }
            List<Server> others =
                    settings.spec().regions().get(settings.spec().regionIndex(region)).schedulers().stream()
                            .filter(other -> !other.equals(scheduler)
                                    && !settings.drained().contains(other.name()))
                            .toList();
            try (AdminClient client = AdminClient.operator(cluster)) {
                // Control itself refuses where there are no others.
                if (!others.isEmpty() && !isAnyAtWork(client, others)) {
                    warn("nothing could take over from " + scheduler.name() + "; first start or mend " + names(others));
                    return INCOMPLETE;
                }
                if (!awaitIdle(client, scheduler, control.drain(scheduler, true))) {
                    warn(scheduler.name() + " still has boxes, and goes on draining");
                    return INCOMPLETE;
                }
                if (!isAnyAtWork(client, others)) {
                    warn(scheduler.name() + " is drained, but no other has taken over; start " + names(others)
                            + ", or run `drain --undo`");
                    return INCOMPLETE;
                }
            }
            say(scheduler.name() + " is drained and can be stopped. `drain --undo` puts it back to work.");
            return DONE;
        }

        private static boolean isAnyAtWork(AdminClient client, List<Server> schedulers) {
            return ServerSurvey.of(client, schedulers, ASK_LIMIT).answers().values().stream()
                    .anyMatch(status -> status.isAtWork() && status.sum("scheduler_drained") == 0);
        }

        private boolean awaitIdle(AdminClient client, Server scheduler, long version)
                throws IOException, InterruptedException {
            long untilNs = System.nanoTime() + DRAIN_LIMIT.toNanos();
            try {
                for (int look = 1; System.nanoTime() - untilNs < 0; look++) {
                    ServerStatus status = client.get(scheduler, "/status", ServerStatus.class);
                    long boxes = (long) status.sum("scheduler_boxes");
                    if (boxes == 0 && status.sum("directory_version") >= (double) version) {
                        return true;
                    }
                    if (look % LOOKS_PER_REPORT == 0) {
                        warn(scheduler.name() + " has " + boxes + " boxes left");
                    }
                    Thread.sleep(LOOK_EVERY);
                }
                return false;
            } catch (IOException e) {
                throw new IOException(
                        scheduler.name() + " is marked as drained but does not answer: " + e.getMessage(), e);
            }
        }
    }
}
