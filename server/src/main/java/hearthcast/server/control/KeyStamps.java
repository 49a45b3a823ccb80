package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.RetiredKey;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Sha256;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The stamps of {@code rotate-keys}. Two copies may have different keys under one epoch's number, so the keys are taken whole from
 * the copy that began an epoch last. Every retirement then applies to them, whichever copy it came from.
 */
final class KeyStamps {
    /** The last retirement of stolen keys. */
    static final String THEFT = "theft";

    /** The last command of any kind. */
    private static final String CHANGED = "epochs";

    /** When a key was prepared, and then, with the value {@link #USED}, when its epoch began. */
    private static final String BEGUN = "begun ";

    private static final String USED = "used";

    /** Its value is the time in ms, which is negative if the key lets no home back in. */
    private static final String RETIRED = "retired ";

    private static final String STOLEN = "stolen ";
    private static final int HEX_DIGITS = 16;

    private KeyStamps() {}

    static void stamp(
            AdmissionKeys before,
            AdmissionKeys after,
            Command.OfSettings command,
            long stamp,
            Map<String, Mark> marks) {
        Mark now = new Mark(stamp);
        switch (command) {
            case Command.PrepareEpoch(Key master) -> marks.put(markOf(BEGUN, master), now);
            case Command.UseEpoch _ -> marks.put(markOf(BEGUN, inUse(after)), new Mark(stamp, USED));
            case Command.RetireDated _, Command.RetireRoutinely _, Command.RetireKeepingReceipts _ ->
                after.retired()
                        .forEach(key -> marks.putIfAbsent(
                                markOf(RETIRED, key.master()),
                                new Mark(
                                        stamp,
                                        Long.toString(key.readmits() ? key.retiredAtMs() : -key.retiredAtMs()))));
            case Command.RetireEpochs _ -> {
                marks.put(THEFT, now);
                for (String what : List.copyOf(marks.keySet())) {
                    if (what.startsWith(RETIRED)) {
                        marks.remove(what);
                        marks.put(STOLEN + what.substring(RETIRED.length()), now);
                    }
                }
                byEpoch(before).forEach((epoch, key) -> {
                    if (epoch != before.epoch() && epoch != before.nextEpoch()) {
                        marks.put(markOf(STOLEN, key), now);
                    }
                });
            }
            default -> {
                return;
            }
        }
        marks.put(CHANGED, now);
    }

    /** Of the result, only the keys count, and not who is revoked or may enrol. */
    static AdmissionKeys merged(
            ServerSettings ours, ServerSettings theirs, DirectoryStamps both, boolean theirsWinTies) {
        int order = Long.compare(begun(theirs.keys(), both), begun(ours.keys(), both));
        if (order == 0 && !inUse(theirs.keys()).equals(inUse(ours.keys()))) {
            order = unstampedOrder(theirs.keys(), ours.keys(), theirsWinTies);
        }
        if (order == 0) {
            order = Long.compare(changed(theirs), changed(ours));
        }
        return order > 0 || (order == 0 && theirsWinTies)
                ? retiring(theirs.keys(), ours.keys(), both)
                : retiring(ours.keys(), theirs.keys(), both);
    }

    /** Whichever has got further, unless each has a key of its own under one number. */
    private static int unstampedOrder(AdmissionKeys theirs, AdmissionKeys ours, boolean theirsWinTies) {
        Map<Integer, Key> own = byEpoch(ours);
        boolean haveParted = byEpoch(theirs).entrySet().stream()
                .anyMatch(key -> key.getKey() != ours.nextEpoch()
                        && key.getKey() != theirs.nextEpoch()
                        && !own.getOrDefault(key.getKey(), key.getValue()).equals(key.getValue()));
        return (haveParted ? theirsWinTies : isBefore(ours.epoch(), theirs.epoch())) ? 1 : -1;
    }

    private static AdmissionKeys retiring(AdmissionKeys keys, AdmissionKeys other, DirectoryStamps stamps) {
        Map<Integer, Key> all = byEpoch(keys);
        Collection<Key> others = byEpoch(other).values();
        long theft = stamps.of(THEFT);
        // A theft spares only the key that had begun last, in whichever copy. Keys without stamps go by their
        // successors.
        long spared = stamps.marks().values().stream()
                .filter(mark -> mark.value().equals(USED) && mark.stamp() < theft)
                .mapToLong(Mark::stamp)
                .max()
                .orElse(0);
        BiPredicate<Integer, Key> isDropped = (epoch, key) -> {
            Key successor = epoch == keys.nextEpoch() ? key : all.get((epoch + 1) % Keyring.EPOCHS);
            boolean wasDroppedUnstamped = stamps.of(markOf(BEGUN, key)) == 0
                    && stamps.of(markOf(RETIRED, key)) == 0
                    && isBefore(epoch, other.epoch())
                    && !others.contains(key);
            return epoch != keys.epoch()
                    && (stamps.of(markOf(STOLEN, key)) > 0
                            || (successor == null ? 0 : stamps.of(markOf(BEGUN, successor))) < theft
                            || stamps.of(markOf(BEGUN, key)) < spared
                            || wasDroppedUnstamped);
        };
        List<RetiredKey> retired = new ArrayList<>(keys.retired());
        Map<Integer, Key> accepted = new HashMap<>();
        new TreeMap<>(keys.masters()).forEach((epoch, key) -> {
            Optional<RetiredKey> retirement =
                    epoch == keys.epoch() ? Optional.empty() : retirement(epoch, key, other, stamps);
            retirement.ifPresentOrElse(retired::add, () -> accepted.put(epoch, key));
        });
        accepted.entrySet().removeIf(key -> isDropped.test(key.getKey(), key.getValue()));
        retired.removeIf(key -> isDropped.test(key.epoch(), key.master()));
        retired.sort(Comparator.comparingInt(key -> -Math.floorMod(keys.epoch() - key.epoch(), Keyring.EPOCHS)));
        return keys.withMasters(accepted).withRetired(retired);
    }

    private static Optional<RetiredKey> retirement(int epoch, Key key, AdmissionKeys other, DirectoryStamps stamps) {
        Mark mark = stamps.mark(markOf(RETIRED, key));
        if (mark.stamp() == 0) {
            return other.retired().stream()
                    .filter(its -> its.master().equals(key))
                    .findAny();
        }
        long atMs = Long.parseLong(mark.value());
        return Optional.of(new RetiredKey(epoch, key, Math.abs(atMs), atMs > 0));
    }

    private static long begun(AdmissionKeys keys, DirectoryStamps stamps) {
        return stamps.of(markOf(BEGUN, inUse(keys)));
    }

    private static long changed(ServerSettings settings) {
        return settings.stamps().map(stamps -> stamps.of(CHANGED)).orElse(0L);
    }

    private static boolean isBefore(int epoch, int other) {
        return Math.floorMod(epoch - other, Keyring.EPOCHS) >= Keyring.EPOCHS / 2;
    }

    private static Key inUse(AdmissionKeys keys) {
        return Objects.requireNonNull(keys.masters().get(keys.epoch()));
    }

    private static Map<Integer, Key> byEpoch(AdmissionKeys keys) {
        Map<Integer, Key> all = new HashMap<>();
        keys.retired().forEach(key -> all.put(key.epoch(), key.master()));
        all.putAll(keys.masters());
        return all;
    }

    private static String markOf(String kind, Key key) {
        return kind + Sha256.hex((key.k0() + " " + key.k1()).getBytes(UTF_8)).substring(0, HEX_DIGITS);
    }
}
