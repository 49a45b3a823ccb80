package hearthcast.lab.baseline;

import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.Address;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import java.util.List;
import java.util.Objects;

/** What every node of a baseline has. */
public record Surroundings(Env env, Directory directory, Tactics tactics, Counters<BaselineCounter> counters) {
    List<Region> regions() {
        return directory.topology().regions();
    }

    Region region(int number) {
        return regions().get(number);
    }

    List<Long> origins() {
        return directory.topology().origins();
    }

    boolean knows(long segment) {
        return directory.catalog().title(SegmentKey.title(segment)) != null;
    }

    Title title(long segment) {
        return Objects.requireNonNull(directory.catalog().title(SegmentKey.title(segment)));
    }

    Track track(long segment) {
        return Objects.requireNonNull(title(segment).track(SegmentKey.track(segment)));
    }

    long durationUs(long segment) {
        return track(segment).segmentMs() * 1_000L;
    }

    double bytesPerS(long segment) {
        return track(segment).kbps() * 125.0;
    }

    boolean isLive(long segment) {
        return title(segment).live();
    }

    long top(long segment) {
        return SegmentKey.onTrack(segment, title(segment).top(SegmentKey.track(segment)));
    }

    long lowest(long segment) {
        return SegmentKey.onTrack(segment, title(segment).lowest(SegmentKey.track(segment)));
    }

    /** A swarm shares a live stream, or a run of an on-demand title. It is named by a key on the top rung. */
    long swarm(long segment) {
        return isLive(segment)
                ? SegmentKey.whole(top(segment))
                : SegmentKey.withSequence(top(segment), Shelf.runEnd(SegmentKey.sequence(segment)) - Shelf.RUN);
    }

    /** The first or second of the trackers that know a swarm. */
    long tracker(int region, long swarm, int rank) {
        return region(region).shards().get(region(region).choice(isLive(swarm) ? swarm : Shelf.of(swarm), rank));
    }

    int cell(long segment) {
        return Shelf.cell(title(segment), SegmentKey.track(segment));
    }

    /** This host's own address of that family, or 0. */
    long ownAddress(boolean ipv6) {
        for (long address : env.ownAddresses()) {
            if (Address.isIpv6(address) == ipv6) {
                return address;
            }
        }
        return 0;
    }

    /** Between half and one and a half times as long. */
    long jittered(long us) {
        return us / 2 + env.random().nextLong(us + 1);
    }
}
