package hearthcast.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.EnvelopeDecoder;
import hearthcast.protocol.message.SettledEncoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ShapesTest {
    @Test
    void aLedgersAnswerIsFramedOnlyIfItIsWholeAndItsVerdictsAreKnown() {
        Outbound outbound = new Outbound();
        SettledEncoder settled = outbound.begin(new SettledEncoder()).batch(1);
        settled.verdictsCount(2).next().verdict(Verdict.CREDITED).next().verdict(Verdict.EXPIRED);
        int length = outbound.seal(settled, 1, 0, new Mac().use(Key.ZERO), 0);
        UnsafeBuffer datagram = new UnsafeBuffer(outbound.datagram());
        int lastVerdictAt = length - Long.BYTES - SettledEncoder.VerdictsEncoder.sbeBlockLength();

        datagram.putByte(lastVerdictAt, (byte) 9);
        assertThat(new Inbound().frame(datagram, length)).isFalse();

        datagram.putByte(lastVerdictAt, (byte) Verdict.EXPIRED.value());
        for (int sealed = 0; sealed <= length - Long.BYTES; sealed++) {
            datagram.putShort(EnvelopeDecoder.sealedBytesEncodingOffset(), (short) sealed);
            assertThat(new Inbound().frame(datagram, length)).isEqualTo(sealed == length - Long.BYTES);
        }
    }
}
