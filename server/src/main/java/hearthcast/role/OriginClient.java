package hearthcast.role;

import hearthcast.admin.AdminClient;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Server;
import hearthcast.core.transfer.Segment;
import hearthcast.media.Manifest;
import hearthcast.media.SegmentCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * The publisher's side of the origins' upload API. Thread-safe. Every call goes to all origins and may be repeated. A
 * refusal is thrown as {@link hearthcast.BadInput}, and an origin that cannot be reached as {@link IOException}.
 */
public final class OriginClient implements AutoCloseable {
    static final String SEGMENTS = "/origin/segments";
    static final String TITLE = "/origin/title";
    static final int MAX_UPLOAD_BYTES = Manifest.MAX_SEGMENT_BYTES + Manifest.BYTES;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration START_PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_AFTER = Duration.ofMillis(250);
    private static final int MAX_SEGMENTS_PER_UPLOAD = 256;

    private final List<Server> origins;
    private final AdminClient http;
    private final long openedNs = System.nanoTime();
    private volatile boolean answered;

    private OriginClient(ClusterDir cluster) {
        origins = cluster.spec().origins();
        http = AdminClient.operator(cluster).withTimeout(TIMEOUT);
    }

    public static OriginClient open(ClusterDir cluster) {
        return new OriginClient(cluster);
    }

    /** On return the segments are on every origin's disk. */
    public void put(List<Segment> signed) throws IOException {
        int from = 0;
        while (from < signed.size()) {
            int until = from + 1;
            long bytes = SegmentCodec.bytes(signed.get(from));
            while (until < signed.size()
                    && until - from < MAX_SEGMENTS_PER_UPLOAD
                    && bytes + SegmentCodec.bytes(signed.get(until)) <= MAX_UPLOAD_BYTES) {
                bytes += SegmentCodec.bytes(signed.get(until++));
            }
            sendToAll("PUT", SEGMENTS, SegmentCodec.encode(signed.subList(from, until)));
            from = until;
        }
    }

    /** Deletes the segments that have left a live track's window. */
    public void trim(int title, int track, int beforeSequence) throws IOException {
        sendToAll(
                "DELETE", SEGMENTS + "?title=" + title + "&track=" + track + "&before=" + beforeSequence, new byte[0]);
    }

    public void purge(int title) throws IOException {
        sendToAll("DELETE", TITLE + "?title=" + title, new byte[0]);
    }

    @Override
    public void close() {
        http.close();
    }

    /** One origin being down does not keep the others from getting a live segment. */
    private void sendToAll(String method, String path, byte[] body) throws IOException {
        IOException failure = null;
        for (Server origin : origins) {
            try {
                send(origin, method, path, body);
            } catch (IOException e) {
                failure = new IOException(origin.name() + " at " + e.getMessage(), e);
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Waits for an origin that is still starting, but only until one has been heard from. */
    private void send(Server origin, String method, String path, byte[] body) throws IOException {
        while (true) {
            try {
                http.send(origin, method, path, body);
                answered = true;
                return;
            } catch (IOException e) {
                if (answered
                        || System.nanoTime() - openedNs > START_PATIENCE.toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_AFTER.toNanos());
            }
        }
    }
}
