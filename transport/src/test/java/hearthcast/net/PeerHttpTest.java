package hearthcast.net;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.media.TestSegments;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PeerHttpTest {
    @Property(seed = "1", tries = 200)
    void anyTicketAndRangeSurviveTheTrip(
            @ForAll long term, @ForAll long segment, @ForAll long seal, @ForAll @IntRange(max = 31) int first) {
        Ticket ticket = new Ticket(3, term, 4, 5, segment, 6, 32, 255, -seal, seal);
        assertThat(PeerHttp.readAsk(decode(PeerHttp.ask(1, ticket, first, 32))))
                .isEqualTo(new PeerHttp.Ask(ticket, first, 32));
    }

    @Property(seed = "2", tries = 200)
    void anyProofSurvivesTheTrip(@ForAll @IntRange(min = 1, max = 32 << 20) int bytes, @ForAll long proof) {
        assertThat(PeerHttp.readProof(decode(PeerHttp.proof(1, bytes, proof))))
                .isEqualTo(new PeerHttp.Proof(bytes, proof));
    }

    @Property(seed = "3", tries = 3_000)
    void aMangledRequestIsRefusedOrStillWellFormed(@ForAll long seed, @ForAll boolean isProof) {
        Random random = new Random(seed);
        byte[] bytes = isProof ? PeerHttp.proof(1, 2_000_000, seed) : PeerHttp.ask(1, TestSegments.ticket(42), 10, 20);
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            bytes[random.nextInt(bytes.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : '0' + random.nextInt(10));
        }
        HttpRequest request = decode(bytes);
        if (request != null) {
            assertThat(PeerHttp.readProof(request).bytes()).isNotNegative();
            PeerHttp.Ask ask = PeerHttp.readAsk(request);
            if (ask != null) {
                assertThat(ask.end()).isBetween(ask.first() + 1, 32);
                assertThat(request.uri())
                        .endsWith(SegmentKey.format(ask.ticket().segment()));
            }
        }
    }

    private static HttpRequest decode(byte[] bytes) {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder(PeerHttp.limits()));
        channel.writeInbound(Unpooled.wrappedBuffer(bytes));
        HttpRequest request = channel.readInbound();
        channel.finishAndReleaseAll();
        return request == null || request.decoderResult().isFailure() ? null : request;
    }
}
