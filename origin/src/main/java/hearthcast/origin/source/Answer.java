package hearthcast.origin.source;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Format;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.origin.source.WebConnections.Opened;
import io.netty.handler.codec.DateFormatter;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** One answer of a source. Its body breaks off if it stalls or trickles, and is what its role allows. For one thread. */
final class Answer implements AutoCloseable {
    /** Half the rate of the poorest sound. */
    private static final int LEAST_BYTES_PER_S = 2000;

    /** A live segment may be sent as it is encoded, so one without a length gets at least this long. */
    private static final int STALLS_WITHOUT_LENGTH = 30;

    private static final Pattern CONTENT_RANGE =
            Pattern.compile("bytes[ =](?:(\\d{1,18})-(\\d{1,18})|\\*)/(\\d{1,18}|\\*)");

    /** The source said 200, and sent something else. It may do better on another try. */
    static final class ErrorPage extends IOException {
        private static final long serialVersionUID = 1;

        ErrorPage(FileRole role) {
            super(role.refusal());
        }
    }

    /** Which bytes of the file the body has. {@code end} and {@code size} are -1 where the server does not say. */
    record Extent(long start, long end, long size) {}

    private final Opened response;
    private final Patience patience;
    private final AtomicLong arrived = new AtomicLong();
    private volatile long expectedBytes;
    private volatile boolean closed;
    private volatile boolean tooSlow;

    Answer(Opened response, Patience patience) {
        this.response = response;
        this.patience = patience;
    }

    URI url() {
        return response.url();
    }

    int status() {
        return response.head().getCode();
    }

    /** Empty if there is none. */
    String header(String name) {
        return response.headers(name).stream().findFirst().orElse("").strip();
    }

    /** Object stores send a file that was stored compressed as it is, whatever the request accepts. */
    boolean isCompressed() {
        return !encodings().isEmpty();
    }

    /** Whether it ends only with its connection, so that one which was cut short looks whole. */
    boolean isUnframed() {
        return length() < 0 && !isCompressed() && transferCoding().isEmpty();
    }

    boolean isChunked() {
        return !isCompressed() && !transferCoding().isEmpty();
    }

    /** Refuses an answer whose headers disagree on that. */
    Extent extent() throws Refused {
        long sent = isCompressed() ? -1 : length();
        Matcher range = CONTENT_RANGE.matcher(header("Content-Range"));
        if (!range.matches() || range.group(1) == null) {
            if (status() == 206) {
                throw new Refused("it sent part of the file without saying which", 0);
            }
            return new Extent(0, sent, sent);
        }
        Extent stated = new Extent(
                Long.parseLong(range.group(1)),
                Long.parseLong(range.group(2)) + 1,
                range.group(3).equals("*") ? -1 : Long.parseLong(range.group(3)));
        if (status() == 206) {
            if (sent > stated.end - stated.start) {
                throw longerThanItsRange();
            }
            return stated;
        }
        if ((stated.start > 0 || stated.end < stated.size) && (length() < 0 || length() != stated.size)) {
            throw new Refused("it sent part of the file with status 200; have the server send 206, or all of it", 0);
        }
        return new Extent(0, sent, sent);
    }

    static Refused longerThanItsRange() {
        return new Refused(
                "its answer is longer than its Content-Range; have the server send that range, or all of it with 200",
                0);
    }

    /** How long it asks its caller to wait. A date counts from the source's own clock (RFC 9110, 10.2.3). */
    Duration retryAfter() {
        String wait = header("Retry-After");
        long sentMs = dateMs("Date").orElseGet(System::currentTimeMillis);
        return wait.matches("[0-9]{1,9}")
                ? Duration.ofSeconds(Long.parseLong(wait))
                : Duration.ofMillis(dateMs("Retry-After").orElse(sentMs) - sentMs);
    }

    Stat stat(long size) {
        return new Stat(
                size,
                header("ETag") + header("Last-Modified"),
                dateMs("Last-Modified").orElse(0L));
    }

    /** At least so many bytes are to come, which sets the pace of an answer that has no length. Call before {@link #body}. */
    void expect(long bytes) {
        expectedBytes = bytes;
    }

    /** Call it once. Its type is not looked at: scripts send video, playlists and keys as text/html. */
    InputStream body(FileRole role) throws IOException {
        checkFraming();
        watch(1);
        InputStream decoded = new Counted();
        for (String coding : encodings().reversed()) {
            decoded = switch (coding) {
                case "gzip", "x-gzip" -> new GZIPInputStream(decoded);
                case "deflate" -> new InflaterInputStream(decoded);
                default -> throw new Refused("it is compressed with " + coding, 0);
            };
        }
        InputStream body = new BufferedInputStream(decoded);
        body.mark(Format.MAX_HEAD_BYTES);
        if (extent().start == 0 && !isAccepted(body, role)) {
            response.onFailure().run();
            throw new ErrorPage(role);
        }
        body.reset();
        return body;
    }

    @Override
    public void close() throws IOException {
        closed = true;
        try {
            if (!tooSlow && arrived.get() == length()) {
                var _ = response.body().read(); // Once its end has been seen, the connection can be used again.
            }
        } finally {
            response.exchange().cancel();
        }
    }

    /** Clients differ on where such an answer ends, and decode no coding but a lone "chunked" (RFC 9112, 6.3). */
    private void checkFraming() throws Refused {
        String coding = transferCoding();
        if (!coding.matches("|chunked")) {
            throw new Refused("its Transfer-Encoding is not plain chunks; have the server send those, or a length", 0);
        }
        if (Set.copyOf(response.headers("Content-Length")).size() > (coding.isEmpty() ? 1 : 0)) {
            throw new Refused(
                    "its answer has a Content-Length beside chunks or another length; have the server send only one",
                    0);
        }
    }

    private String transferCoding() {
        return String.join(",", response.headers("Transfer-Encoding"))
                .toLowerCase(Locale.ROOT)
                .replaceFirst("^identity$", "");
    }

    private Optional<Long> dateMs(String name) {
        return Optional.ofNullable(DateFormatter.parseHttpDate(header(name)))
                .map(date -> date.toInstant().toEpochMilli());
    }

    private boolean isAccepted(InputStream body, FileRole role) throws IOException {
        byte[] head = body.readNBytes(Format.HEAD_BYTES);
        boolean isToItsEnd = status() != 206 || extent().end == extent().size;
        if (head.length < Format.HEAD_BYTES) {
            return !isToItsEnd || role.accepts(head, true); // A few bytes of any file may look like text.
        }
        if (Format.of(head, false) != Format.UNDECIDED) {
            return role.accepts(head, false);
        }
        body.reset();
        return role.accepts(body.readNBytes(Format.MAX_HEAD_BYTES), isToItsEnd);
    }

    private void watch(int stalls) {
        long whole = length() >= 0 || isCompressed() ? length() : expectedBytes;
        long least =
                Math.max(LEAST_BYTES_PER_S * patience.stall().toMillis() / 1000, whole / patience.stallsForWhole());
        long due = arrived.get() + least;
        CompletableFuture.delayedExecutor(patience.stall().toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> {
                    boolean isEndless =
                            length() < 0 && stalls >= Math.max(STALLS_WITHOUT_LENGTH, patience.stallsForWhole());
                    tooSlow = !closed && (arrived.get() < due || isEndless);
                    if (tooSlow) {
                        response.exchange().cancel();
                    } else if (!closed) {
                        watch(stalls + 1);
                    }
                });
    }

    private long length() {
        return header("Content-Length").matches("[0-9]{1,18}") ? Long.parseLong(header("Content-Length")) : -1;
    }

    /** In the order in which they were applied. Stores also list what is none, such as aws-chunked or a character set. */
    private List<String> encodings() {
        return response.headers("Content-Encoding").stream()
                .flatMap(list -> Stream.of(list.toLowerCase(Locale.ROOT).split(",")))
                .map(String::strip)
                .filter(coding -> coding.matches("(x-)?(gzip|compress)|deflate|br|zstd"))
                .toList();
    }

    /** Everything that wraps it reads in blocks. */
    private final class Counted extends FilterInputStream {
        Counted() {
            super(response.body());
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            try {
                int count = in.read(into, offset, length);
                arrived.addAndGet(Math.max(0, count));
                return count;
            } catch (IOException e) {
                response.onFailure().run();
                throw new IOException(
                        tooSlow ? "the answer stalled, or came too slowly" : "the answer was cut short", e);
            }
        }

        @Override
        public long skip(long count) throws IOException {
            return Math.max(0, read(new byte[Math.clamp(count, 0, 1 << 16)]));
        }
    }
}
