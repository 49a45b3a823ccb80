package hearthcast.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * GETs files and ranges from allowed hosts, checking every redirect. Thread-safe; calls block, and none is retried. A
 * failure that another try would not cure is {@link Refused}. No message shows a query or a password.
 *
 * <p>It uses {@link HttpURLConnection} because that can time out a body that stalls, without limiting one that is slow.
 */
public final class HttpSource {
    private static final int MAX_REDIRECTS = 5;
    private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
    private static final Set<Integer> TRY_LATER = Set.of(408, 425, 429);
    private static final int UNSATISFIABLE = 416;
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (?:(\\d{1,18})-\\d+|\\*)/(\\d{1,18}|\\*)");

    /** A server that ignores Range sends all that comes before, again for each range. */
    private static final int MAX_SKIPPED_BYTES = 32 << 20;

    /** The source, or the rule on hosts, said no. */
    public static final class Refused extends IOException {
        private static final long serialVersionUID = 1;
        private final int status;

        Refused(String message, int status) {
            super(message);
            this.status = status;
        }

        /** The HTTP status, or 0 if that was not the reason. */
        public int status() {
            return status;
        }
    }

    /**
     * What is known of a file without reading it.
     *
     * @param version changes when the file does; empty if the server does not tell
     * @param modifiedMs since 1970, or 0 likewise
     */
    public record Stat(long size, String version, long modifiedMs) {}

    /** A whole file, and its URL after redirects. */
    public record Body(URI url, byte[] bytes, Stat stat) {}

    private interface Reader<T> {
        T read(URI url, HttpURLConnection reply) throws IOException;
    }

    private final SourceAccess access;
    private final @Nullable SSLSocketFactory sockets;
    private final int stallMs;

    /** {@code stall} is the longest wait for a connection, or for the next byte. */
    public HttpSource(SourceAccess access, Duration stall) {
        this.access = access;
        this.sockets = access.authorities().isEmpty() ? null : trusting(access.authorities());
        this.stallMs = Math.toIntExact(stall.toMillis());
    }

    /** The URL as a message may show it. */
    public static String shown(URI url) {
        return url.getScheme() + "://" + hostOf(url) + Objects.requireNonNullElse(url.getRawPath(), "");
    }

    /** Asks for one byte, since a signed URL is not good for HEAD. */
    public Stat stat(URI url) throws IOException {
        return get(url, "bytes=0-0", (_, reply) -> {
            if (reply.getResponseCode() == UNSATISFIABLE) {
                return stat(0, reply);
            }
            Matcher range = contentRange(reply);
            try (InputStream body = reply.getInputStream()) {
                long size = range == null
                        ? reply.getContentLengthLong()
                        : range.group(2).equals("*") ? -1 : Long.parseLong(range.group(2));
                if (range != null) {
                    body.readNBytes(2); // So that the connection can be used again.
                }
                return stat(size < 0 || isGzip(reply) ? count(url) : size, reply);
            }
        });
    }

    public Body whole(URI url, int maxBytes) throws IOException {
        return get(url, null, (reached, reply) -> {
            try (InputStream body = body(reply)) {
                byte[] bytes = body.readNBytes(maxBytes + 1);
                if (bytes.length > maxBytes) {
                    throw new Refused("it is larger than " + (maxBytes >> 20) + " MiB", 0);
                }
                if (!isGzip(reply) && bytes.length < reply.getContentLengthLong()) {
                    throw new IOException("the answer was cut short");
                }
                return new Body(reached, bytes, stat(bytes.length, reply));
            }
        });
    }

    /** Exactly these bytes. */
    public byte[] read(URI url, long offset, int length) throws IOException {
        return length == 0
                ? new byte[0]
                : get(url, "bytes=" + offset + "-" + (offset + length - 1), (_, reply) -> {
                    Matcher range = contentRange(reply);
                    if (range != null && isGzip(reply)) {
                        return get(url, null, (_, whole) -> slice(whole, offset, length));
                    }
                    if (reply.getResponseCode() == UNSATISFIABLE) {
                        throw tooShort();
                    }
                    if (range != null && !Long.toString(offset).equals(range.group(1))) {
                        throw new Refused("it sent another range than was asked for", 0);
                    }
                    return slice(reply, range == null ? offset : 0, length);
                });
    }

    private static byte[] slice(HttpURLConnection reply, long skip, int length) throws IOException {
        try (InputStream body = body(reply)) {
            if (skip > MAX_SKIPPED_BYTES) {
                throw new Refused("the server does not answer Range requests, which this file needs", 0);
            }
            long sent = reply.getContentLengthLong();
            if (!isGzip(reply) && sent >= 0 && sent < skip + length) {
                throw tooShort();
            }
            body.skipNBytes(skip);
            byte[] bytes = body.readNBytes(length);
            if (bytes.length < length) {
                throw new IOException("the answer was cut short");
            }
            return bytes;
        }
    }

    private long count(URI url) throws IOException {
        return get(url, null, (_, reply) -> {
            try (InputStream body = body(reply)) {
                return body.transferTo(OutputStream.nullOutputStream());
            }
        });
    }

    private <T> T get(URI url, @Nullable String range, Reader<T> reader) throws IOException {
        try {
            return follow(url, range, reader);
        } catch (Refused e) {
            throw new Refused(named(url, e), e.status);
        } catch (SSLHandshakeException e) {
            throw e.getCause() instanceof CertificateException
                    ? new Refused(shown(url) + ": its certificate is not trusted: " + e.getMessage(), 0)
                    : new IOException(named(url, e), e);
        } catch (IOException e) {
            throw new IOException(named(url, e), e);
        }
    }

    private <T> T follow(URI start, @Nullable String range, Reader<T> reader) throws IOException {
        URI url = start;
        for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
            if (!access.allows(url)) {
                String how = redirects == 0 ? "" : "it redirects to " + shown(url) + ", and ";
                throw new Refused(how + hostOf(url) + " is not among the allowed hosts (see --allow-host)", 0);
            }
            if (SourceAccess.isTls(start) && !SourceAccess.isTls(url)) {
                throw new Refused("it redirects from HTTPS to plain HTTP", 0);
            }
            HttpURLConnection reply = open(url, range);
            int status = reply.getResponseCode();
            if (status == 200 || (range != null && (status == 206 || status == UNSATISFIABLE))) {
                return reader.read(url, reply);
            }
            String location = reply.getHeaderField("Location");
            reply.disconnect();
            if (!REDIRECTS.contains(status) || location == null) {
                String message = "HTTP status " + status;
                throw status >= 500 || status < 0 || TRY_LATER.contains(status)
                        ? new IOException(message)
                        : new Refused(message, status);
            }
            try {
                url = url.resolve(new URI(location.replace(" ", "%20")));
            } catch (URISyntaxException _) {
                throw new Refused("it redirects to something that is no URL", 0);
            }
        }
        throw new Refused("it redirects more than " + MAX_REDIRECTS + " times", 0);
    }

    private HttpURLConnection open(URI url, @Nullable String range) throws IOException {
        HttpURLConnection request = (HttpURLConnection) url.toURL().openConnection();
        if (sockets != null && request instanceof HttpsURLConnection secure) {
            secure.setSSLSocketFactory(sockets);
        }
        request.setInstanceFollowRedirects(false);
        request.setConnectTimeout(stallMs);
        request.setReadTimeout(stallMs);
        request.setRequestProperty("User-Agent", "Hearthcast");
        request.setRequestProperty("Accept", "*/*");
        access.headersFor(url).forEach(header -> request.setRequestProperty(header.name(), header.value()));
        if (range != null) {
            request.setRequestProperty("Range", range);
        }
        return request;
    }

    private static SSLSocketFactory trusting(String pem) {
        try {
            KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
            roots.load(null, null);
            for (Certificate root : CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
                roots.setCertificateEntry("root" + roots.size(), root);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(roots);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException | IOException e) {
            throw new BadInput("the authorities to trust are not certificates in PEM form", e);
        }
    }

    /** Object stores send a file that was stored compressed as it is, whatever the request accepts. */
    private static InputStream body(HttpURLConnection reply) throws IOException {
        return isGzip(reply) ? new GZIPInputStream(reply.getInputStream()) : reply.getInputStream();
    }

    private static boolean isGzip(HttpURLConnection reply) {
        return "gzip".equalsIgnoreCase(reply.getContentEncoding());
    }

    /** Null unless the answer is part of the file. */
    private static @Nullable Matcher contentRange(HttpURLConnection reply) throws IOException {
        if (reply.getResponseCode() != HttpURLConnection.HTTP_PARTIAL) {
            return null;
        }
        Matcher range = CONTENT_RANGE.matcher(String.valueOf(reply.getHeaderField("Content-Range")));
        if (!range.matches()) {
            throw new Refused("it sent part of the file without saying which", 0);
        }
        return range;
    }

    private static Stat stat(long size, HttpURLConnection reply) {
        String version = Objects.requireNonNullElse(reply.getHeaderField("ETag"), "")
                + Objects.requireNonNullElse(reply.getHeaderField("Last-Modified"), "");
        return new Stat(size, version, reply.getLastModified());
    }

    private static Refused tooShort() {
        return new Refused("it is shorter than it was", UNSATISFIABLE);
    }

    private static String named(URI url, IOException e) {
        String reason = e instanceof UnknownHostException
                ? "unknown host"
                : Objects.requireNonNullElse(e.getMessage(), "the answer was cut short");
        return reason.startsWith(shown(url)) ? reason : shown(url) + ": " + reason;
    }

    private static String hostOf(URI url) {
        return url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort());
    }
}
