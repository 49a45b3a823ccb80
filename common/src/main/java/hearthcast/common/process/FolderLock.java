package hearthcast.common.process;

import hearthcast.BadInput;
import hearthcast.common.io.Draft;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps two users out of one data folder. The kernel lets go when the process dies. */
public final class FolderLock implements AutoCloseable {
    public static final String FILE = "lock";

    private static final String ROOT = "root";

    /** Closing a second descriptor of a locked file would release this process's lock, so none is ever opened. */
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final FileChannel channel;

    private FolderLock(Path folder, FileChannel channel) {
        this.folder = folder;
        this.channel = channel;
    }

    /** Creates the folder if need be. */
    public static FolderLock take(Path folder) {
        try {
            Path real = DurableFiles.createFolder(folder).toRealPath();
            refuseRootAsGuest(real);
            synchronized (HELD) {
                if (!HELD.contains(real)) {
                    FileChannel channel =
                            FileChannel.open(real.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    if (channel.tryLock() != null) {
                        HELD.add(real);
                        return new FolderLock(real, channel);
                    }
                    channel.close();
                }
            }
            throw new BadInput(folder + " is in use; two programs cannot share a data folder");
        } catch (FileAlreadyExistsException e) {
            throw new BadInput(folder + " is a file, not a folder", e);
        } catch (IOException e) {
            throw new BadInput("cannot use " + folder + " as a data folder: " + e, e);
        }
    }

    /**
     * What root writes, the folder's own user can no longer read. That user owns the lock, whoever owns the folder. A new file
     * shows whether the file system keeps owners at all, which FAT does not.
     */
    private static void refuseRootAsGuest(Path folder) throws IOException {
        Path lock = folder.resolve(FILE);
        if (!ROOT.equals(System.getProperty("user.name"))
                || !Files.exists(lock)
                || ownerOf(lock).equals(ROOT)) {
            return;
        }
        try (Draft probe = Draft.of(lock)) {
            if (ownerOf(probe.path()).equals(ROOT)) {
                throw new BadInput(
                        folder + " belongs to a user who could not read what root wrote there; put `runuser -u "
                                + ownerOf(lock) + " --` before this command, or give root the folder with `chown -R`");
            }
        }
    }

    private static String ownerOf(Path file) throws IOException {
        return Files.getOwner(file).getName();
    }

    @Override
    public void close() throws IOException {
        channel.close();
        HELD.remove(folder);
    }
}
