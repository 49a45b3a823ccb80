package hearthcast.core.pool;

import hearthcast.protocol.message.AnswerDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the places in an answer stand for in its shard's directory, which may be minutes ahead of the home's.
 *
 * @param origin the address of the pass's origin, {@link #NONE_LENDS}, or 0
 * @param shards the hash of the list of the region's shards
 * @param shares the origins among which a viewer should spread its bids
 */
public record AnswerLayout(long origin, int shards, List<SmallShare> shares) {
    /** An origin whose share of the cap carries only a few viewers. */
    public record SmallShare(long origin, int bytesPerS) {}

    /** In place of an origin, where there is no pass because none lends. */
    public static final long NONE_LENDS = -1;

    /** Null if the answer ends without one. Leaves the decoder at the grants. */
    static @Nullable AnswerLayout of(AnswerDecoder answer) {
        answer.grants().forEach(_ -> {});
        answer.pass().forEach(_ -> {});
        AnswerLayout layout = null;
        if (answer.limit() < answer.buffer().capacity()) {
            for (AnswerDecoder.LayoutDecoder field : answer.layout()) {
                layout = new AnswerLayout(field.origin(), field.shards(), List.of());
            }
        }
        if (layout != null && answer.limit() < answer.buffer().capacity()) {
            List<SmallShare> shares = new ArrayList<>();
            answer.shares().forEach(field -> shares.add(new SmallShare(field.origin(), field.bytesPerS())));
            layout = new AnswerLayout(layout.origin, layout.shards, shares);
        }
        answer.sbeRewind();
        return layout;
    }
}
