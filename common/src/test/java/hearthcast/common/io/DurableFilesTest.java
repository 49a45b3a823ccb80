package hearthcast.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.process.FolderLock;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir
    Path temp;

    @Test
    void everyFolderThatAWriteMakesIsFlushedInItsParent() throws Throwable {
        assertThat(flushedBy(() -> DurableFiles.write(temp.resolve("a/b/file"), new byte[1])))
                .contains(temp, temp.resolve("a"), temp.resolve("a/b"));
        assertThat(flushedBy(() -> DurableFiles.write(temp.resolve("a/b/next"), new byte[1])))
                .doesNotContain(temp, temp.resolve("a"));
    }

    @Test
    void aNewDataFolderIsFlushedInItsParent() throws Throwable {
        assertThat(flushedBy(() -> FolderLock.take(temp.resolve("a/data")).close()))
                .contains(temp, temp.resolve("a"));
    }

    private List<Path> flushedBy(Executable work) throws Throwable {
        Path events = temp.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            work.execute();
            recording.stop();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }
}
