package hearthcast.box.gateway;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;

/** Sends one playlist or MPD, or a range of it, a slice at a time. */
final class DocumentSender {

    private final Reply reply;
    private final ByteRange range;
    private final byte[] slice;
    private int filled;
    private long position;

    private DocumentSender(Reply reply, ByteRange range) {
        this.reply = reply;
        this.range = range;
        slice = new byte[Math.clamp(range.length(), 1, Reply.SLICE_BYTES)];
    }

    static void send(Document document, String query, Request request, Reply reply)
            throws IOException, InterruptedException {
        String and = request.isFfmpeg() ? Target.AND : "&";
        long[] size = {0};
        document.write(query, and, part -> size[0] += part.length);
        ByteRange range = request.range(size[0], null);
        if (range != null && range.length() == 0) {
            reply.unsatisfiable(size[0]);
            return;
        }
        reply.headers().set("Content-Type", document.contentType()).set("Cache-Control", "no-cache");
        DocumentSender sender = new DocumentSender(reply, reply.start(range, size[0]));
        if (request.method().equals(HttpMethod.GET)) {
            document.write(query, and, sender::add);
            sender.flush();
        }
        reply.finish();
    }

    private void add(byte[] part) throws IOException, InterruptedException {
        int end = Math.clamp(range.to() - position, 0, part.length);
        for (int at = Math.clamp(range.from() - position, 0, part.length); at < end; ) {
            int length = Math.min(end - at, slice.length - filled);
            System.arraycopy(part, at, slice, filled, length);
            at += length;
            filled += length;
            if (filled == slice.length) {
                flush();
            }
        }
        position += part.length;
    }

    private void flush() throws IOException, InterruptedException {
        reply.write(slice, 0, filled);
        filled = 0;
        reply.requireReading();
    }
}
