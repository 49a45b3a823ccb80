package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The least that a disk may keep through a power cut: each file's bytes as of its last sync, and each folder's names as of
 * its own. {@code platters.c} notes them by inode, in the processes that it is loaded into.
 */
final class Platters {
    private final Path library;
    private final Path synced;

    Platters(Path folder) throws Exception {
        library = folder.resolve("platters.so");
        synced = Files.createDirectories(folder.resolve("synced"));
        run(Map.of(), "gcc", "-shared", "-fPIC", "-o", library.toString(), "raft/src/test/resources/platters.c");
    }

    Map<String, String> environment() {
        return Map.of("LD_PRELOAD", library.toString(), "PLATTERS", synced.toString());
    }

    /** For what another process has written. */
    void syncAll(Path folder) throws Exception {
        run(environment(), "find", folder.toString(), "-exec", "sync", "{}", "+");
    }

    /** Takes all that was not synced out of the folder, whose users must be dead. */
    void cutPower(Path folder) throws IOException {
        for (Path child : Disks.list(folder)) {
            Disks.wipe(child);
        }
        Path earlier = Files.move(synced, synced.resolveSibling("earlier"));
        Files.createDirectory(synced);
        restoreFolder(earlier, noteOf("folder", folder).getFileName().toString(), folder);
        Disks.wipe(earlier);
    }

    /** What is put back is on the disk, so it is noted as synced under its new inode. */
    private void restoreFolder(Path earlier, String note, Path folder) throws IOException {
        StringBuilder names = new StringBuilder();
        for (String line :
                Files.exists(earlier.resolve(note)) ? Files.readAllLines(earlier.resolve(note)) : List.<String>of()) {
            String[] words = line.split(" ", 3);
            String childNote = words[0] + "-" + words[1];
            Path child = folder.resolve(words[2]);
            if (words[0].equals("folder")) {
                restoreFolder(earlier, childNote, Files.createDirectory(child));
            } else {
                Path content = earlier.resolve(childNote);
                Files.write(child, Files.exists(content) ? Files.readAllBytes(content) : new byte[0]);
                Files.copy(child, noteOf("file", child));
                Files.createLink(noteOf("pin", child), child);
            }
            names.append("%s %s %s\n".formatted(words[0], inode(child), words[2]));
        }
        Files.writeString(noteOf("folder", folder), names);
    }

    private Path noteOf(String kind, Path path) throws IOException {
        return synced.resolve(kind + "-" + inode(path));
    }

    private static void run(Map<String, String> environment, String... command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().putAll(environment);
        Process process = builder.start();
        List<String> said = process.inputReader().readAllLines();
        assertThat(process.waitFor()).as("%s", said).isZero();
    }

    private static Object inode(Path path) throws IOException {
        return Files.getAttribute(path, "unix:ino");
    }
}
