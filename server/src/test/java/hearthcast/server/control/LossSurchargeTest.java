package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossSurchargeTest {
    private long nowUs;
    private final LossSurcharge surcharge = new LossSurcharge(() -> nowUs);

    @Test
    void aReplyCostsWhatItsLikeHaveLatelyCostWithTheirRetransmissions() {
        assertThat(surcharge.priceOf(1_000)).isEqualTo(1_000);

        for (int reply = 0; reply < 300; reply++, nowUs += 50_000) {
            surcharge.onSent(1_000);
            surcharge.onResent(3_000);
        }
        assertThat(surcharge.priceOf(1_000)).isBetween(3_800, 4_000);

        nowUs += 60_000_000;
        assertThat(surcharge.priceOf(1_000))
                .as("after a minute in which nothing could be sent")
                .isEqualTo(1_000);
    }
}
