package hearthcast.ledger;

import hearthcast.BadInput;
import hearthcast.cluster.Draft;
import hearthcast.cluster.DurableFiles;
import hearthcast.core.ledger.Accounts;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.agrona.IoUtil;

/** A backup file: a ZIP archive with each group's accounts, in {@link AccountsFormat}, as one entry. */
final class Backup {
    private static final int BUFFER_BYTES = 1 << 20;

    /** Puts each group's accounts in a file under {@code scratch}. */
    interface Source {
        List<Path> fetch(Path scratch) throws IOException;
    }

    private Backup() {}

    static void write(Path file, Source source) throws IOException {
        Path folder = DurableFiles.requireNew(file);
        Path scratch = Files.createTempDirectory(folder, Draft.PREFIX);
        try (Draft draft = Draft.ownerOnly(file)) {
            List<Path> groups = source.fetch(scratch);
            try (ZipOutputStream zip =
                    new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(draft.path()), BUFFER_BYTES))) {
                zip.setLevel(Deflater.NO_COMPRESSION);
                for (int group = 0; group < groups.size(); group++) {
                    zip.putNextEntry(new ZipEntry(entryName(group)));
                    Files.copy(groups.get(group), zip);
                }
            }
            draft.commit();
        } finally {
            IoUtil.delete(scratch.toFile(), true);
        }
    }

    /** Reads the whole file, and throws {@link BadInput} unless it holds exactly this many undamaged groups. */
    static void verify(Path file, int groups) {
        try (ZipFile zip = new ZipFile(file.toFile())) {
            for (int group = 0; group < zip.size(); group++) {
                ZipEntry entry = entry(zip, group);
                try (CheckedInputStream in = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                    in.transferTo(OutputStream.nullOutputStream());
                    if (in.getChecksum().getValue() != entry.getCrc()) {
                        throw new IOException("wrong checksum for " + entry.getName());
                    }
                }
            }
            if (zip.size() != groups) {
                throw new BadInput(file + " holds " + zip.size() + " ledger groups, but the cluster has " + groups);
            }
        } catch (IOException e) {
            throw unusable(file, e);
        }
    }

    static Accounts read(Path file, int group) {
        try (ZipFile zip = new ZipFile(file.toFile());
                InputStream in = new BufferedInputStream(zip.getInputStream(entry(zip, group)), BUFFER_BYTES)) {
            return AccountsFormat.read(in);
        } catch (IOException e) {
            throw unusable(file, e);
        }
    }

    private static ZipEntry entry(ZipFile zip, int group) throws IOException {
        ZipEntry entry = zip.getEntry(entryName(group));
        if (entry == null) {
            throw new IOException("it has no " + entryName(group));
        }
        return entry;
    }

    private static String entryName(int group) {
        return "ledger-group-" + group + ".accounts";
    }

    private static BadInput unusable(Path file, IOException cause) {
        String reason = Files.exists(file) ? Objects.toString(cause.getMessage(), "it ends early") : "no such file";
        return new BadInput(file + " is not a usable ledger backup: " + reason, cause);
    }
}
