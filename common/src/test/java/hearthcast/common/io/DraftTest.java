package hearthcast.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftTest {
    @TempDir
    Path folder;

    @Test
    void theTargetChangesOnlyOnCommitAndNothingIsLeftBehind() throws IOException {
        Path target = Files.writeString(folder.resolve("report"), "old");
        var usual = Files.getPosixFilePermissions(target);
        try (Draft abandoned = Draft.of(target);
                Draft draft = Draft.of(target)) {
            Files.writeString(draft.path(), "new");
            Files.writeString(abandoned.path(), "half");
            assertThat(target).hasContent("old");
            draft.commit();
        }

        assertThat(target).hasContent("new");
        assertThat(Files.getPosixFilePermissions(target)).isEqualTo(usual);
        assertThat(folder.toFile().list()).containsExactly("report");
    }

    @Test
    void storedDataIsForItsOwnerAlone() throws IOException {
        Path key = folder.resolve("keys/key");
        DurableFiles.write(key, new byte[] {1}, new byte[] {2});

        assertThat(key).hasBinaryContent(new byte[] {1, 2});
        assertThat(Files.getPosixFilePermissions(key)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
}
