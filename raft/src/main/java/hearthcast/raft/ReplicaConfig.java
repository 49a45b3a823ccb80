package hearthcast.raft;

import hearthcast.BadInput;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;

/**
 * One replica's settings.
 *
 * @param cluster the id of the cluster, without which all groups of one name would look alike
 * @param dir holds data only, and may come back empty or old
 * @param members where this replica dials each member, by index; its own entry is unused
 * @param tls presents this server's certificate, and trusts the cluster's authority alone
 * @param snapshotEveryBytes the most log that is applied between snapshots
 * @param recoverCommand the command line that calls {@link Replica#recover} for this replica, for messages
 * @param entrances where clients call each member by TCP, if that is known
 */
public record ReplicaConfig(
        UUID cluster,
        String group,
        int index,
        Path dir,
        InetSocketAddress listen,
        List<InetSocketAddress> members,
        SSLContext tls,
        long snapshotEveryBytes,
        String recoverCommand,
        List<InetSocketAddress> entrances) {
    public static final int MEMBERS = 3;

    public ReplicaConfig(
            UUID cluster,
            String group,
            int index,
            Path dir,
            InetSocketAddress listen,
            List<InetSocketAddress> members,
            SSLContext tls,
            long snapshotEveryBytes,
            String recoverCommand) {
        this(cluster, group, index, dir, listen, members, tls, snapshotEveryBytes, recoverCommand, List.of());
    }

    public ReplicaConfig {
        members = List.copyOf(members);
        if (members.size() != MEMBERS) {
            throw new BadInput(group + " needs " + MEMBERS + " replicas, not " + members.size());
        }
        if (index < 0 || index >= MEMBERS) {
            throw new BadInput(group + " has no replica " + index);
        }
        if (snapshotEveryBytes <= 0) {
            throw new BadInput(group + ": the log size between snapshots must be positive");
        }
    }

    String name() {
        return group + " replica " + index;
    }
}
