package hearthcast.box.gateway;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.core.catalog.Title;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the programme of each client that reloads a live media playlist or MPD at a URL which names none. Such a client is shown
 * that programme's end before the next. Redirecting it to a URL with the id would not do: plain scripts follow no redirect, and
 * a player may go back to its first URL. Thread-safe.
 */
final class Reloaders {
    private static final int MOST = 256;

    /** A player reloads once a segment. One that has been away for this many, and a request's longest wait, is starting afresh. */
    private static final int AWAY_SEGMENTS = 3;

    /** @param traits a hash of its user agent and token, which may be long */
    record Client(String address, String title, String path, int traits) {
        static Client of(Request request) {
            Target target = request.target();
            return new Client(
                    request.address(),
                    target.title(),
                    target.path(),
                    Objects.hash(request.header("User-Agent"), target.token()));
        }
    }

    enum Habit {
        /** It was given a URL with the id, and may have kept it. */
        UNKNOWN,
        /** It is shown the end once, since its next request may be a fresh start. */
        RELOADS,
        /** ffmpeg reloads even an MPD that has ended. It can be kept at the end, since its fresh starts are marked. */
        MARKS_STARTS
    }

    private record Visit(long programme, Habit habit, Duration away, long atNs) {
        Visit(long programme, Habit habit, Duration away) {
            this(programme, habit, away, System.nanoTime());
        }

        boolean isOver() {
            return System.nanoTime() - atNs > away.toNanos();
        }
    }

    private final SequencedMap<Client, Visit> visits = new LinkedHashMap<>();

    private final @Nullable ReloadersFile file;

    /** A client was not away while its box was, so the time of those in the file starts afresh. */
    Reloaders(@Nullable Path path) {
        file = path == null ? null : new ReloadersFile(path);
        if (file != null) {
            file.read()
                    .forEach(row -> visits.put(
                            row.client(), new Visit(row.programme(), row.habit(), Duration.ofMillis(row.awayMs()))));
        }
    }

    /** Leaves the file with only those who are still there. */
    void close() {
        if (file != null) {
            synchronized (this) {
                if (visits.values().stream().anyMatch(Visit::isOver)) {
                    save();
                }
            }
            file.flush();
        }
    }

    /** The request with its client's programme, if the name has gone on to another. */
    synchronized Request recall(Request request, Title newest) {
        Client client = Client.of(request);
        Visit last = request.target().isBare() ? last(client) : null;
        if (last == null) {
            return request;
        }
        boolean isCurrent = newest.live() && newest.programme() == last.programme;
        if (isCurrent || last.habit == Habit.MARKS_STARTS) {
            // It is not away, even if this request is refused.
            visits.putLast(client, new Visit(last.programme, last.habit, last.away));
        }
        if (isCurrent) {
            return request;
        }
        boolean isReload = last.habit == Habit.RELOADS || (last.habit == Habit.MARKS_STARTS && !isMarkedStart(request));
        return isReload ? request.withTarget(request.target().in(last.programme)) : request;
    }

    /** @param request as it came */
    synchronized void onFound(Request request, Title title, Found found) {
        if (!title.live() || !request.method().equals(HttpMethod.GET)) {
            return;
        }
        if (found instanceof Found.Text(Document document, var _) && document.isXml()) {
            onMpd(request, title, document);
        } else if (request.target().isBare()) {
            onBare(request, title, found);
        }
    }

    /** A browser's players follow an MPD's Location, so there a bare request is always a fresh start. */
    private void onMpd(Request request, Title title, Document mpd) {
        Client client = Client.of(request);
        Visit last = last(client);
        if (!request.target().isBare() || request.player().isBrowser()) {
            forget(client);
        } else if (isMarkedStart(request) || (last != null && last.habit == Habit.MARKS_STARTS)) {
            remember(client, title, Habit.MARKS_STARTS);
        } else if (mpd.text().contains(" type=\"static\"")) {
            forget(client);
        } else {
            onGivenId(client, title);
        }
    }

    private void onBare(Request request, Title title, Found found) {
        Client client = Client.of(request);
        if (found instanceof Found.Text(Document document, var _) && document.isMediaPlaylist()) {
            if (document.text().contains("#EXT-X-ENDLIST")) {
                forget(client);
            } else {
                remember(client, title, Habit.RELOADS);
            }
        } else if (found instanceof Found.Redirect && request.player() == Player.OTHER && !client.path.isEmpty()) {
            onGivenId(client, title);
        }
    }

    /** A client that has to be given its programme's id twice does not keep it. */
    private void onGivenId(Client client, Title title) {
        Visit last = last(client);
        remember(client, title, last != null && last.programme == title.programme() ? Habit.RELOADS : Habit.UNKNOWN);
    }

    /** ffmpeg 5.1 asks for a range when it opens an MPD, and for none when it reloads it. */
    private static boolean isMarkedStart(Request request) {
        return request.player() == Player.DESKTOP && request.header("Range") != null;
    }

    private @Nullable Visit last(Client client) {
        Visit last = visits.get(client);
        return last == null || last.isOver() ? null : last;
    }

    private void remember(Client client, Title title, Habit habit) {
        Duration away = Patience.LONGEST_SILENCE.plusMillis(
                (long) AWAY_SEGMENTS * title.tracks().getFirst().segmentMs());
        Visit before = visits.putLast(client, new Visit(title.programme(), habit, away));
        if (visits.size() > MOST) {
            visits.pollFirstEntry();
        }
        if (before == null ? habit != Habit.UNKNOWN : before.programme != title.programme() || before.habit != habit) {
            save();
        }
    }

    private void forget(Client client) {
        Visit before = visits.remove(client);
        if (before != null && before.habit != Habit.UNKNOWN) {
            save();
        }
    }

    private void save() {
        visits.values().removeIf(Visit::isOver);
        if (file != null) {
            List<ReloadersFile.Row> rows = new ArrayList<>();
            visits.forEach((client, visit) ->
                    rows.add(new ReloadersFile.Row(client, visit.programme, visit.habit, visit.away.toMillis())));
            file.writeSoon(rows);
        }
    }
}
