package hearthcast.cli;

import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Server;
import hearthcast.control.ControlClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that talks to a running cluster. It exits with {@link #INCOMPLETE} if part of it is out of reach. */
abstract class OperatorCommand implements Callable<Integer> {
    static final int DONE = 0;
    static final int INCOMPLETE = 1;
    static final Duration SPREAD_LIMIT = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption option;

    /** Returns the exit status. */
    abstract int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws InterruptedException {
        ClusterDir cluster = option.open();
        try (ControlClient control = new ControlClient(cluster, PATIENCE)) {
            return run(cluster, control);
        } catch (FileSystemException e) {
            throw new UncheckedIOException(e);
        } catch (IOException e) {
            warn(String.valueOf(e.getMessage()));
            return INCOMPLETE;
        }
    }

    final void say(String line) {
        command.commandLine().getOut().println(line);
    }

    final void warn(String line) {
        command.commandLine().getErr().println("hearthcast: " + line);
    }

    /** Waits for a committed change to reach the servers, and names those that it has not reached. */
    final int spread(ControlClient control, long version, String change) throws IOException {
        List<Server> behind = control.awaitRunningServers(version, SPREAD_LIMIT);
        say(change);
        if (!behind.isEmpty()) {
            warn("the change is stored, and will reach these servers when they are back: " + names(behind));
        }
        return DONE;
    }

    static String names(List<Server> servers) {
        return servers.stream().map(Server::name).collect(Collectors.joining(", "));
    }
}
