package hearthcast.origin.host;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.BusyTitles;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.Keepers;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notices live titles that have stopped getting segments without having ended. Thread-safe. */
public final class StalledChannels {
    static final Duration CHECK_EVERY = Duration.ofSeconds(1);

    private static final String ROUTE = "/origin/frozen";

    /** Players keep about so many segments from the edge, so by then they have run dry. */
    private static final int PATIENCE_SEGMENTS = 3;

    private static final long LEAST_PATIENCE_MS = 8_000;

    /** Nothing shows that there was more, if every copy of it is lost. So no event without an end is taken for whole. */
    private static final String UNFINISHED =
            "unfinished: with neither an end nor a publisher, origins cannot tell whether they have all of it";

    /**
     * A channel that stands still.
     *
     * @param kbps of the one rung that does, {@link #AUDIO}, or 0 if all of it does
     */
    public record Frozen(int id, String name, int kbps, long stillMs) {
        static final int AUDIO = -1;

        public String sentence() {
            if (kbps == AUDIO) {
                return "%s is frozen: an audio rendition has had no segment for %d s. Its publisher's log says why."
                        .formatted(name, stillMs / 1000);
            }
            return kbps == 0
                    ? "%s is frozen: nothing has been published for %d s. Its publisher or encoder has stopped, or cannot reach the origins. It is %s."
                            .formatted(name, stillMs / 1000, UNFINISHED)
                    : "%s is frozen at %,d kbps: that rung has had no segment for %d s. Its publisher's log says why."
                            .formatted(name, kbps, stillMs / 1000);
        }
    }

    private record Edge(long key, long sinceMs) {}

    private record Outline(long key, boolean ended, List<TitleIndex.Rung> rungs) {}

    private final LongFunction<byte @Nullable []> contents;

    /** By rendition. */
    private final Map<Integer, Edge> edges = new ConcurrentHashMap<>();

    /** By title, of the last index that was read. */
    private final Map<Integer, Outline> outlines = new ConcurrentHashMap<>();

    private volatile List<Frozen> frozen = List.of();

    StalledChannels(LongFunction<byte @Nullable []> contents) {
        this.contents = contents;
    }

    /**
     * Those that every keeper that answers finds frozen. One alone may only be cut off.
     *
     * @param all the cluster's origins
     */
    public static List<Frozen> ask(AdminClient client, List<Server> asked, List<Server> all, Duration timeout) {
        Map<Server, List<Integer>> ids = new HashMap<>();
        Map<Integer, Frozen> found = new TreeMap<>();
        ServerSurvey.of(client, asked, timeout, ROUTE, Frozen[].class).answers().forEach((origin, answer) -> {
            ids.put(origin, Arrays.stream(answer).map(Frozen::id).toList());
            Arrays.stream(answer).forEach(one -> found.putIfAbsent(one.id, one));
        });
        found.keySet().removeIf(title -> !noneFindsMoving(title, Keepers.of(title, all), ids));
        return List.copyOf(found.values());
    }

    static boolean noneFindsMoving(int title, List<Server> keepers, Map<Server, List<Integer>> frozenAt) {
        return keepers.stream()
                .allMatch(
                        keeper -> frozenAt.getOrDefault(keeper, List.of(title)).contains(title));
    }

    /** Its gauge also counts others' channels, unless a keeper finds them moving, so that an alert can ask all origins to agree. */
    void serve(AdminServer admin, OwnChannels own, OtherOrigins peers, Supplier<List<Title>> current) {
        admin.route("GET", ROUTE, Access.ADMIN, _ -> AdminReply.json(frozen));
        admin.route("GET", BusyTitles.ENDED_PATH, Access.SERVER, _ -> AdminReply.json(endedIds()));
        admin.doubts(() -> frozen.stream()
                .filter(channel -> channel.kbps == 0)
                .map(channel -> "'" + channel.name + "' is " + UNFINISHED)
                .toList());
        admin.metrics().gauge("origin_frozen_channels", "Live titles that get no new segments.", () -> {
            Map<Server, List<Integer>> ids = new HashMap<>();
            peers.standings().forEach((peer, standing) -> ids.put(peer, standing.frozen()));
            return frozen.size()
                    + current.get().stream()
                            .filter(title ->
                                    !own.stores(title) && noneFindsMoving(title.id(), own.keepers(title.id()), ids))
                            .count();
        });
    }

    private List<Integer> endedIds() {
        return outlines.values().stream()
                .filter(Outline::ended)
                .map(outline -> SegmentKey.title(outline.key))
                .toList();
    }

    List<Integer> frozenIds() {
        return frozen.stream().map(Frozen::id).toList();
    }

    /** A live title's segment has been stored. */
    void onStored(long key, long nowMs) {
        edges.merge(SegmentKey.rendition(key), new Edge(key, nowMs), (old, next) -> next.key > old.key ? next : old);
    }

    /** From one thread. {@code current} are the editions that names lead to. */
    List<Frozen> check(List<Title> current, long nowMs) {
        List<Title> live = current.stream().filter(Title::live).toList();
        Set<Integer> ids = live.stream().map(Title::id).collect(Collectors.toSet());
        edges.values()
                .removeIf(
                        edge -> !ids.contains(SegmentKey.title(edge.key)) && nowMs - edge.sinceMs > LEAST_PATIENCE_MS);
        outlines.keySet().retainAll(ids);
        frozen = live.stream()
                .flatMap(title -> Stream.ofNullable(check(title, nowMs)))
                .toList();
        return frozen;
    }

    private @Nullable Frozen check(Title title, long nowMs) {
        Edge index = edge(title, TrackLayout.INDEX_TRACK);
        // A rung that stood still before a takeover has no segment in the new edition, so its time counts from here.
        for (int track = TrackLayout.FIRST_MEDIA_TRACK;
                index != null && track < title.tracks().size();
                track++) {
            long first = SegmentKey.of(title.id(), track, 0);
            edges.putIfAbsent(SegmentKey.rendition(first), new Edge(first - 1, index.sinceMs));
        }
        boolean anyStill = Stream.iterate(0, track -> track < title.tracks().size(), track -> track + 1)
                .anyMatch(track -> track != TrackLayout.ASSET_TRACK && stillMs(title, track, nowMs) > 0);
        Outline outline = index == null || !anyStill ? null : outline(index.key);
        if (outline == null || outline.ended) {
            return null;
        }
        if (stillMs(title, TrackLayout.INDEX_TRACK, nowMs) > 0) {
            return new Frozen(title.id(), title.name(), 0, stillMs(title, TrackLayout.INDEX_TRACK, nowMs));
        }
        return outline.rungs.stream()
                .map(rung -> new Frozen(
                        title.id(),
                        title.name(),
                        rung.kbps() == 0 ? Frozen.AUDIO : rung.kbps(),
                        stillMs(title, rung.track(), nowMs)))
                .filter(rung -> rung.stillMs > 0)
                .findFirst()
                .orElse(null);
    }

    /** 0 unless it has been too long. */
    private long stillMs(Title title, int track, long nowMs) {
        Edge edge = edge(title, track);
        if (edge == null || track >= title.tracks().size()) {
            return 0;
        }
        long patienceMs = (long) PATIENCE_SEGMENTS * title.tracks().get(track).segmentMs();
        return nowMs - edge.sinceMs > Math.max(LEAST_PATIENCE_MS, patienceMs) ? nowMs - edge.sinceMs : 0;
    }

    private @Nullable Edge edge(Title title, int track) {
        return edges.get(SegmentKey.rendition(SegmentKey.of(title.id(), track, 0)));
    }

    /** Null for a title that is not made of manifests, as a drill's are not. */
    private @Nullable Outline outline(long key) {
        return outlines.compute(SegmentKey.title(key), (_, known) -> {
            byte[] bytes = known != null && known.key == key ? null : contents.apply(key);
            try {
                TitleIndex index = bytes == null ? null : TitleIndex.fromBytes(bytes);
                return index == null ? known : new Outline(key, index.hasEnded(), index.rungs());
            } catch (IOException _) {
                return null;
            }
        });
    }
}
