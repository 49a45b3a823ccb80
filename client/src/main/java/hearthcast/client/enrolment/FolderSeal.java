package hearthcast.client.enrolment;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A file that holds its own {@link FolderMarks}. Volumes that were made alike give their folders the same inode, and those from
 * one image the same birth. This file is born at a box's first start, at an inode that a copying program would not pick.
 */
final class FolderSeal {
    private static final String FILE = "seal";
    private static final int LEAST_SKIPPED_INODES = 32;
    private static final int MOST_SKIPPED_INODES = 128;

    private FolderSeal() {}

    /** False if there is none that can be read. Hold the folder's lock. */
    static boolean isCopied(Path folder) throws IOException {
        FolderMarks sealed = read(folder);
        if (sealed == null) {
            return false;
        }
        FolderMarks found = FolderMarks.of(folder.resolve(FILE), folder);
        return !sealed.haveSameLock(found) && !sealed.areOfSameFolder(found);
    }

    /** Makes the seal this folder's own. */
    static void renew(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        if (read(folder) == null || isCopied(folder)) {
            create(file);
        }
        FolderMarks marks = FolderMarks.of(backdated(file), folder);
        if (!marks.equals(read(folder))) {
            DurableFiles.sync(backdated(Files.write(file, Json.MAPPER.writeValueAsBytes(marks))));
        }
    }

    /** File systems give out the lowest free inode, so a copy closes the gap that this leaves. */
    private static void create(Path file) throws IOException {
        List<Path> fillers = new ArrayList<>();
        try {
            for (int left = ThreadLocalRandom.current().nextInt(LEAST_SKIPPED_INODES, MOST_SKIPPED_INODES);
                    left >= 0;
                    left--) {
                fillers.add(Files.write(file.resolveSibling("." + FILE + left), new byte[0]));
            }
            Files.move(fillers.getLast(), file, StandardCopyOption.REPLACE_EXISTING);
        } finally {
            for (Path filler : fillers) {
                Files.deleteIfExists(filler);
            }
        }
    }

    /** A birth shows only where it differs from the last change. */
    private static Path backdated(Path file) throws IOException {
        return Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }

    private static @Nullable FolderMarks read(Path folder) {
        try {
            return Json.MAPPER.readValue(Files.readAllBytes(folder.resolve(FILE)), FolderMarks.class);
        } catch (IOException | JacksonException _) {
            return null;
        }
    }
}
