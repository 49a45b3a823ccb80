package hearthcast.server.bootstrap;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.raft.Replica;
import hearthcast.raft.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.agrona.IoUtil;

/** Founds stopped replicas anew, from a backup's state. What they held before is moved aside, never deleted. */
public final class Refounding {
    private Refounding() {}

    /**
     * Nothing is replaced until every new folder is complete.
     *
     * @param dataDirs the replicas to found on this host
     * @return where the earlier data went
     */
    public static List<Path> found(UUID cluster, Map<Server, Path> dataDirs, Function<Server, StateMachine> state)
            throws IOException {
        List<Path> dirs = dataDirs.values().stream().map(Replicas::dir).toList();
        try (Resources locks = new Resources()) {
            // A replica that is paused, or refuses the caller's token, answers no question but is not stopped.
            dirs.stream().filter(Files::exists).forEach(dir -> locks.add(FolderLock.take(dir)));
            dataDirs.forEach((server, dataDir) -> {
                Path draft = draft(Replicas.dir(dataDir));
                IoUtil.delete(draft.toFile(), true);
                Replica.createAnew(
                        draft,
                        cluster,
                        Replicas.group(server),
                        server.index() % ClusterSpec.REPLICAS,
                        state.apply(server));
            });
            return swapIn(dirs);
        } finally {
            dirs.forEach(dir -> IoUtil.delete(draft(dir).toFile(), true));
        }
    }

    private static List<Path> swapIn(List<Path> dirs) throws IOException {
        List<Path> earlier = new ArrayList<>();
        String suffix = ".before-restore-" + System.currentTimeMillis();
        for (Path dir : dirs) {
            if (Files.exists(dir)) {
                Replica.makePrivate(dir);
                earlier.add(FixedFolder.setAside(dir, suffix));
            }
            FixedFolder.moveIn(draft(dir), dir);
        }
        return earlier;
    }

    private static Path draft(Path dir) {
        return FixedFolder.annex(dir, ".restoring");
    }
}
