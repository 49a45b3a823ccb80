package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.common.io.Draft;
import hearthcast.common.process.Shell;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.agrona.IoUtil;

/** A ZIP file with one entry for each ledger group that it covers, and its cluster in the comment. One that cannot be read is {@link BadInput}. */
enum Archive {
    /** Entries in {@link AccountsFormat}. */
    BACKUP("ledger backup", "accounts"),
    /** Entries as a {@link BalanceStream}. */
    PAYOUT("record of a payout", "payout");

    private static final int BUFFER_BYTES = 1 << 20;
    private static final String OF_CLUSTER = "cluster ";

    /** Puts each group's entry in a file under {@code scratch}. */
    interface Source {
        SortedMap<Integer, Path> fetch(Path scratch) throws IOException;
    }

    interface Reader<T> {
        T read(InputStream entry) throws IOException;
    }

    private interface Use<T> {
        T of(ZipFile zip) throws IOException;
    }

    private final String what;
    private final String suffix;

    Archive(String what, String suffix) {
        this.what = what;
        this.suffix = suffix;
    }

    /** The file appears complete or not at all. */
    void write(Path file, UUID cluster, Source source) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path scratch = Files.createTempDirectory(folder, Draft.PREFIX);
        try (Draft draft = Draft.ownerOnly(file)) {
            SortedMap<Integer, Path> groups = source.fetch(scratch);
            try (ZipOutputStream zip =
                    new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(draft.path()), BUFFER_BYTES))) {
                zip.setComment(OF_CLUSTER + cluster);
                zip.setLevel(Deflater.NO_COMPRESSION);
                for (Map.Entry<Integer, Path> group : groups.entrySet()) {
                    zip.putNextEntry(new ZipEntry(entryName(group.getKey())));
                    Files.copy(group.getValue(), zip);
                }
            }
            draft.commit();
        } finally {
            IoUtil.delete(scratch.toFile(), true);
        }
    }

    /** Every cluster gives out the same ids to its boxes, so a file counts only in the one that it names. */
    void requireOf(UUID cluster, Path file) {
        if (!isStamped(cluster, file) || (this == BACKUP && isEarlier(file))) {
            throw new BadInput(file + " is a " + what + " of an earlier release; convert it with `hearthcast migrate "
                    + Shell.word(file) + "`");
        }
    }

    /** A backup, unless it holds a payout. */
    static Archive kindOf(Path file) {
        return BACKUP.open(file, zip -> zip.getEntry(PAYOUT.entryName(0)) == null ? BACKUP : PAYOUT);
    }

    /** False if it names no cluster. Refuses one that names another. */
    boolean isStamped(UUID cluster, Path file) {
        String comment = open(file, zip -> Objects.toString(zip.getComment(), ""));
        if (comment.startsWith(OF_CLUSTER) && !comment.equals(OF_CLUSTER + cluster)) {
            throw new BadInput(file + " is a " + what + " of " + comment + ", and this is " + OF_CLUSTER + cluster);
        }
        return comment.startsWith(OF_CLUSTER);
    }

    /** Whether a backup holds accounts in an earlier format. */
    static boolean isEarlier(Path backup) {
        return BACKUP.groups(backup).stream()
                .map(group ->
                        BACKUP.read(backup, group, entry -> AccountsFormat.readVersion(new DataInputStream(entry))))
                .anyMatch(version -> version < AccountsFormat.OLDEST_VERSION);
    }

    List<Integer> groups(Path file) {
        Pattern names = Pattern.compile("ledger-group-(0|[1-9]\\d{0,2})\\." + suffix);
        return open(file, zip -> {
            List<Matcher> entries =
                    zip.stream().map(entry -> names.matcher(entry.getName())).toList();
            if (entries.isEmpty() || !entries.stream().allMatch(Matcher::matches)) {
                throw new IOException("it holds other files than a ledger's");
            }
            return entries.stream()
                    .map(name -> Integer.valueOf(name.group(1)))
                    .sorted()
                    .toList();
        });
    }

    /** Reads the whole file, and returns its groups if none is damaged. */
    List<Integer> verify(Path file) {
        List<Integer> groups = groups(file);
        return open(file, zip -> {
            for (int group : groups) {
                ZipEntry entry = zip.getEntry(entryName(group));
                try (CheckedInputStream in = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                    in.transferTo(OutputStream.nullOutputStream());
                    if (in.getChecksum().getValue() != entry.getCrc()) {
                        throw new IOException("wrong checksum for " + entry.getName());
                    }
                }
            }
            return groups;
        });
    }

    /** The group must be one of {@link #groups}. */
    <T> T read(Path file, int group, Reader<T> reader) {
        return open(
                file,
                zip -> reader.read(
                        new BufferedInputStream(zip.getInputStream(zip.getEntry(entryName(group))), BUFFER_BYTES)));
    }

    private <T> T open(Path file, Use<T> use) {
        try (ZipFile zip = new ZipFile(file.toFile())) {
            return use.of(zip);
        } catch (IOException e) {
            String reason = Files.exists(file) ? Objects.toString(e.getMessage(), "it ends early") : "no such file";
            throw new BadInput(file + " is not a usable " + what + ": " + reason, e);
        }
    }

    private String entryName(int group) {
        return "ledger-group-" + group + "." + suffix;
    }
}
