package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** ffmpeg and VLC play one period of a live MPD, and never go on to the next. */
class LeapingMpdTest extends ChannelStage {
    @Test
    @ExpectedToFail(value = "a rival may have used the period's names", withExceptions = AssertionError.class)
    void aLeapOnTheSameEncoderGoesOnInItsPeriod() throws Exception {
        start(encoder, "top.mpd", false);
        for (int segment = 0; segment < 3; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        cluster.standBy(0);
        cluster.crashedUnder = 0;

        start(encoder, "top.mpd", false);
        encode(3, HIGH, LOW);
        encode(4, HIGH, LOW);

        assertThat(cluster.text("tv/top.mpd")).containsOnlyOnce("<Period");
    }
}
