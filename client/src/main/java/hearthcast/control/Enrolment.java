package hearthcast.control;

import hearthcast.BadInput;
import hearthcast.admin.AdminClient;
import hearthcast.cluster.DurableFiles;
import hearthcast.cluster.JoinFile;
import hearthcast.cluster.Json;
import hearthcast.core.auth.Credentials;
import hearthcast.core.auth.HomeId;
import hearthcast.process.Pause;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** A box's side of enrolment, and the file in which it keeps its identity. A refusal is {@link BadInput}. */
public final class Enrolment {
    static final String ENROL = "/enrol";
    static final String REKEY = "/rekey";
    private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);
    private static final String FILE = "identity.json";
    private static final int FORMAT = 1;
    private static final long FIRST_BACKOFF_MS = 200;
    private static final long QUIET_BACKOFF_MS = 2_000;
    private static final long MAX_BACKOFF_MS = 60_000;

    /** An empty region means the first. */
    record Application(String token, String region) {}

    private record Identity(int format, UUID cluster, Credentials credentials) {}

    private Enrolment() {}

    /** The stored credentials, or else new ones, for which it waits as long as control is down. */
    public static Credentials credentials(JoinFile join, @Nullable String region, Path dataDir) throws IOException {
        List<String> names = join.regionNames();
        if (Files.exists(dataDir.resolve(FILE))) {
            Credentials stored = read(join, dataDir);
            if (region != null && !names.isEmpty() && names.indexOf(region) != HomeId.region(stored.id())) {
                LOG.warn("This box stays in the region in which it enrolled, which is not '{}'", region);
            }
            return stored;
        }
        if (region != null && !names.isEmpty() && !names.contains(region)) {
            throw new BadInput("there is no region '" + region + "': the join file lists " + String.join(", ", names));
        }
        var application = new Application(join.enrolmentToken(), region == null ? "" : region);
        return store(join, dataDir, enrol(join, application));
    }

    /** Exchanges the stored key for the current epoch's, in one try. The old one works until it is retired. */
    public static Credentials rekey(JoinFile join, Path dataDir) throws IOException {
        try (AdminClient client = AdminClient.of(join.tls(), null)) {
            return store(join, dataDir, ask(client, join, REKEY, read(join, dataDir)));
        }
    }

    private static Credentials enrol(JoinFile join, Application application) throws IOException {
        try (AdminClient client = AdminClient.of(join.tls(), null)) {
            for (long backoffMs = FIRST_BACKOFF_MS; ; backoffMs = Math.min(backoffMs * 5 / 4, MAX_BACKOFF_MS)) {
                try {
                    return ask(client, join, ENROL, application);
                } catch (IOException e) {
                    if (backoffMs > QUIET_BACKOFF_MS) {
                        LOG.warn("Cannot enrol yet: {}", e.getMessage());
                    }
                    Pause.of(Duration.ofMillis(ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs)));
                }
            }
        }
    }

    private static Credentials ask(AdminClient client, JoinFile join, String path, Object body) throws IOException {
        List<URI> controls = new ArrayList<>(join.controls());
        Collections.shuffle(controls);
        while (true) {
            try {
                return client.post(controls.removeLast().resolve(path), body, Credentials.class);
            } catch (IOException e) {
                if (controls.isEmpty()) {
                    throw e;
                }
            }
        }
    }

    private static Credentials read(JoinFile join, Path dataDir) {
        Path file = dataDir.resolve(FILE);
        try {
            Identity identity = Json.MAPPER.readValue(file, Identity.class);
            if (identity.format != FORMAT) {
                throw new BadInput(file + " has format " + identity.format + ", which this program cannot read");
            }
            if (!identity.cluster.equals(join.cluster())) {
                throw new BadInput(file + " belongs to another cluster than the join file does");
            }
            return identity.credentials;
        } catch (JacksonException e) {
            throw new BadInput(file + " is damaged; delete it to enrol again as a new box", e);
        }
    }

    private static Credentials store(JoinFile join, Path dataDir, Credentials credentials) throws IOException {
        DurableFiles.write(
                dataDir.resolve(FILE),
                Json.MAPPER.writeValueAsBytes(new Identity(FORMAT, join.cluster(), credentials)));
        return credentials;
    }
}
