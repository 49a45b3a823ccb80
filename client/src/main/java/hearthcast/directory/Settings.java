package hearthcast.directory;

import hearthcast.cluster.ClusterSpec;
import java.util.Collections;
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

    public Settings with(CapSplit split) {
        return new Settings(spec, peerUpload, drained, split, keys);
    }

    public Settings with(Keys changed) {
        return new Settings(spec, peerUpload, drained, cap, changed);
    }
}
