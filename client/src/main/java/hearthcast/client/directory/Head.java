package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.Ed25519;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.cluster.Trust;
import hearthcast.common.io.Json;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.PrivateKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/**
 * The signed root of one version of the directory. It names all other parts by SHA-256, so anyone may pass them on.
 *
 * @param sources where each region's homes fetch the directory
 * @param pages the hash of each {@link CatalogPage}, by number
 * @param settings the hash of the {@link ServerSettings}
 * @param leftOutPpm as in the settings
 * @param revoked the homes that were revoked last, which boxes are not to serve on the grants that they still have
 * @param controls where homes enrol and change key; empty if an earlier release signed it
 */
public record Head(
        int format,
        long version,
        ServerLayout topology,
        List<List<URI>> sources,
        int keyEpoch,
        int keyChangeOverS,
        Map<Integer, String> pages,
        String settings,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int leftOutPpm,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> revoked,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<URI> controls) {
    static final int FORMAT = 1;

    /** Every home fetches every head, so it has room for no more. */
    static final int MOST_REVOKED = 128;

    private static final int SIGNATURE_BYTES = 64;

    /** The signature, then the JSON. */
    byte[] sign(PrivateKey key) {
        byte[] json = Json.MAPPER.writeValueAsBytes(this);
        return ByteBuffer.allocate(SIGNATURE_BYTES + json.length)
                .put(Ed25519.sign(key, json))
                .put(json)
                .array();
    }

    public static Head verify(byte[] signed, Trust trust) throws Rejected {
        if (signed.length <= SIGNATURE_BYTES) {
            throw new Rejected("it is not signed");
        }
        byte[] json = Arrays.copyOfRange(signed, SIGNATURE_BYTES, signed.length);
        if (!trust.isDirectorySignature(json, Arrays.copyOf(signed, SIGNATURE_BYTES))) {
            throw new Rejected("this cluster's control did not sign it");
        }
        try {
            if (Json.MAPPER.readTree(json).path("format").asInt() != FORMAT) {
                throw new Rejected("its format is newer than this program");
            }
            return Json.MAPPER.readValue(json, Head.class);
        } catch (JacksonException e) {
            throw new Rejected("it cannot be read: " + e.getOriginalMessage());
        }
    }
}
