package hearthcast.admin;

import hearthcast.cluster.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/**
 * The answer to one call.
 *
 * @param length of the body, or {@link #STREAMED}
 */
public record Reply(int status, String contentType, long length, Body body) {
    static final long STREAMED = -1;
    private static final String TEXT = "text/plain; charset=utf-8";

    /** Writes a body. If it throws, the connection is cut, so that the client cannot take a part for the whole. */
    public interface Body {
        void writeTo(OutputStream out) throws IOException;
    }

    public static Reply json(Object value) {
        return whole(200, "application/json", Json.MAPPER.writeValueAsBytes(value));
    }

    public static Reply bytes(byte[] bytes) {
        return whole(200, "application/octet-stream", bytes);
    }

    public static Reply text(String text) {
        return whole(200, TEXT, text.getBytes(StandardCharsets.UTF_8));
    }

    public static Reply empty() {
        return whole(204, TEXT, new byte[0]);
    }

    public static Reply error(int status, String message) {
        return whole(status, TEXT, (message + "\n").getBytes(StandardCharsets.UTF_8));
    }

    public static Reply stream(String contentType, Body body) {
        return new Reply(200, contentType, STREAMED, body);
    }

    public static Reply whole(int status, String contentType, byte[] bytes) {
        return new Reply(status, contentType, bytes.length, out -> out.write(bytes));
    }
}
