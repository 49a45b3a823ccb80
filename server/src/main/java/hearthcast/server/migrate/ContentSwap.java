package hearthcast.server.migrate;

import hearthcast.common.io.DurableFiles;
import hearthcast.server.bootstrap.FixedFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;

/**
 * Replaces what a {@link FixedFolder} holds, file by file. The name of the folder with the new files tells how far that has got. The
 * old {@code identity} is replaced last, so no server starts on a mixture.
 */
record ContentSwap(Path dir) {
    private static final String IDENTITY = "identity";

    boolean hasBegun() {
        return Files.exists(next()) || Files.exists(entering());
    }

    void begin(Path ready) throws IOException {
        DurableFiles.rename(ready, next());
    }

    /** Does whatever is left to do. */
    void finish(Path kept) throws IOException {
        if (Files.exists(next())) {
            Path identity = dir.resolve(IDENTITY);
            boolean staysMeanwhile = Files.exists(identity) && Files.exists(next().resolve(IDENTITY));
            FixedFolder.move(
                    FixedFolder.contents(dir, dir).stream()
                            .filter(file -> !staysMeanwhile || !file.equals(identity))
                            .toList(),
                    kept);
            if (staysMeanwhile) {
                DurableFiles.sync(Files.copy(identity, kept.resolve(IDENTITY), StandardCopyOption.REPLACE_EXISTING));
                DurableFiles.sync(kept);
            }
            DurableFiles.rename(next(), entering());
        }
        if (Files.exists(entering())) {
            List<Path> files = FixedFolder.contents(entering(), dir).reversed().stream()
                    .sorted(Comparator.comparing(file -> file.endsWith(IDENTITY)))
                    .toList();
            FixedFolder.move(files, dir);
            DurableFiles.deleteTree(entering());
        }
    }

    private Path next() {
        return dir.resolve(dir.getFileName() + ".next");
    }

    private Path entering() {
        return dir.resolve(dir.getFileName() + ".entering");
    }
}
