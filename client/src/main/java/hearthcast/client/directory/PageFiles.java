package hearthcast.client.directory;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A home's pages on disk, each in a file named by its hash, so that a change writes only the pages that it changed. */
record PageFiles(Path folder) {
    private static final Logger LOG = LoggerFactory.getLogger(PageFiles.class);

    /** Takes a page from its file if that is sound, and otherwise from the source, storing it on the way. */
    Part.Source before(Part.Source source) {
        return hash -> {
            byte[] bytes = read(hash);
            if (!Sha256.hex(bytes).equals(hash)) {
                bytes = source.fetch(hash);
                try {
                    write(hash, bytes);
                } catch (IOException e) {
                    LOG.debug("Cannot store a page yet: {}", e.toString());
                }
            }
            return bytes;
        };
    }

    /** Fetches again any of these pages that could not be stored. */
    void complete(Set<String> hashes, Part.Source source) throws IOException {
        for (String hash : hashes) {
            if (!Files.exists(folder.resolve(hash))) {
                write(hash, source.fetch(hash));
            }
        }
    }

    void deleteAllBut(Set<String> hashes) throws IOException {
        try (Stream<Path> files = Files.list(DurableFiles.createFolder(folder))) {
            for (Path file : files.toList()) {
                if (!hashes.contains(String.valueOf(file.getFileName()))) {
                    Files.delete(file);
                }
            }
        }
    }

    private byte[] read(String hash) {
        try {
            return Files.readAllBytes(folder.resolve(hash));
        } catch (IOException missing) {
            return new byte[0];
        }
    }

    private void write(String hash, byte[] bytes) throws IOException {
        Part.check(hash, bytes);
        DurableFiles.write(folder.resolve(hash), bytes);
    }
}
