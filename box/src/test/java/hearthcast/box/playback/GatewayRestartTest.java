package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A channel's numbers go on through its editions and the box's restarts. */
class GatewayRestartTest extends ChannelStage {
    private static final String PLAYLIST = "tv/" + HIGH + ".m3u8";

    @TempDir
    Path data;

    @BeforeEach
    void watchTenSegments() throws Exception {
        cluster.restartGateway(data);
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);
        for (int segment = 1; segment < 10; segment++) {
            encode(segment, HIGH, LOW);
        }
        assertThat(cluster.text(PLAYLIST)).contains("900-9.m4s");
    }

    @Test
    void afterANewEdition() throws Exception {
        startAnew();
        String before = cluster.text(PLAYLIST);
        cluster.editions.remove(0);
        cluster.restartGateway(data);

        assertThat(cluster.text(PLAYLIST)).isEqualTo(before).contains("MEDIA-SEQUENCE:10\n");
    }

    @Test
    void duringOne() throws Exception {
        cluster.restartGateway(data);
        startAnew();

        assertThat(cluster.text(PLAYLIST)).contains("MEDIA-SEQUENCE:10\n", "#EXT-X-DISCONTINUITY\n");
    }

    @Test
    void aDamagedFileCostsOnlyTheNumbers() throws Exception {
        cluster.restartGateway(null);
        Files.write(data.resolve("numbering"), new byte[40]);
        cluster.restartGateway(data);

        assertThat(cluster.text(PLAYLIST)).contains("900-9.m4s");
    }

    private void startAnew() throws IOException {
        running.clear();
        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.ladder(HIGH, LOW);
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);
    }
}
