package hearthcast.harness.record;

/** Something that is added up by second and region for the report. No promise rests on these. */
public enum Measure {
    PLAYED_BYTES,
    /** The part of the bytes played that came from the origin. */
    PLAYED_CENTRAL_BYTES,
    /** Received by viewers and not played. */
    WASTED_BYTES,
    CROSS_REGION_BYTES,
    COPIED_BYTES,
    /** Messages that asked a scheduler for a source for a player. */
    ASKS,
    /** Leases on a box that was already gone. */
    DEAD_GRANTS,
    /** Each part of the fleet adds its number once in every second. */
    BOXES_ONLINE,
    /** All that schedulers read and sent. */
    SCHEDULER_DATAGRAMS,
    /** Those that would have had to wait too long for a scheduler at its limit. */
    SCHEDULER_DATAGRAMS_DROPPED,
    /** Transfers that a viewer began beyond what it may read ahead. None is served. */
    FETCHES_NOT_ALLOWED,
    /** Uploads that a source took on without having the chunks. None is served. */
    UPLOADS_NOT_HELD;

    public boolean isBytes() {
        return ordinal() <= COPIED_BYTES.ordinal();
    }
}
