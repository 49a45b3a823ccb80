package hearthcast.origin.host;

import hearthcast.daemon.admin.AdminRequest;
import hearthcast.server.scheduler.Arguments;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that segments take on their way into an origin and between origins. Callers wait their turn.
 *
 * <p>Each kind of call has a room of its own. An upload keeps its room while other origins take its copies, and a copy waits
 * only for a disk, so origins that copy to each other cannot deadlock. Nor does a live channel wait behind a library. Thread-safe.
 */
public final class Intake {
    public static final String BUSY = "it is busy with as many segments as its heap allows";

    /** The seven rooms take under half of the heap. */
    private static final int HEAP_PER_ROOM = 16;

    /** A body is in memory as it was read in pieces, joined up, and cut into segments. */
    private static final int COPIES_OF_BODY = 3;

    /** Well under what a call may take, so that its caller hears why and tries another origin. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    /** By then the origin that asked has given up, and one that is frozen must not keep the room from the rest. */
    private static final Duration LONGEST_ANSWER = Duration.ofSeconds(30);

    /** The same for a viewer's live segment, so that a site which is cut off in mid-answer holds the others up no longer. */
    private static final Duration LONGEST_LIVE_ANSWER = Duration.ofMillis(500);

    /** An answer's size is not known beforehand. A key takes about 16 bytes of the question, and this allows it 1 MB. */
    private static final int ANSWER_BYTES_PER_BYTE = 64 << 10;

    private final int roomKib;
    private final LiveRoom liveUploads;
    private final Semaphore uploads;
    private final LiveRoom handed;
    private final Semaphore parts;
    private final Semaphore copies;
    private final Semaphore answers;
    private final Semaphore liveAnswers;

    Intake(long heapBytes) {
        roomKib = Math.clamp(heapBytes / HEAP_PER_ROOM >> 10, 1, Integer.MAX_VALUE);
        liveUploads = new LiveRoom(roomKib);
        uploads = new Semaphore(roomKib, true);
        handed = new LiveRoom(roomKib);
        parts = new Semaphore(roomKib, true);
        copies = new Semaphore(roomKib, true);
        liveAnswers = new Semaphore(roomKib, true);
        answers = new Semaphore(roomKib, true);
    }

    Runnable upload(AdminRequest request, long bodyBytes) throws IOException, InterruptedException {
        return request.optional("listed") == null ? enter(uploads, bodyBytes) : enter(liveUploads, request, bodyBytes);
    }

    /** The last slice brings the whole upload with it. */
    Runnable slice(AdminRequest request, long bodyBytes) throws IOException, InterruptedException {
        int totalBytes = Arguments.upTo(request, "of", OriginRoutes.MAX_UPLOAD_BYTES);
        boolean isLast = Arguments.upTo(request, "at", totalBytes) + bodyBytes >= totalBytes;
        return upload(request, isLast ? Math.max(totalBytes, bodyBytes) : bodyBytes);
    }

    /** For a live upload that another origin has handed over, which keeps its room there meanwhile. */
    Runnable handed(AdminRequest request, long bodyBytes) throws IOException, InterruptedException {
        return enter(handed, request, bodyBytes);
    }

    /** For live parts, which wait for nothing once they are in. */
    Runnable parts(AdminRequest request, long bodyBytes) throws IOException, InterruptedException {
        return enter(parts, bodyBytes);
    }

    Runnable copy(AdminRequest request, long bodyBytes) throws IOException, InterruptedException {
        return enter(copies, bodyBytes);
    }

    /** For another origin that asks for copies. */
    Runnable answer(AdminRequest request, long questionBytes) throws IOException, InterruptedException {
        boolean isLive = request.optional("live") != null;
        Runnable leave = enter(
                isLive ? liveAnswers : answers,
                Math.min(OriginRoutes.COPIES_BYTES, questionBytes * ANSWER_BYTES_PER_BYTE));
        CompletableFuture<Boolean> sent = new CompletableFuture<>();
        var _ = sent.completeOnTimeout(
                        false, (isLive ? LONGEST_LIVE_ANSWER : LONGEST_ANSWER).toMillis(), TimeUnit.MILLISECONDS)
                .thenRun(leave);
        return () -> sent.complete(true);
    }

    /** Publishers of 0.6.0 name no title, and go first. */
    private Runnable enter(LiveRoom room, AdminRequest request, long bytes) throws IOException, InterruptedException {
        int kib = kib(bytes);
        if (!room.tryEnter(request.optional("title") == null ? -1 : request.number("title"), kib, LONGEST_WAIT)) {
            throw new IOException(BUSY);
        }
        return () -> room.leave(kib);
    }

    /** One that is larger than the room has it to itself. */
    private int kib(long bytes) {
        return Math.clamp(COPIES_OF_BODY * bytes >> 10, 1, roomKib);
    }

    private Runnable enter(Semaphore room, long bytes) throws IOException, InterruptedException {
        int kib = kib(bytes);
        if (!room.tryAcquire(kib, LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new IOException(BUSY);
        }
        return () -> room.release(kib);
    }
}
