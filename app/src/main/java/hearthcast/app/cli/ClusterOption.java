package hearthcast.app.cli;

import hearthcast.client.cluster.ClusterDir;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names the cluster that a command works on. */
final class ClusterOption {
    @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "The cluster's folder.")
    Path path;

    ClusterDir open() {
        return ClusterDir.open(path);
    }
}
