package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.daemon.cli.Options;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.migrate.Migration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "migrate",
        sortOptions = false,
        description = {
            "Converts the stopped ledger and control of an earlier release, and payouts/, or else backups.",
            "It keeps what it replaces, and is safe to interrupt and to repeat."
        })
public final class MigrateCommand implements Callable<Integer> {
    private static final int MOST_WAIT_S = 86_400;

    @Spec
    CommandSpec command;

    @Mixin
    ClusterOption cluster;

    @Parameters(paramLabel = "BACKUP", description = "Converts only these files, in place. Servers may be running.")
    List<Path> backups = new ArrayList<>();

    @Option(
            names = "--role",
            paramLabel = "ROLE",
            description = "With --index: only this ledger or control replica, while the same runs for the other two."
                    + " Default: all whose data are in the cluster's folder.")
    @Nullable
    Role role;

    @Option(names = "--index", paramLabel = "I", description = "Its place in cluster.toml, from 0.")
    @Nullable
    Integer index;

    @Option(names = "--data", paramLabel = "DIR", description = "With --index: its data, if it was given one.")
    @Nullable
    Path data;

    @Option(
            names = "--wait-s",
            paramLabel = "S",
            description = "With --index: how long to wait for the other two. Default: ${DEFAULT-VALUE}.")
    int waitS = 600;

    /**
     * Converts a backup that names no cluster. Off, since nothing in such a file tells whose it is. Turn it on once you
     * know. It lifts a refusal, and no gain was measured. See journal/migration.md.
     */
    @Option(
            names = "--cluster-id",
            paramLabel = "ID",
            description = "Your word that backups from before 0.4.0 are this cluster's: its id, from join.json.")
    @Nullable
    UUID clusterId;

    /**
     * Converts a ledger that 0.2.0 restored and that has given credit since. Off, since a receipt may then be paid twice.
     * Turn it on if that release can no longer be run. It lifts a refusal, and no gain was measured. See
     * journal/migration.md.
     */
    @Option(
            names = "--accept-replays",
            description = "Go on though a receipt may be paid twice. It says when it needs this.")
    boolean acceptsReplays;

    /**
     * Gives the viewer library the titles of 0.4.0 whose order of play it refuses to guess. Off, since it needs the servers
     * running, where the rest needs them stopped. Run it once afterwards. No gain was measured. See
     * journal/cannot-tell-in-publishing.md.
     */
    @Option(
            names = "--titles",
            description = "With the servers running: publishes those titles of 0.4.0 again that may repeat segments.")
    boolean titles;

    @Override
    public Integer call() throws InterruptedException {
        if (!titles) {
            convert();
            return OperatorCommand.DONE;
        }
        if (role != null || index != null || data != null || !backups.isEmpty()) {
            throw new BadInput("--titles goes without a backup, --role, --index or --data");
        }
        OperatorCommand running = new MigrateTitles();
        running.command = command;
        running.option = cluster;
        return running.call();
    }

    private void convert() {
        Options.requireWithin("--wait-s", waitS, 0, MOST_WAIT_S);
        if ((role == null) != (index == null) || (data != null && index == null)) {
            throw new BadInput("give --role and --index together, and --data only with them");
        }
        if (role != null && (!role.isReplicated() || !backups.isEmpty())) {
            throw new BadInput(
                    "--role must be ledger or control, and goes with no backup; other roles need no migration");
        }
        ClusterDir opened = cluster.open();
        if (clusterId != null && !clusterId.equals(opened.clusterId())) {
            throw new BadInput("--cluster-id is not that of the cluster in " + opened.path());
        }
        try {
            migrate(opened, command.commandLine().getOut()::println);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void migrate(ClusterDir opened, Consumer<String> say) throws IOException {
        Migration migration = new Migration(opened, acceptsReplays, say);
        for (Path backup : backups) {
            if (ControlBackup.isOne(backup, opened.clusterId())) {
                say.accept(backup + " needs no migration.");
            } else {
                migration.archives().convertBackup(backup, clusterId != null);
            }
        }
        if (!backups.isEmpty()) {
            return;
        }
        if (role != null && index != null) {
            Server me = opened.spec().server(role, "", index);
            migration.ofReplica(me, data == null ? opened.dataDir(me) : data, Duration.ofSeconds(waitS));
        } else if (!migration.ofFolder()) {
            say.accept(
                    "No replica in " + opened.path() + " needs migration. For one elsewhere, give --role and --index.");
        }
        List<String> refusals = new ArrayList<>();
        migration.archives().convertPayouts(refusal -> refusals.add(refusal.getMessage()));
        if (!refusals.isEmpty()) {
            throw new BadInput("the servers can start, but " + String.join("; ", refusals));
        }
    }
}
