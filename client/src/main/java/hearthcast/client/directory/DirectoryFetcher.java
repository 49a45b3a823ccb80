package hearthcast.client.directory;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.cluster.TrustStore;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Takes a directory from a server, trusting nothing but control's signature. */
public final class DirectoryFetcher {
    /** A poll's parameter, by which a home that has no key says that control does not answer. It is the hash of the enrolment token. */
    public static final String UNENROLLED = "unenrolled";

    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final int MAX_REPLY_BYTES = 8 << 20;

    private final AdminClient client;
    private final TrustStore trust;

    interface Carrier {
        byte[] get(String target) throws IOException;
    }

    /** The last directory whose signature was good, and by which keys. */
    private record Checked(SignedDirectory directory, Trust trust) {}

    private volatile @Nullable Checked checked;

    /** The parts from tries that failed further on. */
    private final Map<String, byte[]> unused = new ConcurrentHashMap<>();

    public DirectoryFetcher(AdminClient client, TrustStore trust) {
        this.client = client;
        this.trust = trust;
    }

    /** The newer of the source's directory and the one known. */
    public Listing newest(URI source, @Nullable Listing known) throws IOException {
        return complete(poll(source, known, 0, 0), source, known);
    }

    /** Where the source's directory says that control is, for a home that has failed to enrol with this token. */
    public List<URI> controls(URI source, String token) throws IOException {
        byte[] signed = excerpt(
                        null,
                        "&" + UNENROLLED + "=" + AdminClient.encode(Sha256.ofToken(token)),
                        target -> getPaced(source, target))
                .offer()
                .head();
        String servers = DirectoryRoot.verify(signed, trust.now()).servers();
        return Part.fetchPlain(servers, partsForHome(source, Urgency.FIRST), DirectoryRoot.Whereabouts.class)
                .value()
                .controls();
    }

    /** From whichever of the servers has the newest, or null if none has any. */
    public @Nullable Listing newestAmong(ServerSurvey<ServerStatus> servers) {
        List<Map.Entry<Server, ServerStatus>> answers =
                new ArrayList<>(servers.answers().entrySet());
        answers.sort(Comparator.comparingDouble(answer -> -answer.getValue().sum("directory_version")));
        for (Map.Entry<Server, ServerStatus> answer : answers) {
            try {
                return newest(answer.getKey().adminUri(), null);
            } catch (IOException hasNone) {
                // Its status says why, and the next may do.
            }
        }
        return null;
    }

    /** Control must outrank {@code seen} as well as what is known. */
    public DirectoryOffer poll(URI source, @Nullable Listing known, long seen, long waitMs) throws IOException {
        Trust asking = trust.now();
        long after = standingVersion(known);
        byte[] body = get(
                client.withTimeout(TIMEOUT.plusMillis(waitMs)),
                source,
                DirectoryOffer.HEAD + query(after, asking) + "&seen=" + Math.max(after, seen) + "&wait_ms=" + waitMs);
        try {
            DirectoryOffer offer = Json.MAPPER.readValue(body, DirectoryOffer.class);
            if (offer != null) {
                learnRotations(asking, offer);
                return offer;
            }
        } catch (JacksonException e) {
            throw new Rejected("the answer is not JSON of the right shape");
        }
        throw new Rejected("the answer is null");
    }

    /** A home's poll. */
    ExcerptReply excerpt(@Nullable Excerpt known, String parameters, Carrier carrier) throws IOException {
        Trust asking = trust.now();
        ExcerptReply reply =
                ExcerptReply.parse(carrier.get(ExcerptReply.POLL + query(standingVersion(known), asking) + parameters));
        learnRotations(asking, reply.offer());
        return reply;
    }

    private static String query(long after, Trust asking) {
        int known = asking.rotations().size();
        return "?after=" + after + "&rotations=" + known + (known == 0 ? "" : "&" + TrustStore.KNOWN + "=" + known);
    }

    private void learnRotations(Trust asking, DirectoryOffer offer) throws IOException {
        try {
            trust.learn(asking, offer.rotations());
        } catch (IllegalArgumentException e) {
            throw new Rejected(String.valueOf(e.getMessage()));
        }
    }

    /** An offer that is no newer than what is known changes nothing, so a directory is never rolled back. */
    Listing complete(DirectoryOffer offer, URI source, @Nullable Listing known) throws IOException {
        if (known != null && offer.head().length == 0) {
            return known;
        }
        Head head = Head.verify(offer.head(), trust.now());
        if (known != null && head.version() <= standingVersion(known)) {
            return known;
        }
        Part.Source parts = hash -> get(client.withTimeout(TIMEOUT), source, DirectoryOffer.PART + "?hash=" + hash);
        unused.keySet().retainAll(new HashSet<>(head.pages().values()));
        Listing next = Listing.assemble(offer.head(), head, hash -> fetchOnce(hash, parts), known);
        unused.clear();
        return next;
    }

    private byte[] fetchOnce(String hash, Part.Source parts) throws IOException {
        byte[] bytes = unused.get(hash);
        if (bytes == null) {
            bytes = parts.fetch(hash);
            Part.check(hash, bytes);
            unused.put(hash, bytes);
        }
        return bytes;
    }

    /** A directory whose key has been retired gives way to any other, since a thief may have signed a very high version. */
    long standingVersion(@Nullable SignedDirectory known) {
        if (known == null) {
            return 0;
        }
        Checked now = new Checked(known, trust.now());
        try {
            if (!now.equals(checked)) {
                Head.versionOf(known.signed(), now.trust);
                checked = now;
            }
            // A home with the cache of an earlier release still needs the root of that very version.
            return known.version() - (known instanceof Excerpt && Head.isHead(known.signed()) ? 1 : 0);
        } catch (Rejected retired) {
            return 0;
        }
    }

    Part.Source partsForHome(URI source, Urgency urgency) {
        return hash -> getPaced(source, DirectoryOffer.PART + "?hash=" + hash + urgency.inQuery());
    }

    /** What goes to homes is paced by the cap. */
    byte[] getPaced(URI source, String path) throws IOException {
        return get(client.withTimeoutForSilence(TIMEOUT), source, path);
    }

    private static byte[] get(AdminClient caller, URI source, String path) throws IOException {
        try {
            return caller.send(source.resolve(path), "GET", new byte[0], MAX_REPLY_BYTES);
        } catch (BadInput refusal) {
            throw new IOException(refusal.getMessage(), refusal);
        }
    }
}
