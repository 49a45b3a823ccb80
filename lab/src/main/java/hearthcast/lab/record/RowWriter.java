package hearthcast.lab.record;

import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.dataformat.csv.CsvFactory;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** Appends rows to one new CSV file. Only whole rows reach it, so a process that is killed leaves none torn. */
final class RowWriter implements AutoCloseable {
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING)
            .build();

    // A stream and not a channel, which an interrupt would close.
    private final FileOutputStream file;
    private final ByteArrayOutputStream rows = new ByteArrayOutputStream();
    private final JsonGenerator csv = CSV.createGenerator(ObjectWriteContext.empty(), rows);
    private final int bufferBytes;

    /** With {@code bufferBytes} 0, each row reaches the operating system before {@link #end} returns. */
    RowWriter(Path path, List<String> columns, int bufferBytes) {
        this.bufferBytes = bufferBytes;
        try {
            file = new FileOutputStream(Files.createFile(path).toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        columns.forEach(this::text);
        end();
        flush();
    }

    RowWriter number(long value) {
        field().writeNumber(value);
        return this;
    }

    RowWriter lease(long box, long term, int number) {
        return text(box + "." + term + "." + number);
    }

    RowWriter hex(byte[] bytes) {
        return text(HexFormat.of().formatHex(bytes));
    }

    RowWriter word(Enum<?> constant) {
        return text(RowKind.word(constant));
    }

    /** On one line, as {@link CsvBlocks} needs. */
    RowWriter text(String text) {
        field().writeString(text.replace('\n', ' ').replace('\r', ' '));
        return this;
    }

    void end() {
        csv.writeEndArray();
        if (rows.size() >= bufferBytes) {
            flush();
        }
    }

    void flush() {
        csv.flush();
        try {
            rows.writeTo(file);
            rows.reset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try (file;
                csv) {
            flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private JsonGenerator field() {
        return csv.streamWriteContext().inArray() ? csv : csv.writeStartArray();
    }
}
