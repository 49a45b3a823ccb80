package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every server role is started with. */
final class ServerOptions {
    @Mixin
    ClusterOption cluster;

    @Option(names = "--index", required = true, paramLabel = "I", description = "Its place in cluster.toml, from 0.")
    int index;

    @Option(names = "--data", paramLabel = "DIR", description = "Its data. Default: data/NAME in the cluster's folder.")
    @Nullable
    Path data;

    Path dataPath(ClusterDir opened, Server server) {
        return data == null ? opened.dataDir(server) : data;
    }

    /** Makes the folder if need be. A running server waits out trouble with its disk, so a wrong path has to fail here. */
    Path dataDir(ClusterDir opened, Server server) {
        Path folder = dataPath(opened, server);
        try {
            DurableFiles.createFolder(folder);
        } catch (IOException e) {
            throw new BadInput("cannot use " + folder + " as a data folder: " + e, e);
        }
        if (!Files.isWritable(folder)) {
            throw new BadInput("cannot use " + folder + " as a data folder: this user may not write there");
        }
        return folder;
    }
}
