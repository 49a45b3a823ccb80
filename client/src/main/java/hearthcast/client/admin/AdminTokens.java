package hearthcast.client.admin;

import hearthcast.BadInput;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The admin token to show each server. Servers take a new one as they restart, one at a time, so each is shown the token
 * that it last accepted, and once it refuses that, the others that the operator has had. Thread-safe.
 */
final class AdminTokens {
    private final Supplier<String> file;
    private final String first;
    private final SequencedSet<String> newestFirst = new LinkedHashSet<>();
    private final Map<String, String> byServer = new ConcurrentHashMap<>();

    AdminTokens(Supplier<String> file) {
        this.file = file;
        this.first = file.get();
        newestFirst.add(first);
    }

    String of(URI server) {
        return byServer.getOrDefault(server.getAuthority(), first);
    }

    /** Tells whether there is another token to show. */
    synchronized boolean onRefused(URI server, Set<String> shown) {
        try {
            newestFirst.addFirst(file.get());
        } catch (BadInput | UncheckedIOException _) {
            // The file is being replaced.
        }
        Optional<String> next =
                newestFirst.stream().filter(token -> !shown.contains(token)).findFirst();
        next.ifPresent(token -> byServer.put(server.getAuthority(), token));
        return next.isPresent();
    }
}
