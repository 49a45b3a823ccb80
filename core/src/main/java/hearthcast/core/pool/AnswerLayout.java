package hearthcast.core.pool;

import hearthcast.protocol.message.AnswerDecoder;
import org.jspecify.annotations.Nullable;

/**
 * What the places in an answer stand for in its shard's directory, which may be minutes ahead of the home's.
 *
 * @param origin the address of the pass's origin, or 0
 * @param shards the hash of the list of the region's shards
 */
record AnswerLayout(long origin, int shards) {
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
