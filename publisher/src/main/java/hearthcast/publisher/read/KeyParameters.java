package hearthcast.publisher.read;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.Urls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Asks a key server what a parameter of its URLs does, once for each name. Thread-safe. */
final class KeyParameters {
    private static final int MAX_ANSWER_BYTES = 32 << 10;

    enum Use {
        /** Without it, the server denies its caller. */
        ADMITS,
        /** It gives the same key. */
        IDLE,
        /** It gives another key, or none. */
        CHOOSES,
        /** It gives the publisher no key in any case. */
        UNKNOWN
    }

    private final HttpSource http;
    private final Map<List<String>, Use> uses = new ConcurrentHashMap<>();

    KeyParameters(HttpSource http) {
        this.http = http;
    }

    /** @param without the same URL, less that parameter */
    Use useOf(String name, URI whole, URI without) {
        List<String> key = List.of(Urls.site(whole), name);
        Use use = uses.get(key);
        if (use == null) {
            use = ask(whole, without);
            uses.put(key, use);
        }
        return use;
    }

    private Use ask(URI whole, URI without) {
        byte[] key;
        try {
            key = http.whole(whole, MAX_ANSWER_BYTES, FileRole.KEY).bytes();
        } catch (Refused _) {
            return Use.UNKNOWN;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        try {
            byte[] other = http.once()
                    .whole(without, MAX_ANSWER_BYTES, FileRole.ANYTHING)
                    .bytes();
            return Arrays.equals(key, other) ? Use.IDLE : Use.CHOOSES;
        } catch (IOException e) {
            return e instanceof Refused refused && refused.isDenial() ? Use.ADMITS : Use.CHOOSES;
        }
    }
}
