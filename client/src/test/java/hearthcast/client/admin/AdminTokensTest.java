package hearthcast.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class AdminTokensTest {
    @Test
    void aServerThatWasNotCalledUnderTheMiddleTokenIsShownThatToo() {
        AtomicReference<String> file = new AtomicReference<>("first");
        AdminTokens tokens = new AdminTokens(file::get);
        file.set("middle");
        assertThat(tokens.onRefused(URI.create("https://called:1"), Set.of("first")))
                .isTrue();
        file.set("last");
        URI idle = URI.create("https://idle:1");

        assertThat(tokens.onRefused(idle, Set.of("first"))).isTrue();
        assertThat(tokens.of(idle)).isEqualTo("last");
        assertThat(tokens.onRefused(idle, Set.of("first", "last"))).isTrue();
        assertThat(tokens.of(idle)).isEqualTo("middle");
        assertThat(tokens.onRefused(idle, Set.of("first", "middle", "last"))).isFalse();
    }
}
