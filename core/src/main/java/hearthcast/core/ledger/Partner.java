package hearthcast.core.ledger;

import hearthcast.protocol.auth.HomeId;

/** A holder that a box has served much, in one word: mebibytes, how often the two were drawn together, and the holder's serial. */
record Partner(long word) {
    private static final int SERIAL_BITS = 40;
    private static final int UNITS_AT = SERIAL_BITS + 2;
    private static final int UNIT_BYTES = 1 << 20;
    private static final long MOST_UNITS = -1L >>> UNITS_AT;
    private static final long MOST_MEETINGS = 3;

    static Partner of(long holder, int bytes, boolean isDrawn) {
        return pack(HomeId.serial(holder), (bytes + UNIT_BYTES / 2L) / UNIT_BYTES, isDrawn ? 1 : 0);
    }

    long serial() {
        return HomeId.serial(word);
    }

    /** An empty place has no bytes. */
    boolean isSound() {
        return serial() != 0 || word == 0;
    }

    long bytes() {
        return units() * UNIT_BYTES;
    }

    boolean isDrawnOften() {
        return meetings() == MOST_MEETINGS;
    }

    Partner plus(Partner more) {
        return pack(serial(), units() + more.units(), meetings() + more.meetings());
    }

    /** The greater of the two, less the other. */
    Partner against(Partner other) {
        long greater = units() >= other.units() ? word : other.word;
        return new Partner(greater - (Math.min(units(), other.units()) << UNITS_AT));
    }

    private long units() {
        return word >>> UNITS_AT;
    }

    private long meetings() {
        return word >>> SERIAL_BITS & MOST_MEETINGS;
    }

    private static Partner pack(long serial, long units, long meetings) {
        return new Partner(
                Math.min(units, MOST_UNITS) << UNITS_AT | Math.min(meetings, MOST_MEETINGS) << SERIAL_BITS | serial);
    }
}
