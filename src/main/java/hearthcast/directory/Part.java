package hearthcast.directory;

import hearthcast.cluster.Json;
import hearthcast.cluster.Sha256;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;

/** A page or the settings, together with the gzipped JSON that travels and its hash. */
record Part<T>(String hash, byte[] bytes, T value) {
    /** Supplies a part's bytes, which need not be trusted. */
    interface Source {
        byte[] fetch(String hash) throws IOException;
    }

    static <T> Part<T> of(T value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(Json.MAPPER.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Part<>(Sha256.hex(bytes.toByteArray()), bytes.toByteArray(), value);
    }

    /** The pages with these hashes, by number, each in the form that {@code keep} gives it. Those known are not fetched. */
    static <T> Map<Integer, Part<T>> follow(
            Map<Integer, Part<T>> known, Map<Integer, String> hashes, Source source, Function<Page, T> keep)
            throws IOException {
        Map<Integer, Part<T>> pages = new HashMap<>();
        for (Map.Entry<Integer, String> wanted : hashes.entrySet()) {
            Part<T> page = known.get(wanted.getKey());
            if (page == null || !page.hash.equals(wanted.getValue())) {
                Part<Page> fetched = fetch(wanted.getValue(), source, Page.class);
                page = new Part<>(fetched.hash, fetched.bytes, keep.apply(fetched.value));
            }
            pages.put(wanted.getKey(), page);
        }
        return pages;
    }

    /** Nothing is unpacked before it has matched its hash. */
    static <T> Part<T> fetch(String hash, Source source, Class<T> type) throws IOException {
        byte[] bytes = source.fetch(hash);
        if (!Sha256.hex(bytes).equals(hash)) {
            throw new Rejected("a part does not match its hash");
        }
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return new Part<>(hash, bytes, Json.MAPPER.readValue(in, type));
        } catch (JacksonException e) {
            throw new Rejected("a part cannot be read: " + e.getOriginalMessage());
        }
    }
}
