package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.cluster.Trust;
import hearthcast.common.io.Json;
import java.net.URI;
import java.security.PrivateKey;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;

/**
 * The signed top of one version of the directory, as servers get it, and homes up to 0.4.0 stored it. It names all other parts by SHA-256,
 * so anyone may pass them on.
 *
 * @param sources where each region's homes fetch the directory
 * @param pages the hash of each {@link CatalogPage}, by number
 * @param settings the hash of the {@link ServerSettings}
 * @param leftOutPpm as in the settings
 * @param revoked the homes that were revoked last, which boxes are not to serve on the grants that they still have
 * @param controls where homes enrol and change key; empty if an earlier release signed it
 * @param root the signed {@link DirectoryRoot}, for servers to give to homes; likewise
 * @param settingsPieces see {@link SettingsParts}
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
        List<URI> controls,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        byte[] root,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> settingsPieces) {
    static final int FORMAT = 1;

    /** Every home fetches the list again after each revocation. */
    static final int MOST_REVOKED = 128;

    Head withRoot(byte[] signed) {
        return new Head(
                format,
                version,
                topology,
                sources,
                keyEpoch,
                keyChangeOverS,
                pages,
                settings,
                leftOutPpm,
                revoked,
                controls,
                signed,
                settingsPieces);
    }

    byte[] sign(PrivateKey key) {
        return Signatures.sign(Json.MAPPER.writeValueAsBytes(this), key);
    }

    /** Tells it from a signed {@link DirectoryRoot}. */
    static boolean isHead(byte[] signed) {
        return signed.length > Signatures.BYTES && signed[Signatures.BYTES] == '{';
    }

    /** Verifies a head or a root. */
    public static long versionOf(byte[] signed, Trust trust) throws Rejected {
        return isHead(signed)
                ? verify(signed, trust).version()
                : DirectoryRoot.verify(signed, trust).version();
    }

    public static Head verify(byte[] signed, Trust trust) throws Rejected {
        byte[] json = Signatures.verify(signed, trust);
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
