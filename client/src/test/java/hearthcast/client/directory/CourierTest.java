package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.directory.Inquirer.Call;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.InquiryDecoder;
import hearthcast.protocol.message.TidingsEncoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import java.io.IOException;
import java.net.URI;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CourierTest {
    private static final Credentials ME = new Credentials(1, 0, new Key(1, 2));
    private static final URI SOURCE = URI.create("http://scheduler:7300");
    private static final Call POLL = new Call("/poll?", new byte[0]);
    private static final Call REPORT = new Call("/report?", new byte[1]);
    private static final byte[] BY_HTTP = {1};
    private static final long DAY_MS = 86_400_000;

    private long nowMs;
    private final Courier courier = new Courier(() -> nowMs);
    private final Inquirer inquirer = new Inquirer((_, datagram) -> answer(datagram));
    private Key schedulersKey = ME.key();
    private int mostBytesBack = Outbound.MAX_BYTES;
    private int answerBytes = 10;
    private boolean declines;
    private int sent;

    @BeforeEach
    void connect() {
        courier.sendThrough(inquirer);
        courier.sealAs(ME);
        courier.locate(SOURCE, 7L);
    }

    @Test
    void aWayBackThatDropsLargePacketsDelaysOneLookUpAndIsTriedAgainAtFullSize() throws IOException {
        mostBytesBack = 1_000;
        assertThat(goesByDatagram(POLL, false)).isTrue();
        answerBytes = 1_100;
        assertThat(goesByDatagram(POLL, false)).isFalse();
        assertThat(sent).isEqualTo(3);

        answerBytes = 10;
        assertThat(goesByDatagram(POLL, true)).isFalse();
        nowMs += DAY_MS;
        assertThat(goesByDatagram(POLL, false)).isFalse();
        assertThat(goesByDatagram(REPORT, false)).isFalse();
        assertThat(sent).isEqualTo(3);
        assertThat(goesByDatagram(POLL, true)).isFalse();
        assertThat(sent).isEqualTo(4);

        mostBytesBack = Outbound.MAX_BYTES;
        nowMs += DAY_MS;
        assertThat(goesByDatagram(POLL, true)).isTrue();
        assertThat(goesByDatagram(REPORT, false)).isTrue();
    }

    @Test
    void anAnswerUnderAnotherKeyIsNone() throws IOException {
        schedulersKey = new Key(3, 4);
        assertThat(goesByDatagram(POLL, true)).isFalse();
    }

    @Test
    void aReportIsInDoubtOnlyIfADatagramWentUnanswered() throws IOException {
        assertThat(goesByDatagram(POLL, true)).isTrue();
        declines = true;
        assertThatThrownBy(this::reportWhileHttpFails).isExactlyInstanceOf(IOException.class);

        assertThat(goesByDatagram(POLL, true)).isFalse();
        mostBytesBack = 0;
        assertThatThrownBy(this::reportWhileHttpFails).isInstanceOf(Courier.MayHaveArrived.class);
    }

    @Test
    void afterHttpHasFailedItIsTriedAgainFirst() throws IOException {
        courier.doubtHttpAt(SOURCE);

        assertThat(goesByDatagram(POLL, true)).isFalse();
        assertThat(goesByDatagram(POLL, true)).isTrue();
    }

    @Test
    void aLongCallGoesByHttp() throws IOException {
        assertThat(goesByDatagram(new Call("?".repeat(Inquirer.MOST_BYTES), new byte[0]), true))
                .isTrue();
        assertThat(goesByDatagram(new Call("?".repeat(Inquirer.MOST_BYTES + 1), new byte[0]), true))
                .isFalse();
    }

    private void reportWhileHttpFails() throws IOException {
        var _ = courier.carry(SOURCE, REPORT, false, () -> {
            throw new IOException("refused");
        });
    }

    private boolean goesByDatagram(Call call, boolean mayWait) throws IOException {
        return courier.carry(SOURCE, call, mayWait, () -> BY_HTTP).length != BY_HTTP.length;
    }

    private void answer(byte[] datagram) {
        sent++;
        Inbound inbound = new Inbound();
        assertThat(inbound.open(new UnsafeBuffer(datagram), datagram.length, ME, new Mac()))
                .isTrue();
        InquiryDecoder inquiry = inbound.read(new InquiryDecoder());
        Outbound outbound = new Outbound();
        TidingsEncoder tidings = outbound.begin(new TidingsEncoder())
                .number(inquiry.number())
                .cookie(5)
                .isDeclined((short) (declines ? 1 : 0))
                .putBody(new byte[answerBytes], 0, answerBytes);
        int length =
                outbound.seal(tidings, ME.id(), 0, new Mac().use(schedulersKey), inquiry.isTrial() * datagram.length);
        if (length <= mostBytesBack) {
            inquirer.onDatagram(outbound.datagram(), length);
        }
    }
}
