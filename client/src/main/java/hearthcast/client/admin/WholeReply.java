package hearthcast.client.admin;

import hearthcast.client.admin.HttpCaller.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gathers a reply of limited length. It takes memory as bytes come, whatever length the server claims. */
final class WholeReply extends ReplyReader<byte[]> {
    private final Runnable onArrival;
    private int mostBytes;
    private int status;
    private @Nullable String location;
    private byte[] body = {};
    private int length;

    WholeReply(int mostBytes, Runnable onArrival) {
        this.mostBytes = mostBytes;
        this.onArrival = onArrival;
    }

    @Override
    void onHead(HttpResponse head, Channel channel) {
        onArrival.run();
        status = head.status().code();
        location = head.headers().get(HttpHeaderNames.LOCATION);
        mostBytes = (int) Math.min(mostBytes, HttpUtil.getContentLength(head, Long.MAX_VALUE));
    }

    @Override
    void onContent(ByteBuf bytes) throws IOException {
        onArrival.run();
        int more = bytes.readableBytes();
        if (more > mostBytes - length) {
            throw new IOException("the reply is over " + mostBytes + " bytes");
        }
        if (more > body.length - length) {
            body = Arrays.copyOf(body, Math.clamp(2L * body.length, length + more, mostBytes));
        }
        bytes.readBytes(body, length, more);
        length += more;
    }

    @Override
    void onEnd() {
        outcome.complete(new Outcome<>(status, location, length == body.length ? body : Arrays.copyOf(body, length)));
    }
}
