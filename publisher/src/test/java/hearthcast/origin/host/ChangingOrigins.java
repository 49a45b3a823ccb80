package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.Keepers;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.TestSegments;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Control and origins that come and go, in this process, and an event that is recorded on them. Servers reach an origin through a
 * {@link Doorway}, while the publisher and the test go round that.
 */
final class ChangingOrigins implements AutoCloseable {
    static final int MOST = 7;

    private static final String BEHIND = "127.0.0.2";

    final TestCluster cluster;
    final ClusterDir dir;
    final ControlClient control;

    /** The indexes of the origins that are in the cluster. */
    final List<Integer> members = new ArrayList<>();

    private final Resources resources = new Resources();
    private final ClusterSpec spec = TwoOrigins.spec(MOST);
    private final AdminClient admin;
    private final List<Doorway> doorways = new ArrayList<>();
    private final Map<Integer, OriginProcess> running = new HashMap<>();
    private final Map<String, List<Piece>> files = new HashMap<>();
    private int added;
    private int edition = -1;
    private int sequence;

    ChangingOrigins(Path folder, int origins) throws Exception {
        for (Server origin : spec.origins()) {
            doorways.add(resources.add(new Doorway(
                    origin.socket(origin.adminPort()),
                    new InetSocketAddress(InetAddress.ofLiteral(BEHIND), origin.adminPort()))));
        }
        while (added < origins) {
            members.add(added++);
        }
        cluster = resources.add(new TestCluster(folder.resolve("cluster"), specNow()));
        dir = cluster.dir();
        control = cluster.control();
        admin = resources.add(AdminClient.operator(dir));
        resources.add(() -> running.values().forEach(OriginProcess::close));
        startAll();
    }

    Server origin(int index) {
        return at(index, spec.origins().get(index).host());
    }

    void start(int index) throws IOException {
        if (!running.containsKey(index)) {
            running.put(
                    index,
                    OriginProcess.start(dir, origin(index), dir.dataDir(origin(index)), OriginProcess.Hooks.NONE));
        }
    }

    void startAll() throws Exception {
        for (int index : members) {
            start(index);
        }
        awaitDirectory();
    }

    void stop(int index) {
        Optional.ofNullable(running.remove(index)).ifPresent(OriginProcess::close);
    }

    void swapDisk(int index) throws Exception {
        stop(index);
        DurableFiles.deleteTree(dir.dataDir(origin(index)));
        start(index);
        awaitDirectory();
    }

    /** The other origins can no longer call it. */
    void cut(int index) throws IOException {
        doorways.get(index).shut(true);
    }

    void slow(int index, long bytesPerS) {
        doorways.get(index).slowTo(bytesPerS);
    }

    long bytesOfCallsTo(int index) {
        return doorways.get(index).passedBytes();
    }

    void heal() throws Exception {
        for (Doorway doorway : doorways) {
            doorway.shut(false);
        }
        startAll();
        eventually("all are healthy", this::areAllHealthy);
    }

    void add(int origins) throws Exception {
        for (int left = origins; left > 0 && added < MOST; left--) {
            members.add(added++);
        }
        control.apply(specNow(), true);
        startAll();
    }

    /** Throws {@link BadInput} where {@code apply} would refuse. */
    void retire(List<Integer> indexes) throws Exception {
        Listing listed = control.listing();
        ServerSettings direct = new ServerSettings(
                specAt(index -> at(index, BEHIND)),
                true,
                Set.of(),
                listed.settings().cap(),
                listed.settings().keys());
        OnlyCopies.requireNoneAt(
                indexes.stream().map(index -> at(index, BEHIND)).toList(),
                Listing.sign(listed.version(), direct, listed.pagesByNumber(), dir.directorySigningKey(), null),
                admin);
        indexes.forEach(this::stop);
        members.removeAll(indexes);
        control.apply(specNow(), true);
        awaitDirectory();
    }

    OriginClient publisher() throws IOException {
        OriginClient publisher = OriginClient.open(dir);
        publisher.follow(members.stream().map(index -> at(index, BEHIND)).toList());
        return publisher;
    }

    int edition() {
        return edition;
    }

    List<Integer> keepers() {
        return Keepers.of(edition, specNow().origins()).stream()
                .map(Server::index)
                .toList();
    }

    /** Goes on in a new edition, which lists all of the earlier ones. */
    void takeOver() throws Exception {
        edition = control.begin("tv", "", false);
        record(false);
        Track track = new Track(600, 1_000, 1_000, 0, Track.NONE);
        control.commit(new Title(edition, "tv", List.of(track, track, track), true, 0, 0));
        awaitDirectory();
    }

    /** A publisher sends a segment and an index, and exits. */
    void record(boolean ends) throws Exception {
        if (keepers().stream().noneMatch(running::containsKey)) {
            start(keepers().getFirst());
            awaitDirectory();
        }
        try (OriginClient publisher = publisher()) {
            record(publisher, ends);
        }
    }

    void record(OriginClient publisher, boolean ends) throws IOException {
        Piece piece = new Piece(0, 1_000, TrackLayout.FIRST_MEDIA_TRACK, ++sequence).inheritedFrom(edition);
        files.put(sequence + ".ts", List.of(piece));
        Signer signer = Signer.of(dir.manifestSigningKey());
        List<Segment> segments = List.of(
                signer.sign(piece.key(edition), TestSegments.bytes(piece.length(), sequence)),
                signer.sign(
                        newestIndex(),
                        new TitleIndex("v.m3u8", Map.of(), files, List.of(), ends, 0, Map.of()).toBytes()));
        publisher.putUnlisted(segments);
    }

    /** The publisher of an earlier edition has yet to hear of the takeover. Its window slides past all that it had, which it deletes. */
    void slideOn(int overtaken) throws IOException {
        int next = sequence + 1;
        Piece piece = new Piece(0, 1_000, TrackLayout.FIRST_MEDIA_TRACK, next);
        byte[] index = new TitleIndex("v.m3u8", Map.of(), Map.of("late.ts", List.of(piece)), List.of()).toBytes();
        Signer signer = Signer.of(dir.manifestSigningKey());
        try (OriginClient publisher = publisher()) {
            publisher.putUnlisted(List.of(
                    signer.sign(piece.key(overtaken), new byte[piece.length()]),
                    signer.sign(SegmentKey.of(overtaken, TrackLayout.INDEX_TRACK, next), index)));
            publisher.trim(overtaken, piece.track(), next);
        }
    }

    /** On how many disks the least copied part of the recording is. */
    long fewestCopies() {
        return Stream.concat(
                        Stream.of(newestIndex()),
                        files.values().stream().map(file -> file.getFirst().key(edition)))
                .mapToLong(key ->
                        members.stream().filter(index -> holds(index, key)).count())
                .min()
                .orElseThrow();
    }

    /** What its health says of its segments, or nothing. */
    String problem(int index) throws IOException {
        return admin.get(at(index, BEHIND), "/status", ServerStatus.class).problems().stream()
                .filter(problem -> problem.startsWith("segments"))
                .collect(Collectors.joining());
    }

    /** What its {@code /health} says, whatever the status. */
    String health(int index) throws IOException, InterruptedException {
        URI page = URI.create("http://"
                + Hosts.join(at(index, BEHIND).host(), at(index, BEHIND).metricsPort()) + "/health");
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(HttpRequest.newBuilder(page).build(), BodyHandlers.ofString())
                    .body();
        }
    }

    boolean areAllHealthy() throws IOException {
        for (int index : members) {
            if (!running.containsKey(index) || !problem(index).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        resources.close();
    }

    private long newestIndex() {
        return SegmentKey.of(edition, TrackLayout.INDEX_TRACK, sequence);
    }

    private boolean holds(int index, long key) {
        return Files.exists(dir.dataDir(origin(index)).resolve("segments/" + SegmentKey.format(key)));
    }

    private void awaitDirectory() throws Exception {
        long version = control.listing().version();
        for (int index : running.keySet()) {
            eventually(
                    "origin " + index + " has the directory",
                    () -> admin.get(at(index, BEHIND), "/status", ServerStatus.class)
                                    .sum("directory_version")
                            >= version);
        }
    }

    private Server at(int index, String host) {
        Server plain = spec.origins().get(index);
        return new Server(
                Role.ORIGIN,
                "",
                index,
                host,
                plain.port(),
                plain.adminPort(),
                plain.metricsPort(),
                0,
                List.of(),
                BEHIND,
                "");
    }

    private ClusterSpec specNow() {
        return specAt(this::origin);
    }

    private ClusterSpec specAt(Function<Integer, Server> origin) {
        return new ClusterSpec(
                spec.capBytesPerS(),
                spec.regions(),
                members.stream().map(origin).toList(),
                spec.ledgers(),
                spec.controls());
    }
}
