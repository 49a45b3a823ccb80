package hearthcast.server.directory;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hearthcast.client.directory.Courier;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.ReportCodec;
import hearthcast.common.io.Json;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.protocol.Batch;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.InquiryDecoder;
import hearthcast.protocol.message.TidingsEncoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.server.health.Voices;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.security.SecureRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Stands before a shard, and takes the polls and reports that come to its port by datagram. They go to the code that answers them by
 * HTTP, and come out of the same share of the cap. No answer is longer than its inquiry. Whatever is not quick and plain is
 * <em>declined</em>, and the home asks by HTTP. The shard's thread owns it.
 *
 * @param <N> what gets all other datagrams
 */
public final class InquiryDesk<N extends Node> implements Node {
    /** New homes need the TCP port, and cannot complain. So if nobody has been through it for this long, those that can are sent to try. */
    static final long HTTP_TRIED_EVERY_US = 15_000_000;

    /** A cookie lasts between one and two of these. A home reports just after a poll, or polls more often. */
    static final long COOKIE_PERIOD_US = 30_000_000;

    private static final int BARE_BYTES =
            Outbound.OVERHEAD_BYTES + TidingsEncoder.BLOCK_LENGTH + TidingsEncoder.bodyHeaderLength();
    private static final byte[] NOTHING = {};
    private static final String POLL = ExcerptReply.POLL + "?";

    /** Takes a report that its home has sealed, by either carrier. */
    interface Reports {
        /** The home has shown that it gets answers at this address. Returns the tally for it to carry, if any. */
        Played.@Nullable Tally hear(Played.Report report, long address);
    }

    private final Env env;
    private final Supplier<Keyring> keys;
    private final DirectorySupply supply;
    private final Outlet outlet;
    private final Reports reports;
    private final Voices voices;
    private final N next;
    private final Inbound inbound = new Inbound();
    private final Outbound outbound = new Outbound();
    private final InquiryDecoder inquiry = new InquiryDecoder();
    private final TidingsEncoder tidings = new TidingsEncoder();
    private final Mac homeMac = new Mac();
    private final Mac cookies;
    private long repliesByHttp;
    private long httpTriedUs = Times.LONG_AGO;

    InquiryDesk(Env env, Supplier<Keyring> keys, DirectorySupply supply, Reports reports, Voices voices, N next) {
        this.env = env;
        this.keys = keys;
        this.supply = supply;
        this.outlet = supply.outlet();
        this.reports = reports;
        this.voices = voices;
        this.next = next;
        SecureRandom random = new SecureRandom();
        cookies = new Mac().use(new Key(random.nextLong(), random.nextLong()));
    }

    public N next() {
        return next;
    }

    @Override
    public void expect(Batch batch) {
        next.expect(batch);
    }

    @Override
    public void onWake() {
        next.onWake();
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        if (Inbound.claimedType(datagram, length) == InquiryDecoder.TEMPLATE_ID && opens(datagram, length)) {
            onInquiry(Math.min(length, Outbound.MAX_BYTES), from);
        } else {
            next.onDatagram(datagram, length, from);
        }
    }

    /** A revoked home is answered too, since that is how it learns. */
    private boolean opens(DirectBuffer datagram, int length) {
        return length >= BARE_BYTES
                && inbound.frame(datagram, length)
                && inbound.hasBlock(InquiryDecoder.BLOCK_LENGTH)
                && homeMac.useHomeKey(keys.get(), inbound.epoch(), inbound.home())
                && inbound.isSealed(homeMac);
    }

    private void onInquiry(int mostBytes, long from) {
        if (!outlet.payNow(ServerLink.HEADER_BYTES + BARE_BYTES, true)) {
            return;
        }
        inbound.read(inquiry);
        long period = Math.floorDiv(env.nowUs(), COOKIE_PERIOD_US);
        byte[] body;
        try {
            body = answer(mostBytes - BARE_BYTES, from, period);
        } catch (IOException | RuntimeException e) {
            // An enrolled home can seal any nonsense, which must not stop the shard. By HTTP it is told what is wrong.
            body = null;
        }
        byte[] sent = body == null ? NOTHING : body;
        outbound.begin(tidings)
                .number(inquiry.number())
                .cookie(cookie(from, period))
                .isDeclined((short) (body == null ? 1 : 0))
                .putBody(sent, 0, sent.length);
        // While the share is short, a trial passes on a plain answer. Padding would cost more than the call by HTTP
        // that it saves.
        boolean pads = body != null
                && inquiry.isTrial() != 0
                && !outlet.isBusy()
                && outlet.payNow(mostBytes - BARE_BYTES - body.length, false);
        int leastBytes = pads ? mostBytes : 0;
        outbound.sendPadded(env, from, tidings, inbound.home(), inbound.epoch(), homeMac, leastBytes);
    }

    private byte @Nullable [] answer(int mostBytes, long from, long period) throws IOException {
        byte[] text = new byte[inquiry.targetLength()];
        inquiry.getTarget(text, 0, text.length);
        byte[] body = new byte[inquiry.bodyLength()];
        inquiry.getBody(body, 0, body.length);
        String target = new String(text, US_ASCII);
        boolean isTrial = inquiry.isTrial() != 0;
        if (target.equals(Played.ROUTE)) {
            return !isTrial && isAt(from, period) ? report(body, from, mostBytes) : null;
        } else if (target.equals(Courier.WORDS)) {
            return !isTrial && isAt(from, period) && !keys.get().isRevoked(inbound.home()) ? words(body, from) : null;
        } else if (!target.startsWith(POLL) || isHttpUntried()) {
            return null;
        }
        AdminRequest request = new AdminRequest(target.substring(POLL.length()), body, Addresses.toSocket(from));
        return supply.excerptWithin(request, mostBytes, bytes -> outlet.payNow(bytes, false));
    }

    private boolean isHttpUntried() {
        long replies = outlet.repliesByHttp();
        httpTriedUs = replies == repliesByHttp ? httpTriedUs : env.nowUs();
        repliesByHttp = replies;
        return env.nowUs() - httpTriedUs > HTTP_TRIED_EVERY_US;
    }

    private byte[] words(byte[] body, long from) {
        LongBuffer packed = ByteBuffer.wrap(body).asLongBuffer();
        voices.hear(
                inbound.home(),
                from,
                IntStream.range(0, packed.capacity()).mapToObj(packed::get).toList());
        return NOTHING;
    }

    /** Its answer may be left out. */
    private byte[] report(byte[] body, long from, int mostBytes) throws IOException {
        Played.Tally told = reports.hear(ReportCodec.unpack(body, inbound.home(), inbound.epoch()), from);
        byte[] tally = told == null ? NOTHING : Json.MAPPER.writeValueAsBytes(told);
        return tally.length > 0 && tally.length <= mostBytes && outlet.payNow(tally.length, false) ? tally : NOTHING;
    }

    /** Whether the home has had an answer in that network. Else one liar could speak for any number of them. */
    private boolean isAt(long from, long period) {
        return inquiry.cookie() == cookie(from, period) || inquiry.cookie() == cookie(from, period - 1);
    }

    private long cookie(long from, long period) {
        return cookies.cookie(inbound.home(), Voices.network(from), period);
    }
}
