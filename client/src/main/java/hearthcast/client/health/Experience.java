package hearthcast.client.health;

import hearthcast.client.health.Subject.Service;
import hearthcast.client.health.Word.Outcome;
import hearthcast.protocol.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Which servers have lately served a home, and which have failed it. Thread-safe.
 *
 * <p>An unanswered request is a <em>miss</em> only once something else has answered after it, and a server has failed only after
 * two misses in a row. A dead line, however long it lasts, makes one.
 *
 * <p>Homes that are failed keep trying, and content ones fall quiet. So that the first are not heard more, a home speaks only
 * while it starts, plays or lends, and only of what it has lately needed.
 */
public final class Experience {
    private static final long FRESH_US = Word.MOST_AGE_S * 1_000_000L;

    /** Longer than any answer takes on a line that works. */
    private static final long PATIENCE_US = 3_000_000;

    /** A restart is over sooner. */
    private static final long LEAST_FAILING_US = 2 * PATIENCE_US;

    /** An election is over sooner. */
    private static final long LEAST_UNPAID_US = 20_000_000;

    /** Longer than from one poll to the next, since those bring the retests. */
    private static final long FORGOTTEN_US = 360_000_000;

    /** A frozen player is refused twice within this time, and one refusal is no stall. */
    private static final long REFUSALS_APART_US = 30_000_000;

    /** A run of requests to one server, none of which it has answered. */
    private static final class Silence {
        final long beganUs;
        long neededUs;
        long askedUs;

        /** The first request since the last miss. */
        long openUs = Times.NEVER;

        long missedUs;
        int misses;

        /** Whether something else has answered while a request was still due, so that the line was surely up. */
        boolean wasAlone;

        /** Whether a retest has found its TCP port shut. */
        boolean isShut;

        /** Whether one has found it open since the last real request. */
        boolean isOpen;

        Silence(long nowUs) {
            beganUs = nowUs;
        }

        void onAsked(long nowUs) {
            askedUs = nowUs;
            openUs = Math.min(openUs, nowUs);
        }
    }

    private final LongSupplier clockUs;
    private final Map<Subject, Long> servedUs = new HashMap<>();
    private final Map<Subject, Long> outpacedUs = new HashMap<>();
    private final Map<Subject, Silence> silences = new HashMap<>();
    private final Map<Service, Long> neededUs = new EnumMap<>(Service.class);
    private long heardUs = Times.LONG_AGO;

    /** When the line last came back, if it was dead. */
    private long deafUs = Times.LONG_AGO;

    private long renewedUs = Times.LONG_AGO;
    private long refusedUs = Times.LONG_AGO;
    private long refusedBeforeUs = Times.LONG_AGO;
    private BooleanSupplier lends = () -> false;
    private List<Subject> toldOf = List.of();
    private long toldUs = Times.LONG_AGO;

    public Experience(LongSupplier clockUs) {
        this.clockUs = clockUs;
        onRequest();
    }

    long nowUs() {
        return clockUs.getAsLong();
    }

    public synchronized void lendsWhile(BooleanSupplier condition) {
        lends = condition;
    }

    /** A request has left, to which an answer is due. */
    public synchronized void onAsked(Subject subject) {
        long nowUs = nowUs();
        Silence silence = silences.computeIfAbsent(subject, _ -> new Silence(nowUs));
        silence.onAsked(nowUs);
        silence.neededUs = nowUs;
        silence.isOpen = false;
        neededUs.put(subject.service(), nowUs);
    }

    public synchronized void onServed(Subject subject) {
        onHeard();
        silences.remove(subject);
        outpacedUs.remove(subject);
        servedUs.put(subject, nowUs());
        neededUs.put(subject.service(), nowUs());
    }

    /** Something has come from a server, so the home's own line works. */
    public synchronized void onHeard() {
        deafUs = isDeaf(nowUs()) ? nowUs() : deafUs;
        heardUs = nowUs();
        silences.values().removeIf(silence -> heardUs - silence.askedUs > FORGOTTEN_US);
        for (Silence silence : silences.values()) {
            if (heardUs - silence.openUs >= PATIENCE_US) {
                silence.misses++;
                renewedUs = heardUs;
                silence.missedUs = silence.openUs;
                silence.openUs = Times.NEVER;
            }
            silence.wasAlone |= silence.openUs != Times.NEVER;
        }
    }

    /** An origin that answers is far slower than another. The core says so again for as long as it keeps away. */
    public synchronized void onOutpaced(long origin) {
        renewedUs = nowUs();
        outpacedUs.put(new Subject(Service.ORIGIN, origin), renewedUs);
    }

    /** A player has asked for a segment. */
    public synchronized void onRequest() {
        neededUs.put(Service.PLAY, nowUs());
    }

    public synchronized void onPlayed() {
        onRequest();
        servedUs.put(Subject.PLAY, nowUs());
    }

    /** For want of room or time, by the core or by the gateway, which gives up sooner. */
    public synchronized void onRefused() {
        onRequest();
        refusedBeforeUs = refusedUs;
        refusedUs = nowUs();
        renewedUs = refusedUs;
    }

    /**
     * The servers to try again now, since the home may have turned away from them for good. It counts them as asked. A box
     * keeps trying the ledger by itself.
     */
    public synchronized List<Subject> takeRetests() {
        long nowUs = nowUs();
        List<Subject> due = new ArrayList<>();
        silences.forEach((subject, silence) -> {
            if (subject.service() != Service.LEDGER
                    && subject.service() != Service.REPLICA
                    && silence.misses > 0
                    && !silence.isOpen
                    && silence.openUs == Times.NEVER
                    && matters(subject, silence, nowUs)) {
                silence.onAsked(nowUs);
                due.add(subject);
            }
        });
        return due;
    }

    /** An origin may take connections and send nothing. So one clears it only if it took none before, or the line may have been dead. */
    public synchronized void onConnection(Subject subject, boolean isTaken) {
        Silence silence = silences.get(subject);
        if (silence == null) {
            return;
        } else if (!isTaken) {
            silence.isShut = true;
        } else if (silence.isShut || !silence.wasAlone || subject.service() != Service.ORIGIN) {
            silences.remove(subject);
        } else {
            silence.isOpen = true;
            silence.openUs = Times.NEVER;
        }
    }

    /** Packed, with the complaints first. */
    public synchronized List<Long> words() {
        return said().stream().map(Word::pack).toList();
    }

    /** Whether a complaint has come, gone or been renewed since the last {@link #tell}. */
    public synchronized boolean hasNews() {
        return !complaints().equals(toldOf) || (!toldOf.isEmpty() && renewedUs > toldUs);
    }

    /** The {@link #words}, for a report. */
    public synchronized List<Long> tell() {
        toldOf = complaints();
        toldUs = nowUs();
        return words();
    }

    public synchronized boolean blames(Subject subject) {
        return complaints().contains(subject);
    }

    private List<Subject> complaints() {
        return said().stream()
                .filter(Word::failed)
                .map(Word::subject)
                .sorted(Comparator.comparing(Subject::service).thenComparingLong(Subject::server))
                .toList();
    }

    private List<Word> said() {
        long nowUs = nowUs();
        servedUs.values().removeIf(atUs -> nowUs - atUs > FRESH_US);
        outpacedUs.values().removeIf(atUs -> nowUs - atUs > FRESH_US);
        if (!isAtWork(nowUs)) {
            return List.of();
        }
        Map<Subject, Word> words = new HashMap<>();
        servedUs.forEach((subject, atUs) -> words.put(subject, word(subject, Outcome.SERVED, nowUs - atUs)));
        outpacedUs.forEach((subject, atUs) -> words.put(subject, word(subject, Outcome.SLOW, nowUs - atUs)));
        silences.forEach((subject, silence) -> {
            if (hasFailed(subject, silence)
                    && nowUs - silence.missedUs <= FRESH_US
                    && matters(subject, silence, nowUs)) {
                words.put(subject, word(subject, Outcome.FAILED, nowUs - silence.missedUs));
            }
        });
        // Requests that a dead line held up are refused until just after it is back.
        if (nowUs - refusedBeforeUs <= REFUSALS_APART_US && refusedBeforeUs - deafUs > PATIENCE_US && !isDeaf(nowUs)) {
            words.put(Subject.PLAY, word(Subject.PLAY, Outcome.FAILED, nowUs - refusedUs));
        }
        return words.values().stream()
                .sorted(Comparator.comparing((Word word) -> !word.failed()).thenComparingInt(Word::ageS))
                .limit(Word.MOST)
                .toList();
    }

    /** A box that no shard answers either may have no UDP at all, and so cannot tell about the ledger. */
    private boolean hasFailed(Subject subject, Silence silence) {
        long lastedUs = heardUs - silence.beganUs;
        return silence.misses >= 2
                && switch (subject.service()) {
                    case LEDGER -> lastedUs >= LEAST_UNPAID_US && isAnyAnswering(Service.SHARD);
                    case REPLICA -> lastedUs >= LEAST_UNPAID_US && isAnyAnswering(Service.LEDGER);
                    default -> lastedUs >= LEAST_FAILING_US;
                };
    }

    private boolean isAnyAnswering(Service service) {
        return servedUs.keySet().stream().anyMatch(subject -> {
            Silence silence = silences.get(subject);
            return subject.service() == service && (silence == null || silence.misses == 0);
        });
    }

    /** A home keeps to one origin and one directory, so it needs the one that it has left for as long as it needs any. */
    private boolean matters(Subject subject, Silence silence, long nowUs) {
        long sinceUs = switch (subject.service()) {
            case ORIGIN, DIRECTORY -> neededUs.getOrDefault(subject.service(), Times.LONG_AGO);
            default -> silence.neededUs;
        };
        return isAtWork(nowUs) && nowUs - sinceUs <= FRESH_US;
    }

    /** Whether nothing at all has come since a request that is overdue. */
    private boolean isDeaf(long nowUs) {
        return silences.values().stream()
                .anyMatch(silence -> silence.openUs >= heardUs && nowUs - silence.openUs >= PATIENCE_US);
    }

    private boolean isAtWork(long nowUs) {
        return lends.getAsBoolean() || nowUs - neededUs.getOrDefault(Service.PLAY, Times.LONG_AGO) <= FRESH_US;
    }

    private static Word word(Subject subject, Outcome outcome, long ageUs) {
        return new Word(subject, outcome, (int) Math.ceilDiv(ageUs, 1_000_000));
    }
}
