package hearthcast.client.cluster;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** A node's {@link Trust}, which only ever moves forward. A rotation proves itself, so it may come from anyone. Thread-safe. */
public final class TrustStore {
    /** The route on which servers give every rotation to a caller who can no longer check their certificate. */
    public static final String ROUTE = "/directory/rotations";

    /** A parameter of that, and of a poll: how many rotations the caller has, which it need not be sent. A server of 0.7.0 sends all. */
    public static final String KNOWN = "known";

    private static final Logger LOG = LoggerFactory.getLogger(TrustStore.class);

    private final List<URI> sources;
    private final Map<Path, Executor> files = new HashMap<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private final Tls anonymous;
    private volatile Trust trust;

    public TrustStore(JoinFile join) {
        sources = join.regions().stream()
                .flatMap(List::stream)
                .map(uri -> uri.resolve(ROUTE))
                .toList();
        trust = join.trust();
        anonymous = Tls.anonymous(trust.authorities());
    }

    public Trust now() {
        return trust;
    }

    /** Where {@link #ROUTE} is served. */
    public List<URI> sources() {
        return sources;
    }

    /** Checks servers and shows no certificate. */
    public Tls tls() {
        return anonymous;
    }

    /** Takes up what an earlier run left in a data folder, and stores every later rotation there. */
    public TrustStore keepIn(Path dataDir) {
        return keepIn(dataDir, Runnable::run);
    }

    /** The same, with the writes left to {@code writer}. */
    public synchronized TrustStore keepIn(Path dataDir, Executor writer) {
        Path file = dataDir.resolve("rotations.json");
        if (Files.exists(file)) {
            try {
                learn(Objects.requireNonNullElse(
                        Json.MAPPER.readerForListOf(Rotation.class).readValue(file), List.of()));
            } catch (JacksonException | IllegalArgumentException e) {
                LOG.warn("Ignoring the damaged {}", file);
            }
        }
        files.put(file, writer);
        return this;
    }

    /** See {@link Trust#following}. */
    public synchronized void learn(List<Rotation> whole) {
        List<Trust.Numbered> before = trust.accepted(KeyKind.CERTIFICATE);
        Trust next = trust.following(whole);
        if (next.rotations().size() == trust.rotations().size()) {
            return;
        }
        trust = next;
        if (!before.equals(next.accepted(KeyKind.CERTIFICATE))) {
            anonymous.replaceWith(Tls.anonymous(next.authorities()));
        }
        listeners.forEach(Runnable::run);
        files.forEach((file, writer) -> writer.execute(() -> store(file, next)));
    }

    /** The same for a server's answer to a caller that had the {@link #KNOWN} rotations of {@code asking}. */
    public void learn(Trust asking, List<Rotation> sent) {
        List<Rotation> known = asking.rotations();
        boolean isWhole = known.isEmpty() || sent.isEmpty() || known.getFirst().equals(sent.getFirst());
        learn(isWhole ? sent : Stream.concat(known.stream(), sent.stream()).toList());
    }

    private static void store(Path file, Trust trust) {
        try {
            DurableFiles.write(file, Json.MAPPER.writeValueAsBytes(trust.rotations()));
        } catch (IOException e) {
            LOG.warn("Cannot store the rotations of keys, which the next start will fetch again: {}", e.toString());
        }
    }

    synchronized void onChange(Runnable listener) {
        listeners.add(listener);
    }
}
