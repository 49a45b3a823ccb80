package hearthcast.server.ledger;

import hearthcast.common.io.DurableFiles;
import hearthcast.core.ledger.Amendment;
import hearthcast.core.ledger.AmendmentBook;
import hearthcast.server.cluster.ClusterDir;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/** A cluster folder's copies of {@link Amendment}s that have committed: a file for each, in a folder beside its period's file. */
record EntryCopies(ClusterDir cluster) {
    private static final String OF_FOLDER = ".entries";
    private static final String OF_FILE = ".entry";

    List<String> periods() throws IOException {
        return PayoutFiles.names(cluster.payoutsDir(), OF_FOLDER);
    }

    /** Oldest first. */
    List<Amendment> of(String period) throws IOException {
        List<Amendment> copies = new ArrayList<>();
        for (String name : PayoutFiles.names(folder(period), OF_FILE)) {
            Path file = folder(period).resolve(name + OF_FILE);
            Archive.ENTRY.requireOf(cluster.clusterId(), file);
            for (int group : Archive.ENTRY.verify(file)) {
                copies.add(Archive.ENTRY.read(file, group, in -> Amendment.decode(ByteBuffer.wrap(in.readAllBytes()))));
            }
        }
        return new AmendmentBook(copies).of(period);
    }

    /** The ledger has them, so a folder that cannot be written to, as a payroll's may be, fails no command. */
    void save(List<Amendment> entries) {
        try {
            for (Amendment entry : entries) {
                DurableFiles.createFolder(folder(entry.period()));
                Archive.ENTRY.write(
                        file(entry),
                        cluster.clusterId(),
                        scratch -> new TreeMap<>(Map.of(0, Files.write(scratch.resolve("entry"), entry.encode()))));
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(EntryCopies.class)
                    .warn("The ledger has the period's entries, but this folder can keep no copy: {}", e.toString());
        }
    }

    Path file(Amendment entry) {
        return folder(entry.period()).resolve(entry.atMs() + "-" + entry.name() + OF_FILE);
    }

    private Path folder(String period) {
        return cluster.payoutsDir().resolve(period + OF_FOLDER);
    }
}
