package hearthcast.backport.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Objects;
import java.util.zip.Checksum;

/** For streams, buffers and files. */
@Extensions
public final class IoExtensions {
    private static final int BLOCK_BYTES = 8_192;

    private IoExtensions() {}

    public static String toString(ByteArrayOutputStream out, Charset charset) {
        return new String(out.toByteArray(), charset);
    }

    public static void writeBytes(ByteArrayOutputStream out, byte[] bytes) {
        out.write(bytes, 0, bytes.length);
    }

    public static byte[] readAllBytes(InputStream in) throws IOException {
        return readNBytes(in, Integer.MAX_VALUE);
    }

    public static byte[] readNBytes(InputStream in, int most) throws IOException {
        if (most < 0) {
            throw new IllegalArgumentException("len < 0");
        }
        ByteArrayOutputStream all = new ByteArrayOutputStream(Math.min(most, Math.max(BLOCK_BYTES, in.available())));
        byte[] block = new byte[Math.min(most, BLOCK_BYTES)];
        for (int read;
                all.size() < most && (read = in.read(block, 0, Math.min(block.length, most - all.size()))) >= 0; ) {
            all.write(block, 0, read);
        }
        return all.toByteArray();
    }

    public static int readNBytes(InputStream in, byte[] to, int from, int most) throws IOException {
        Objects.checkFromIndexSize(from, most, to.length);
        int total = 0;
        for (int read; total < most && (read = in.read(to, from + total, most - total)) >= 0; ) {
            total += read;
        }
        return total;
    }

    public static void skipNBytes(InputStream in, long count) throws IOException {
        for (long left = count; left > 0; ) {
            long skipped = in.skip(left);
            if (skipped == 0 && in.read() < 0) {
                throw new EOFException();
            }
            left -= Math.max(1, skipped);
        }
    }

    public static ByteBuffer slice(ByteBuffer buffer, int index, int length) {
        Objects.checkFromIndexSize(index, length, buffer.limit());
        return buffer.duplicate().limit(index + length).position(index).slice();
    }

    public static ByteBuffer get(ByteBuffer buffer, int index, byte[] to) {
        return get(buffer, index, to, 0, to.length);
    }

    public static ByteBuffer get(ByteBuffer buffer, int index, byte[] to, int toIndex, int length) {
        slice(buffer, index, length).get(to, toIndex, length);
        return buffer;
    }

    public static ByteBuffer put(ByteBuffer buffer, int index, byte[] from) {
        slice(buffer, index, from.length).put(from);
        return buffer;
    }

    public static void update(Checksum sum, byte[] bytes) {
        sum.update(bytes, 0, bytes.length);
    }

    @StaticOf(Files.class)
    public static String readString(Path file) throws IOException {
        return UTF_8.newDecoder()
                .decode(ByteBuffer.wrap(Files.readAllBytes(file)))
                .toString();
    }

    @StaticOf(Path.class)
    public static Path of(String first, String... more) {
        return Paths.get(first, more);
    }

    @StaticOf(Path.class)
    public static Path of(URI uri) {
        return Paths.get(uri);
    }
}
