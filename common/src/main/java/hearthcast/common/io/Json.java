package hearthcast.common.io;

import com.fasterxml.jackson.annotation.JsonInclude;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The JSON of stored files and administrative calls. */
public final class Json {
    /** Ignores unknown fields, so that versions can be mixed during an upgrade; equal values give equal bytes. */
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .addMixIn(Track.class, TrackSinceFirstVersion.class)
            .addMixIn(Title.class, TitleSinceFirstVersion.class)
            .addModule(NonceJson.module())
            .build();

    /** A title from before these fields must keep its bytes, since its page is known by its hash. */
    interface TrackSinceFirstVersion {
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int largestBytes();

        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean lowerUnproven();

        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int partMs();
    }

    /** Likewise. */
    interface TitleSinceFirstVersion {
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        Nonce nonce();

        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long programme();

        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean parity();
    }

    private Json() {}
}
