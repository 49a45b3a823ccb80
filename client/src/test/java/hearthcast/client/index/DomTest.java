package hearthcast.client.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import org.junit.jupiter.api.Test;

class DomTest {
    @Test
    void prefixesThatAPackagerForgotAreDeclaredAndOthersLeftAlone() throws Exception {
        String mpd = """
                <MPD xmlns="urn:mpeg:dash:schema:mpd:2011"><Period xml:lang="en" xmlns:own="urn:own"><own:A/>\
                <ContentProtection cenc:default_KID="1"><mspr:pro>x</mspr:pro></ContentProtection></Period></MPD>""";

        String text = Dom.text(Dom.parse(new ByteArrayInputStream(mpd.getBytes(UTF_8))));

        assertThat(text)
                .contains(
                        "xmlns:cenc=\"urn:mpeg:cenc:2013\"",
                        "cenc:default_KID=\"1\"",
                        "<mspr:pro xmlns:mspr=\"urn:microsoft:playready\">x</mspr:pro>")
                .containsOnlyOnce("xmlns:own=")
                .doesNotContain("xmlns:xml");
    }
}
