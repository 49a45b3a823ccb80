package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.ondemand.TitleMigration;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.server.control.ControlClient;
import java.io.IOException;

/** {@code migrate --titles}. A title that is refused does not stop the others. */
final class MigrateTitles extends OperatorCommand {
    /** In the cluster's folder, since a title may be too large for the system's temporary one, and has its keys. */
    private static final String SCRATCH = "migrating";

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException, InterruptedException {
        int migrated = 0;
        int failed = 0;
        ProgressBar bar = ProgressBar.on(command.commandLine().getErr());
        try (ClusterDestination destination = new ClusterDestination(cluster, control)) {
            TitleMigration migration = new TitleMigration(
                    destination,
                    new EditionUpload(destination, bar),
                    cluster.path().resolve(SCRATCH));
            for (Title title : control.listing().titles()) {
                try {
                    migrated += migration.run(title) ? 1 : 0;
                } catch (BadInput e) {
                    bar.clear();
                    warn(title.name() + ": " + e.getMessage());
                    failed++;
                }
            }
        } finally {
            bar.clear();
        }
        say("%,d titles published again, %,d failed.".formatted(migrated, failed));
        return failed == 0 ? DONE : INCOMPLETE;
    }
}
