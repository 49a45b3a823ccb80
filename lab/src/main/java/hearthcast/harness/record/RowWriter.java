package hearthcast.harness.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.ExpandableArrayBuffer;

/** Appends whole rows to one new CSV file, without allocating for numbers. */
final class RowWriter implements AutoCloseable {
    private static final byte[] HEX = "0123456789abcdef".getBytes(UTF_8);

    // A stream and not a channel, which an interrupt would close.
    private final FileOutputStream file;
    private final ExpandableArrayBuffer rows = new ExpandableArrayBuffer();
    private final int bufferBytes;
    private int length;

    /** With {@code bufferBytes} 0, each row reaches the operating system before {@link #end} returns. */
    RowWriter(Path path, String header, int bufferBytes) {
        this.bufferBytes = bufferBytes;
        try {
            file = new FileOutputStream(Files.createFile(path).toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        word(header.getBytes(UTF_8)).end();
        flush();
    }

    RowWriter number(long value) {
        length += rows.putLongAscii(length, value);
        return endField(',');
    }

    RowWriter lease(long box, long term, int number) {
        length += rows.putLongAscii(length, box);
        endField('.');
        length += rows.putLongAscii(length, term);
        return endField('.').number(number);
    }

    RowWriter hex(byte[] bytes) {
        for (byte each : bytes) {
            rows.putByte(length++, HEX[each >> 4 & 0xf]);
            rows.putByte(length++, HEX[each & 0xf]);
        }
        return endField(',');
    }

    RowWriter word(byte[] encoded) {
        rows.putBytes(length, encoded);
        length += encoded.length;
        return endField(',');
    }

    RowWriter text(String text) {
        return word(encode(text));
    }

    /** One field on one line, quoted if need be. */
    static byte[] encode(String text) {
        String line = text.replace('\n', ' ').replace('\r', ' ');
        boolean plain = line.indexOf(',') < 0 && line.indexOf('"') < 0;
        return (plain ? line : '"' + line.replace("\"", "\"\"") + '"').getBytes(UTF_8);
    }

    void end() {
        rows.putByte(length - 1, (byte) '\n');
        if (length > bufferBytes) {
            flush();
        }
    }

    void flush() {
        try {
            file.write(rows.byteArray(), 0, length);
            length = 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try (file) {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private RowWriter endField(char separator) {
        rows.putByte(length++, (byte) separator);
        return this;
    }
}
