package hearthcast.server.cli;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.ControlServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "control",
        description =
                "Runs one of the three replicas that keep the catalogue, settings and keys; or, with a command, backs them up.",
        subcommands = {ControlCommand.TakeBackup.class, RestoreCommand.OfControl.class, ControlCommand.Resume.class})
public final class ControlCommand extends ReplicaCommand {
    ControlCommand() {
        super(Role.CONTROL);
    }

    @Override
    void serve(ClusterDir cluster, int index, Path data, List<InetSocketAddress> peers) throws IOException {
        ControlServer server = ControlServer.start(cluster, index, data, peers);
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.failure().join();
    }

    @Command(
            name = "resume",
            description = {
                "Lets a restored or recovered control go on, though most other servers have not answered.",
                "Only for servers that are gone for good: an old cap, key or revocation is in force until one that knows better returns."
            })
    static final class Resume extends OperatorCommand {
        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            return spread(control, control.resume(), "Control has resumed.");
        }
    }

    @Command(
            name = "backup",
            description = "Saves control to a new file while it runs. Guard it: it holds master keys.")
    static final class TakeBackup extends OperatorCommand {
        @Parameters(paramLabel = "FILE", description = "A file that does not exist yet.")
        Path file;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            ControlBackup.save(control, file);
            say("Saved " + file + ".");
            return DONE;
        }
    }
}
