package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Run;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Fields;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.NoticeDecoder;
import hearthcast.wire.Progress;
import hearthcast.wire.RequestDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The grants that a box is serving: admits each once, checks requests against them, and ends them. */
final class Runs implements Membership.Workload {
    private static final int MOST_RUNS = 128;

    private final HomeLink link;
    private final LongSupplier term;
    private final Outbox outbox;
    private final List<GrantedRun> open = new ArrayList<>(0);
    private long newestTerm;
    private int newestGrant;
    private double peakBytesPerS;

    Runs(HomeLink link, LongSupplier term, Outbox outbox) {
        this.link = link;
        this.term = term;
        this.outbox = outbox;
    }

    List<GrantedRun> open() {
        return open;
    }

    @Override
    public double busyBytesPerS() {
        double bytesPerS = 0;
        for (GrantedRun run : open) {
            Track track = link.directory().catalog().track(run.segment);
            if (track != null && link.nowUs() - run.heardUs < track.segmentMs() * 1_250L) {
                bytesPerS += Chunks.bytes(track.segmentBytes(), run.chunks) * 1e3 / track.segmentMs();
            }
        }
        return bytesPerS;
    }

    void onUpload(double bytesPerS) {
        peakBytesPerS = Math.max(peakBytesPerS * 0.9, bytesPerS);
    }

    @Override
    public double peakBytesPerS() {
        return peakBytesPerS;
    }

    @Override
    public int newestGrant() {
        return newestTerm == term.getAsLong() ? newestGrant : -1;
    }

    @Override
    public long activeGrants() {
        long active = 0;
        for (GrantedRun run : open) {
            int age = newestGrant - run.grant.number();
            long quietUs = link.nowUs() - run.heardUs;
            boolean inUse = run.request < 0 ? link.nowUs() <= run.grant.startByUs() : quietUs < idleUs(run) / 2;
            active |= inUse && run.grant.term() == newestTerm && age < Long.SIZE ? 1L << age : 0;
        }
        return active;
    }

    /** A notice acts once, and not after its holder has been heard from. Returns whether it did. */
    boolean onNotice(NoticeDecoder notice) {
        Grant grant = Fields.grant(link.me().id(), notice.holder(), notice.permit());
        GrantedRun run =
                find(grant) == null ? new GrantedRun(link, grant, link.mac().grantKey(grant)) : null;
        if (run != null && admit(run)) {
            run.introduce(Fields.address(notice.address()), Fields.address(notice.alternate()));
            link.env().wakeAt(run.onWake(link.nowUs()));
            return true;
        }
        return false;
    }

    /** The run that a framed request belongs to, or null if the request is forged, replayed or too late. */
    @Nullable
    GrantedRun onRequest(Inbound inbound, RequestDecoder request, long from) {
        Grant grant = Fields.grant(link.me().id(), request.holder(), request.permit());
        GrantedRun known = find(grant);
        GrantedRun run =
                known != null ? known : new GrantedRun(link, grant, link.mac().grantKey(grant));
        if (!inbound.isSealed(link.mac(run.key))) {
            link.counters().increment(HomeCounter.LEASES_FORGED);
            return null;
        }
        if (!run.accept(request, from)) {
            return null;
        }
        if (known == null && !admit(run)) {
            link.counters().increment(HomeCounter.LEASES_STALE);
            run.tell(Progress.REFUSED, 0);
            return null;
        }
        return run;
    }

    /** Whether the run's grant allows what it now requests. */
    boolean allows(GrantedRun run) {
        Grant grant = run.grant;
        Title title = link.directory().catalog().title(SegmentKey.title(grant.segment()));
        int track = SegmentKey.track(run.segment);
        int top = SegmentKey.track(grant.segment());
        return title != null
                && run.segment == SegmentKey.of(title.id(), track, SegmentKey.sequence(run.segment))
                && (grant.isRelayed() ? track == top : title.isWithin(track, top))
                && grant.spans(SegmentKey.sequence(run.segment))
                && (run.chunks & ~grant.chunks()) == 0
                && run.leases < Run.leases(grant.mint())
                && link.nowUs() < run.endUs();
    }

    void onWake() {
        long now = link.nowUs();
        for (int at = open.size() - 1; at >= 0; at--) {
            GrantedRun run = open.get(at);
            long overUs = Math.min(run.endUs() + link.tuning().maxLeaseUs(), run.heardUs + idleUs(run));
            if (now >= overUs && now > run.grant.startByUs()) {
                end(run);
            } else {
                link.env().wakeAt(Math.min(run.onWake(now), Math.max(overUs, run.grant.startByUs() + 1)));
            }
        }
    }

    private void end(GrantedRun run) {
        open.remove(run);
        outbox.ended(run.grant.term(), run.grant.number());
    }

    private long idleUs(GrantedRun run) {
        Track track = link.directory().catalog().track(run.grant.segment());
        return Sizes.runIdleUs(track == null ? 0 : track.segmentMs());
    }

    /** A run is forgotten only after its time to start, so none is admitted twice. */
    private boolean admit(GrantedRun run) {
        Grant grant = run.grant;
        if (open.size() >= MOST_RUNS) {
            open.stream()
                    .filter(old -> link.nowUs()
                            > Math.max(
                                    old.grant.startByUs(),
                                    old.heardUs + link.tuning().maxLeaseUs()))
                    .min(Comparator.comparingLong(old -> old.heardUs))
                    .ifPresent(this::end);
        }
        boolean admitted = grant.term() == term.getAsLong()
                && link.nowUs() <= grant.startByUs()
                && open.size() < MOST_RUNS
                && outbox.mayLease(
                        grant.term(),
                        grant.number(),
                        run.endUs() + link.tuning().maxLeaseUs());
        if (admitted) {
            open.add(run);
            newestGrant = Math.max(newestGrant(), grant.number());
            newestTerm = grant.term();
            link.counters().increment(HomeCounter.RUNS);
        }
        return admitted;
    }

    private @Nullable GrantedRun find(Grant grant) {
        for (GrantedRun run : open) {
            if (run.grant.number() == grant.number() && run.grant.term() == grant.term()) {
                return run;
            }
        }
        return null;
    }
}
