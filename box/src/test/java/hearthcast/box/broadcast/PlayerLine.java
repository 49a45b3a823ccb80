package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.gateway.DirectGateway;
import hearthcast.box.gateway.DirectGateway.Answer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** One player's requests. Its URLs are relative to the title. */
final class PlayerLine {
    private static final String FOLDER = "/" + StagedControl.NAME + "/";
    private static final int MOST_REDIRECTS = 2;
    private static final Answer GAVE_UP = new Answer(503, "", "it was sent round too often");

    final String agent;

    /** Where the last request ended up, if it was given its programme on the way. */
    String landedAt;

    private final Supplier<DirectGateway> gateway;
    private final boolean isPage;

    PlayerLine(Supplier<DirectGateway> gateway, String agent, boolean isPage) {
        this.gateway = gateway;
        this.agent = agent;
        this.isPage = isPage;
    }

    static PlayerLine of(Supplier<DirectGateway> gateway, Set<How> habits, int number) {
        String kind =
                habits.contains(How.PAGE) ? "Mozilla/5.0" : habits.contains(How.FFMPEG) ? "Lavf/61" : "television";
        return new PlayerLine(gateway, kind + " " + number, habits.contains(How.PAGE));
    }

    static String relative(String location) {
        return location.startsWith("./") ? location.substring(2) : location.replace(FOLDER, "");
    }

    /** @param range empty for all of it */
    Answer get(String url, String range) {
        Map<String, String> headers = new HashMap<>(Map.of("User-Agent", agent));
        if (isPage) {
            headers.put("Origin", DirectGateway.ORIGIN);
        }
        if (!range.isEmpty()) {
            headers.put("Range", range);
        }
        landedAt = url;
        String next = url;
        for (int left = MOST_REDIRECTS; left >= 0; left--) {
            Answer answer = gateway.get().get(FOLDER + next, headers);
            if (answer.status() != 307) {
                return answer;
            }
            next = relative(answer.location());
            landedAt = answer.location().startsWith("./") ? next : landedAt;
        }
        return GAVE_UP;
    }
}
