package hearthcast.lab.scenario;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** One {@code [[event]]}. Regions and classes are numbered by their place in the file. */
public sealed interface Event {
    /** A duration that outlasts any run, and can still be added to an instant. */
    long NEVER = Long.MAX_VALUE / 4;

    /** In place of a region or class that the file leaves out. */
    int ANY = -1;

    long atUs();

    /** An event that hits a share of one region's boxes. */
    sealed interface OnBoxes extends Event {
        int region();

        double share();
    }

    /** An event that adds viewers. */
    sealed interface Crowd extends Event {
        /** May be {@link #ANY}. */
        int region();

        int joins();

        long overUs();
    }

    /** An event that hits server processes. */
    sealed interface OnServers extends Event {
        Target target();

        /** How long the fault lasts, or {@link #NEVER}. */
        long forUs();

        /** When it is in force, if it ends then. */
        default List<Spell> spells(long untilUs) {
            return List.of(new Spell(atUs(), untilUs));
        }
    }

    record Spell(long fromUs, long untilUs) {}

    /** {@code boxClass} may be {@link #ANY} and {@code backAfterUs} may be {@link #NEVER}. */
    record BoxesOffline(long atUs, int region, double share, long overUs, int boxClass, long backAfterUs, double habit)
            implements OnBoxes {}

    record BoxesSlow(long atUs, int region, double share, double uplinkShare, long forUs) implements OnBoxes {}

    record BoxesPaused(long atUs, int region, double share, long forUs) implements OnBoxes {}

    /**
     * A share of the region's boxes and viewers are behind a line that holds each packet for {@code delayUs}, and queues what exceeds
     * {@code packetsPerS} for each of them for up to {@code queueUs}.
     */
    record HomesLate(long atUs, int region, double share, long forUs, int delayUs, double packetsPerS, int queueUs)
            implements Event {}

    /** {@code announcedUs} is how long before {@code atUs} the audience is announced, or {@link #NEVER}. {@code partUs} is 0 without parts. */
    record Live(
            long atUs, int region, int joins, long overUs, long forUs, long behindLiveUs, long announcedUs, int partUs)
            implements Crowd {
        /** A segment that comes in parts is asked for this long before its first is due. */
        public static final int LEAD_US = 1_500_000;
    }

    /** Rank 1 is today's most popular title. */
    record TitleSurge(long atUs, int region, int joins, long overUs, int rank) implements Crowd {}

    /** {@code forUs} is the file's {@code back_after_s}. */
    record Kill(long atUs, Target target, long forUs, Disk disk) implements OnServers {}

    record Pause(long atUs, Target target, long forUs) implements OnServers {}

    record Partition(long atUs, Target target, long forUs, Set<Side> from) implements OnServers {}

    /** The server runs, but what passes between it and these sides is late or lost. */
    record BadLink(long atUs, Target target, long forUs, Set<Side> from, Direction direction, int delayUs, double loss)
            implements OnServers {}

    /** An origin's connections share so thin a line. */
    record ThinLine(long atUs, Target target, long forUs, long bytesPerS) implements OnServers {}

    /** The process is frozen for this share of the time, in spells. */
    record Stutter(long atUs, Target target, long forUs, double share, long spellUs) implements OnServers {
        @Override
        public List<Spell> spells(long untilUs) {
            return LongStream.iterate(atUs, fromUs -> fromUs < untilUs, fromUs -> fromUs + (long) (spellUs / share))
                    .mapToObj(fromUs -> new Spell(fromUs, Math.min(untilUs, fromUs + spellUs)))
                    .toList();
        }
    }

    /**
     * Which processes an event hits.
     *
     * @param region {@link #ANY} unless the role is scheduler
     * @param index from 0, or {@link #LEADER} or {@link #ALL}
     */
    record Target(Role role, int region, int index) {
        public static final int LEADER = -1;
        public static final int ALL = -2;
    }

    enum Role {
        SCHEDULER,
        LEDGER,
        CONTROL,
        ORIGIN
    }

    enum Disk {
        KEPT,
        EMPTY,
        OLD,
        UNSYNCED_LOST;

        /** How far back an {@link #OLD} disk goes from the moment of the kill. */
        public static final long OLD_BY_US = 20_000_000;
    }

    /** As the server sees it. */
    enum Direction {
        BOTH,
        IN,
        OUT
    }

    enum Side {
        BOXES,
        VIEWERS,
        SERVERS
    }
}
