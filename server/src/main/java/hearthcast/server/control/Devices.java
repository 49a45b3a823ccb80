package hearthcast.server.control;

import static hearthcast.server.control.CatalogRules.require;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.ServerSettings;
import hearthcast.protocol.auth.DeviceId;
import hearthcast.protocol.auth.HomeId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What control knows of devices' tokens: the next number, and three bytes for each that give its latest id. If a restore
 * loses those, a reset box may get an id that it had before. That is its own, and nobody else's. Thread-safe.
 */
final class Devices {
    private static final int BLOCK = 4_096;
    private static final int BYTES = 3;

    /** A restore skips two full lists, in case the folder that made them has been set back too. */
    private static final int SKIPPED = 1 << 21;

    /** @param latest by block of devices: each one's use, region and ledger group */
    record Stored(int next, Map<Integer, byte[]> latest) {
        static final Stored NONE = new Stored(0, Map.of());

        Stored afterLoss() {
            return new Stored(Math.min(DeviceId.MOST_DEVICES, next + SKIPPED), latest);
        }
    }

    /** Why a genuine token gets no id. It stands in the id's place as its ordinal, which no id is. */
    enum Denial {
        REVOKED("this device's token has been revoked"),
        USED_UP("this device's token has been used " + DeviceId.MOST_USES
                + " times; make it another, under a new name");

        final String why;

        Denial(String why) {
            this.why = why;
        }

        static @Nullable Denial of(long id) {
            return id < values().length ? values()[(int) id] : null;
        }
    }

    /** An id or a {@link Denial} for each applicant, and the keys with their earlier ids ended. */
    record Admitted(List<Long> ids, AdmissionKeys keys) {}

    private final Map<Integer, byte[]> latest;
    private int next;

    Devices(Stored stored) {
        latest = Enrolled.copy(stored.latest);
        next = stored.next;
    }

    synchronized Stored stored() {
        return new Stored(next, Enrolled.copy(latest));
    }

    /** Returns the first of the numbers. The key is the one in force. */
    synchronized int number(Command.NumberDevices wanted, String key) {
        require(
                key.isEmpty() || key.equals(wanted.key()) || wanted.replacesKey(),
                "this cluster's tokens have another key than accounts/tokens.key: copy accounts/ from the folder in which"
                        + " `hearthcast tokens` last ran, or add --replace-key, which voids them all");
        int first = Math.max(next, wanted.least());
        require(
                wanted.count() >= 0 && wanted.count() <= DeviceId.MOST_DEVICES - first,
                "all numbers for devices are used");
        next = first + wanted.count();
        return first;
    }

    synchronized Admitted admit(Command.EnrolDevices all, ServerSettings settings) {
        require(all.key().equals(settings.tokenKey()), "the tokens' key has been replaced");
        Enrolled.requirePlaces(
                all.ledgerGroups(),
                all.devices().stream().map(Command.EnrolDevices.Device::region).toList(),
                settings);
        Set<Integer> applying =
                all.devices().stream().map(Command.EnrolDevices.Device::number).collect(Collectors.toSet());
        AdmissionKeys keys = settings.keys();
        Set<Integer> revoked =
                revokedAmong(applying, keys).map(DeviceId::device).collect(Collectors.toSet());
        // Ended ids come back from the servers after a restore. Each had a successor, most likely in the same region.
        keys.ended()
                .filter(id -> applying.contains(DeviceId.device(id)) && !isSuperseded(id))
                .forEachOrdered(id -> note(id + 1));
        List<Long> ids = new ArrayList<>();
        List<Long> ended = new ArrayList<>();
        for (Command.EnrolDevices.Device device : all.devices()) {
            long before = latestId(device.number());
            int use = DeviceId.use(before) + 1;
            if (revoked.contains(device.number()) || use > DeviceId.MOST_USES) {
                ids.add((long) (revoked.contains(device.number()) ? Denial.REVOKED : Denial.USED_UP).ordinal());
                continue;
            }
            if (DeviceId.use(before) > 0) {
                ended.add(before);
            }
            ids.add(DeviceId.of(device.number() % all.ledgerGroups(), device.region(), device.number(), use));
            note(ids.getLast());
        }
        return new Admitted(ids, ended.isEmpty() ? keys : keys.withEnded(ended));
    }

    /** Whether its token has been used again. */
    synchronized boolean isSuperseded(long id) {
        return DeviceId.device(id) != DeviceId.NONE && DeviceId.use(id) < DeviceId.use(latestId(DeviceId.device(id)));
    }

    synchronized boolean mayInclude(long id) {
        return DeviceId.device(id) != DeviceId.NONE && DeviceId.device(id) < next;
    }

    /** Any id of a device stands for the device, so that a reset is no way out of a revocation that is on its way. */
    synchronized Command.RevokeAll widen(List<Long> homes, boolean on, AdmissionKeys keys) {
        Set<Integer> named = homes.stream()
                .map(DeviceId::device)
                .filter(device -> device != DeviceId.NONE)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Stream<Long> others = on ? named.stream().map(this::latestId) : revokedAmong(named, keys);
        return new Command.RevokeAll(
                Stream.concat(homes.stream(), others).distinct().toList(), on);
    }

    static Stream<Long> revokedAmong(Set<Integer> devices, AdmissionKeys keys) {
        return keys.revokedByOperator()
                .filter(id -> DeviceId.device(id) != DeviceId.NONE && devices.contains(DeviceId.device(id)));
    }

    private long latestId(int device) {
        byte[] block = latest.get(device / BLOCK);
        int at = device % BLOCK * BYTES;
        return block == null
                ? DeviceId.of(0, 0, device, 0)
                : DeviceId.of(
                        Byte.toUnsignedInt(block[at + 2]),
                        Byte.toUnsignedInt(block[at + 1]),
                        device,
                        Byte.toUnsignedInt(block[at]));
    }

    private void note(long id) {
        int device = DeviceId.device(id);
        ByteBuffer.wrap(latest.computeIfAbsent(device / BLOCK, _ -> new byte[BLOCK * BYTES]))
                .position(device % BLOCK * BYTES)
                .put((byte) DeviceId.use(id))
                .put((byte) HomeId.region(id))
                .put((byte) HomeId.ledgerGroup(id));
        next = Math.max(next, device + 1);
    }
}
