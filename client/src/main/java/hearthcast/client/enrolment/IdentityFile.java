package hearthcast.client.enrolment;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.common.io.SmallFile;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A home's id and key and the marks of its folder, with checksums, and a spare copy from which damage is repaired. */
final class IdentityFile {
    private static final Logger LOG = LoggerFactory.getLogger(IdentityFile.class);
    private static final int FORMAT = 1;
    private static final String FORMER = "identity.former-";
    private static final String CHECKSUM = "sha256";
    private static final String MARKS = "folder";
    private static final String MARKS_CHECKSUM = "folderSha256";

    /**
     * @param isChecked false for a file of version 0.2.0, which has no checksum
     * @param marks null until a box has started on it
     */
    record Stored(
            Credentials credentials,
            boolean isChecked,
            @Nullable FolderMarks marks) {}

    private record Identity(int format, UUID cluster, Credentials credentials) {}

    private final Path dataDir;
    private final Path main;
    private final Path spare;
    private final UUID cluster;

    IdentityFile(Path dataDir, UUID cluster) {
        this.dataDir = dataDir;
        this.main = dataDir.resolve("identity.json");
        this.spare = dataDir.resolve("identity.spare");
        this.cluster = cluster;
    }

    /** The spare does not count: deleting the file is how an operator has a home enrol again. */
    boolean exists() {
        return !Files.notExists(main);
    }

    /** Repairs either copy from the other. */
    Stored read() {
        Stored stored;
        try {
            stored = readEither();
        } catch (IOException e) {
            throw new BadInput(
                    e.getMessage() + "; check the disk, and start again. If it is lost for good, move " + main
                            + " away to enrol as a new box",
                    e);
        }
        if (stored == null) {
            throw new BadInput(main + " is damaged; delete it to enrol again as a new box");
        }
        try {
            if (stored.isChecked) {
                write(stored.credentials, stored.marks);
            } else if (Files.notExists(spare)) {
                // Control cannot vouch for a retired key, and the receipts that it earned still need it.
                DurableFiles.write(spare, Files.readAllBytes(main));
            }
        } catch (IOException e) {
            LOG.warn("cannot repair {} or its spare: {}", main, e.toString());
        }
        return stored;
    }

    /** A new key leaves the marks as they are, or it would turn a copy into an original. */
    void write(Credentials credentials) throws IOException {
        Stored old = exists() ? readEither() : null;
        write(credentials, old == null ? null : old.marks);
    }

    /** Never begins with the only whole copy. */
    void write(Credentials credentials, @Nullable FolderMarks marks) throws IOException {
        Identity identity = new Identity(FORMAT, cluster, credentials);
        ObjectNode json = Json.MAPPER.valueToTree(identity);
        json.put(CHECKSUM, checksum(identity));
        if (marks != null) {
            json.putPOJO(MARKS, marks).put(MARKS_CHECKSUM, checksum(marks));
        }
        byte[] bytes = Json.MAPPER.writeValueAsBytes(json);
        for (Path file : exists() && readIfWhole(main) == null ? List.of(main, spare) : List.of(spare, main)) {
            if (!holds(file, bytes)) {
                replace(file, bytes);
            }
        }
    }

    /** A full disk takes no new file, but the old one has room. If a crash tears it, the other copy is whole. */
    private static void replace(Path file, byte[] bytes) throws IOException {
        try {
            DurableFiles.write(file, bytes);
        } catch (IOException noRoom) {
            if (!Files.isRegularFile(file)) {
                throw noRoom;
            }
            try (RandomAccessFile old = new RandomAccessFile(file.toFile(), "rw")) {
                old.write(bytes);
                old.setLength(bytes.length);
                old.getFD().sync();
            }
        }
    }

    private @Nullable Stored readIfWhole(Path file) {
        try {
            return read(file);
        } catch (IOException | BadInput _) {
            return null;
        }
    }

    private static String checksum(Object value) {
        return Sha256.hex(Json.MAPPER.writeValueAsBytes(value));
    }

    private static boolean holds(Path file, byte[] bytes) {
        try {
            return Arrays.equals(Files.readAllBytes(file), bytes);
        } catch (IOException missingOrUnreadable) {
            return false;
        }
    }

    /** The spare, if it is whole and the file itself has been deleted. */
    @Nullable
    Stored leftBehind() {
        return exists() ? null : readIfWhole(spare);
    }

    /** Call before enrolling anew. The spare is then the last copy of the key that the old id's receipts need. */
    void keepAsFormer() throws IOException {
        Credentials old;
        try {
            old = readIfOurs(spare);
        } catch (IOException e) {
            LOG.warn(
                    "cannot read the former identity, which is kept as {}: {}",
                    SmallFile.setAside(spare),
                    e.toString());
            return;
        }
        if (old != null) {
            DurableFiles.rename(spare, spare.resolveSibling(FORMER + old.id()));
        }
    }

    /** The former ids that are still needed. The others' files go. */
    List<Credentials> former(LongPredicate isNeeded) throws IOException {
        List<Path> kept = new ArrayList<>(SmallFile.keptAside(spare));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dataDir, FORMER + "*")) {
            files.forEach(kept::add);
        }
        List<Credentials> needed = new ArrayList<>();
        for (Path file : kept) {
            try {
                Credentials old = readIfOurs(file);
                if (old != null && isNeeded.test(old.id())) {
                    needed.add(old);
                } else if (old != null) {
                    Files.delete(file);
                }
            } catch (IOException e) {
                LOG.warn("leaving the former identity in {} for the next start: {}", file, e.toString());
            }
        }
        return needed;
    }

    private @Nullable Credentials readIfOurs(Path file) throws IOException {
        Optional<byte[]> content = SmallFile.readWhole(file);
        try {
            return content.map(bytes -> parse(file, bytes))
                    .map(Stored::credentials)
                    .orElse(null);
        } catch (BadInput e) {
            LOG.warn("cannot use the former identity: {}", e.getMessage());
            return null;
        }
    }

    /**
     * Null only if both copies are known to be damaged or missing.
     *
     * @throws IOException if neither is whole, but one may be
     */
    private @Nullable Stored readEither() throws IOException {
        IOException unreadable = null;
        for (Path file : List.of(main, spare)) {
            try {
                Stored stored = read(file);
                if (stored != null) {
                    if (file.equals(spare)) {
                        LOG.warn("{} is damaged; restoring it from {}", main, spare);
                    }
                    return stored;
                }
            } catch (IOException e) {
                unreadable = new IOException("cannot read " + file + " (" + e.getMessage() + ")", e);
            }
        }
        if (unreadable != null) {
            throw unreadable;
        }
        return null;
    }

    /** Null if it is damaged or missing. */
    private @Nullable Stored read(Path file) throws IOException {
        return SmallFile.readWhole(file).map(bytes -> parse(file, bytes)).orElse(null);
    }

    private @Nullable Stored parse(Path file, byte[] content) {
        try {
            return check(file, Json.MAPPER.readTree(content));
        } catch (JacksonException damage) {
            return null;
        }
    }

    private @Nullable Stored check(Path file, JsonNode json) {
        Identity identity = Json.MAPPER.treeToValue(json, Identity.class);
        boolean isChecked = json.has(CHECKSUM);
        FolderMarks marks = json.has(MARKS) ? Json.MAPPER.treeToValue(json.get(MARKS), FolderMarks.class) : null;
        if (identity == null
                || (isChecked && !json.get(CHECKSUM).asString().equals(checksum(identity)))
                || !json.path(MARKS_CHECKSUM).asString("").equals(marks == null ? "" : checksum(marks))) {
            return null;
        }
        if (identity.format != FORMAT) {
            throw new BadInput(file + " has format " + identity.format + ", which this program cannot read");
        }
        if (!identity.cluster.equals(cluster)) {
            throw new BadInput(file + " belongs to another cluster than the join file does");
        }
        return new Stored(identity.credentials, isChecked, marks);
    }
}
