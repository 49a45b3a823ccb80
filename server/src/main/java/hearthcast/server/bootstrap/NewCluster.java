package hearthcast.server.bootstrap;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Sha256;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Makes a cluster's folder: its configuration, its keys, and the first state of each replica. */
public final class NewCluster {
    private NewCluster() {}

    /** With fresh keys. */
    public static ClusterDir init(Path path, ClusterSpec spec) {
        return init(path, ClusterFile.write(spec));
    }

    /** The same, keeping the operator's own text as {@code cluster.toml}. */
    public static ClusterDir init(Path path, String toml) {
        return ClusterDir.create(path, toml, _ -> KeyFolder.randomSecret(), NewCluster::replicas);
    }

    /** For drills only: anyone who knows the seed has every key, which lets hosts agree without talking. */
    public static ClusterDir init(Path path, ClusterSpec spec, long seed) {
        return ClusterDir.create(
                path,
                ClusterFile.write(spec),
                purpose -> Sha256.of((seed + "/" + purpose).getBytes(UTF_8)),
                NewCluster::replicas);
    }

    private static BiConsumer<Server, Path> replicas(UUID cluster) {
        return (server, dataDir) -> Replicas.create(cluster, server, dataDir);
    }
}
