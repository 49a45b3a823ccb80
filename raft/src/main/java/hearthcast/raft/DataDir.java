package hearthcast.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The layout of a replica's directory, and its small files. Any of them may be missing or torn. */
final class DataDir {
    private static final int FORMAT = 2;
    private static final Pattern IDENTITY = Pattern.compile("format (\\d{1,9}), (replica \\d+ of \\S+)\n");
    private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,18})$");
    private static final int HEADROOM_BYTES = 16 << 20;

    private final Path root;
    private final String identity;
    private final UUID groupId;

    DataDir(Path root, String group, int index) {
        this.root = root;
        this.identity = "format " + FORMAT + ", replica " + index + " of " + group + "\n";
        this.groupId = UUID.nameUUIDFromBytes(group.getBytes(UTF_8));
    }

    Path root() {
        return root;
    }

    UUID groupId() {
        return groupId;
    }

    Path snapshot() {
        return root.resolve("snapshot");
    }

    Path mark() {
        return root.resolve("acknowledged");
    }

    Path ratisRoot() {
        return root.resolve("log");
    }

    /** Where Ratis keeps its log segments and its vote. */
    Path segments() {
        return ratisRoot().resolve(groupId.toString()).resolve("current");
    }

    /** Refuses a directory that belongs to another replica, or to a later format. */
    void checkIdentity() throws IOException {
        String found = readIfPresent(root.resolve("identity"));
        Matcher parts = IDENTITY.matcher(found);
        if (parts.matches()
                && (Integer.parseInt(parts.group(1)) > FORMAT || !identity.endsWith(parts.group(2) + "\n"))) {
            throw new BadInput(root + " holds " + found.strip() + ", but this is " + identity.strip());
        }
    }

    static boolean hasEarlierFormat(Path root) throws IOException {
        Matcher parts = IDENTITY.matcher(readIfPresent(root.resolve("identity")));
        return parts.matches() && Integer.parseInt(parts.group(1)) < FORMAT;
    }

    /** Refuses a directory that this replica of this cluster cannot run on. A damaged one passes. */
    void checkOwnedBy(UUID cluster) throws IOException {
        checkIdentity();
        new Provenance(root).checkCluster(cluster);
        if (hasEarlierFormat(root)) {
            throw new BadInput(root + " is from an earlier release; stop all three replicas of its group, and run"
                    + " `hearthcast migrate`");
        }
        if (new SnapshotFile(snapshot(), cluster).hasOtherStamp()) {
            throw new BadInput(root + " holds the data of another cluster, or of an earlier release; run `hearthcast"
                    + " migrate`, or move it away, and the replica refills from the other two");
        }
    }

    /** Creates whatever is missing of the empty layout. */
    void layOut() throws IOException {
        DurableFiles.createFolder(segments());
        if (!readIfPresent(root.resolve("identity")).equals(identity)) {
            replace(root.resolve("identity"), identity);
        }
    }

    /** Whether a loss of data was noticed and has not been made good. This outlasts a restart. */
    boolean isLost() {
        return Files.exists(root.resolve("lost"));
    }

    void markLost() throws IOException {
        if (!isLost()) {
            replace(root.resolve("lost"), "");
        }
    }

    void markWhole() throws IOException {
        if (Files.deleteIfExists(root.resolve("lost"))) {
            DurableFiles.sync(root);
        }
    }

    long readTerm() throws IOException {
        Matcher term = TERM.matcher(readIfPresent(segments().resolve("raft-meta")));
        return term.find() ? Long.parseLong(term.group(1)) : 0;
    }

    /** Has Ratis start in this term, with its vote spent on itself. It never stands in a term that it starts in. */
    void writeTerm(long term, String ownId) throws IOException {
        // Membership is fixed, so the stored copy of it is one more file that could be torn, and nothing else.
        Files.deleteIfExists(segments().resolve("raft-meta.conf"));
        replace(segments().resolve("raft-meta"), "term=" + term + "\nvotedFor=" + ownId + "\n");
    }

    /** Proves that there is room to carry on, which a count of free blocks would not under a quota. */
    void checkHeadroom() throws IOException {
        Path probe = DurableFiles.createFolder(root).resolve("headroom");
        try {
            Files.write(probe, new byte[HEADROOM_BYTES]);
            DurableFiles.sync(probe);
        } finally {
            Files.deleteIfExists(probe);
        }
    }

    static String readIfPresent(Path file) throws IOException {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (NoSuchFileException e) {
            return "";
        }
    }

    private static void replace(Path file, String text) throws IOException {
        DurableFiles.write(file, text.getBytes(UTF_8));
    }
}
