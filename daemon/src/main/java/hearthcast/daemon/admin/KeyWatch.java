package hearthcast.daemon.admin;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Trust;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;

/** Has a running server take up key files as they are copied to its host, and says which it lacks. */
public final class KeyWatch implements AutoCloseable {
    /** A gauge: the keys that this server's role needs, whose newest secret is not on its host. */
    public static final String MISSING = "key_files_missing";

    private static final Duration EVERY = Duration.ofSeconds(1);

    private final Thread thread;

    KeyWatch(ClusterDir cluster, Role role, AdminServer admin) {
        List<KeyKind> needed =
                role == Role.CONTROL ? List.of(KeyKind.CERTIFICATE, KeyKind.DIRECTORY) : List.of(KeyKind.CERTIFICATE);
        Set<Trust.Numbered> held = ConcurrentHashMap.newKeySet();
        BiPredicate<KeyKind, Trust.Numbered> lacks = (kind, key) -> {
            if (!held.contains(key) && cluster.keys().holds(kind, key)) {
                held.add(key);
            }
            return !held.contains(key);
        };
        for (KeyKind kind : needed) {
            String name = kind.name().toLowerCase(Locale.ROOT);
            admin.metrics()
                    .gauge(
                            MISSING,
                            "1 while a rotation waits for a file on this host.",
                            () -> lacks.test(
                                            kind,
                                            cluster.trust().now().accepted(kind).getLast())
                                    ? 1
                                    : 0,
                            "key",
                            name);
            admin.health("key-" + name, () -> {
                Trust.Numbered key = cluster.trust().now().inUse(kind);
                return lacks.test(kind, key)
                        ? "copy " + cluster.keys().file(kind, key.number()) + " to this host"
                        : null;
            });
        }
        thread = Thread.ofVirtual().name("key-watch").start(() -> watch(cluster));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void watch(ClusterDir cluster) {
        try {
            while (true) {
                Thread.sleep(EVERY);
                cluster.reload();
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }
}
