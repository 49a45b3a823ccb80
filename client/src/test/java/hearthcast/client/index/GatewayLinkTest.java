package hearthcast.client.index;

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
    void anInterstitialIsALinkUnlessItIsElsewhere() {
        String text = """
                #EXT-X-DATERANGE:ID="1",CLASS="com.apple.hls.interstitial",X-ASSET-URI="recap/i.m3u8",X-A=1
                #EXT-X-DATERANGE:ID="2",X-ASSET-LIST="ads.json?n=2",X-B=1
                #EXT-X-DATERANGE:ID="3",X-ASSET-URI="https://ads.example/i.m3u8"
                """;

        assertThat(GatewayLink.inPlaylist(text))
                .containsExactly(
                        new GatewayLink(text.indexOf("\",X-A="), null),
                        new GatewayLink(text.indexOf("\",X-B="), "n=2"));
    }

    @Test
    void aQueryGoesAfterTheUrisOwnAndBeforeItsFragment() {
        String text = "#EXT-X-MAP:URI=\"../i.mp4\",X=1\r\n a%20b.ts?v={$v}#t \r\n";

        assertThat(GatewayLink.inPlaylist(text))
                .containsExactly(
                        new GatewayLink(text.indexOf("\",X"), null), new GatewayLink(text.indexOf("#t"), "v={$v}"));
    }
}
