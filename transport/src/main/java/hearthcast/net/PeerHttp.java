package hearthcast.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import hearthcast.core.Address;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.transfer.Chunks;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The text of the peer protocol, which docs/transport.md describes. Messages are written as bytes here, not by an
 * encoder in the pipeline, because the pacer has to count every byte before it goes out.
 */
final class PeerHttp {
    static final byte[] TURNED_AWAY = ascii("HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n");

    private static final int MAX_LINE_BYTES = 256;
    private static final int MAX_HEADER_BYTES = 1_024;
    private static final int MAX_PIECE_BYTES = 1 << 20;

    private static final String SEGMENTS = "/v1/segments/";
    private static final String PROOF_PATH = "/v1/proof";
    private static final String PROOF_HEADER = "Hearthcast-Proof";
    private static final Pattern RANGE = Pattern.compile("chunks=([0-9]{1,2})-([0-9]{1,2})");
    private static final Pattern LEASE =
            Pattern.compile("Lease ([A-Za-z0-9_-]{" + Math.ceilDiv(Ticket.BYTES * 4, 3) + "})");
    private static final Pattern PROOF = Pattern.compile("([0-9]{1,9}) ([0-9a-f]{1,16})");

    /** A request for chunks {@code first} up to, not including, {@code end}. */
    record Ask(Ticket ticket, int first, int end) {}

    record Proof(int bytes, long proof) {
        static final Proof NONE = new Proof(0, 0);
    }

    private PeerHttp() {}

    static HttpDecoderConfig limits() {
        return new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_PIECE_BYTES);
    }

    static byte[] ask(long address, Ticket ticket, int first, int end) {
        return ascii("GET " + SEGMENTS + SegmentKey.format(ticket.segment()) + " HTTP/1.1\r\nHost: "
                + Address.format(address) + "\r\nRange: chunks=" + first + "-" + (end - 1)
                + "\r\nAuthorization: Lease "
                + Base64.getUrlEncoder().withoutPadding().encodeToString(ticket.toBytes()) + "\r\n\r\n");
    }

    static @Nullable Ask readAsk(HttpRequest request) {
        Matcher range = RANGE.matcher(request.headers().get(HttpHeaderNames.RANGE, ""));
        Matcher lease = LEASE.matcher(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (!request.method().equals(HttpMethod.GET) || !range.matches() || !lease.matches()) {
            return null;
        }
        Ticket ticket = Ticket.fromBytes(Base64.getUrlDecoder().decode(lease.group(1)));
        int first = Integer.parseInt(range.group(1));
        int end = Integer.parseInt(range.group(2)) + 1;
        boolean good = first < end
                && end <= Chunks.COUNT
                && request.uri().equals(SEGMENTS + SegmentKey.format(ticket.segment()));
        return good ? new Ask(ticket, first, end) : null;
    }

    static byte[] partialContent(int first, int end, int bodyBytes) {
        return ascii("HTTP/1.1 206 Partial Content\r\nContent-Range: chunks " + first + "-" + (end - 1) + "/"
                + Chunks.COUNT + "\r\nContent-Length: " + bodyBytes + "\r\n\r\n");
    }

    static byte[] proof(long address, int bytes, long proof) {
        return ascii("POST " + PROOF_PATH + " HTTP/1.1\r\nHost: " + Address.format(address) + "\r\n" + PROOF_HEADER
                + ": " + bytes + " " + Long.toHexString(proof) + "\r\n\r\n");
    }

    static Proof readProof(HttpRequest request) {
        Matcher proof = PROOF.matcher(request.headers().get(PROOF_HEADER, ""));
        return request.method().equals(HttpMethod.POST) && request.uri().equals(PROOF_PATH) && proof.matches()
                ? new Proof(Integer.parseInt(proof.group(1)), Long.parseUnsignedLong(proof.group(2), 16))
                : Proof.NONE;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
