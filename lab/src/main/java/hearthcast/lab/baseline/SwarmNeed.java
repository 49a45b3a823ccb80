package hearthcast.lab.baseline;

import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Chunks;

/** What a client tells a source about its need. It travels in the transport's ticket, and reserves nothing. */
record SwarmNeed(Need need, long leftUs) {
    private static final Need[] NEEDS = Need.values();

    enum Need {
        /** Read ahead, and not yet promised to the player. */
        AHEAD,
        /** A box's copy of an on-demand segment. */
        COPY,
        /** Asked for by a player that can step down. */
        WANTED,
        /** The player gets this or nothing. */
        PROMISED,
        /** A box's copy of a live segment. */
        RELAYED
    }

    static SwarmNeed of(Ticket ticket) {
        return new SwarmNeed(NEEDS[(int) (ticket.holder() % NEEDS.length)], ticket.holder() / NEEDS.length);
    }

    /** On a box, a higher priority takes the slot of a lower. */
    int priority(boolean lowestRung) {
        return switch (need) {
            case COPY -> 0;
            case AHEAD -> leftUs < 3L * Client.URGENT_US ? 1 : 0;
            case WANTED -> lowestRung && leftUs < 3_000_000 ? 4 : 2;
            case PROMISED -> lowestRung ? 4 : 3;
            case RELAYED -> 4;
        };
    }

    Ticket ticket(long segment) {
        long holder = Math.max(0, leftUs) * NEEDS.length + need.ordinal();
        return new Ticket(0, 0, 0, holder, segment, 0, Chunks.COUNT, 0, 0, 0);
    }
}
