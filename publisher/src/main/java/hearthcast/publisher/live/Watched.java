package hearthcast.publisher.live;

import hearthcast.BadInput;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A manifest that its packager keeps rewriting. One that cannot be read is tried again: it may be half written.
 *
 * <p>Over HTTP it has two URLs: the <em>entrance</em>, which the operator or the top playlist gives, and the
 * <em>session</em> that this led to. Like a player, it stays in its session, whose numbering may be its own. When that is
 * refused or stands still, it enters again.
 */
public final class Watched {
    /** After so many sessions in a row that never moved, the entrance is taken to redirect to snapshots. */
    private static final int MOST_STILL_SESSIONS = 2;

    private static final long DENIED_ENTRY_EVERY_MS = 1000;

    private final PackageFiles source;
    private final LiveTitle.Trouble trouble;
    private final Pace pace = new Pace();
    private Reference file;
    private @Nullable Content last;
    private @Nullable Content unparsed;
    private @Nullable URI session;
    private long enteredMs;
    private boolean moved;
    private boolean denied;
    private int stillSessions;

    public Watched(LiveTitle title, Reference file) {
        this.source = title.source;
        this.trouble = title.new Trouble();
        this.file = file;
    }

    public Reference file() {
        return file;
    }

    public boolean isFetched() {
        return file.url() != null;
    }

    /** Its entrance may get a fresh token. */
    public void moveTo(Reference now) {
        if (problem() != null && now.url() != null && !now.url().equals(file.url())) {
            pace.hurry();
        }
        file = now;
    }

    /** It has said where its updates are. */
    public void continueAt(URI url) {
        session = url;
    }

    /** What it lists has been denied, so its session may be over. */
    public void onDenied() {
        denied = true;
    }

    /** What the last poll read has a new segment, of about this length. */
    public void onNews(int segmentMs) {
        stillSessions = !moved ? 0 : stillSessions + (pace.isStalled(enteredMs) ? 1 : 0);
        pace.onNews(segmentMs);
    }

    /** The next poll asks for it. */
    public void hurry() {
        pace.hurry();
    }

    /** It is well, and has nothing to wait for. */
    public void rest(int forMs) {
        pace.rest(forMs);
    }

    /** Whether the last poll led to another session. */
    public boolean hasMoved() {
        return moved;
    }

    /** The date of what was last read, by its source. */
    public long modifiedMs() {
        return last == null ? 0 : last.stat().modifiedMs();
    }

    public long askedMs() {
        return pace.askedMs();
    }

    public boolean isStalled(long nowMs) {
        return pace.isStalled(nowMs);
    }

    public @Nullable RuntimeException problem() {
        return trouble.last();
    }

    /** The next {@link #poll} parses it even if it has not changed. It makes no request, since a URL may work only once. */
    public void forget() {
        unparsed = isFetched() ? last : null;
        last = null;
    }

    /** What the parser makes of it, if it has been written since that last succeeded. A local file costs only a look at its date. */
    public <T> @Nullable T poll(long nowMs, Function<Content, T> parser) {
        Content held = unparsed;
        unparsed = null;
        if (held == null && isFetched() && !pace.ask(nowMs)) {
            return null;
        }
        return trouble.attempt(() -> {
            Content before = last;
            Stat stat = before == null ? null : before.stat();
            if (!isFetched() && source.stat(file).equals(stat)) {
                return null;
            }
            Content read = held != null ? held : isFetched() ? fetch(nowMs) : source.readManifest(file);
            if (before != null && !moved && read.stat().equals(stat) && Arrays.equals(read.bytes(), before.bytes())) {
                return null;
            }
            T parsed = parser.apply(read);
            last = read;
            return parsed;
        });
    }

    private Content fetch(long nowMs) {
        boolean enters = stillSessions >= MOST_STILL_SESSIONS
                || (denied && nowMs - enteredMs >= DENIED_ENTRY_EVERY_MS)
                || (pace.isStalled(nowMs) && nowMs - enteredMs >= pace.stallMs());
        denied = false;
        moved = false;
        URI own = session;
        if (own == null || own.equals(file.url())) {
            return enter(nowMs);
        }
        try {
            return enters ? enter(nowMs) : source.readManifest(file.at(own));
        } catch (BadInput | UncheckedIOException e) {
            if (!enters && e instanceof UncheckedIOException) {
                throw e;
            }
            return enters ? source.readManifest(file.at(own)) : enter(nowMs);
        }
    }

    private Content enter(long nowMs) {
        enteredMs = nowMs;
        Content read = source.readManifest(file);
        moved = session != null && !session.equals(read.url());
        session = read.url();
        return read;
    }
}
