package hearthcast.app.cli;

import hearthcast.client.index.FallbackUrl;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Asks for fallbacks as a player would. A failure is only a warning, since homes may reach what the operator's host cannot. */
final class FallbackCheck {
    /** Enough to show a wrong pattern, and no load on a CDN. */
    private static final int MOST_ASKED = 32;

    /** Players give up sooner. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private FallbackCheck() {}

    /** Asks for the first of these. */
    static Optional<String> warning(List<FallbackUrl> urls) {
        List<FallbackUrl> asked = urls.subList(0, Math.min(urls.size(), MOST_ASKED));
        try (HttpClient http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NORMAL)
                .connectTimeout(TIMEOUT)
                .build()) {
            List<String> faults = asked.stream()
                    .gather(Gatherers.mapConcurrent(MOST_ASKED, url -> fault(http, url)))
                    .flatMap(Optional::stream)
                    .toList();
            return faults.stream()
                    .findFirst()
                    .map(first -> "players may not be able to use the fallback: " + first
                            + (asked.size() > 1
                                    ? " (" + faults.size() + " of the " + asked.size() + " that were tried fail)"
                                    : ""));
        }
    }

    private static Optional<String> fault(HttpClient http, FallbackUrl url) {
        try {
            HttpResponse<InputStream> answer = http.send(
                    HttpRequest.newBuilder(URI.create(url.text()))
                            .timeout(TIMEOUT)
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            answer.body().close();
            return answer.statusCode() / 100 == 2
                    ? Optional.empty()
                    : Optional.of(url.text() + " answers " + answer.statusCode()
                            + (url.namesManifest()
                                    ? ""
                                    : ", as a folder may; name the top manifest to have it checked"));
        } catch (IOException | IllegalArgumentException e) {
            return Optional.of(url.text() + " cannot be reached from here: " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.of(url.text() + " was not checked");
        }
    }
}
