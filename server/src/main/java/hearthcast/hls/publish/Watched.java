package hearthcast.hls.publish;

import hearthcast.hls.publish.PackageFiles.Content;
import hearthcast.source.HttpSource.Stat;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A manifest that its packager keeps rewriting. One that cannot be read is tried again: it may be half written. */
final class Watched {
    /** A local file costs only a look at its date, at every poll. */
    private static final long REQUEST_EVERY_MS = 100;

    private final PackageFiles source;
    private final LiveTitle.Trouble trouble;
    private Reference file;
    private @Nullable Content last;
    private long requestMs = Long.MIN_VALUE;

    Watched(LiveTitle title, Reference file) {
        this.source = title.source;
        this.trouble = title.new Trouble();
        this.file = file;
    }

    Reference file() {
        return file;
    }

    /** Its URL may get a fresh token. */
    void moveTo(Reference now) {
        file = now;
    }

    @Nullable
    RuntimeException problem() {
        return trouble.last();
    }

    /** The next {@link #poll} reads it even if it has not changed. */
    void forget() {
        last = null;
        requestMs = Long.MIN_VALUE;
    }

    /** What the parser makes of it, if it has been written since that last succeeded. */
    <T> @Nullable T poll(long nowMs, Function<Content, T> parser) {
        if (file.url() != null && nowMs < requestMs) {
            return null;
        }
        requestMs = nowMs + REQUEST_EVERY_MS;
        return trouble.attempt(() -> {
            Content before = last;
            Stat stat = before == null ? null : before.stat();
            if (file.url() == null && source.stat(file).equals(stat)) {
                return null;
            }
            Content read = source.readManifest(file);
            if (before != null && read.stat().equals(stat) && Arrays.equals(read.bytes(), before.bytes())) {
                return null;
            }
            T parsed = parser.apply(read);
            last = read;
            return parsed;
        });
    }
}
