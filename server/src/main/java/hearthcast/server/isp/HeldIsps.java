package hearthcast.server.isp;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Part;
import hearthcast.client.directory.ServerDirectory;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.isp.IspTable;
import hearthcast.daemon.admin.AdminServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * A scheduler's copy of the table. It starts on no directory without the table that this names, so it never runs without the
 * operator's marks. The pieces have files of their own, since the directory's is written anew at every change.
 */
public final class HeldIsps implements ServerDirectory.Annex {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private record Loaded(List<String> hashes, List<byte[]> pieces, IspTable table) {}

    private final Path folder;
    private final boolean isNeeded;
    private volatile Loaded held = new Loaded(List.of(), List.of(), IspTable.NONE);

    /** The pieces that are known to be sound on the disk, of the latest directory that was stored or read. */
    private volatile List<String> stored = List.of();

    /** @param isNeeded false for a server that places no homes, and so holds nothing */
    public HeldIsps(Path dataDir, boolean isNeeded) {
        folder = dataDir.resolve("isps");
        this.isNeeded = isNeeded;
    }

    public IspTable table() {
        return held.table;
    }

    /** For other schedulers while control is down, and for a control that was restored from before the table. */
    public void serve(AdminServer admin) {
        IspPieces.serve(admin, hash -> {
            Loaded now = held;
            return now.hashes.contains(hash) ? now.pieces.get(now.hashes.indexOf(hash)) : null;
        });
    }

    /** False only for a directory from the disk whose table is damaged, until that has been fetched again. */
    public boolean hasTableOf(Listing listing) {
        return hashes(listing).equals(held.hashes);
    }

    /** The directory is kept without its table, since it may be the only copy of what control has lost. */
    @Override
    public void read(Listing cached) {
        try {
            take(cached, hash -> IspPieces.checked(hash, Files.readAllBytes(folder.resolve(hash))));
            stored = held.hashes;
        } catch (IOException e) {
            LoggerFactory.getLogger(HeldIsps.class).warn("The table of ISPs must be fetched again: {}", e.toString());
        }
    }

    @Override
    public void fetch(Listing next, AdminClient client, URI source) throws IOException {
        take(next, hash -> IspPieces.fetch(client.withTimeout(TIMEOUT), source, hash));
    }

    @Override
    public void store(Listing next) throws IOException {
        Loaded now = held;
        if (hashes(next).equals(stored)) {
            return;
        } else if (!hashes(next).equals(now.hashes)) {
            throw new IOException("its table of ISPs has just been replaced");
        }
        DurableFiles.createFolder(folder);
        for (int at = 0; at < now.hashes.size(); at++) {
            DurableFiles.write(folder.resolve(now.hashes.get(at)), now.pieces.get(at));
        }
        stored = now.hashes;
    }

    @Override
    public void dropEarlier() throws IOException {
        if (Files.isDirectory(folder)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(
                    folder, file -> !stored.contains(file.getFileName().toString()))) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
        }
    }

    private List<String> hashes(Listing listing) {
        return isNeeded ? listing.settings().isps() : List.of();
    }

    private void take(Listing listing, Part.Source source) throws IOException {
        List<String> hashes = hashes(listing);
        if (!hashes.equals(held.hashes)) {
            List<byte[]> pieces = new ArrayList<>();
            for (String hash : hashes) {
                pieces.add(source.fetch(hash));
            }
            held = new Loaded(hashes, pieces, IspPieces.unpack(pieces));
        }
    }
}
