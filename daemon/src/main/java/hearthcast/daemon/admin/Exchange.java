package hearthcast.daemon.admin;

import hearthcast.daemon.admin.Connection.Piece;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request's body, and its reply. It sends nothing but that reply: no 100 for a caller that expects one, which then goes on. */
final class Exchange {
    private static final Duration BODY_WITHIN = Duration.ofSeconds(30);
    private static final int SENT_AT_ONCE = 64 << 10;

    /** How far the socket's thread may be ahead in reading a body, or behind in sending one. */
    private static final int AHEAD_BYTES = 1 << 20;

    final Connection connection;
    final HttpRequest head;
    private boolean isRead;
    private boolean isBroken;

    Exchange(Connection connection, HttpRequest head) {
        this.connection = connection;
        this.head = head;
        isBroken = head.decoderResult().isFailure();
    }

    /** Reads on until the body ends, or is over so many bytes. Returns whether it ended. */
    boolean read(Consumer<byte[]> pieces, long mostBytes) throws IOException, InterruptedException {
        long untilNs = System.nanoTime() + BODY_WITHIN.toNanos();
        for (long left = mostBytes; !isRead && !isBroken; ) {
            if (!(connection.take(Duration.ofNanos(untilNs - System.nanoTime()), Math.min(left, AHEAD_BYTES))
                    instanceof Piece piece)) {
                isBroken = true;
                throw new IOException("the request's body did not come whole, or in time");
            }
            isRead = piece.isLast();
            left -= piece.bytes().length;
            if (left < 0) {
                return false;
            }
            pieces.accept(piece.bytes());
        }
        return isRead;
    }

    /** Returns whether the connection can take another request. If it throws, no part of the reply may pass for the whole. */
    boolean reply(AdminReply reply, boolean mayKeep) throws IOException, InterruptedException {
        boolean isStreamed = reply.length() == AdminReply.STREAMED;
        boolean isOld = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
        boolean keeps = mayKeep && isRead && !isOld && HttpUtil.isKeepAlive(head);
        HttpResponse response =
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
        response.headers().set("Content-Type", reply.contentType()).set("X-Content-Type-Options", "nosniff");
        HttpUtil.setKeepAlive(response, keeps);
        if (isStreamed) {
            HttpUtil.setTransferEncodingChunked(response, !isOld);
        } else {
            HttpUtil.setContentLength(response, reply.length());
        }
        Body body = new Body(response);
        if (!head.method().equals(HttpMethod.HEAD)) {
            reply.body().writeTo(body);
            if (!isStreamed && body.bytes != reply.length()) {
                throw new IOException("the reply is not of the length that it states");
            }
        }
        body.send(true, true);
        return keeps;
    }

    /** A short reply goes in one packet, with its head. */
    private final class Body extends OutputStream {
        private final ByteArrayOutputStream held = new ByteArrayOutputStream();
        private @Nullable HttpResponse unsentHead;
        private long bytes;
        private long awaitedBytes;

        Body(HttpResponse response) {
            unsentHead = response;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] from, int offset, int length) throws IOException {
            for (int at = 0; at < length; ) {
                if (held.size() == SENT_AT_ONCE) {
                    flush(bytes - awaitedBytes >= AHEAD_BYTES);
                }
                int count = Math.min(length - at, SENT_AT_ONCE - held.size());
                held.write(from, offset + at, count);
                at += count;
                bytes += count;
            }
        }

        @Override
        public void flush() throws IOException {
            flush(true);
        }

        private void flush(boolean waits) throws IOException {
            try {
                send(false, waits);
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }

        void send(boolean isLast, boolean waits) throws IOException, InterruptedException {
            var content = Unpooled.wrappedBuffer(held.toByteArray());
            held.reset();
            HttpObject piece = isLast ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content);
            awaitedBytes = waits ? bytes : awaitedBytes;
            connection.send(
                    waits, unsentHead == null ? new HttpObject[] {piece} : new HttpObject[] {unsentHead, piece});
            unsentHead = null;
        }
    }
}
