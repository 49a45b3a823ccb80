package hearthcast.core.box;

import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.BeatEncoder;
import java.util.Map;
import java.util.TreeMap;

/** What the box has uploaded to each ISP since its last beat. It knows them only by tags, which mean something to its shard alone. */
final class SentByIsp {
    private final Map<Integer, Long> byTag = new TreeMap<>();
    private long term;

    void add(Grant grant, long bytes) {
        if (grant.ispTag() == 0 || grant.term() < term) {
            return;
        } else if (grant.term() > term) {
            term = grant.term();
            byTag.clear();
        }
        byTag.merge(grant.ispTag(), bytes, Long::sum);
    }

    /** Into a beat of this term. */
    void write(BeatEncoder beat, long beatsTerm) {
        if (term != beatsTerm) {
            byTag.clear();
        }
        BeatEncoder.SentEncoder sent = beat.sentCount(byTag.size());
        byTag.forEach((tag, bytes) ->
                sent.next().tag(tag.shortValue()).bytes(Math.min(bytes, BeatEncoder.SentEncoder.bytesMaxValue())));
        byTag.clear();
    }
}
