package hearthcast.publisher.dash;

import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.LiveTrack.Step;
import hearthcast.publisher.live.LiveTrack.Taken;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Representation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each representation of a live MPD's periods a lane. Every ad may bring ids of its own, so a lane goes to whichever
 * representation is most like its last, and a title has only as many tracks as one period needs.
 */
final class LiveLanes {
    /** More than a backlog has. */
    private static final int STEPS_KEPT = 1024;

    private final LiveTitle title;
    private final String path;
    private final List<LiveLane> lanes = new ArrayList<>();
    private final Map<Integer, LiveLane> adopted = new HashMap<>();

    /** By ladder, then by the time on the players' timeline: where its rungs' newest segments of this run lie. */
    private final Map<String, NavigableMap<Long, Step>> steps = new HashMap<>();

    private int stepsRun;

    LiveLanes(LiveTitle title, String path) {
        this.title = title;
        this.path = path;
    }

    List<LiveLane> all() {
        return lanes;
    }

    /** The lane of a track on which another publisher had this representation. */
    LiveLane adopt(int track, Representation one) {
        LiveLane lane = adopted.computeIfAbsent(track, _ -> add(one));
        lane.lastKey = one.key();
        return lane;
    }

    /** Those without one get the lane of their id, or else a free one of their type, the largest first. */
    void assign(SourcePeriod source, List<Representation> representations) {
        List<BiPredicate<LiveLane, Representation>> likenesses = List.of(
                (lane, one) -> lane.firstKey.equals(one.key()),
                (lane, one) -> lane.lastKey.equals(one.key()),
                (lane, one) -> lane.type.equals(one.type()));
        for (BiPredicate<LiveLane, Representation> likeness : likenesses) {
            representations.stream()
                    .filter(one -> !source.lanes.containsKey(one.key()))
                    .sorted(Comparator.comparingLong(Representation::bandwidth).reversed())
                    .forEach(one -> lanes.stream()
                            .filter(lane -> likeness.test(lane, one) && !source.lanes.containsValue(lane))
                            .max(Comparator.comparingLong(lane -> lane.bandwidth))
                            .ifPresent(lane -> source.lanes.put(one.key(), lane)));
        }
        for (Representation one : representations) {
            source.lanes.computeIfAbsent(one.key(), _ -> add(one)).lastKey = one.key();
        }
    }

    void onTaken(int run, String ladder, long startMs, Taken taken) {
        if (run != stepsRun) {
            steps.clear();
            stepsRun = run;
        }
        NavigableMap<Long, Step> ofLadder = steps.computeIfAbsent(ladder, _ -> new TreeMap<>());
        ofLadder.putIfAbsent(startMs, new Step(taken.number, taken.sequence));
        if (ofLadder.size() > STEPS_KEPT) {
            ofLadder.pollFirstEntry();
        }
    }

    /**
     * Where the segment for this time goes on every rung, so that one which is new or has been away is in step with the
     * others. That is where one of them has put it, or else where the foremost will once it has caught up.
     *
     * @param ahead those places
     */
    @Nullable
    Step stepAt(int run, String ladder, long startMs, Stream<Step> ahead) {
        NavigableMap<Long, Step> ofLadder = run == stepsRun ? steps.get(ladder) : null;
        var near = ofLadder == null ? null : ofLadder.ceilingEntry(startMs - Ladder.ALIGNMENT_MS);
        if (near != null) {
            return near.getKey() <= startMs + Ladder.ALIGNMENT_MS ? near.getValue() : null;
        }
        return ahead.max(Comparator.comparingInt(Step::sequence)).orElse(null);
    }

    private LiveLane add(Representation one) {
        LiveTrack track = new LiveTrack(
                title, path + " " + one.key(), other -> lanes.stream().anyMatch(lane -> lane.track.track() == other));
        lanes.add(new LiveLane(title, track, one));
        return lanes.getLast();
    }
}
