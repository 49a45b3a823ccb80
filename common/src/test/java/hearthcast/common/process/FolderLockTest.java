package hearthcast.common.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
    private static final int NOBODY = 65_534;

    @Test
    void rootIsKeptOutOfAFolderThatAnotherUserRunsIn(@TempDir Path folder) throws IOException {
        assumeTrue(Files.getAttribute(folder, "unix:uid").equals(0), "needs root");
        Files.setAttribute(folder, "unix:uid", NOBODY); // as a container's volume may be
        FolderLock.take(folder).close();
        FolderLock.take(folder).close();

        Files.setAttribute(folder.resolve(FolderLock.FILE), "unix:uid", NOBODY);
        assertThatThrownBy(() -> FolderLock.take(folder))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("runuser -u");
        assertThat(folder.toFile().list()).containsExactly(FolderLock.FILE);
    }
}
