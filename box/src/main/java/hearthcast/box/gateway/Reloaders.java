package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.common.io.Crc;
import hearthcast.core.catalog.Title;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the programme of each client that reloads a live media playlist or MPD at a URL which names none. Such a client is shown
 * that programme's end before the next. Redirecting it to a URL with the id would not do: plain scripts follow no redirect, and
 * a player may go back to its first URL. Thread-safe.
 */
final class Reloaders {
    static final int NO_EDITION = -1;

    private static final int MOST = 256;

    /** A player reloads once a segment. One that has been away for this many, and this long besides, is starting afresh. */
    private static final int AWAY_SEGMENTS = 3;

    private static final Duration AWAY = Duration.ofSeconds(30);

    /** A player that is told that its programme has gone tries again for about this long. */
    private static final Duration RETRIES = Duration.ofSeconds(5);

    /** @param url a hash of its title, path and token, which may be long */
    record Key(Caller caller, int url) {
        static Key of(Request request) {
            Target target = request.target();
            String url = target.title() + "/" + target.path() + "?" + target.token();
            return new Key(Caller.of(request), Crc.of(url.getBytes(UTF_8)));
        }
    }

    enum Habit {
        /** It was given a URL with the id, and may keep it. */
        UNKNOWN,
        /** It is shown the end once, since its next request may be a fresh start. */
        RELOADS,
        /** ffmpeg reloads even an MPD that has ended. It can be kept at the end, since its fresh starts are marked. */
        MARKS_STARTS
    }

    /**
     * @param start the one that it joined under
     * @param freeIn the edition in which it may as well get the newest start, or {@link #NO_EDITION}
     * @param isRedirected whether its next request names the id only for that reason
     */
    private record Visit(
            long programme, String start, int freeIn, Habit habit, boolean isRedirected, long awayNs, long untilNs) {
        Visit until(long endNs) {
            return new Visit(programme, start, freeIn, habit, false, awayNs, endNs);
        }
    }

    private final SequencedMap<Key, Visit> visits = new LinkedHashMap<>();
    private final LongSupplier clockNs;
    private final @Nullable ReloadersFile file;
    private Set<ReloadersFile.Row> saved = Set.of();
    private long savedNs;

    /** A client was not away while its box was, so the time of those in the file starts afresh. */
    Reloaders(@Nullable Path path, LongSupplier clockNs) {
        this.clockNs = clockNs;
        savedNs = clockNs.getAsLong();
        file = path == null ? null : new ReloadersFile(path);
        if (file != null) {
            saved = Set.copyOf(file.read());
            saved.forEach(row -> visits.put(
                    row.key(),
                    new Visit(
                            row.programme(),
                            row.start(),
                            row.freeIn(),
                            row.habit(),
                            false,
                            row.awayNs(),
                            clockNs.getAsLong() + row.awayNs())));
        }
    }

    /** Leaves the file with only those who are still there. */
    void close() {
        save();
        if (file != null) {
            file.flush();
        }
    }

    /** To be called every few seconds too, so that a power cut finds no client in the file that has left. */
    synchronized void save() {
        visits.values().removeIf(visit -> clockNs.getAsLong() - visit.untilNs > 0);
        Set<ReloadersFile.Row> rows = new HashSet<>();
        visits.forEach((key, visit) -> {
            if (visit.habit != Habit.UNKNOWN) {
                rows.add(new ReloadersFile.Row(
                        key, visit.programme, visit.start, visit.freeIn, visit.habit, visit.awayNs));
            }
        });
        boolean isDue = !rows.isEmpty() && clockNs.getAsLong() - savedNs > ReloadersFile.RENEWAL.toNanos();
        if (file != null && (isDue || !rows.equals(saved))) {
            savedNs = clockNs.getAsLong();
            saved = rows;
            file.writeSoon(List.copyOf(rows));
        }
    }

    /** The request with its client's start, and with its programme if the name has gone on to another. */
    synchronized Request recall(Request request, Title newest) {
        Visit last = request.target().isBare() ? last(request) : null;
        if (last == null) {
            return request;
        }
        if (newest.live() && newest.programme() == last.programme) {
            // It is not away, even if this request is refused.
            visits.putLast(Key.of(request), last.until(clockNs.getAsLong() + last.awayNs));
            return isFreshStart(request, last) || last.freeIn == newest.id()
                    ? request
                    : request.withTarget(request.target().from(last.start));
        }
        boolean isReload = last.habit != Habit.UNKNOWN && !isFreshStart(request, last);
        return isReload ? request.withTarget(request.target().in(last.programme)) : request;
    }

    private static boolean isFreshStart(Request request, Visit last) {
        return last.habit == Habit.MARKS_STARTS && isMarkedStart(request);
    }

    /** Its programme has no end to show. */
    synchronized void onGone(Request request) {
        Visit last = last(request);
        long untilNs = clockNs.getAsLong() + RETRIES.toNanos();
        if (last != null && (last.habit == Habit.MARKS_STARTS || untilNs - last.untilNs < 0)) {
            visits.put(Key.of(request), last.until(untilNs));
        }
    }

    /**
     * @param request as it came
     * @param start that which a newcomer gets
     */
    synchronized void onFound(Request request, Title title, String start, Found found) {
        Document document = found instanceof Found.Text text ? text.document() : null;
        boolean isRedirected =
                found instanceof Found.Redirect && !request.target().path().isEmpty();
        boolean isReloaded = isRedirected || (document != null && !document.listsPlaylists());
        if (!title.live() || !isReloaded || !request.method().equals(HttpMethod.GET)) {
            return;
        }
        Key key = Key.of(request);
        Visit last = last(request);
        Habit habit = request.target().isBare() ? habitOf(request, title, document, last) : null;
        if (habit != null) {
            long awayNs = AWAY.plusMillis(
                            (long) AWAY_SEGMENTS * title.tracks().getFirst().segmentMs())
                    .toNanos();
            boolean isKept = last != null
                    && last.programme == title.programme()
                    && !isFreshStart(request, last)
                    && last.freeIn != title.id();
            String earlier = last != null && isKept ? last.start : start;
            // Within an edition an MPD's times stay as they are, so only players that cannot bear a growing past are
            // kept from it.
            // A later edition may have leapt, and fill times that this client has had with other segments.
            boolean isFree = !isKept && document != null && document.isXml() && request.player() != Player.DESKTOP;
            String joined = earlier.isEmpty() ? Target.FIRST_START : earlier;
            visits.putLast(
                    key,
                    new Visit(
                            title.programme(),
                            joined,
                            isFree ? title.id() : NO_EDITION,
                            habit,
                            isRedirected,
                            awayNs,
                            clockNs.getAsLong() + awayNs));
        } else if (last != null && last.isRedirected && !request.target().isBare()) {
            visits.put(key, last.until(last.untilNs));
        } else {
            visits.remove(key);
        }
        if (visits.size() > MOST) {
            visits.pollFirstEntry();
        }
        save();
    }

    /** Null once it has been shown the end. A client that has to be given its programme's id twice does not keep it. */
    private static @Nullable Habit habitOf(
            Request request, Title title, @Nullable Document document, @Nullable Visit last) {
        boolean isMpd = document != null && document.isXml();
        if (isMpd && (isMarkedStart(request) || (last != null && last.habit == Habit.MARKS_STARTS))) {
            return Habit.MARKS_STARTS;
        }
        if (document != null && document.hasEnded()) {
            return null;
        }
        boolean isGivenId = isMpd || document == null;
        return isGivenId && (last == null || last.programme != title.programme()) ? Habit.UNKNOWN : Habit.RELOADS;
    }

    /** ffmpeg 5.1 asks for a range when it opens an MPD, and for none when it reloads it. */
    private static boolean isMarkedStart(Request request) {
        return request.isFfmpeg() && request.header("Range") != null;
    }

    private @Nullable Visit last(Request request) {
        Visit last = visits.isEmpty() ? null : visits.get(Key.of(request));
        return last == null || clockNs.getAsLong() - last.untilNs > 0 ? null : last;
    }
}
