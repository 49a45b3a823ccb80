package hearthcast.harness.baseline;

import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What every node of a baseline has. */
record Surroundings(Env env, Directory directory, Tactics tactics, Counters<BaselineCounter> counters) {
    /** Holders, as a ticket names them. */
    static final long PLAYER = 0;

    static final long BOX = 1;

    List<Long> trackers(int region) {
        return directory.topology().regions().get(region).shards();
    }

    long origin() {
        return directory.topology().origins().getFirst();
    }

    @Nullable
    Track track(long segment) {
        Title title = directory.catalog().title(SegmentKey.title(segment));
        return title == null ? null : title.tracks().get(SegmentKey.track(segment));
    }

    boolean isLive(long segment) {
        Title title = directory.catalog().title(SegmentKey.title(segment));
        return title != null && title.live();
    }

    /** Fetches the chunks from {@code first} on. The transport wants a ticket, which here only says who wants what. */
    Transfer fetch(long holder, Assembly assembly, long address, long segment, int first, Transfer.Listener listener) {
        Ticket blank = new Ticket(
                0, 0, 0, holder, segment, 0, Chunks.COUNT, 0, env.random().nextLong(), 0);
        return assembly.fetch(address, blank, first, Chunks.COUNT, listener);
    }

    Region region(int number) {
        return directory.topology().regions().get(number);
    }

    int cell(long segment) {
        Title title = directory.catalog().title(SegmentKey.title(segment));
        return title == null ? 0 : Shelf.cell(title, SegmentKey.track(segment));
    }
}
