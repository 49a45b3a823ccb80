package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.wire.Inbound;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** A home's {@link PartStream}s. Their pools are apart from those of whole segments, whose transfers last twenty times as long. */
final class PartStreams {
    /** Picture and sound, for as many channels as a gateway keeps open. */
    private static final int MOST = 16;

    private final HomeLink link;
    private final Pools home;
    private final IntSupplier aheadUs;
    private final List<PartStream> all = new ArrayList<>(1);

    PartStreams(HomeLink link, Pools players, IntSupplier aheadUs) {
        this.link = link;
        this.aheadUs = aheadUs;
        home = players.apart();
    }

    /** Opens it if need be, and keeps it open for a while. */
    PartStream stream(Reel reel) {
        PartStream stream =
                all.stream().filter(each -> each.carries(reel)).findFirst().orElse(null);
        if (stream == null) {
            if (all.size() >= MOST) {
                all.stream().filter(old -> old.openRequests() == 0).findFirst().ifPresent(this::close);
            }
            stream = new PartStream(link.env(), home, reel);
            all.add(stream);
        }
        stream.onUsed(aheadUs.getAsInt());
        link.env().wakeUrgentlyAt(link.nowUs());
        return stream;
    }

    void request(Reel reel, long part, int timeUs, Requester requester) {
        if (all.stream().mapToInt(PartStream::openRequests).sum() >= Fetcher.MAX_OPEN) {
            requester.onRefused(Refusal.OVER_LIMIT, 1_000);
        } else {
            stream(reel).request(reel.rung(part), SegmentKey.sequence(part), timeUs, requester);
        }
    }

    long unplayedBytes() {
        return (long) all.stream()
                .flatMap(stream -> stream.fetches().stream())
                .mapToDouble(PartFetch::heldBytes)
                .sum();
    }

    boolean onPeerMessage(Inbound inbound, long from) {
        return home.onPeerMessage(inbound, from);
    }

    void onWake() {
        home.alarm.onWake();
        List<PartFetch> fetches = new ArrayList<>();
        all.forEach(stream -> fetches.addAll(stream.fetches()));
        home.review(fetches);
        List<Runnable> endings = new ArrayList<>(0);
        for (int at = all.size() - 1; at >= 0; at--) {
            if (!all.get(at).advance(endings)) {
                close(all.get(at));
            }
        }
        endings.forEach(Runnable::run);
    }

    private void close(PartStream stream) {
        all.remove(stream);
        stream.close();
    }
}
