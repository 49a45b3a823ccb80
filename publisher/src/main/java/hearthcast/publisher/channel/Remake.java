package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.Superseded;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/**
 * A later run's replacement for a recording with gaps or lost segments: a new programme, from all that the finished encoder
 * lists. That is listed only once it is whole and has all of the recording, so a failure costs nothing. For one thread at a time.
 */
final class Remake {

    /** How long the encoder or the cluster may fail it. */
    private static final long PATIENCE_MS = 60_000;

    private final Destination destination;
    private final String name;
    private final Recording recording;
    private final LiveStream whole;
    private final Consumer<String> notices;
    private int edition = -1;
    private long workedMs;

    Remake(
            Destination destination,
            String name,
            Recording recording,
            LiveStream fresh,
            Consumer<String> notices,
            long nowMs) {
        this.destination = destination;
        this.name = name;
        this.recording = recording;
        this.whole = fresh;
        this.notices = notices;
        this.workedMs = nowMs;
    }

    /** Tells whether it goes on. After a failure, the next call takes up where it left off. */
    boolean poll(long nowMs) throws IOException {
        try {
            return proceed(nowMs);
        } catch (Superseded | BadInput e) {
            return giveUp(e);
        } catch (IOException | UncheckedIOException e) {
            if (nowMs - workedMs < PATIENCE_MS) {
                throw e;
            }
            return giveUp(e);
        }
    }

    private boolean proceed(long nowMs) throws IOException {
        if (edition < 0) {
            if (!whole.prepare(nowMs) || !whole.source().hasEnded()) {
                workedMs = whole.source().hasEnded() ? Math.max(workedMs, whole.movedAtMs()) : workedMs;
                return nowMs - workedMs < PATIENCE_MS
                        || giveUp(new BadInput("the encoder has not finished, or cannot be read"));
            }
            edition = whole.begin(destination, name, nowMs);
        }
        if (!whole.source().hasEnded()) {
            throw new BadInput("the encoder has not finished");
        }
        boolean goesOn = whole.poll(destination, nowMs);
        if (goesOn) {
            workedMs = nowMs;
            return true;
        }
        if (!recording.isPartOf(whole.recording())) {
            throw new BadInput("the encoder does not have all of it, with the same keys and maps");
        }
        destination.catalogue().list(whole.described(), new Predecessor(recording.edition()));
        notices.accept(name + "'s recording now has all that the encoder lists, in a new edition");
        return false;
    }

    private boolean giveUp(Exception cause) {
        notices.accept(name + "'s recording stays as it is, without what it lacks: " + cause.getMessage());
        try {
            if (edition >= 0) {
                destination.catalogue().discard(edition);
            }
        } catch (IOException | BadInput _) {
            // It is left as an unfinished upload is.
        }
        return false;
    }
}
