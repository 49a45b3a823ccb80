package hearthcast.lab.world;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.gateway.Guide;
import hearthcast.core.gateway.LateChoice;
import hearthcast.core.reach.Punching;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.Timing;
import hearthcast.lab.scenario.Scenario;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transport;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Plays the person in one home: makes each request when it is due, and records how it ended. */
public final class ViewerDriver {
    private static final int REQUEST_NUMBER_BITS = 32;
    private static final long POWER_ON_US = 4_000_000;
    /** A paced segment is due this long before its deadline, so that a late timer does not miss it. */
    private static final int HAND_OVER_MARGIN_US = 100_000;

    /** What the driver needs from its host. All the drivers on a thread can share one. */
    public interface Stage {
        /** True time since the start. */
        long nowUs();

        /** Runs the task at a true time, ahead of work that can wait. */
        void urgentlyAt(long atUs, Runnable task);

        /** The harness's own hash of what the player was handed. */
        byte[] hash(Segment played);

        /** The hash of the segment as published. */
        byte[] publishedHash(long segment);

        /** The viewer has a request's segment on this track, before any pacing, or has refused it with {@link Track#NONE}. */
        default void onAnswered(long dueUs, boolean startup, boolean live, int track) {}
    }

    private final World world;
    private final Recorder recorder;
    private final Stage stage;
    private final Viewing viewing;
    private final ViewerMeter meter;
    private final long id;
    private final int home;
    private final int region;

    /** Null unless it plays a live title in parts. */
    private final @Nullable LiveShow inParts;

    private Stay stay;
    private @Nullable Viewer known;
    private @Nullable Reloads reloads;
    /** The gateway's steering, for the title that an HLS viewer is in. */
    private @Nullable Guide guide;

    public ViewerDriver(World world, int home, Recorder recorder, Stage stage) {
        this.world = world;
        this.recorder = recorder;
        this.stage = stage;
        this.home = home;
        viewing = world.viewing(home);
        id = world.id(home);
        region = world.region(home);
        meter = new ViewerMeter(world, region, recorder, stage);
        stay = new Stay(recorder, region, world.scenario().warmupUs());
        LiveShow live =
                world.programme().isLive(viewing.segment()) ? world.programme().liveTitle(viewing.segment()) : null;
        inParts = live != null && live.hasParts() ? live : null;
    }

    /** The transport to give this home's viewer. */
    public Transport watch(Transport real) {
        return meter.watch(real);
    }

    /** When to switch the viewer on. One that did not come with an event is in mid-title at 0, and so on already. */
    public long startsUs() {
        return viewing.joinsUs() > 0 ? viewing.joinsUs() : -1 - home * 104_729L % POWER_ON_US;
    }

    /**
     * When to call {@link #open}, or {@link Long#MAX_VALUE}. A player asks for its playlist before its first segment, by at least
     * the time that the gateway needs for the index: an ask, a punch, a greeting and a pull. That is modelled only for one that
     * joins a live stream. Ordinary viewers never know when they will change title. With parts, everybody's requests fall at one instant,
     * so a player opens its playlist when it joins and then waits for the next segment to begin.
     */
    public long opensUs() {
        Scenario.Network network = world.scenario().network();
        long indexUs = network.schedulerRttUs() + Punching.OPENING_US + 2L * network.peerRttUs();
        boolean joins = world.programme().isLive(viewing.segment()) && dueUs() != Long.MAX_VALUE;
        return joins && world.scenario().viewers().player() != Scenario.Player.LIBRARY
                ? Math.max(viewing.joinsUs(), inParts == null ? dueUs() - indexUs : 0)
                : Long.MAX_VALUE;
    }

    /** Does what the gateway does at a player's first request for a playlist. It fetches no bytes of any segment. */
    public void open(Viewer viewer) {
        viewer.prepare(SegmentKey.of(SegmentKey.title(viewing.segment()), inParts == null ? 0 : Track.partsOf(0), 0));
    }

    /** When to call {@link #ask} next, or {@link Long#MAX_VALUE}. */
    public long dueUs() {
        return viewing.dueUs();
    }

    /** Makes the request that is due. A host that is late leaves the viewer less time, never a later deadline. */
    public void ask(Viewer viewer) {
        long top = viewing.segment();
        if (!viewer.equals(known)) {
            known = viewer;
            reloads = reloads(viewer, SegmentKey.title(top));
            guide = null;
            viewer.readAhead(world.scenario().viewers().readAheadUs());
        }
        if (reloads != null) {
            reloads.onSegmentDue();
        }
        meter.onAsk(top, viewing.dueUs(), allowedUs());
        Request request = inParts != null
                ? new Request(PartsRequest.advised(viewer, inParts, top), viewing.startup(), null)
                : world.scenario().viewers().player() == Scenario.Player.HLS
                        ? steered(viewer, top)
                        : new Request(top, viewing.startup(), null);
        long segment = request.asked;
        long deadlineUs = request.dueUs + allowedUs();
        recorder.ask(
                request.number,
                id,
                region,
                SegmentKey.title(segment),
                SegmentKey.sequence(segment),
                track(segment).kbps(),
                request.dueUs,
                deadlineUs);
        request.countIfLive(Measure.LIVE_REQUESTS);
        advance();
        if (inParts != null) {
            new PartsRequest(viewer, stage, inParts, segment, request.dueUs, request::handOver, request::onRefused)
                    .askNext();
            return;
        }
        int timeUs = Math.clamp(deadlineUs - request.askedUs, 0, allowedUs());
        boolean isChosenLate = world.scenario().viewers().player() == Scenario.Player.GATEWAY;
        request.make(viewer, isChosenLate ? Math.min(timeUs, LateChoice.timeUs(track(segment))) : timeUs);
    }

    private Request steered(Viewer viewer, long top) {
        if (guide == null || viewing.startup()) {
            guide = new Guide(SegmentKey.track(top), viewer::outlook, stage::nowUs);
        }
        boolean isAwaited = guide.moveTo(title(top, viewing.dueUs()), SegmentKey.sequence(top));
        return new Request(SegmentKey.onTrack(top, guide.advised()), isAwaited, guide);
    }

    private Title title(long segment, long atUs) {
        return Objects.requireNonNull(world.programme().catalogAt(atUs).title(SegmentKey.title(segment)));
    }

    /** Null unless it plays a live title, which it never leaves, through a gateway. */
    private @Nullable Reloads reloads(Viewer viewer, int title) {
        boolean isLive = title >= world.scenario().catalog().titles();
        return isLive && world.scenario().viewers().player() != Scenario.Player.LIBRARY
                ? new Reloads(world, title, viewer, stage, recorder, region)
                : null;
    }

    /** Passes over the request that is due, because the viewer is not running. */
    public void skip() {
        advance();
    }

    private void advance() {
        long dueUs = viewing.dueUs();
        viewing.advance();
        stay = viewing.startup() ? new Stay(recorder, region, world.scenario().warmupUs()) : stay;
        if (viewing.dueUs() == Long.MAX_VALUE) {
            boolean stays = viewing.leavesUs() == world.scenario().durationUs();
            stage.urgentlyAt(
                    dueUs + allowedUs() + 1, () -> meter.finish(stays && known != null ? known.unplayedBytes() : 0));
        }
    }

    private int allowedUs() {
        return inParts == null
                ? world.scenario().viewers().deadlineUs()
                : PartsRequest.allowedUs(inParts, inParts.partsPerSegment() - 1);
    }

    private Track track(long segment) {
        return world.programme().tracks().get(SegmentKey.track(segment));
    }

    private final class Request implements Requester {
        private final long number = (long) home << REQUEST_NUMBER_BITS | viewing.number();
        private final long dueUs = viewing.dueUs();
        private final boolean startup = viewing.startup();
        private final long askedUs = stage.nowUs();
        private final Stay during = stay;
        private final long asked;
        private final boolean isAwaited;
        /** Null for a viewer that is not steered. */
        private final @Nullable Guide guide;

        private boolean isMade;
        private @Nullable Runnable playedAtOnce;

        Request(long asked, boolean isAwaited, @Nullable Guide guide) {
            this.asked = asked;
            this.isAwaited = isAwaited;
            this.guide = guide;
        }

        void make(Viewer viewer, int timeUs) {
            viewer.request(asked, timeUs, isAwaited, guide == null, this);
            if (guide != null) {
                guide.onRequested(title(asked, dueUs), SegmentKey.track(asked), SegmentKey.sequence(asked));
            }
            isMade = true;
            if (playedAtOnce != null) {
                playedAtOnce.run();
            }
        }

        @Override
        public void onPlayed(long segment, Segment content, int centralBytes) {
            if (segment != (guide != null ? asked : SegmentKey.onTrack(asked, SegmentKey.track(segment)))) {
                throw new IllegalStateException(
                        "asked for " + SegmentKey.format(asked) + " and got " + SegmentKey.format(segment));
            }
            stage.onAnswered(dueUs, startup, world.programme().isLive(asked), SegmentKey.track(segment));
            Guide pacer = guide;
            Runnable lastByte =
                    () -> handOver(segment, stage.publishedHash(segment), stage.hash(content), centralBytes);
            if (pacer == null || isAwaited) {
                lastByte.run();
            } else if (isMade) {
                pace(pacer, lastByte);
            } else {
                playedAtOnce = () -> pace(pacer, lastByte);
            }
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            stage.onAnswered(dueUs, startup, world.programme().isLive(asked), Track.NONE);
            recorder.refused(number, stage.nowUs(), reason);
            during.onRefused(dueUs);
            end(allowedUs());
        }

        private void pace(Guide pacer, Runnable lastByte) {
            Guide.Pace pace = pacer.pace(
                    title(asked, dueUs),
                    SegmentKey.track(asked),
                    SegmentKey.sequence(asked),
                    track(asked).segmentBytes(),
                    false);
            long atUs = Math.min(askedUs + pace.timeUs(), dueUs + allowedUs() - HAND_OVER_MARGIN_US);
            long reviewUs = stage.nowUs() + Guide.REVIEW_US;
            if (atUs <= stage.nowUs()) {
                lastByte.run();
            } else if (atUs <= reviewUs) {
                stage.urgentlyAt(atUs, lastByte);
            } else {
                stage.urgentlyAt(reviewUs, () -> pace(pacer, lastByte));
            }
        }

        private void handOver(long segment, byte[] publishedHash, byte[] playedHash, int centralBytes) {
            long nowUs = stage.nowUs();
            Track track = track(segment);
            recorder.manifest(SegmentKey.title(segment), SegmentKey.sequence(segment), track.kbps(), publishedHash);
            recorder.played(number, nowUs, track.kbps(), playedHash);
            during.onPlayed(dueUs, track.kbps(), track.segmentMs());
            countIfLive(SegmentKey.track(segment) == 0 ? Measure.LIVE_ON_TOP : Measure.LIVE_DOWNGRADED);
            recorder.count(Measure.PLAYED_BYTES, region, dueUs, track.segmentBytes());
            meter.onPlayed(track.segmentBytes(), dueUs);
            if (centralBytes > 0) {
                recorder.count(Measure.PLAYED_CENTRAL_BYTES, region, dueUs, centralBytes);
            }
            end(nowUs - dueUs);
        }

        private void countIfLive(Measure measure) {
            if (world.programme().isLive(asked)) {
                recorder.count(measure, region, dueUs, 1);
            }
        }

        private void end(long waitedUs) {
            if (startup) {
                recorder.timing(Timing.FIRST_SEGMENT, dueUs, waitedUs);
            }
        }
    }
}
