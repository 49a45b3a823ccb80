package hearthcast.server.control;

import hearthcast.client.directory.ServerSettings;
import hearthcast.protocol.auth.HomeId;
import java.util.HashMap;
import java.util.Map;

/**
 * Which ids homes have been given: the next serial, and a byte for each earlier one that stands for the rest of its id.
 * Serials that an older version gave out, or that a restore skipped, have none. The apply thread owns it.
 */
final class Enrolled {
    /** Lower serials are left to harnesses, which hold the master key and make homes without enrolling them. */
    static final long FIRST_SERIAL = 1L << 32;

    private static final int BLOCK = 4_096;
    private static final byte UNRECORDED = 0;

    private final Map<Long, byte[]> marks;
    private long nextSerial;

    Enrolled() {
        this(FIRST_SERIAL, Map.of());
    }

    Enrolled(long nextSerial, Map<Long, byte[]> marks) {
        this.nextSerial = nextSerial;
        this.marks = copy(marks);
    }

    long nextSerial() {
        return nextSerial;
    }

    /** Does nothing once it has given one out. */
    void startAt(long serial) {
        nextSerial = nextSerial == FIRST_SERIAL ? Math.max(nextSerial, serial) : nextSerial;
    }

    /** A copy, by block of serials. */
    Map<Long, byte[]> marks() {
        return copy(marks);
    }

    static long id(int ledgerGroups, int region, long serial) {
        return HomeId.of((int) (serial % ledgerGroups), region, serial);
    }

    /** Returns the first one's serial. */
    long addAll(Command.EnrolAll all, ServerSettings settings) {
        int regions = settings.spec().regions().size();
        CatalogRules.require(
                all.tokenHash().equals(settings.keys().enrolmentTokenHash()), "the enrolment token has been replaced");
        CatalogRules.require(
                all.ledgerGroups() > 0
                        && all.ledgerGroups() <= settings.spec().ledgerGroups()
                        && all.regions().stream().allMatch(region -> region >= 0 && region < regions),
                "the cluster has no such region or ledger group");
        long first = nextSerial;
        all.regions().forEach(region -> add(all.ledgerGroups(), region));
        return first;
    }

    /** Returns the new home's id. */
    long add(int ledgerGroups, int region) {
        CatalogRules.require(HomeId.serial(nextSerial) == nextSerial, "all serials are used");
        long serial = nextSerial++;
        long id = id(ledgerGroups, region, serial);
        marks.computeIfAbsent(serial / BLOCK, _ -> new byte[BLOCK])[(int) (serial % BLOCK)] = mark(id);
        return id;
    }

    /** False only for an id that was certainly never given out. */
    boolean mayInclude(long id) {
        long serial = HomeId.serial(id);
        byte[] block = marks.get(serial / BLOCK);
        byte mark = block == null ? UNRECORDED : block[(int) (serial % BLOCK)];
        return serial >= FIRST_SERIAL && serial < nextSerial && (mark == UNRECORDED || mark == mark(id));
    }

    private static byte mark(long id) {
        return (byte) (1 + (HomeId.region(id) + 97 * HomeId.ledgerGroup(id)) % 255);
    }

    private static Map<Long, byte[]> copy(Map<Long, byte[]> blocks) {
        Map<Long, byte[]> copy = new HashMap<>();
        blocks.forEach((number, block) -> copy.put(number, block.clone()));
        return copy;
    }
}
