package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import hearthcast.BadInput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.concurrent.Cancellable;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentLengthStrategy;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.HttpClientConnection;
import org.apache.hc.core5.http.io.HttpResponseInformationCallback;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.net.URIAuthority;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Sends single GETs over connections that it keeps, to whichever of a name's addresses works. The JDK's client would
 * try only the first. Thread-safe.
 */
final class WebConnections {
    private static final int MOST_ADDRESSES = 4096;
    private static final Http1Config HEADS = Http1Config.custom()
            .setMaxLineLength(64 << 10)
            .setMaxHeaderCount(512)
            .build();

    /** By the authorities that they trust. Each has a thread, and a library has thousands of titles. */
    private static final Map<String, WebConnections> SHARED = new ConcurrentHashMap<>();

    /** Neither a look-up of a name nor a socket can be interrupted, so callers wait for these threads. */
    private static final ExecutorService WAITERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("source").factory());

    /**
     * An answer whose head has come.
     *
     * @param exchange any thread may cancel it, which closes the connection unless the body has been read to its end
     * @param onFailure has its address tried last from then on
     */
    record Opened(URI url, HttpResponse head, InputStream body, Cancellable exchange, Runnable onFailure) {
        List<String> headers(String name) {
            return valuesOf(head, name);
        }
    }

    /** A kept connection has bytes that nobody asked for, such as the 408 with which a server closed it. */
    private static final class Spoiled extends IOException {
        private static final long serialVersionUID = 1;
    }

    private static final class Sender extends HttpRequestExecutor {
        @Override
        public ClassicHttpResponse execute(
                ClassicHttpRequest request,
                HttpClientConnection connection,
                HttpResponseInformationCallback interim,
                HttpContext context)
                throws IOException, HttpException {
            if (connection.isDataAvailable(Timeout.ONE_MILLISECOND)
                    && connection.getEndpointDetails().getRequestCount() > 0) {
                throw new Spoiled();
            }
            return super.execute(request, connection, interim, context);
        }
    }

    /** A server may close a connection just as it is used again. One that fails is dropped, so the spoiled run out. */
    private static final class Retries extends DefaultHttpRequestRetryStrategy {
        Retries() {
            super(
                    1,
                    TimeValue.ZERO_MILLISECONDS,
                    List.of(ConnectException.class, SSLHandshakeException.class),
                    List.of());
        }

        @Override
        public boolean retryRequest(HttpRequest request, IOException failure, int tries, HttpContext context) {
            return failure instanceof Spoiled || super.retryRequest(request, failure, tries, context);
        }
    }

    private final CloseableHttpClient client;
    private final AtomicLong failures = new AtomicLong();

    /** The number of each address's last failure. */
    private final Cache<HttpHost, Long> failed =
            Caffeine.newBuilder().maximumSize(MOST_ADDRESSES).build();

    private WebConnections(String authorities) {
        var pool = PoolingHttpClientConnectionManagerBuilder.create()
                .setTlsSocketStrategy(
                        new DefaultClientTlsStrategy(contextOf(authorities), HostnameVerificationPolicy.BUILTIN, null))
                .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                        .http1Config(HEADS)
                        .responseParserFactory(new DefaultHttpResponseParserFactory(HEADS))
                        .incomingContentLengthStrategy(WebConnections::lengthOf)
                        .build())
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(Timeout.DISABLED)
                        .setSocketTimeout(Timeout.DISABLED)
                        .setValidateAfterInactivity(TimeValue.ofMilliseconds(100))
                        .build())
                .setMaxConnTotal(Integer.MAX_VALUE)
                .setMaxConnPerRoute(Integer.MAX_VALUE);
        client = HttpClients.custom()
                .setConnectionManager(pool.build())
                .evictIdleConnections(TimeValue.ofSeconds(30))
                .setRequestExecutor(new Sender())
                .setRetryStrategy(new Retries())
                .setDefaultRequestConfig(RequestConfig.custom()
                        .setProtocolUpgradeEnabled(false)
                        .setAuthenticationEnabled(false)
                        .build())
                .setProxySelector(ProxySelector.getDefault())
                .disableRedirectHandling()
                .disableCookieManagement()
                .disableContentCompression()
                .disableConnectionState()
                .build();
    }

    /** @param authorities certificates in PEM form, or none for the system's */
    static WebConnections trusting(String authorities) {
        return SHARED.computeIfAbsent(authorities, WebConnections::new);
    }

    /** An address that fails, or takes all the time, is tried last from then on. */
    Opened get(URI url, Map<String, String> headers, Duration within) throws IOException {
        long deadlineNs = System.nanoTime() + within.toNanos();
        int usualPort = SourceAccess.isTls(url) ? 443 : 80;
        int port = url.getPort() < 0 ? usualPort : url.getPort();
        List<HttpHost> addresses = await(() -> addressesOf(url, port), deadlineNs);
        Map<HttpHost, Long> known = failed.getAllPresent(addresses);
        IOException failure = null;
        for (HttpHost address : addresses.stream()
                .sorted(Comparator.comparing(one -> known.getOrDefault(one, 0L)))
                .toList()) {
            HttpGet request = new HttpGet(url);
            request.setAuthority(new URIAuthority(url.getHost(), port == usualPort ? -1 : port));
            headers.forEach(request::setHeader);
            Runnable onFailure = () -> failed.put(address, failures.incrementAndGet());
            try {
                ClassicHttpResponse head = await(() -> client.executeOpen(address, request, null), deadlineNs);
                return new Opened(
                        url,
                        head,
                        head.getEntity() == null
                                ? InputStream.nullInputStream()
                                : head.getEntity().getContent(),
                        request,
                        onFailure);
            } catch (IOException e) {
                request.cancel();
                onFailure.run();
                if (e instanceof InterruptedIOException) {
                    throw e;
                }
                failure = Objects.requireNonNullElse(failure, e);
                if (System.nanoTime() - deadlineNs >= 0) {
                    break;
                }
            }
        }
        throw Objects.requireNonNull(failure);
    }

    /** Behind the JVM's proxy, the name is left for that to look up. */
    private static List<HttpHost> addressesOf(URI url, int port) throws IOException {
        if (!ProxySelector.getDefault().select(url).contains(Proxy.NO_PROXY)) {
            return List.of(new HttpHost(url.getScheme(), url.getHost(), port));
        }
        return Stream.of(InetAddress.getAllByName(url.getHost()))
                .map(address -> new HttpHost(url.getScheme(), address, url.getHost(), port))
                .toList();
    }

    private static <T> T await(Callable<T> call, long deadlineNs) throws IOException {
        try {
            return WAITERS.submit(call).get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            throw new IOException("request timed out");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IllegalArgumentException malformed) {
                throw malformed;
            }
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        }
    }

    /** Lenient, so that {@link Answer} can say what is wrong with headers that disagree. */
    private static long lengthOf(HttpMessage head) {
        return valuesOf(head, "Transfer-Encoding").stream().anyMatch("chunked"::equalsIgnoreCase)
                ? ContentLengthStrategy.CHUNKED
                : valuesOf(head, "Content-Length").stream()
                        .mapToLong(Long::parseUnsignedLong)
                        .findFirst()
                        .orElse(ContentLengthStrategy.UNDEFINED);
    }

    private static List<String> valuesOf(HttpMessage head, String name) {
        return Stream.of(head.getHeaders(name)).map(Header::getValue).toList();
    }

    private static SSLContext contextOf(String pem) {
        try {
            if (pem.isEmpty()) {
                return SSLContext.getDefault();
            }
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
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new BadInput("the authorities to trust are not certificates in PEM form", e);
        }
    }
}
