package hearthcast.client.directory;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A home's pages on disk, each in a file named by its hash, so that a change writes only the pages that it changed. */
record PageFiles(Path folder) {
    /** Takes a page from its file if that is sound, and otherwise from the source. */
    Part.Source before(Part.Source source) {
        return hash -> {
            byte[] bytes = read(hash);
            return Sha256.hex(bytes).equals(hash) ? bytes : source.fetch(hash);
        };
    }

    /** A page that has just been fetched replaces its file, which may be damaged. */
    void complete(Set<String> hashes, Map<String, byte[]> fetched, Part.Source source) throws IOException {
        for (String hash : hashes) {
            byte[] bytes = fetched.get(hash);
            if (bytes != null || !Files.exists(folder.resolve(hash))) {
                write(hash, bytes != null ? bytes : source.fetch(hash));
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

    void write(String hash, byte[] bytes) throws IOException {
        Part.check(hash, bytes);
        DurableFiles.write(folder.resolve(hash), bytes);
    }
}
