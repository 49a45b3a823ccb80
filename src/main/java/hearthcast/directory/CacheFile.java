package hearthcast.directory;

import hearthcast.cluster.DurableFiles;
import hearthcast.cluster.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;

/** The last directory that a node had. It is verified again when read, so a damaged file counts as none. */
record CacheFile(Path file, PublicKey key, boolean withSettings) {
    private static final Logger LOG = LoggerFactory.getLogger(CacheFile.class);

    private record Content(byte[] head, Map<String, byte[]> parts) {}

    @Nullable
    Listing read() {
        if (!Files.exists(file)) {
            return null;
        }
        try {
            Content content = Json.MAPPER.readValue(file, Content.class);
            return Listing.assemble(
                    content.head,
                    Head.verify(content.head, key),
                    hash -> content.parts.getOrDefault(hash, new byte[0]),
                    withSettings,
                    null);
        } catch (IOException | JacksonException e) {
            LOG.warn("Ignoring the damaged cache {}", file);
            return null;
        }
    }

    void write(Listing listing) throws IOException {
        Content content = new Content(listing.signed(), listing.parts(withSettings));
        DurableFiles.write(file, out -> {
            try {
                Json.MAPPER
                        .writer()
                        .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                        .writeValue(out, content);
            } catch (JacksonIOException e) {
                throw e.getCause();
            }
        });
    }
}
