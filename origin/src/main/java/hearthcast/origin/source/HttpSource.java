package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Format;
import hearthcast.origin.source.Answer.Extent;
import hearthcast.protocol.Backoff;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads files and ranges from allowed hosts, or from their mirrors. Thread-safe, and calls block. A failure that another
 * try would not cure is {@link Refused}. No message shows a query or a password.
 */
public final class HttpSource {
    public static final long ANY_SIZE = -1;
    static final int UNSATISFIABLE = 416;

    /** A server that ignores Range sends all that comes before, again for each range. */
    private static final int MAX_SKIPPED_BYTES = 32 << 20;

    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);
    private static final long LONGEST_PAUSE_MS = 30_000;
    private static final int ERROR_PAGE_TRIES = 3;

    /** The source, or the rule on hosts, said no. */
    public static final class Refused extends IOException {
        private static final long serialVersionUID = 1;

        /** 0 if that was not the reason. */
        private final int status;

        Refused(String message, int status) {
            super(message);
            this.status = status;
        }

        public boolean isDenial() {
            return status == 401 || status == 403;
        }

        public boolean isMissing() {
            return status == 404 || status == 410;
        }

        public boolean isResized() {
            return status == UNSATISFIABLE;
        }

        /** CDNs say that a token or session has expired with almost any 4xx. */
        public boolean mayHaveExpired() {
            return status >= 400 && status != UNSATISFIABLE;
        }
    }

    /** The source is in trouble, and may have said for how long. */
    static final class Busy extends IOException {
        private static final long serialVersionUID = 1;
        private final Duration retryAfter;

        Busy(String message, Duration retryAfter) {
            super(message);
            this.retryAfter = retryAfter;
        }
    }

    /**
     * How long a source is waited for.
     *
     * @param stall the longest wait for an answer, and the time over which its pace is judged
     * @param stallsForWhole an answer is given up if at that pace it would take longer than so many of those
     */
    public record Patience(Duration stall, int stallsForWhole, int tries) {}

    /**
     * What is known of a file without reading it.
     *
     * @param version changes when the file does; empty if the server does not tell
     * @param modifiedMs since 1970, or 0 likewise
     */
    public record Stat(long size, String version, long modifiedMs) {
        /** Whether the file has been written since. An entity tag settles it, since some servers date each answer anew. */
        public boolean isRewriteOf(@Nullable Stat earlier) {
            String tag = version.substring(0, version.lastIndexOf('"') + 1);
            return earlier == null
                    || (tag.isEmpty() ? !equals(earlier) : size != earlier.size || !earlier.version.startsWith(tag));
        }
    }

    /** Bytes of a file, its URL after redirects, and what their answer said of the whole file. */
    public record Body(URI url, byte[] bytes, Stat stat) {}

    private final SourceAccess access;
    private final WebClient client;
    private final Mirrors mirrors;
    private final int tries;
    private final boolean takesUnframed;

    public HttpSource(SourceAccess access, Patience patience) {
        this(access, patience, false);
    }

    /** @param takesUnframed whether an answer that ends only with its connection counts as whole */
    public HttpSource(SourceAccess access, Patience patience, boolean takesUnframed) {
        this.takesUnframed = takesUnframed;
        this.access = access;
        this.client = new WebClient(access, patience);
        this.mirrors = new Mirrors();
        this.tries = patience.tries;
        access.session().mirrors().forEach(mirrors::add);
        access.session().ownQueries().forEach(mirrors::keepFromOthers);
    }

    private HttpSource(HttpSource shared, int tries) {
        this.takesUnframed = shared.takesUnframed;
        this.access = shared.access;
        this.client = shared.client;
        this.mirrors = shared.mirrors;
        this.tries = tries;
    }

    /** The same source and session, with one try for each request. */
    public HttpSource once() {
        return new HttpSource(this, 1);
    }

    /** Gives later requests this {@link Patience#stall}. */
    public void setStall(Duration stall) {
        client.setStall(stall);
    }

    /** The URLs of folders, or of files, that hold the same bytes. */
    public void addMirrors(List<String> group) {
        mirrors.add(group);
    }

    /** A query that is added to URLs for their own site alone. */
    public void keepFromMirrors(String query) {
        mirrors.keepFromOthers(query);
    }

    /** All that another reader needs to carry on from here. */
    public SourceAccess access() {
        return new SourceAccess(access.hosts(), access.headers(), access.authorities(), client.session(mirrors));
    }

    public Stat stat(URI file, FileRole role) throws IOException {
        return head(file, role).stat;
    }

    /** Asks for the first bytes, since a signed URL is not good for HEAD, and an error page has a size too. */
    public Body head(URI file, FileRole role) throws IOException {
        return request(file, true, url -> {
            // Some servers refuse a range that ends past the end, so a 416 does not show that the file is empty.
            try (Answer answer = client.get(url, "bytes=0-" + (Format.HEAD_BYTES - 1), false)) {
                if (answer.status() != UNSATISFIABLE
                        && !answer.isCompressed()
                        && answer.extent().size() >= 0
                        // Those may be the range and not the file.
                        && !(answer.status() == 200 && answer.extent().size() == Format.HEAD_BYTES)) {
                    byte[] first = answer.body(role).readNBytes(Format.HEAD_BYTES);
                    return new Body(
                            answer.url(), first, answer.stat(answer.extent().size()));
                }
            }
            return toItsEnd(url, role, answer -> {
                InputStream body = answer.body(role);
                byte[] first = body.readNBytes(Format.HEAD_BYTES);
                long size = first.length + body.transferTo(OutputStream.nullOutputStream());
                return new Body(answer.url(), first, answer.stat(size));
            });
        });
    }

    public Body whole(URI file, int maxBytes, FileRole role) throws IOException {
        return request(
                file,
                role != FileRole.MANIFEST,
                url -> toItsEnd(url, role, answer -> {
                    byte[] bytes = answer.body(role).readNBytes(maxBytes + 1);
                    if (bytes.length > maxBytes) {
                        throw new Refused("it is larger than " + (maxBytes >> 20) + " MiB", 0);
                    }
                    return new Body(answer.url(), bytes, answer.stat(bytes.length));
                }));
    }

    /** A file that is sent while it is made, to be closed by the caller. Null unless it comes in chunks, so that its end is certain. */
    public @Nullable InputStream asItComes(URI file, FileRole role) throws IOException {
        return request(file, true, url -> {
                    Answer answer = client.get(url, null, false);
                    InputStream body = null;
                    try {
                        body = answer.isChunked() ? answer.body(role) : null;
                    } finally {
                        if (body == null) {
                            answer.close();
                        }
                    }
                    return Optional.ofNullable(body).<InputStream>map(open -> new FilterInputStream(open) {
                        @Override
                        public void close() throws IOException {
                            answer.close();
                        }
                    });
                })
                .orElse(null);
    }

    /** Exactly these bytes, of a file that has this size or {@link #ANY_SIZE}. */
    public byte[] read(URI file, long offset, int length, long size) throws IOException {
        return range(file, offset, length, size, FileRole.ANYTHING).bytes;
    }

    /** Likewise, from the first mirror whose bytes pass the check. If none has such, they are another's. */
    public byte[] readChecked(URI file, long offset, int length, Predicate<byte[]> check) throws IOException {
        List<byte[]> others = new ArrayList<>();
        try {
            return request(file, true, url -> {
                byte[] bytes = rangeAt(url, offset, length, ANY_SIZE, FileRole.ANYTHING).bytes;
                if (!check.test(bytes)) {
                    others.add(bytes);
                    throw new Refused("it has other bytes", 0);
                }
                return bytes;
            });
        } catch (IOException e) {
            return others.stream().findFirst().orElseThrow(() -> e);
        }
    }

    /** Like {@link #read}, with the version that they have. */
    public Body range(URI file, long offset, int length, long size, FileRole role) throws IOException {
        return request(file, true, url -> rangeAt(url, offset, length, size, role));
    }

    private Body rangeAt(URI url, long offset, int length, long size, FileRole role) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        Stat stat = new Stat(size, "", 0);
        URI reached = url;
        boolean ranged = true;
        while (bytes.hasRemaining()) {
            long at = offset + bytes.position();
            String range = ranged ? "bytes=" + at + "-" + (offset + length - 1) : null;
            try (Answer answer = client.get(url, range, false)) {
                ranged = answer.status() == 200 || !answer.isCompressed();
                if (ranged) {
                    copy(answer, at, size, role, bytes);
                    stat = answer.stat(size);
                    reached = answer.url();
                }
            }
        }
        return new Body(reached, bytes.array(), stat);
    }

    private interface Reading {
        Body of(Answer answer) throws IOException;
    }

    /** Reads a whole file. An answer that was cut short must not pass for one. */
    private Body toItsEnd(URI url, FileRole role, Reading reading) throws IOException {
        try (Answer answer = client.get(url, null, role == FileRole.MANIFEST)) {
            Body body = reading.of(answer);
            if (answer.isUnframed() && !takesUnframed && !(role == FileRole.MANIFEST && marksItsEnd(body.bytes))) {
                throw new Refused(
                        "its answer has neither a Content-Length nor chunks, so one that breaks off would look whole;"
                                + " have the server send either, or give --accept-unframed",
                        0);
            }
            return body;
        }
    }

    private static boolean marksItsEnd(byte[] manifest) {
        String text = new String(manifest, ISO_8859_1).stripTrailing();
        return text.endsWith("#EXT-X-ENDLIST") || text.endsWith("</MPD>");
    }

    /** A server may send the whole file, or less of the range than was asked for. */
    private static void copy(Answer answer, long at, long size, FileRole role, ByteBuffer into) throws IOException {
        if (answer.status() == UNSATISFIABLE) {
            throw changed();
        }
        answer.expect(into.remaining());
        InputStream body = answer.body(role);
        Extent sent = answer.extent();
        if (sent.size() >= 0 && (sent.size() < at + into.remaining() || (size != ANY_SIZE && size != sent.size()))) {
            throw changed();
        }
        if (sent.start() > at || (sent.end() >= 0 && sent.end() <= at)) {
            throw new Refused("it sent another range than was asked for", 0);
        }
        if (at - sent.start() > MAX_SKIPPED_BYTES) {
            throw new Refused("the server does not answer Range requests, which this file needs", 0);
        }
        body.skipNBytes(at - sent.start());
        int length = sent.end() < 0 ? into.remaining() : (int) Math.min(into.remaining(), sent.end() - at);
        byte[] part = body.readNBytes(length);
        if (part.length < length) {
            throw new IOException("the answer was cut short");
        }
        if (sent.end() < 0 && at + length == size && body.readNBytes(1).length > 0) {
            throw changed();
        }
        if (at + length == sent.end() && body.readNBytes(1).length > 0) {
            throw Answer.longerThanItsRange();
        }
        into.put(part);
    }

    private <T> T request(URI url, boolean mirrored, Mirrors.Request<T> request) throws IOException {
        for (int tried = 1; ; tried++) {
            try {
                return mirrored ? mirrors.first(url, request) : request.to(url);
            } catch (Refused e) {
                throw new Refused(Urls.shown(url) + ": " + e.getMessage(), e.status);
            } catch (IOException e) {
                CertificateException untrusted = causeOf(e, CertificateException.class);
                if (untrusted != null) {
                    throw new Refused(
                            Urls.shown(url) + ": its certificate is not trusted: " + untrusted.getMessage(), 0);
                }
                String message = Urls.shown(url) + ": " + reason(e);
                if (e instanceof Answer.ErrorPage && tried >= ERROR_PAGE_TRIES) {
                    throw new Refused(message, 0);
                }
                if (tried == tries) {
                    throw new IOException(message, e);
                }
                long askedMs = e instanceof Busy busy ? busy.retryAfter.toMillis() : 0;
                pause(Math.clamp(
                        askedMs,
                        Backoff.doubled(FIRST_PAUSE.toMillis(), tried - 1, LONGEST_PAUSE_MS),
                        LONGEST_PAUSE_MS));
            }
        }
    }

    private static void pause(long ms) throws InterruptedIOException {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }

    private static Refused changed() {
        return new Refused("its size is not what it was", UNSATISFIABLE);
    }

    private static String reason(IOException e) {
        return switch (e) {
            case UnknownHostException _ -> "unknown host";
            case ConnectException _ -> "cannot connect";
            default -> Objects.requireNonNullElse(e.getMessage(), "the answer was cut short");
        };
    }

    private static <T> @Nullable T causeOf(Throwable failure, Class<T> type) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst()
                .orElse(null);
    }
}
