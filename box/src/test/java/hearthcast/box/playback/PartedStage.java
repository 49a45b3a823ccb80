package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.PartRecord;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.TrackParts;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.PartHeader.Role;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;

/** A home that gets the stage's channel with parts, which the test publishes one by one. "a 900 3" has the parts "a ", "900 " and "3". */
abstract class PartedStage extends ChannelStage {
    static final int PARTS = 3;
    static final int TOP_TRACK = 2;
    static final int LOW_TRACK = 3;
    private static final int PART_US = 667_000;

    @AutoClose
    final MemoryCluster home = new MemoryCluster();

    /** Further ones for the next indexes. */
    final Map<String, String> notes = new HashMap<>();

    private int indexes;

    /** What the next indexes say of both rungs' earlier parts. */
    private final List<PartRecord> records = new ArrayList<>();

    /** With segments 0 to 2. */
    void goOnAir(String entry) throws IOException {
        encoder.window = 8;
        encoder.isDated = true;
        encoder.segment(0, HIGH, LOW);
        start(encoder, entry, false);
        encode(1, HIGH, LOW);
        IntStream.range(0, 3 * PARTS).forEach(number -> part(number / PARTS, number % PARTS, HIGH, LOW));
        list(2);
    }

    void part(int segment, int place, int... rungs) {
        for (int rung : rungs) {
            String media = List.of("a ", rung + " ", "" + segment).get(place);
            part(segment, place, rung, place == PARTS - 1 ? Role.LAST : Role.INNER, media);
        }
    }

    void part(int segment, int place, int rung, Role role, String media) {
        home.stored.put(
                partKey(segment, place, rung),
                new PartHeader(segment, place, PART_US, place == 0, role).before(media.getBytes(UTF_8)));
    }

    static long partKey(int segment, int place, int rung) {
        return SegmentKey.of(0, Track.partsOf(rung == HIGH ? TOP_TRACK : LOW_TRACK), segment * PARTS + place);
    }

    /** Publishes the whole segment, and its index. */
    void list(int segment) throws IOException {
        list(segment, segment - 1, segment);
    }

    /** The same, with the parts of these stated. */
    void list(int segment, int first, int last) throws IOException {
        encode(segment, HIGH, LOW);
        List<Stated> cuts =
                List.of(new Stated(2, PART_US, true), new Stated(4, PART_US, false), new Stated(1, PART_US, false));
        List<Parted> recent = IntStream.rangeClosed(first, last)
                .mapToObj(one -> new Parted(one, one * PARTS, cuts))
                .toList();
        TrackParts parts = new TrackParts(PART_US, recent, segment + 1, (segment + 1) * PARTS);
        passOn(Map.of(TOP_TRACK, parts, LOW_TRACK, parts));
    }

    void record(PartRecord record) {
        records.add(record);
    }

    void end() throws IOException {
        encoder.end(HIGH, LOW);
        pass(10_000);
        record(PartRecord.empty(3, 0));
        passOn(Map.of());
    }

    /** Begins a request, and returns once the gateway is waiting for this part. */
    <T> FutureTask<T> heldFor(long part, Callable<T> request) throws InterruptedException {
        home.asked.clear();
        FutureTask<T> task = new FutureTask<>(request);
        Thread.startVirtualThread(task);
        while (!task.isDone() && home.asked.stream().filter(key -> key == part).count() < 2) {
            Thread.sleep(10);
        }
        return task;
    }

    void passOn(Map<Integer, TrackParts> parts) throws IOException {
        home.stored.putAll(cluster.stored.tailMap(SegmentKey.of(0, TrackLayout.ASSET_TRACK, 0)));
        TitleIndex plain = index();
        List<Rung> rungs = plain.rungs().stream()
                .map(rung -> new Rung(rung.track(), rung.kbps(), rung.hasLower(), rung.hasLower()))
                .toList();
        Map<String, String> notes = new HashMap<>(this.notes);
        notes.putAll(TrackParts.notes(plain.playlists(), parts));
        IntStream.of(TOP_TRACK, LOW_TRACK).forEach(track -> notes.putAll(PartRecord.note(track, records)));
        TitleIndex index = new TitleIndex(
                plain.entry(), plain.playlists(), plain.files(), rungs, plain.hasEnded(), 0, Map.of(), false, notes);
        home.stored.put(SegmentKey.of(0, TrackLayout.INDEX_TRACK, indexes++), index.toBytes());
        Title title = cluster.current("tv");
        List<Track> tracks = new ArrayList<>(title.tracks());
        IntStream.of(TOP_TRACK, LOW_TRACK)
                .forEach(track -> tracks.set(track, tracks.get(track).withPartMs(PART_US / 1000)));
        home.list(title.withTracks(tracks));
    }
}
