package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Title;
import org.junit.jupiter.api.Test;

/** Merged restores of control can leave a channel with a replaced edition whose id is the higher. */
class MergedEditionsTest extends PartedStage {
    @Test
    void thePresentEditionKeepsItsParts() throws Exception {
        goOnAir("top.m3u8");
        home.text("tv/hearthcast-part-2-2-0.m4s");
        Title present = home.current("tv");
        home.list(new Title(9, "tv", present.tracks(), true, 0, 0));
        home.list(present);
        part(3, 0, HIGH);

        assertThat(home.text("tv/900.m3u8?_HLS_msn=3&_HLS_part=0")).contains("0.667,URI=\"hearthcast-part-2-3-0.m4s");
    }
}
