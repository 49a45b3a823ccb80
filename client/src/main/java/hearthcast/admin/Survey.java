package hearthcast.admin;

import hearthcast.BadInput;
import hearthcast.cluster.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * One question put to many servers at once.
 *
 * @param failures why each of the others gave no answer
 */
public record Survey<T>(Map<Server, T> answers, Map<Server, String> failures) {
    /** Asks for their status. */
    public static Survey<ServerStatus> of(AdminClient client, List<Server> servers, Duration timeout) {
        return of(client, servers, timeout, "/status", ServerStatus.class);
    }

    public static <T> Survey<T> of(
            AdminClient client, List<Server> servers, Duration timeout, String path, Class<T> type) {
        Survey<T> survey = new Survey<>(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Server server : servers) {
                threads.execute(() -> {
                    try {
                        survey.answers.put(server, client.withTimeout(timeout).get(server, path, type));
                    } catch (IOException | BadInput e) {
                        survey.failures.put(server, String.valueOf(e.getMessage()));
                    }
                });
            }
        }
        return survey;
    }
}
