package hearthcast.hls.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.time.Duration;

/** The answer to one request, written from a thread that may block. The codec drops the body of an answer to HEAD. */
final class Reply {
    /** Players stop reading while their buffer is full or they are paused; after this they have to reconnect. */
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(10);

    /** Netty copies each write to direct memory, which a box has little of. */
    private static final int WRITE_BYTES = 256 << 10;

    private final Channel channel;
    private final HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    private boolean started;

    Reply(Channel channel) {
        this.channel = channel;
        headers()
                .set("Access-Control-Allow-Origin", "*")
                .set(
                        "Access-Control-Expose-Headers",
                        Gateway.SOURCE_HEADER + ", Content-Length, Content-Range, Accept-Ranges, Retry-After, ETag")
                .set("Timing-Allow-Origin", "*")
                .set("X-Content-Type-Options", "nosniff")
                .set("Cache-Control", "no-store");
    }

    HttpHeaders headers() {
        return head.headers();
    }

    boolean isStarted() {
        return started;
    }

    void start(HttpResponseStatus status, long length) throws IOException, InterruptedException {
        started = true;
        head.setStatus(status).headers().set("Content-Length", length);
        send(head);
    }

    void write(byte[] bytes, int offset, int length) throws IOException, InterruptedException {
        for (int done = 0; done < length; done += WRITE_BYTES) {
            send(new DefaultHttpContent(
                    Unpooled.wrappedBuffer(bytes, offset + done, Math.min(WRITE_BYTES, length - done))));
        }
    }

    void finish() throws IOException, InterruptedException {
        send(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    void empty(HttpResponseStatus status) throws IOException, InterruptedException {
        start(status, 0);
        finish();
    }

    void text(HttpResponseStatus status, String message) throws IOException, InterruptedException {
        byte[] body = (message + "\n").getBytes(UTF_8);
        headers().set("Content-Type", "text/plain; charset=utf-8");
        start(status, body.length);
        write(body, 0, body.length);
        finish();
    }

    private void send(Object message) throws IOException, InterruptedException {
        var written = channel.writeAndFlush(message);
        if (!written.await(WRITE_TIMEOUT.toMillis()) || !written.isSuccess()) {
            throw new IOException("the player has gone", written.cause());
        }
    }
}
