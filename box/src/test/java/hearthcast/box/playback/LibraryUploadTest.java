package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.ondemand.LibraryUpload;
import hearthcast.publisher.ondemand.Stamps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LibraryUploadTest {
    private static final List<String> NAMES = List.of("a", "b", "broken", "c");

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private final AtomicLong comparedBytes = new AtomicLong();

    @Test
    void onlyWhatWasTouchedIsReadAndOnlyWhatChangedIsPublished() throws Exception {
        for (String name : List.of("a", "b", "c")) {
            Files.writeString(folder.resolve(name + ".m3u8"), "#EXTM3U\n#EXTINF:2,\n" + name + ".ts\n");
            writeSegment(name, "old");
        }
        assertThat(run()).containsExactly("a published", "b published", "broken failed", "c published");
        assertThat(run()).containsExactly("a unchanged", "b unchanged", "broken failed", "c unchanged");
        assertThat(comparedBytes).hasValue(0);

        Thread.sleep(20); // A tick of the file system's clock.
        writeSegment("a", "old");
        writeSegment("b", "new");
        cluster.titles.remove("c");
        assertThat(run()).containsExactly("a unchanged", "b published", "broken failed", "c published");
        assertThat(cluster.text("b/b.ts")).isEqualTo("new");

        cluster.discard(cluster.current("a").id());
        assertThat(run()).containsExactly("a published", "b unchanged", "broken failed", "c unchanged");
        assertThat(cluster.text("a/a.ts")).isEqualTo("old");
    }

    /** With the same date each time, as a reproducible build gives it. */
    private void writeSegment(String name, String content) throws IOException {
        Files.setLastModifiedTime(Files.writeString(folder.resolve(name + ".ts"), content), FileTime.fromMillis(1000));
    }

    private List<String> run() throws Exception {
        comparedBytes.set(0);
        Stamps stamps = new Stamps(folder.resolve("stamps.json"), false);
        EditionUpload upload = new EditionUpload(cluster, (_, total) -> comparedBytes.set(total));
        var results = new LibraryUpload(cluster, upload, stamps, (_, _) -> {})
                .run(NAMES, name -> new Edition(folder.resolve(name + ".m3u8")));
        stamps.save();
        return results.stream()
                .map(one -> one.name()
                        + (one.failure() != null ? " failed" : one.unchanged() ? " unchanged" : " published"))
                .sorted()
                .toList();
    }
}
