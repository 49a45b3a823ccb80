package hearthcast.client.admin;

import hearthcast.client.admin.HttpCaller.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Hands a reply of any length to one reader. The connection is not read while that reader is behind. */
final class StreamedReply extends ReplyReader<InputStream> {
    private static final int MOST_WAITING = 16;

    /** Only the last is empty. */
    private final BlockingQueue<ByteBuffer> waiting = new LinkedBlockingQueue<>();

    private volatile @Nullable Throwable failure;

    /** Null once the reply has ended, since it may then carry another. Only its own thread uses this. */
    private @Nullable Channel source;

    @Override
    void onHead(HttpResponse head, Channel channel) {
        source = channel;
        outcome.complete(new Outcome<>(head.status().code(), null, new Body(channel)));
    }

    @Override
    void onContent(ByteBuf bytes) {
        if (bytes.isReadable()) {
            waiting.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
            pace();
        }
    }

    @Override
    void onEnd() {
        source = null;
        waiting.add(ByteBuffer.allocate(0));
    }

    @Override
    void onFailure(Throwable problem) {
        failure = problem;
        waiting.add(ByteBuffer.allocate(0));
        super.onFailure(problem);
    }

    private void pace() {
        if (source != null) {
            source.config().setAutoRead(waiting.size() < MOST_WAITING);
        }
    }

    private final class Body extends InputStream {
        private final Channel channel;
        private @Nullable ByteBuffer piece;

        Body(Channel channel) {
            this.channel = channel;
        }

        @Override
        public int read() throws IOException {
            ByteBuffer next = next();
            return next.hasRemaining() ? next.get() & 0xff : -1;
        }

        @Override
        public int read(byte[] to, int from, int most) throws IOException {
            Objects.checkFromIndexSize(from, most, to.length);
            if (most == 0) {
                return 0;
            }
            ByteBuffer next = next();
            int count = Math.min(most, next.remaining());
            next.get(to, from, count);
            return count == 0 ? -1 : count;
        }

        @Override
        public void close() {
            abandon();
        }

        private ByteBuffer next() throws IOException {
            try {
                if (piece == null || (!piece.hasRemaining() && piece.capacity() > 0)) {
                    piece = waiting.take();
                    if (!channel.config().isAutoRead() || waiting.isEmpty()) {
                        channel.eventLoop().execute(StreamedReply.this::pace);
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
            Throwable problem = failure;
            if (piece.capacity() == 0 && problem != null) {
                throw new IOException(problem.getMessage(), problem);
            }
            return piece;
        }
    }
}
