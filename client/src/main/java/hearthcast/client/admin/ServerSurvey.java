package hearthcast.client.admin;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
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
public record ServerSurvey<T>(Map<Server, T> answers, Map<Server, String> failures) {
    public interface Call<T> {
        T to(Server server) throws IOException;
    }

    /** Asks for their status. */
    public static ServerSurvey<ServerStatus> of(AdminClient client, List<Server> servers, Duration timeout) {
        return of(client, servers, timeout, "/status", ServerStatus.class);
    }

    public static <T> ServerSurvey<T> of(
            AdminClient client, List<Server> servers, Duration timeout, String path, Class<T> type) {
        return of(servers, server -> client.withTimeout(timeout).get(server, path, type));
    }

    public static <T> ServerSurvey<T> of(List<Server> servers, Call<T> call) {
        ServerSurvey<T> survey = new ServerSurvey<>(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Server server : servers) {
                threads.execute(() -> {
                    try {
                        survey.answers.put(server, call.to(server));
                    } catch (IOException | BadInput e) {
                        survey.failures.put(server, String.valueOf(e.getMessage()));
                    }
                });
            }
        }
        return survey;
    }
}
