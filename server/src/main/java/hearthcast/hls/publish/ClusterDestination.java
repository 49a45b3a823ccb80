package hearthcast.hls.publish;

import hearthcast.cluster.ClusterDir;
import hearthcast.control.ControlClient;
import hearthcast.core.catalog.Title;
import hearthcast.media.Signer;
import hearthcast.role.OriginClient;
import java.io.IOException;
import java.util.SequencedMap;

/** A cluster: segments are signed here and go to its origins, and the title goes to its control replicas. */
public final class ClusterDestination implements Destination, AutoCloseable {

    private final Signer signer;
    private final OriginClient origins;
    private final ControlClient control;

    public ClusterDestination(ClusterDir cluster, ControlClient control) {
        signer = Signer.of(cluster.manifestSigningKey());
        origins = OriginClient.open(cluster);
        this.control = control;
    }

    @Override
    public int newTitleId() throws IOException {
        return control.allocateTitles(1);
    }

    @Override
    public void put(SequencedMap<Long, byte[]> segments) throws IOException {
        origins.put(segments.entrySet().stream()
                .map(segment -> signer.sign(segment.getKey(), segment.getValue()))
                .toList());
    }

    @Override
    public void commit(Title title) throws IOException {
        control.awaitPlayers(control.commit(title));
    }

    @Override
    public void trim(int title, int track, int beforeSequence) throws IOException {
        origins.trim(title, track, beforeSequence);
    }

    @Override
    public void discard(int title) throws IOException {
        origins.purge(title);
    }

    @Override
    public void close() {
        origins.close();
    }
}
