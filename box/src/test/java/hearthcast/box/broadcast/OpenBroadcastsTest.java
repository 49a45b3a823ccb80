package hearthcast.box.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The groups of box/src/test/broadcasts/open.txt. Each fails until all its stories hold. After a fix, {@code tools/broadcasts settle}
 * moves those that do.
 */
@Tag("virtual-time")
class OpenBroadcastsTest {
    @Test
    @ExpectedToFail(
            value = "some takeovers and restarts lose or repeat a segment",
            withExceptions = AssertionError.class)
    void eachMomentComesOnce() throws IOException {
        requireHolding("[moments]");
    }

    @Test
    @ExpectedToFail(
            value = "some seams are missing, or differ between renditions",
            withExceptions = AssertionError.class)
    void renditionsShareTheirSeams() throws IOException {
        requireHolding("[seams]");
    }

    @Test
    @ExpectedToFail(value = "listed parts and segments can be denied or changed", withExceptions = AssertionError.class)
    void whatTheGatewayHasListedStays() throws IOException {
        requireHolding("[listed]");
    }

    private static void requireHolding(String group) throws IOException {
        for (String story : KeptStories.open().get(group)) {
            assertThat(Broadcast.play(Story.parse(story)).breaches).as(story).isEmpty();
        }
    }
}
