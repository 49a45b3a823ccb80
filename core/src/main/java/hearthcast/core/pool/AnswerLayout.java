package hearthcast.core.pool;

import hearthcast.protocol.message.AnswerDecoder;
import org.jspecify.annotations.Nullable;

/**
 * What the places in an answer stand for in its shard's directory, which may be minutes ahead of the home's.
 *
 * @param origin the address of the pass's origin, {@link #NONE_LENDS}, or 0
 * @param shards the hash of the list of the region's shards
 */
public record AnswerLayout(long origin, int shards) {
    /** In place of an origin, where there is no pass because none lends. */
    public static final long NONE_LENDS = -1;

    /** Null if the answer ends without one. Leaves the decoder at the grants. */
    static @Nullable AnswerLayout of(AnswerDecoder answer) {
        answer.grants().forEach(_ -> {});
        answer.pass().forEach(_ -> {});
        AnswerLayout layout = null;
        if (answer.limit() < answer.buffer().capacity()) {
            for (AnswerDecoder.LayoutDecoder field : answer.layout()) {
                layout = new AnswerLayout(field.origin(), field.shards());
            }
        }
        answer.sbeRewind();
        return layout;
    }
}
