package hearthcast.server.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.server.source.HttpSource.Expected;
import hearthcast.server.source.HttpSource.Patience;
import hearthcast.server.source.HttpSource.Refused;
import hearthcast.server.source.HttpSource.Stat;
import io.netty.handler.codec.DateFormatter;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/** One answer of a source. Its body breaks off if it stalls or trickles, and is never an error page. For one thread. */
final class Answer implements AutoCloseable {
    /** Enough to know an error page by. */
    static final int HEAD_BYTES = 512;

    /** Half the rate of the poorest sound. */
    private static final int LEAST_BYTES_PER_S = 2000;

    /** A live segment may be sent as it is encoded, so one without a length gets at least this long. */
    private static final int STALLS_WITHOUT_LENGTH = 30;

    private static final Pattern CONTENT_RANGE =
            Pattern.compile("bytes[ =](?:(\\d{1,18})-(\\d{1,18})|\\*)/(\\d{1,18}|\\*)");
    private static final Pattern PAGE = Pattern.compile("(?is)(?:\\s|<\\?.*?\\?>|<!--.*?-->)*+"
            + "<(?:!doctype\\s+html|html|head|body|title|meta|script|center|div|h[1-3]|p|pre|br|error)[\\s/>].*");
    private static final Pattern TEXT = Pattern.compile("[^\\x00-\\x08\\x0e-\\x1f]+");
    private static final Pattern DOCUMENT = Pattern.compile("(?s)\\s*(?:#EXT|WEBVTT|[<{\\[]).*");
    private static final int KEY_BYTES = 16;

    /** UTF-8, perhaps cut short. One block of ciphertext is that too often, so there it takes plain words. */
    private static final Pattern READABLE =
            Pattern.compile("(?s)[\\w\\s.,!]{16}|(?!.{16}\\z)(?:[\\s -~]|[\\xc2-\\xf4](?:[\\x80-\\xbf]{1,3}+|\\z))++");

    /** WebVTT's cues come without their header if EXT-X-MAP has that. The rest are TTML, SubRip, SSA, LRC, SubViewer and SCC. */
    private static final Pattern SUBTITLES = Pattern.compile(
            "(?is)\\s*(?:(?:WEBVTT|NOTE\\s|STYLE\\s|REGION\\s|X-TIMESTAMP-MAP|[<\\[]|\\d+:\\d\\d|Scenarist|.*-->).*)?");

    private static final Pattern KEY = Pattern.compile("(?s).{16}\\r?\\n?|[^\\s\"]{16,}\\s*");

    /** The source said 200, and sent a page for people. It may do better on another try. */
    static final class ErrorPage extends IOException {
        private static final long serialVersionUID = 1;

        ErrorPage() {
            super("the answer is a web page, an error message or empty, and not the file");
        }
    }

    /** Which bytes of the file the body has. {@code end} and {@code size} are -1 where the server does not say. */
    record Extent(long start, long end, long size) {}

    private final HttpResponse<InputStream> response;
    private final Patience patience;
    private final AtomicLong arrived = new AtomicLong();
    private volatile long expectedBytes;
    private volatile boolean closed;
    private volatile boolean tooSlow;

    Answer(HttpResponse<InputStream> response, Patience patience) {
        this.response = response;
        this.patience = patience;
    }

    URI url() {
        return response.uri();
    }

    int status() {
        return response.statusCode();
    }

    /** Empty if there is none. */
    String header(String name) {
        return response.headers().firstValue(name).orElse("").strip();
    }

    /** Object stores send a file that was stored compressed as it is, whatever the request accepts. */
    boolean isCompressed() {
        return encoding().matches("(x-)?gzip|deflate|br|zstd");
    }

    /** Whether it ends only with its connection, so that one which was cut short looks whole. */
    boolean isUnframed() {
        return length() < 0 && !isCompressed() && header("Transfer-Encoding").isEmpty();
    }

    Extent extent() throws Refused {
        if (status() != 206) {
            long size = isCompressed() ? -1 : length();
            return new Extent(0, size, size);
        }
        Matcher range = CONTENT_RANGE.matcher(header("Content-Range"));
        if (!range.matches() || range.group(1) == null) {
            throw new Refused("it sent part of the file without saying which", 0);
        }
        return new Extent(
                Long.parseLong(range.group(1)),
                Long.parseLong(range.group(2)) + 1,
                range.group(3).equals("*") ? -1 : Long.parseLong(range.group(3)));
    }

    Stat stat(long size) {
        long modifiedMs = Optional.ofNullable(DateFormatter.parseHttpDate(header("Last-Modified")))
                .map(date -> date.toInstant().toEpochMilli())
                .orElse(0L);
        return new Stat(size, header("ETag") + header("Last-Modified"), modifiedMs);
    }

    /** At least so many bytes are to come, which sets the pace of an answer that has no length. Call before {@link #body}. */
    void expect(long bytes) {
        expectedBytes = bytes;
    }

    /** Call it once. {@code asked} is the URL before redirects, whose name says what the file should be. */
    InputStream body(URI asked, Expected expected) throws IOException {
        watch(1);
        InputStream body = new BufferedInputStream(
                switch (encoding()) {
                    case "gzip", "x-gzip" -> new GZIPInputStream(new Counted());
                    case "deflate" -> new InflaterInputStream(new Counted());
                    case "br", "zstd" -> throw new Refused("it is compressed with " + encoding(), 0);
                    default -> new Counted();
                });
        body.mark(HEAD_BYTES);
        if (extent().start == 0 && isErrorPage(asked, expected, new String(body.readNBytes(HEAD_BYTES), ISO_8859_1))) {
            throw new ErrorPage();
        }
        body.reset();
        return body;
    }

    @Override
    public void close() throws IOException {
        closed = true;
        try (InputStream body = response.body()) {
            if (!tooSlow && arrived.get() == length()) {
                var _ = body.read(); // Once its end has been seen, the connection can be used again.
            }
        }
    }

    /** The type alone proves nothing: scripts send video, playlists and keys as text/html. */
    private boolean isErrorPage(URI asked, Expected expected, String start) {
        String head = start.replaceFirst("^\u00ef\u00bb\u00bf", "");
        String type = header("Content-Type").toLowerCase(Locale.ROOT);
        if (!TEXT.matcher(head).matches()) {
            return expected == Expected.MEDIA && head.isEmpty();
        }
        boolean isOtherText = switch (expected) {
            case MEDIA -> !head.startsWith("WEBVTT");
            case SEGMENT ->
                READABLE.matcher(head).matches() && !SUBTITLES.matcher(head).matches();
            case KEY -> READABLE.matcher(head).matches() && !KEY.matcher(head).matches();
            case MANIFEST, ANYTHING -> false;
        };
        return isOtherText
                || PAGE.matcher(head).matches()
                || (Urls.namesMedia(asked)
                        ? type.matches(".*(html|json|xml).*") || head.matches("(?s)\\s*(<[?!a-zA-Z]|\\{\\s*\").*")
                        : type.contains("html")
                                && head.length() != KEY_BYTES
                                && !DOCUMENT.matcher(head).matches());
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
                        breakOff();
                    } else if (!closed) {
                        watch(stalls + 1);
                    }
                });
    }

    private void breakOff() {
        try {
            close();
        } catch (IOException _) {
            // Its reader is woken all the same.
        }
    }

    private long length() {
        return header("Content-Length").matches("[0-9]{1,18}") ? Long.parseLong(header("Content-Length")) : -1;
    }

    private String encoding() {
        return header("Content-Encoding").toLowerCase(Locale.ROOT);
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
