package hearthcast.publisher.dash;

import hearthcast.client.index.Uris;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.dash.LiveLane.Dating;
import hearthcast.publisher.dash.LiveLane.Haul;
import hearthcast.publisher.dash.LiveLane.Part;
import hearthcast.publisher.dash.LiveLane.Read;
import hearthcast.publisher.dash.LivePeriod.Series;
import hearthcast.publisher.dash.SourcePeriod.Mark;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.LiveRounds;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack.Ready;
import hearthcast.publisher.live.LiveTrack.Step;
import hearthcast.publisher.live.LiveTrack.Taken;
import hearthcast.publisher.parts.ChunkedSegment;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Grade;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Address;
import hearthcast.publisher.read.Representation.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a live MPD's segments. The lanes read theirs side by side, and what they bring is put in the players' periods. */
final class LiveIntake {
    private final LiveTitle title;
    private final LiveTimeline timeline;
    private final PlayersMpd players;
    private final LiveLanes lanes;
    private final LiveRounds<LiveLane, Haul> rounds = new LiveRounds<>();

    /** What each lane has yet to take, as of the last round. */
    private Map<LiveLane, List<Part>> wanted = Map.of();

    private final Set<LiveLane> failing = new HashSet<>();

    /** The lanes whose newest files are to be looked at once more, since the stream has ended. */
    private final Set<LiveLane> ending = new HashSet<>();

    private List<RuntimeException> problems = List.of();

    /** Whether there may be something to take though the manifest stays the same. */
    private boolean isPending;

    private boolean hasUntaken;
    private boolean isDenied;
    private long clockedUntilMs = Long.MIN_VALUE;

    LiveIntake(LiveTitle title, LiveTimeline timeline, PlayersMpd players, LiveLanes lanes) {
        this.title = title;
        this.timeline = timeline;
        this.players = players;
        this.lanes = lanes;
    }

    void onListed(Mpd mpd, long nowMs) {
        isPending = true;
        if (timeline.edge().isOver(mpd, nowMs)) {
            ending.addAll(lanes.all());
        }
    }

    boolean hasUntaken() {
        return hasUntaken;
    }

    /** Whether the source refused a segment in the last round. */
    boolean isDenied() {
        return isDenied;
    }

    /** The date at which the newest segment ends that only the clock listed, and that was there. */
    long clockedUntilMs() {
        return clockedUntilMs;
    }

    /** Why some representations cannot be taken. */
    List<RuntimeException> problems() {
        return problems;
    }

    /** Whether this representation of the period has untaken segments that nothing but time keeps back. */
    boolean isComing(LivePeriod period, String key) {
        return wanted.entrySet().stream()
                .filter(lane -> !failing.contains(lane.getKey()))
                .flatMap(lane -> lane.getValue().stream())
                .anyMatch(part ->
                        part.source().carrier == period && part.one().key().equals(key));
    }

    /** Tells whether there is anything new for players. */
    boolean take(Mpd mpd, long nowMs) {
        if (isPending) {
            plan(mpd, nowMs);
        }
        List<Haul> hauls = new ArrayList<>();
        for (LiveLane lane : lanes.all()) {
            if (rounds.isRunning(lane)) {
                continue;
            }
            List<Part> parts = wanted.getOrDefault(lane, List.of());
            boolean movedOn = ending.remove(lane) || !parts.isEmpty();
            if (movedOn && (parts.isEmpty() ? isFetched(lane) : parts.stream().anyMatch(LiveIntake::isFetched))) {
                rounds.start(lane, () -> lane.read(parts, movedOn, nowMs));
            } else {
                hauls.add(lane.read(parts, movedOn, nowMs));
            }
        }
        hauls.addAll(rounds.await(lanes.all().size() == 1, nowMs));
        if (!timeline.edge().isOver(mpd, nowMs)
                && hauls.stream().flatMap(haul -> haul.reads().stream()).anyMatch(this::hasRestarted)) {
            title.notices.accept(mpd.path() + " has a new initialisation segment; players will see a new period");
            timeline.startRun(mpd, nowMs);
        }
        boolean changed = false;
        isDenied = false;
        for (Haul haul : hauls) {
            LiveLane lane = haul.lane();
            isDenied |= haul.isDenied();
            var _ = haul.isFailing() ? failing.add(lane) : failing.remove(lane);
            changed |= haul.hasGrown();
            for (Read read : haul.reads()) {
                Part part = read.part();
                if (part.source().run == timeline.run()) {
                    changed |= Boolean.TRUE.equals(
                            troubleOf(part.source(), part.one()).attempt(() -> put(lane, read)));
                }
            }
        }
        if (changed) {
            plan(mpd, nowMs);
        }
        return changed;
    }

    private void plan(Mpd mpd, long nowMs) {
        timeline.skipBacklog(mpd, nowMs);
        Map<LiveLane, List<Part>> planned = new HashMap<>();
        List<RuntimeException> found = new ArrayList<>();
        boolean isWaiting = false;
        for (List<Representation> all : mpd.byPeriod().values()) {
            SourcePeriod source = timeline.sourceOf(all.getFirst().period());
            List<Representation> timed =
                    all.stream().filter(one -> !one.isOneFile()).toList();
            lanes.assign(source, timed);
            source.followsAnother |= !all.getFirst().period().isFirst();
            for (Representation one : timed) {
                LiveLane lane = Objects.requireNonNull(source.lanes.get(one.key()));
                LiveTitle.Trouble trouble = troubleOf(source, one);
                Part part = trouble.check(() -> partOf(mpd, source, one, nowMs));
                if (part != null) {
                    if (lane.track.newest() == null && !planned.containsKey(lane)) {
                        lane.track.setGrade(one.grade(), one.type().equals("audio"), one.role());
                    }
                    if (one.hasOpenFiles()) {
                        lane.track.onOpenFiles();
                    }
                    planned.computeIfAbsent(lane, _ -> new ArrayList<>()).add(part);
                }
                Stream.ofNullable(trouble.last()).forEach(found::add);
                isWaiting |= source.isAnnounced || one.isOpenEnded();
            }
        }
        wanted = planned;
        problems = found;
        hasUntaken = !planned.isEmpty() || !found.isEmpty();
        isPending = hasUntaken || isWaiting;
    }

    private @Nullable Part partOf(Mpd mpd, SourcePeriod source, Representation one, long nowMs) {
        List<Slot> slots = timeline.untaken(mpd, one, nowMs);
        if (slots.isEmpty()) {
            return null;
        }
        Address initialization = one.initialization();
        Reference map = initialization == null
                ? null
                : one.reference(initialization, Kind.ASSET).as(FileRole.INITIALIZATION);
        return new Part(
                source,
                one,
                slots,
                slots.stream()
                        .map(slot -> new Segment(
                                one.reference(one.address(slot), Kind.SEGMENT),
                                timeline.startMs(one, slot),
                                one.durationMs(slot),
                                false,
                                map))
                        .toList(),
                map,
                seriesOf(source, one) != null,
                one.isOpenEnded() && mpd.isDynamic()
                        ? new Dating(
                                timeline.edge().startMs(),
                                Uris.path(one.fill(Objects.requireNonNull(one.template()), 0, 0)),
                                !source.followsAnother)
                        : null);
    }

    private boolean hasRestarted(Read read) {
        Series series = seriesOf(read.part().source(), read.part().one());
        Placed known = series == null ? null : series.initialization;
        Content content = read.initialization();
        return read.part().source().run == timeline.run()
                && known != null
                && content != null
                && known.differsFrom(content.bytes());
    }

    private boolean put(LiveLane lane, Read read) {
        SourcePeriod source = read.part().source();
        Representation one = read.part().one();
        List<Slot> slots = read.part().slots().subList(0, read.ready().size());
        LivePeriod before = source.isPlaced ? null : timeline.periodBefore(source);
        if (before != null) {
            source.overrun = Overrun.of(before, source, one.siblings(), timeline.startMs(one.period()), title);
        }
        source.isPlaced = true;
        Overrun overrun = source.overrun;
        Series earlier = overrun == null ? null : overrun.series().get(one.key());
        int had = (int) slots.stream()
                .takeWhile(slot -> earlier != null && slot.time() + slot.duration() / 2 < earlier.end())
                .count();
        if (had > 0) {
            pass(lane, read.part(), had);
            return true;
        }
        List<Taken> taken = take(lane, read);
        for (int i = 0; i < taken.size(); i++) {
            Slot slot = slots.get(slots.size() - taken.size() + i);
            Placed placed = taken.get(i).placed;
            if (placed != null) {
                LivePeriod.Cut cut = new LivePeriod.Cut(slot.time(), slot.duration(), placed, false);
                if (overrun == null || earlier == null || timeline.middleMs(one, slot) > overrun.untilMs()) {
                    LivePeriod period = timeline.carrierOf(source, one, slot);
                    Series series =
                            Objects.requireNonNullElseGet(period.series.get(one.key()), () -> open(period, lane, read));
                    period.add(series, cut);
                    series.goesOn = one.endMs(slot) < one.period().endMs() - Ladder.ALIGNMENT_MS;
                } else {
                    overrun.period().add(earlier, cut);
                    earlier.goesOn = false;
                }

                players.noteDuration(one, slot);
                if (read.part().dating() != null) {
                    clockedUntilMs = Math.max(clockedUntilMs, timeline.edge().ownStartMs() + one.endMs(slot));
                }
            }
            Grade grade = one.grade();
            if (grade != null) {
                lanes.onTaken(source.run, grade.ladder(), timeline.startMs(one, slot), taken.get(i));
            }
        }
        Series open = seriesOf(source, one);
        if (open != null && !taken.isEmpty()) {
            byte[] initialization = open.initialization == null || taken.getLast().placed == null
                    ? null
                    : open.initialization.keyOrMap();
            lane.track.expectParts(ChunkedSegment.after(slots.getLast(), one, initialization, title.source));
        }
        pass(lane, read.part(), slots.size());
        return true;
    }

    private void pass(LiveLane lane, Part part, int count) {
        timeline.onTaken(part.source(), part.one(), part.slots().get(count - 1));
        lane.passed += count;
    }

    /** Puts them on the lane's track. A run does not start with gaps. */
    private List<Taken> take(LiveLane lane, Read read) {
        Part part = read.part();
        boolean newRun = lane.run != part.source().run;
        List<Ready> ready = read.ready().stream()
                .dropWhile(one -> newRun && one.content() == null)
                .toList();
        if (ready.isEmpty()) {
            return List.of();
        }
        lane.track.setGrade(
                part.one().grade(),
                part.one().type().equals("audio"),
                part.one().role());
        Slot first = part.slots().get(read.ready().size() - ready.size());
        Mark mark = part.source().marks.get(part.one().key());
        Step step = mark != null && first.time() - mark.until() < first.duration() / 2 ? null : stepAt(part, first);
        Taken newest = newRun ? null : lane.track.newest();
        long number = step != null ? step.number() : newest != null ? newest.number + 1 : first.number();
        List<Ready> numbered = new ArrayList<>();
        ready.forEach(one -> numbered.add(new Ready(number + numbered.size(), one.segment(), one.content())));
        List<Taken> taken = lane.track.take(numbered, newRun || (newest != null && number <= newest.number), step);
        lane.run = part.source().run;
        return taken;
    }

    private @Nullable Step stepAt(Part part, Slot slot) {
        Grade grade = part.one().grade();
        if (grade == null) {
            return null;
        }
        long startMs = timeline.startMs(part.one(), slot);
        Stream<Step> ahead = part.one().siblings().stream()
                .filter(other -> Stream.ofNullable(other.grade())
                        .anyMatch(its -> its.ladder().equals(grade.ladder())))
                .flatMap(other -> Stream.ofNullable(part.source().lanes.get(other.key())))
                .filter(lane -> lane.run == part.source().run)
                .flatMap(lane -> Stream.ofNullable(stepAt(lane, startMs)));
        return lanes.stepAt(part.source().run, grade.ladder(), startMs, ahead);
    }

    /** Where the lane will be once it has taken what comes before this time. */
    private @Nullable Step stepAt(LiveLane lane, long startMs) {
        Taken newest = lane.track.newest();
        if (newest == null) {
            return null;
        }
        long between = wanted.getOrDefault(lane, List.of()).stream()
                .flatMap(part -> part.segments().stream())
                .filter(one ->
                        one.startMs() > newest.segment.startMs() && one.startMs() < startMs - Ladder.ALIGNMENT_MS)
                .count();
        return new Step(newest.number + between + 1, newest.sequence + (int) between + 1);
    }

    private Series open(LivePeriod period, LiveLane lane, Read read) {
        Reference file = read.part().initialization();
        Content content = read.initialization();
        Representation one = read.part().one();
        Placed initialization = file == null || content == null ? null : title.files.place(file, content.bytes());
        return period.open(one, lane, lane.track.track(), initialization, one.extension());
    }

    private LiveTitle.Trouble troubleOf(SourcePeriod source, Representation one) {
        return source.troubles.computeIfAbsent(one.key(), _ -> title.new Trouble());
    }

    private static @Nullable Series seriesOf(SourcePeriod source, Representation one) {
        return source.carrier == null ? null : source.carrier.series.get(one.key());
    }

    private static boolean isFetched(Part part) {
        return isFetched(part.segments().getFirst());
    }

    private static boolean isFetched(LiveLane lane) {
        Taken newest = lane.track.newest();
        return newest != null && isFetched(newest.segment);
    }

    private static boolean isFetched(Segment segment) {
        return segment.reference() != null && segment.reference().url() != null;
    }
}
