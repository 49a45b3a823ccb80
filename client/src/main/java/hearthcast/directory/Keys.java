package hearthcast.directory;

import hearthcast.core.auth.Key;
import hearthcast.core.auth.Keyring;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Who is let in.
 *
 * @param masters the master key of each epoch that is accepted
 * @param epoch the one in which new credentials are made
 * @param changeOverS the time over which homes spread their moves to it
 */
public record Keys(
        Map<Integer, Key> masters, int epoch, int changeOverS, Set<Long> revoked, String enrolmentTokenHash) {
    public Keys {
        masters = Map.copyOf(masters);
        revoked = Collections.unmodifiableSet(new TreeSet<>(revoked));
    }

    public Keys withMasters(Map<Integer, Key> accepted) {
        return new Keys(accepted, epoch, changeOverS, revoked, enrolmentTokenHash);
    }

    public Keyring keyring() {
        return new Keyring(masters, epoch, revoked);
    }

    public int nextEpoch() {
        return (epoch + 1) % Keyring.EPOCHS;
    }
}
