package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.Played;
import hearthcast.client.index.Piece;
import hearthcast.core.catalog.Nonce;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class FileSenderTest {
    private static final int SLICES = 8;

    private final Memory memory = new Memory(1);
    private final Reply reply = new Reply(new SteadyPlayer());
    private final AtomicBoolean hasRival = new AtomicBoolean();

    private final Piece piece = Piece.of(0, new byte[SLICES * Reply.SLICE_BYTES], 2, 0, true);
    private final Set<Memory.Share> rooms = new HashSet<>();
    private final FutureTask<Void> rival = new FutureTask<>(() -> {
        memory.take("another segment", 1, Duration.ofMinutes(10)).close();
        return null;
    });

    @Test
    void aPlayerThatReadsSteadilyKeepsItsSegmentWhileAnotherWaitsForTheRoom() throws Exception {
        var file = new OpenTitles.Found.File(
                new Playback(0, Nonce.NONE, null, new Segments(null), _ -> {}), "video/mp2t", List.of(piece), false);
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/show/a.ts");

        var request = new Request(head, "", 0, Target.parse(head.uri()), Player.of(head.headers()), new Patience());
        new FileSender(file, request, reply, memory, (_, _) -> {}, new Played()).send();

        rival.get();
        assertThat(reply.bodyBytes()).isEqualTo(piece.length());
        assertThat(rooms).hasSize(1);
    }

    /** Takes every slice, each within one wait, however slow the machine is. */
    private final class SteadyPlayer extends EmbeddedChannel {
        @Override
        public ChannelFuture writeAndFlush(Object message) {
            if (!hasRival.getAndSet(true)) {
                Thread.ofVirtual().start(rival);
                while (!memory.isWanted()) {
                    LockSupport.parkNanos(1_000_000);
                }
            }
            if (message instanceof DefaultHttpContent) {
                try (Memory.Share room = memory.tryTake(piece.key(0), piece.length())) {
                    rooms.add(room);
                }
            }
            return new DefaultChannelPromise(this) {
                @Override
                public boolean await(long ms) throws InterruptedException {
                    if (trySuccess()) {
                        Thread.sleep(100);
                    }
                    return true;
                }
            };
        }
    }
}
