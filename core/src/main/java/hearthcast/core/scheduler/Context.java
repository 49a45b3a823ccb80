package hearthcast.core.scheduler;

import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.Scatter;
import hearthcast.core.Tuning;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.wire.ServerLink;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.sbe.MessageEncoderFlyweight;

/** What every part of a shard needs: its place, its link, and the time at which the current event began. */
final class Context {
    final int region;

    final Directory directory;
    final Tuning tuning;
    final ServerLink link;
    final SplittableRandom random;
    final Counters<ShardCounter> counters = new Counters<>(ShardCounter.class);
    /** For hashes that homes should not be able to aim. */
    final long salt;

    int index;
    long nowUs;

    Context(Env env, int region, int index, Directory directory, Tuning tuning, ServerLink link) {
        this.region = region;
        this.index = index;
        this.directory = directory;
        this.tuning = tuning;
        this.link = link;
        this.random = new SplittableRandom(env.random().nextLong());
        this.salt = random.nextLong();
        this.nowUs = env.nowUs();
    }

    Catalog catalog() {
        return directory.catalog();
    }

    int shardsIn(int someRegion) {
        return directory.topology().regions().get(someRegion).shards().size();
    }

    /** Where the directory says that this shard is, or -1 while the ring is changing under it. */
    long address() {
        List<Long> ring = directory.topology().regions().get(region).shards();
        return index < ring.size() ? ring.get(index) : -1;
    }

    /** A random number for one ask, which is the same each time that it is drawn. */
    int draw(long home, long number) {
        return (int) Scatter.mix(Scatter.mix(salt + home) + number);
    }

    void count(ShardCounter counter) {
        counters.increment(counter);
    }

    void send(Lender box, MessageEncoderFlyweight message) {
        link.send(box.address, box.id, box.epoch, message);
    }
}
