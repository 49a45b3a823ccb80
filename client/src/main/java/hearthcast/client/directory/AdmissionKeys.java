package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * Who is let in.
 *
 * @param masters the master key of each epoch that is accepted
 * @param epoch the one in which new credentials are made
 * @param changeOverS the time over which homes spread their moves to it
 * @param revoked in the order in which they were
 * @param retired oldest first
 */
public record AdmissionKeys(
        Map<Integer, Key> masters,
        int epoch,
        int changeOverS,
        @JsonDeserialize(as = LinkedHashSet.class) Set<Long> revoked,
        String enrolmentTokenHash,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RetiredKey> retired) {
    public AdmissionKeys {
        masters = Map.copyOf(masters);
        revoked = Collections.unmodifiableSet(new LinkedHashSet<>(revoked));
        retired = List.copyOf(retired);
    }

    public AdmissionKeys withMasters(Map<Integer, Key> accepted) {
        return new AdmissionKeys(accepted, epoch, changeOverS, revoked, enrolmentTokenHash, retired);
    }

    public AdmissionKeys withRetired(List<RetiredKey> kept) {
        return new AdmissionKeys(masters, epoch, changeOverS, revoked, enrolmentTokenHash, kept);
    }

    public AdmissionKeys withRevoked(Set<Long> homes) {
        return new AdmissionKeys(masters, epoch, changeOverS, homes, enrolmentTokenHash, retired);
    }

    /** For the ledger alone: it also accepts the retired keys. */
    public Keyring receiptKeyring() {
        Map<Integer, Key> all = new HashMap<>();
        retired.forEach(key -> all.put(key.epoch(), key.master()));
        all.putAll(masters);
        return new Keyring(all, epoch, revoked);
    }

    /** The keys of whichever has got further in rotating and retiring, and the revocations of both. */
    public AdmissionKeys mergedWith(AdmissionKeys other) {
        int ahead = Math.floorMod(other.epoch - epoch, Keyring.EPOCHS);
        boolean isFurther = ahead == 0 ? other.traces() < traces() : ahead < Keyring.EPOCHS / 2;
        AdmissionKeys further = isFurther ? other : this;
        Set<Long> both = new LinkedHashSet<>(revoked);
        both.addAll(other.revoked);
        return new AdmissionKeys(
                further.masters, further.epoch, further.changeOverS, both, enrolmentTokenHash, further.retired);
    }

    /** These keys, but those that the other has retired let nobody in again. */
    public AdmissionKeys stillRetiring(AdmissionKeys other) {
        List<RetiredKey> revived = other.retired.stream()
                .filter(key -> key.epoch() != epoch && key.master().equals(masters.get(key.epoch())))
                .toList();
        Map<Integer, Key> accepted = new HashMap<>(masters);
        revived.forEach(key -> accepted.remove(key.epoch()));
        return withMasters(accepted)
                .withRetired(Stream.concat(retired.stream(), revived.stream()).toList());
    }

    /** What is left of earlier epochs. It falls when one is retired, and again when its key is dropped. */
    private int traces() {
        return 2 * (masters.size() - (masters.containsKey(nextEpoch()) ? 2 : 1)) + retired.size();
    }

    /** How many epochs in a row before the present one are accepted. */
    int earlierEpochs() {
        return (int) IntStream.range(1, masters.size())
                .takeWhile(back -> masters.containsKey(Math.floorMod(epoch - back, Keyring.EPOCHS)))
                .count();
    }

    /** So many of those that were revoked last. */
    List<Long> lastRevoked(int most) {
        return revoked.stream().skip(Math.max(0, revoked.size() - most)).toList();
    }

    /** Changes with the set of revoked homes. */
    long revokedDigest() {
        return revoked.stream().mapToLong(Scatter::mix).sum();
    }

    public Keyring keyring() {
        return new Keyring(masters, epoch, revoked);
    }

    public int nextEpoch() {
        return (epoch + 1) % Keyring.EPOCHS;
    }
}
