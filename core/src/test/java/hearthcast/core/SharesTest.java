package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.Origin;
import hearthcast.wire.ShareDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharesTest {
    private final Stage stage = new Stage(Stage.SHARD_A, Stage.SHARD_B);

    @Test
    void shardsAreLentOnlyWhatTheOriginCanSend() {
        Origin origin = stage.origin(100_000_000);
        stage.shard(Stage.SHARD_A);
        stage.shard(Stage.SHARD_B);
        assertThat(lentBytesPerS()).isEqualTo(97_500_000);

        origin.canSend(10_000_000);
        assertThat(lentBytesPerS()).isEqualTo(10_000_000);

        origin.canSend(1_000_000_000);
        assertThat(lentBytesPerS()).isEqualTo(97_500_000);
    }

    private long lentBytesPerS() {
        stage.runMs(500);
        List<Stage.Datagram> shares = stage.sent(ShareDecoder.TEMPLATE_ID);
        return shares.subList(shares.size() - 2, shares.size()).stream()
                .mapToLong(share -> share.read(new ShareDecoder()).bytesPerS())
                .sum();
    }
}
