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
 * @param ration null if the pass needs no turns
 */
public record AnswerLayout(
        long origin,
        int shards,
        List<SmallShare> shares,
        @Nullable Ration ration) {
    /** An origin whose share of the cap carries only a few viewers. */
    public record SmallShare(long origin, int bytesPerS) {}

    /** What a {@code Turn} would say. */
    public record Ration(int waitUs, int spacingUs) {}

    /** A ration that has no turn in it, and no wait for one either. */
    public static final int NO_WAIT_US = 1;

    /** In place of an origin, where there is no pass because none lends. */
    public static final long NONE_LENDS = -1;

    /** Null if the answer ends without one. Leaves the decoder at the grants. */
    static @Nullable AnswerLayout of(AnswerDecoder answer) {
        answer.grants().forEach(_ -> {});
        answer.pass().forEach(_ -> {});
        AnswerLayout layout = null;
        if (answer.limit() < answer.buffer().capacity()) {
            for (AnswerDecoder.LayoutDecoder field : answer.layout()) {
                layout = new AnswerLayout(field.origin(), field.shards(), List.of(), null);
            }
        }
        if (layout != null && answer.limit() < answer.buffer().capacity()) {
            List<SmallShare> shares = new ArrayList<>();
            answer.shares().forEach(field -> shares.add(new SmallShare(field.origin(), field.bytesPerS())));
            layout = new AnswerLayout(layout.origin, layout.shards, shares, null);
        }
        if (layout != null && answer.limit() < answer.buffer().capacity()) {
            for (AnswerDecoder.RationDecoder field : answer.ration()) {
                layout = new AnswerLayout(
                        layout.origin, layout.shards, layout.shares, new Ration(field.waitUs(), field.spacingUs()));
            }
        }
        answer.sbeRewind();
        return layout;
    }
}
