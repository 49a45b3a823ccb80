package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.common.io.Mbps;
import hearthcast.daemon.cli.Options;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.ControlServer;
import hearthcast.server.control.Rollout;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "control",
        description =
                "Runs one of the three replicas that keep the catalogue, settings and keys; or, with a command, backs them up.",
        subcommands = {
            ControlCommand.TakeBackup.class,
            RestoreCommand.OfControl.class,
            ControlCommand.Resume.class,
            WaiveCommand.class
        })
public final class ControlCommand extends ReplicaCommand {
    ControlCommand() {
        super(Role.CONTROL);
    }

    @Override
    void serve(ClusterDir cluster, int index, Path data, List<InetSocketAddress> peers) throws IOException {
        ControlServer server = ControlServer.start(cluster, index, data, peers, _ -> {});
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.failure().join();
    }

    @Command(
            name = "resume",
            description = {
                "Lets a restored or recovered control go on, though some other servers have not answered.",
                "An old key or setting is then in force, and a revocation is not, until one that knows better returns."
            })
    static final class Resume extends OperatorCommand {
        @Option(
                names = "--cap-mbps",
                paramLabel = "MBPS",
                description =
                        "The cap from now on. Needed while any server is silent, since that one may know of a lower cap.")
        @Nullable
        BigDecimal capMbps;

        /**
         * Gives origins their shares though most schedulers and ledger replicas are silent. Off, since only those may know of an
         * origin that was added after the backup, and is still sending. It lifts a hold, and no gain was measured. See journal/restores.md.
         */
        @Option(
                names = "--stopped",
                description =
                        "Your word that no origin runs which cluster.toml lacks. Without it, origins send nothing while most schedulers and ledger replicas are silent.")
        boolean stopped;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            Options.requireMbps("--cap-mbps", capMbps);
            long version = control.resume(capMbps == null ? null : Mbps.toBytesPerS(capMbps), stopped);
            long cap = control.listing().settings().cap().bytesPerS();
            if (capMbps != null && cap != Mbps.toBytesPerS(capMbps)) {
                throw new BadInput("control had resumed already, under a cap of " + Mbps.format(cap)
                        + " Mbps; change that with `set --cap-mbps`");
            }
            if (stopped) {
                version = control.noOtherOriginRuns();
            }
            control.listing().settings().leaverNotes().forEach(this::warn);
            String next = control.listing()
                            .settings()
                            .spec()
                            .servers()
                            .equals(cluster.spec().servers())
                    ? ""
                    : " Now run `hearthcast apply`, since cluster.toml has other servers.";
            return spread(
                    control, version, "Control has resumed, under a cap of " + Mbps.format(cap) + " Mbps." + next);
        }

        /** On new hosts, the directory lists the old ones until {@code apply}. */
        @Override
        boolean expects(String fault) {
            return fault.equals(Rollout.NEEDS_RESTART);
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
