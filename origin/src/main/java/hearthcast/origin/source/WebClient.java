package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.origin.source.HttpSource.Busy;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.WebConnections.Opened;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a GET as a player would, with the operator's headers and the source's cookies, and follows its redirects among
 * the allowed hosts. Thread-safe.
 */
final class WebClient {
    private static final int MAX_REDIRECTS = 10;
    private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
    private static final Set<Integer> TRY_LATER = Set.of(408, 425, 429);
    private static final int MOST_ENTRANCES = 8;

    /** So a source that denies everything is not asked for new cookies with every request. */
    private static final long ENTER_EVERY_MS = 1000;

    private final SourceAccess access;
    private final Cookies cookies;

    /** The manifests whose answers set cookies. */
    private final Set<URI> entrances;

    private volatile Patience patience;
    private long enteredMs;

    WebClient(SourceAccess access, Patience patience) {
        this.access = access;
        this.patience = patience;
        this.cookies = new Cookies(access.session().cookies());
        this.entrances = new CopyOnWriteArraySet<>(access.session().entrances());
        if (!access.authorities().isEmpty()) {
            var _ = WebConnections.trusting(access.authorities()); // Refuses bad ones at once.
        }
    }

    void setStall(Duration stall) {
        Patience before = patience;
        patience = new Patience(stall, before.stallsForWhole(), before.tries());
    }

    SourceAccess.Session session(Mirrors mirrors) {
        return new SourceAccess.Session(
                cookies.all(), List.copyOf(entrances), mirrors.all(), mirrors.ownQueries(), List.of());
    }

    /** An answer with the file or, if a range was asked for, a 206 or 416. If it is denied, cookies are renewed first. */
    Answer get(URI url, @Nullable String range, boolean manifest) throws IOException {
        String before = cookies.header(url, "");
        try {
            return follow(url, range, manifest);
        } catch (Refused e) {
            if (!e.isDenial() || entrances.isEmpty()) {
                throw e;
            }
            enterAgain(url, before);
            if (cookies.header(url, "").equals(before)) {
                throw e;
            }
            return follow(url, range, manifest);
        }
    }

    private synchronized void enterAgain(URI denied, String sent) throws InterruptedIOException {
        if (!cookies.header(denied, "").equals(sent)
                || Math.abs(System.currentTimeMillis() - enteredMs) < ENTER_EVERY_MS) {
            return;
        }
        for (URI entrance : entrances) {
            try {
                follow(entrance, null, false).close();
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException _) {
                // Its own token may have expired, and the caller reports the denial.
            }
        }
        enteredMs = cookies.header(denied, "").equals(sent) ? System.currentTimeMillis() : enteredMs;
    }

    private Answer follow(URI start, @Nullable String range, boolean manifest) throws IOException {
        URI url = start;
        for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
            if (!access.allows(url)) {
                String how = redirects == 0 ? "" : "it redirects to " + Urls.shown(url) + ", and ";
                throw new Refused(how + Urls.host(url) + " is not among the allowed hosts (see --allow-host)", 0);
            }
            if (SourceAccess.isTls(start) && !SourceAccess.isTls(url)) {
                throw new Refused("it redirects from HTTPS to plain HTTP", 0);
            }
            Opened response = send(url, range);
            for (String cookie : response.headers("Set-Cookie")) {
                cookies.set(url, cookie);
                if (manifest && entrances.size() < MOST_ENTRANCES) {
                    entrances.add(start);
                }
            }
            Answer answer = new Answer(response, patience);
            int status = answer.status();
            if (status == 200 || (range != null && (status == 206 || status == HttpSource.UNSATISFIABLE))) {
                return answer;
            }
            answer.close();
            if (!REDIRECTS.contains(status) || answer.header("Location").isEmpty()) {
                IOException failure = failure(answer);
                if (failure instanceof Busy) {
                    response.onFailure().run();
                }
                throw failure;
            }
            url = Urls.resolve(url, new String(answer.header("Location").getBytes(ISO_8859_1), UTF_8));
            if (url == null) {
                throw new Refused("it redirects to something that is no URL", 0);
            }
        }
        throw new Refused("it redirects more than " + MAX_REDIRECTS + " times", 0);
    }

    private static IOException failure(Answer answer) {
        String message = "HTTP status " + answer.status();
        return answer.status() >= 500 || TRY_LATER.contains(answer.status())
                ? new Busy(message, answer.retryAfter())
                : new Refused(message, answer.status());
    }

    private Opened send(URI url, @Nullable String range) throws IOException {
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        headers.putAll(Map.of("User-Agent", "Hearthcast", "Accept", "*/*"));
        StringBuilder given = new StringBuilder();
        for (SourceAccess.Header header : access.headersFor(url)) {
            if (header.isCookie()) {
                given.append(header.value()).append(';');
            } else {
                headers.put(header.name(), header.value());
            }
        }
        String cookie = cookies.header(url, given.toString());
        if (!cookie.isEmpty()) {
            headers.put("Cookie", cookie);
        }
        if (range != null) {
            headers.put("Range", range);
        }
        try {
            return WebConnections.trusting(access.authorities()).get(url, headers, patience.stall());
        } catch (IllegalArgumentException _) {
            throw new Refused("its port or its answer's length is malformed", 0);
        }
    }
}
