package hearthcast.core.scheduler;

/**
 * What one shard has of a title.
 *
 * @param shelves how many of the title's shelves live on this shard
 * @param heldShelves how many of those are on two lending boxes, or on the only one
 * @param leastCopies the fewest lending boxes that hold any one of them; {@link Integer#MAX_VALUE} if there is none
 * @param boxes how many boxes lend to the shard
 * @param shortage whether most asks for any title find no box
 */
public record TitleReport(
        boolean published,
        int shelves,
        int heldShelves,
        int leastCopies,
        int relays,
        int boxes,
        boolean shortage,
        long centralBytesPerS) {}
