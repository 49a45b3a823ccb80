package hearthcast.client.directory;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.InquiryEncoder;
import hearthcast.protocol.message.TidingsDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A home's end of calls to the directory that are one datagram each way. Thread-safe. */
public final class Inquirer {
    /** Of a call's target and body together. */
    static final int MOST_BYTES = Outbound.MAX_BYTES
            - Outbound.OVERHEAD_BYTES
            - InquiryEncoder.BLOCK_LENGTH
            - InquiryEncoder.targetHeaderLength()
            - InquiryEncoder.bodyHeaderLength();

    /** A report is padded to this, which leaves room for a {@link Played.Tally} in its answer. */
    private static final int REPORT_BYTES = 400;

    private static final SecureRandom NUMBERS = new SecureRandom();

    /** Sends from any thread. */
    public interface Mailbox {
        void send(long shard, byte[] datagram);
    }

    /** A poll's body is empty. */
    public record Call(String target, byte[] body) {
        /** A trial has its answer padded as much as itself. */
        public byte[] sealed(Credentials me, long number, long cookie, boolean isTrial) {
            Outbound outbound = new Outbound();
            byte[] text = target.getBytes(US_ASCII);
            InquiryEncoder inquiry = outbound.begin(new InquiryEncoder())
                    .number(number)
                    .cookie(cookie)
                    .isTrial((short) (isTrial ? 1 : 0))
                    .putTarget(text, 0, text.length)
                    .putBody(body, 0, body.length);
            int leastBytes = body.length == 0 ? Outbound.MAX_BYTES : REPORT_BYTES;
            byte[] datagram =
                    new byte[outbound.seal(inquiry, me.id(), me.epoch(), new Mac().use(me.key()), leastBytes)];
            outbound.datagram().getBytes(0, datagram);
            return datagram;
        }
    }

    /**
     * @param body null if the scheduler has declined
     * @param isOnlyTry whether no earlier try can have been taken
     */
    record Answer(byte @Nullable [] body, long cookie, boolean isOnlyTry) {}

    private record Open(Credentials me, BlockingQueue<Answer> answers) {}

    private final Mailbox mailbox;
    private final Map<Long, Open> byNumber = new ConcurrentHashMap<>();

    public Inquirer(Mailbox mailbox) {
        this.mailbox = mailbox;
    }

    /** Returns whether the datagram is of the kind that only this class reads. */
    public boolean onDatagram(DirectBuffer datagram, int length) {
        if (Inbound.claimedType(datagram, length) != TidingsDecoder.TEMPLATE_ID) {
            return false;
        }
        Inbound inbound = new Inbound();
        try {
            if (inbound.frame(datagram, length)) {
                TidingsDecoder tidings = inbound.read(new TidingsDecoder());
                Open open = byNumber.get(tidings.number());
                if (open != null && inbound.isSealed(new Mac().use(open.me.key()))) {
                    byte[] body = new byte[tidings.bodyLength()];
                    tidings.getBody(body, 0, body.length);
                    var _ = open.answers.offer(
                            new Answer(tidings.isDeclined() == 0 ? body : null, tidings.cookie(), true));
                }
            }
        } catch (IndexOutOfBoundsException cutShort) {
            // As if it were lost.
        }
        return true;
    }

    /** Blocks, and returns null if no answer comes. A trial is sent once, and any other call twice if need be. */
    @Nullable
    Answer ask(long shard, Credentials me, Call call, long cookie, boolean isTrial, long patienceMs)
            throws InterruptedIOException {
        long number = NUMBERS.nextLong();
        byte[] datagram = call.sealed(me, number, cookie, isTrial);
        Open open = new Open(me, new ArrayBlockingQueue<>(1));
        byNumber.put(number, open);
        try {
            for (int tries = 1; tries <= (isTrial ? 1 : 2); tries++) {
                mailbox.send(shard, datagram);
                Answer answer = open.answers.poll(patienceMs, TimeUnit.MILLISECONDS);
                if (answer != null) {
                    return new Answer(answer.body, answer.cookie, tries == 1);
                }
            }
            return null;
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            byNumber.remove(number);
        }
    }
}
