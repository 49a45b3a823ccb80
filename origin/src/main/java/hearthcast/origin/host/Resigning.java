package hearthcast.origin.host;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Puts the manifest key's signature in place of earlier keys' on what an origin holds, so that those can be retired. Keys
 * that are retired already count too, since a backup brings their signatures back.
 */
public final class Resigning {
    /** The origin writes each segment again, so a call must stay short. */
    private static final int PER_CALL = 32;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final AdminClient client;
    private final Signer signer;
    private final List<Verifier> earlier;

    private record Stored(Server origin, long segment) {}

    private final Set<Stored> seen = ConcurrentHashMap.newKeySet();
    private boolean remembers;

    public Resigning(ClusterDir cluster, AdminClient client) {
        Trust trust = cluster.trust().now();
        Trust.Numbered inUse = trust.inUse(KeyKind.MANIFEST);
        this.client = client.withTimeout(TIMEOUT);
        signer = Signer.of(cluster.keys().signingKey(KeyKind.MANIFEST, inUse));
        earlier = Stream.concat(trust.accepted(KeyKind.MANIFEST).stream(), trust.retired(KeyKind.MANIFEST).stream())
                .filter(key -> !key.equals(inUse))
                .map(key -> Verifier.of(key.bytes()))
                .toList();
    }

    /**
     * From now on each segment counts once. One that keeps its signature has rotted, so that the origin cannot write it
     * again, and says nothing of publishers. A whole library is too much to remember, so call this after a first pass.
     */
    public void countEachOnce() {
        remembers = true;
    }

    /** Signs only what an earlier key had signed, and returns how many manifests that was. */
    public int title(Server origin, int title) throws IOException {
        int count = 0;
        for (long from = 0; ; ) {
            String path = OriginRoutes.MANIFESTS + "?unsound=1&title=" + title + "&from=" + from;
            List<byte[]> page = Manifest.split(client.send(origin, "GET", path, new byte[0]));
            Manifest last = page.isEmpty() ? null : Manifest.parse(page.getLast());
            if (last == null || last.segment() < from) {
                return count;
            }
            count += resign(origin, page);
            from = last.segment() + 1;
        }
    }

    private int resign(Server origin, List<byte[]> manifests) throws IOException {
        List<byte[]> fresh = manifests.parallelStream()
                .flatMap(signed -> Stream.ofNullable(Manifest.parse(signed))
                        .filter(claim -> earlier.stream().anyMatch(key -> key.verify(signed, claim.segment()) != null)))
                .filter(claim -> !remembers || seen.add(new Stored(origin, claim.segment())))
                .map(signer::sign)
                .toList();
        for (List<byte[]> batch :
                fresh.stream().gather(Gatherers.windowFixed(PER_CALL)).toList()) {
            ByteBuffer series = ByteBuffer.allocate(batch.size() * Manifest.BYTES);
            batch.forEach(series::put);
            client.send(origin, "PUT", OriginRoutes.MANIFESTS, series.array());
        }
        return fresh.size();
    }
}
