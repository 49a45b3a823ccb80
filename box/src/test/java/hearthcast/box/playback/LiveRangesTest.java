package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveRangesTest extends ChannelStage {
    @Test
    void noBrowserKeepsARangeOfALiveFileWhoseTagChangesAsItGrows() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);
        var range = cluster.get("tv/900-0.m4s", "Range", "bytes=0-1");

        assertThat(range.statusCode()).isEqualTo(206);
        assertThat(range.headers().firstValue("Cache-Control")).hasValue("no-store");
        assertThat(cluster.get("tv/900-0.m4s").headers().firstValue("Cache-Control"))
                .hasValue("no-cache");
    }
}
