package hearthcast.client.health;

/**
 * One thing that a home relies on.
 *
 * @param server its number in the directory's layout
 */
public record Subject(Service service, long server) {
    /** The home's own player, whoever supplies it. */
    public static final Subject PLAY = new Subject(Service.PLAY, 0);

    /** Any replica of control will do. */
    public static final Subject ENROLMENT = new Subject(Service.ENROLMENT, 0);

    /** The order is part of the wire format. A server skips words on a service that it does not know, so more can be appended. */
    public enum Service {
        PLAY,
        SHARD,
        ORIGIN,
        /** A group, under the number of its first replica. */
        LEDGER,
        /** A scheduler's TCP port, under the number of its first shard. */
        DIRECTORY,
        /** Control's port for homes. */
        ENROLMENT,
        /** One replica of a ledger group. A box blames it only while another pays. */
        REPLICA
    }
}
