package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.cli.Signals;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.HomeRollout;
import hearthcast.server.control.Rollout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A command that talks to a running cluster. Whatever it changes is then in force on every server, or it names those where
 * it is not. It exits with {@link #INCOMPLETE} if one of those answers, or if a server that it needs is out of reach.
 */
abstract class OperatorCommand implements Callable<Integer> {
    static final int DONE = 0;
    static final int INCOMPLETE = 1;
    static final Duration SPREAD_LIMIT = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption option;

    private long confirmedVersion;
    private boolean confirmsAtEnd = true;

    /** Returns the exit status. */
    abstract int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException;

    /** Whether it fails if this server is silent, since that may only be cut off, and serving without the change. */
    boolean needs(Server silent) {
        return false;
    }

    /** Whether this server would ignore the change if it were of 0.6.0, though it would report the version. */
    boolean needsUpgraded(Server server) {
        return false;
    }

    /** Whether it says for itself what a signal has left undone. */
    boolean handlesSignals() {
        return false;
    }

    /** Whether a server's fault is for a later step to mend. */
    boolean expects(String fault) {
        return false;
    }

    @Override
    public Integer call() throws InterruptedException {
        ClusterDir cluster = option.open();
        try (ControlClient control = new ControlClient(cluster, PATIENCE)) {
            int status = runTellingOfSignal(cluster, control);
            return confirmsAtEnd && control.newestChange() > confirmedVersion
                    ? Math.max(status, confirm(control, control.newestChange()))
                    : status;
        } catch (FileSystemException e) {
            throw new UncheckedIOException(e);
        } catch (IOException e) {
            warn(String.valueOf(e.getMessage()));
            return INCOMPLETE;
        }
    }

    private int runTellingOfSignal(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
        try (var _ = Signals.meanwhile(() -> {
            if (control.hasSent() && !handlesSignals()) {
                warn(
                        "interrupted, but the change may have been stored, and then goes on spreading; run this again to be sure");
            }
        })) {
            return run(cluster, control);
        }
    }

    /** Refuses before anything is changed. A server that is silent now is judged as the change is confirmed. Returns those. */
    final List<Server> requireUpgraded(ControlClient control) throws IOException {
        Rollout now = control.awaitRollout(0, Duration.ZERO);
        List<Server> older = now.older().stream().filter(this::needsUpgraded).toList();
        if (!older.isEmpty()) {
            throw new BadInput("first upgrade " + names(older) + ", which would ignore this");
        }
        return now.silent();
    }

    /** For a command that runs on for hours: reports now, beside its work, where its changes are not in force, and not as it exits. */
    final void confirmMeanwhile(ControlClient control) {
        confirmsAtEnd = false;
        long version = control.newestChange();
        if (version > confirmedVersion) {
            Thread.startVirtualThread(() -> {
                try {
                    confirm(control, version);
                } catch (IOException e) {
                    warn("cannot tell whether the change is in force: " + e.getMessage());
                }
            });
        }
    }

    final void say(String line) {
        command.commandLine().getOut().println(line);
    }

    final void warn(String line) {
        command.commandLine().getErr().println("hearthcast: " + line);
    }

    /** Says that a committed change has been made, unless a server turns out to run without it. */
    final int spread(ControlClient control, long version, String change) throws IOException {
        return announce(confirm(control, version), change);
    }

    private int announce(int status, String change) {
        if (status == DONE) {
            say(change);
        }
        return status;
    }

    /** The same for a change that players notice. It is not made until the homes that are told of changes act on it. */
    final int spreadToPlayers(ControlClient control, long version, String change) throws IOException {
        HomeRollout homes = control.awaitPlayers(version);
        if (!homes.bereft().isEmpty()) {
            warn("homes of " + names(homes.bereft())
                    + " fell silent before they confirmed the change; they follow it when they are in touch again");
        }
        if (homes.behind().isEmpty()) {
            return announce(confirm(control, version, homes.silent()), change);
        }
        warn("the change is stored, but homes of " + names(homes.behind()) + " do not act on it yet");
        return INCOMPLETE;
    }

    final int confirm(ControlClient control, long version) throws IOException {
        return confirm(control, version, List.of());
    }

    /** @param missed servers that were silent at an earlier step, and have not made up for it by answering now */
    private int confirm(ControlClient control, long version, List<Server> missed) throws IOException {
        Rollout rollout = control.awaitRollout(version, SPREAD_LIMIT);
        List<Server> silent = Stream.concat(rollout.silent().stream(), missed.stream())
                .distinct()
                .toList();
        confirmedVersion = version;
        Map<Server, String> lagging = new LinkedHashMap<>(rollout.lagging());
        lagging.values().removeIf(this::expects);
        rollout.older().stream()
                .filter(this::needsUpgraded)
                .forEach(server -> lagging.put(server, "ignores it until it is upgraded"));
        lagging.forEach(
                (server, why) -> warn("the change is stored, but not in force on " + server.name() + ", which " + why));
        if (!silent.isEmpty()) {
            warn("the change is stored, but not in force on these servers until they answer again: " + names(silent));
        }
        // A control replica that is cut off serves nobody.
        boolean mayBeServing = silent.stream().anyMatch(server -> server.role() != Role.CONTROL && needs(server));
        if (mayBeServing && command.findOption("--allow-silent") != null) {
            warn("if they are known to be down, --allow-silent lets this command pass without them");
        }
        return lagging.isEmpty() && !mayBeServing ? DONE : INCOMPLETE;
    }

    static String names(List<Server> servers) {
        return servers.stream().map(Server::name).collect(Collectors.joining(", "));
    }
}
