package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.ClusterSpec;
import hearthcast.cluster.Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    @Option(
            names = "--raft-peers",
            split = ",",
            paramLabel = "HOST:PORT",
            description =
                    "For ledger and control: where to dial the group's three replicas, if not as in cluster.toml.")
    List<String> raftPeers = new ArrayList<>();

    /** Empty unless given. */
    List<InetSocketAddress> raftPeers() {
        if (!raftPeers.isEmpty() && raftPeers.size() != ClusterSpec.REPLICAS) {
            throw new BadInput("--raft-peers takes " + ClusterSpec.REPLICAS + " addresses, not " + raftPeers.size());
        }
        return raftPeers.stream()
                .map(peer -> Options.address("--raft-peers", peer))
                .toList();
    }

    /** Makes the folder if need be. A running server waits out trouble with its disk, so a wrong path has to fail here. */
    Path dataDir(ClusterDir opened, Server server) {
        Path folder = data == null ? opened.dataDir(server) : data;
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new BadInput("cannot use " + folder + " as a data folder: " + e, e);
        }
        if (!Files.isWritable(folder)) {
            throw new BadInput("cannot use " + folder + " as a data folder: this user may not write there");
        }
        return folder;
    }
}
