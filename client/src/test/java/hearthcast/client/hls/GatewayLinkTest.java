package hearthcast.client.hls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayLinkTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "https://h/k",
                "//h/k",
                "{$ks}/k",
                "ht{$t}p://h",
                "\\\\h\\k",
                "/\\h/k",
                " //h/k",
                "ht\ttp://h",
                "skd:k",
                "/\t/h"
            })
    void whatAPlayerMightReadAsAnotherHostIsNoLink(String uri) {
        assertThat(GatewayLink.inPlaylist("#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"" + uri + "\"\n" + uri + "\n"))
                .isEmpty();
    }

    @Test
    void aQueryGoesAfterTheUrisOwnAndBeforeItsFragment() {
        String text = "#EXT-X-MAP:URI=\"../i.mp4\",X=1\r\n a%20b.ts?v={$v}#t \r\n";

        assertThat(GatewayLink.inPlaylist(text))
                .containsExactly(
                        new GatewayLink(text.indexOf("\",X"), null), new GatewayLink(text.indexOf("#t"), "v={$v}"));
    }
}
