package hearthcast.protocol.auth;

import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The servers' secrets: one master key for each epoch still accepted, and the homes that are revoked. Immutable. */
public final class Keyring {
    public static final int EPOCHS = 256;

    private final @Nullable Key[] masters = new Key[EPOCHS];
    private final int currentEpoch;
    private final LongHashSet revoked = new LongHashSet();

    public Keyring(Map<Integer, Key> masters, int currentEpoch, Set<Long> revoked) {
        masters.forEach((epoch, key) -> this.masters[epoch] = key);
        this.currentEpoch = currentEpoch;
        this.revoked.addAll(revoked);
    }

    public int currentEpoch() {
        return currentEpoch;
    }

    public boolean isRevoked(long home) {
        return revoked.contains(home);
    }

    public void forEachRevoked(LongConsumer action) {
        revoked.forEachLong(action);
    }

    /** The home's credentials in the current epoch. */
    public Credentials credentials(long home) {
        Mac mac = new Mac();
        if (!mac.useHomeKey(this, currentEpoch, home)) {
            throw new IllegalStateException("no master key for epoch " + currentEpoch);
        }
        return new Credentials(home, currentEpoch, mac.key());
    }

    @Nullable
    Key master(int epoch) {
        return masters[epoch & (EPOCHS - 1)];
    }
}
