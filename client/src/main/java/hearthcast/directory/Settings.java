package hearthcast.directory;

import hearthcast.cluster.ClusterSpec;
import hearthcast.cluster.Server;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The part of the directory that only servers get.
 *
 * @param spec as last applied; the cap in force is {@code cap}'s
 * @param drained the names of schedulers that shed their work
 */
public record Settings(ClusterSpec spec, boolean peerUpload, Set<String> drained, CapSplit cap, Keys keys) {
    public Settings {
        drained = Collections.unmodifiableSet(new TreeSet<>(drained));
    }

    /** While origins together may pass the cap, those that have yet to confirm their lower share. */
    public List<Server> originsOverCap() {
        return spec.origins().stream()
                .filter(origin -> {
                    CapSplit.Share share = cap.shares().get(origin.index());
                    return cap.heldBytesPerS() > cap.bytesPerS() && share.held() > share.granted();
                })
                .toList();
    }

    public Settings with(CapSplit split) {
        return new Settings(spec, peerUpload, drained, split, keys);
    }

    public Settings with(Keys changed) {
        return new Settings(spec, peerUpload, drained, cap, changed);
    }
}
