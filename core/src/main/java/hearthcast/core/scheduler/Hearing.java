package hearthcast.core.scheduler;

import hearthcast.protocol.message.BeatDecoder;
import java.util.ArrayList;
import java.util.List;

/** Takes what a shard's boxes say of servers. Their addresses are those that they joined from, and so cannot be forged. */
public interface Hearing {
    Hearing NONE = new Hearing() {};

    /** Asked of every beat, whose words are read only then. */
    default boolean wants(long address) {
        return false;
    }

    default void hear(long home, long address, List<Long> words) {}

    /** None from a box of 0.6.0, whose beat ends sooner. */
    static List<Long> wordsOf(BeatDecoder beat) {
        List<Long> words = new ArrayList<>();
        beat.sbeRewind().copies().forEach(_ -> {});
        if (beat.limit() < beat.buffer().capacity()) {
            beat.sent().forEach(_ -> {});
        }
        if (beat.limit() < beat.buffer().capacity()) {
            beat.words().forEach(one -> words.add(one.word()));
        }
        return words;
    }
}
