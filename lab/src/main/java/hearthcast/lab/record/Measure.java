package hearthcast.lab.record;

import java.util.List;

/** Something that is added up by second and region for the report. */
public enum Measure {
    PLAYED_BYTES,
    /** The part of the bytes played that came from the origin. */
    PLAYED_CENTRAL_BYTES,
    /** Received by viewers and not played. */
    WASTED_BYTES,
    CROSS_REGION_BYTES,
    /** All that one home got from another, and the part of that between two ISPs. */
    PEER_BYTES,
    CROSS_ISP_BYTES,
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
    UPLOADS_NOT_HELD,
    /** Segments that a box put beyond its class's cache. None is stored. */
    COPIES_OVER_CACHE,
    /** Uploads that began to move while as many as the box has slots were moving. Each breaks promise 3. */
    UPLOADS_OVER_SLOTS,
    /** Searches for a player that a scheduler answered, at the first ask or a later one. */
    ANSWERS,
    /** Tickets that reached an origin, taken or not. An origin has no region, so they are filed under the first. */
    ORIGIN_BIDS,
    /** Times that a live player was due to reload its playlist. */
    RELOADS,
    /** Those at which it was over three segments old, so that a real player would have run dry. */
    STALE_RELOADS,
    /** Requests for a live title, and those of them that were played on the top rung and below it. */
    LIVE_REQUESTS,
    LIVE_ON_TOP,
    LIVE_DOWNGRADED,
    /** Stays on one title with a scored request, and those with a scored refusal. */
    VIEWINGS,
    SPOILED_VIEWINGS,
    /** Changes of rung within viewings, and the length of all that was played. */
    SWITCHES,
    PLAYED_MS;

    /** What a sound core never does. */
    public static final List<Measure> BREACHES =
            List.of(FETCHES_NOT_ALLOWED, UPLOADS_NOT_HELD, COPIES_OVER_CACHE, UPLOADS_OVER_SLOTS);

    public boolean isBytes() {
        return ordinal() <= COPIED_BYTES.ordinal();
    }
}
