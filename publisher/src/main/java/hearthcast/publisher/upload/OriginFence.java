package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.origin.host.Fence;
import hearthcast.origin.host.OriginRoutes;
import hearthcast.origin.host.OriginWatch;
import hearthcast.server.directory.Keepers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The publisher's side of the origins' {@link Fence}s. Thread-safe. */
public final class OriginFence {
    private final OriginWatch watch;
    private final OriginCalls calls;

    OriginFence(OriginWatch watch, OriginCalls calls) {
        this.watch = watch;
        this.calls = calls;
    }

    /** Whether none of a live edition's keepers answers just now, though other origins do. */
    public boolean lacksKeepers(int title) throws InterruptedIOException {
        return calls.lacksKeepers(title);
    }

    /** Of those that answer, by index. If none does, the doubt stands. */
    Map<Integer, Fence.Word> words(int title, TermUnknown doubt) throws IOException {
        String path = OriginRoutes.TERM + "?title=" + title;
        try {
            return calls
                    .onEachUnstuck(watch.all(), origin -> Map.entry(origin.index(), word(origin, "GET", path)))
                    .stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException _) {
            throw doubt;
        }
    }

    private Fence.Word word(Server origin, String method, String path) throws IOException {
        return Json.MAPPER.readValue(calls.call(origin, method, path, new byte[0]), Fence.Word.class);
    }

    /**
     * Makes sure that no later term of a live edition has been granted, or will be, and tells whether it could. A claim needs
     * every keeper, so one that vouches is enough for that.
     */
    public boolean closeToClaims(int title, int term) throws InterruptedIOException {
        String path = OriginRoutes.TERM + "?title=" + title + "&term=" + term;
        try {
            return calls.onEachUnstuck(
                            calls.keepers(title),
                            origin -> Json.MAPPER.readValue(
                                    calls.call(origin, "DELETE", path, new byte[0]), Boolean.class))
                    .contains(true);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException | BadInput _) {
            return false;
        }
    }

    /** Whether every keeper of a live edition answers, and none has heard that another has replaced it. */
    public boolean isCurrentAtAllKeepers(int title) throws IOException {
        return doAllKeepersSay(title, isReplaced -> !isReplaced);
    }

    boolean areKeepersInReach(int title) throws IOException {
        return doAllKeepersSay(title, _ -> true);
    }

    private boolean doAllKeepersSay(int title, Predicate<Boolean> ofReplacement) throws IOException {
        String path = OriginRoutes.REPLACED + "?title=" + title;
        List<Server> keepers = calls.keepers(title);
        List<Boolean> answers = calls.onKeepers(
                title,
                origin -> keepers.contains(origin)
                        && ofReplacement.test(
                                Json.MAPPER.readValue(calls.call(origin, "GET", path, new byte[0]), Boolean.class)));
        return Collections.frequency(answers, true) == keepers.size();
    }

    /** Whether all of a live edition's keepers in reach have restarted cleanly, and have had no index of it since. */
    public boolean areRestarting(int title) throws InterruptedIOException {
        List<Fence.Word> words = wordsIfNoneVouches(title);
        return !words.isEmpty() && words.stream().allMatch(word -> word.runs().size() > 1);
    }

    /** The same, but one of them had not stopped cleanly; or none is in reach, though other origins are. */
    public boolean haveCrashed(int title) throws InterruptedIOException {
        return calls.lacksKeepers(title)
                || wordsIfNoneVouches(title).stream()
                        .anyMatch(word -> word.runs().size() == 1);
    }

    private List<Fence.Word> wordsIfNoneVouches(int title) throws InterruptedIOException {
        String path = OriginRoutes.TERM + "?title=" + title;
        try {
            List<Fence.Word> words = calls.onEachUnstuck(calls.keepers(title), origin -> word(origin, "GET", path));
            return words.stream().anyMatch(Fence.Word::vouches) ? List.of() : words;
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException | BadInput _) {
            return List.of();
        }
    }

    /**
     * Shuts a live edition's publishers out of every origin of its {@linkplain Fence circle}. Null if that cannot be done, or they might have used keys
     * that no origin knows of. Throws {@link Superseded} if another publisher is claiming it too.
     */
    public @Nullable Claim claim(int title) throws IOException {
        return claim(title, 0);
    }

    /** Claims the last term that there is. */
    public @Nullable Claim seal(int title) throws IOException {
        return claim(title, Integer.MAX_VALUE);
    }

    private @Nullable Claim claim(int title, int leastTerm) throws IOException {
        String path = OriginRoutes.TERM + "?title=" + title;
        List<Server> circle = calls.keepers(title);
        List<Fence.Word> before = wordOfAll(circle, "GET", path);
        long gone =
                before.stream().mapToLong(Fence.Word::retired).reduce(0, (a, b) -> a | b) & ~Keepers.bits(watch.all());
        while (!isWhole(circle, before, gone)) {
            long named = (circleOf(before) & ~gone) | Keepers.bits(circle);
            circle = calls.among(named);
            before = Keepers.bits(circle) == named ? wordOfAll(circle, "GET", path) : List.of();
        }
        int latest = before.stream().mapToInt(Fence.Word::term).max().orElse(Integer.MAX_VALUE);
        Set<Long> outlived = before.stream()
                .filter(word -> word.term() == latest)
                .flatMap(word -> word.started().stream())
                .collect(Collectors.toSet());
        Predicate<Fence.Word> hidesNothing =
                word -> word.vouches() || word.runs().stream().limit(1).anyMatch(outlived::contains);
        if (latest == Integer.MAX_VALUE || !before.stream().allMatch(hidesNothing)) {
            return null;
        }
        int term = Math.max(leastTerm, latest + 1);
        List<Fence.Word> after = wordOfAll(circle, "PUT", path + "&term=" + term);
        return after.isEmpty()
                        || !isWhole(circle, after, gone)
                        || !after.stream().allMatch(hidesNothing)
                ? null
                : new Claim(term, OriginClient.byTrack(after.stream().flatMap(word -> word.newest().stream())));
    }

    private static boolean isWhole(List<Server> circle, List<Fence.Word> words, long gone) {
        return (circleOf(words) & ~gone & ~Keepers.bits(circle)) == 0;
    }

    /** Empty unless every one of them answers. */
    private List<Fence.Word> wordOfAll(List<Server> circle, String method, String path) throws IOException {
        try {
            List<Fence.Word> words = calls.onEachUnstuck(circle, origin -> word(origin, method, path));
            return words.size() == circle.size() ? words : List.of();
        } catch (BadInput refusal) {
            if (isOvertaken(refusal)) {
                throw new Superseded();
            }
            return List.of();
        } catch (IOException e) {
            if (circle.size() == watch.all().size() || !watch.anyAnswers(watch.all())) {
                throw e;
            }
            return List.of();
        }
    }

    static boolean isOvertaken(BadInput refusal) {
        return String.valueOf(refusal.getMessage()).endsWith(Fence.OVERTAKEN);
    }

    private static long circleOf(List<Fence.Word> words) {
        return words.stream()
                .mapToLong(word -> word.circle() != 0 ? word.circle() : -1L >>> (Long.SIZE - word.origins()))
                .reduce(0, (a, b) -> a | b);
    }
}
