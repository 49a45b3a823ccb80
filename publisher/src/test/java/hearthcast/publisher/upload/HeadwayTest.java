package hearthcast.publisher.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeadwayTest {
    private final AtomicLong nowNs = new AtomicLong();
    private final Headway headway = new Headway(nowNs::get);

    @Test
    void everyNewSliceIsHeadwayAndOneThatIsSentAgainIsNot() {
        nowNs.set(100);
        headway.onSlice("a", 20, 50);
        assertThat(headway.idleNs()).isZero();

        nowNs.set(130);
        headway.onSlice("a", 10, 50);
        headway.onSlice("a", 20, 50);
        assertThat(headway.idleNs()).isEqualTo(30);

        headway.onSlice("a", 50, 50);
        assertThat(headway.idleNs()).isZero();
    }
}
