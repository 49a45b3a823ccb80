package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Links to a title name its top playlist, so the operator hears when a new edition lacks that. */
class FormerTopsTest extends PackageStage implements EditionUpload.Listener {
    private final List<String> notices = new ArrayList<>();

    FormerTopsTest() throws IOException {}

    @Test
    void aNewEditionSaysWhichUrlItHasLost() throws Exception {
        replaceWith(film("one", "master.m3u8"));
        replaceWith(film("two", "master.m3u8"));
        assertThat(notices).isEmpty();

        replaceWith(film("three", "index.m3u8"));

        assertThat(cluster.get("show/master.m3u8").statusCode()).isEqualTo(404);
        assertThat(cluster.get("show/").headers().firstValue("Location")).contains("/show/index.m3u8");
        assertThat(notices).singleElement().asString().contains("no /show/master.m3u8,", "404");
    }

    @Test
    void soDoesOneThatReplacesAChannel() throws Exception {
        new LiveStream(film("one", "live.m3u8"), 0, _ -> {}).start(cluster, "show", 0);

        replaceWith(film("two", "master.m3u8"));

        assertThat(notices).singleElement().asString().contains("no /show/live.m3u8,");
    }

    private Path film(String name, String top) throws IOException {
        write(name + "/1.ts", name);
        write(name + "/" + name + ".m3u8", playlist("", "1.ts"));
        return write(name + "/" + top, master(name + ".m3u8"));
    }

    private void replaceWith(Path top) throws Exception {
        new EditionUpload(cluster, this).publish(new Edition(top), "show");
    }

    @Override
    public void onProgress(long sentBytes, long totalBytes) {}

    @Override
    public void onNotice(String notice) {
        notices.add(notice);
    }
}
