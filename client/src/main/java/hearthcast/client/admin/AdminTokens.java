package hearthcast.client.admin;

import hearthcast.BadInput;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The admin token to show each server. Servers take a new one as they restart, one at a time, so each is shown the token
 * that it last accepted, and the operator's present one once it refuses that. Thread-safe.
 */
final class AdminTokens {
    private final Supplier<String> file;
    private final String first;
    private final Map<String, String> byServer = new ConcurrentHashMap<>();

    AdminTokens(Supplier<String> file) {
        this.file = file;
        this.first = file.get();
    }

    String of(URI server) {
        return byServer.getOrDefault(server.getAuthority(), first);
    }

    /** Tells whether there is another token to show. */
    boolean onRefused(URI server, String shown) {
        try {
            String present = file.get();
            String next = present.equals(shown) ? first : present;
            byServer.put(server.getAuthority(), next);
            return !next.equals(shown);
        } catch (BadInput | UncheckedIOException _) {
            return false; // The file is being replaced, and the caller hears of the refusal.
        }
    }
}
