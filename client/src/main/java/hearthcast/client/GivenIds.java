package hearthcast.client;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The titles' ids that an application has been given. Its keys hold no nonce, so each id means one edition for as long as its
 * client lives. That is the catalogue's own id, unless a restore has given it to a second edition: that one is shown under a spare.
 * Thread-safe.
 */
final class GivenIds {
    private record Meaning(int listedId, String name, Nonce nonce) {
        static Meaning of(Title listed) {
            return new Meaning(listed.id(), listed.name(), listed.nonce());
        }
    }

    private final Map<Integer, Meaning> meanings = new HashMap<>();
    private final Map<Meaning, Integer> spares = new HashMap<>();
    private final Supplier<Catalog> held;
    private @Nullable Shown shown;

    /** They count up, since applications take the higher id for the later edition. */
    private int nextSpare = SegmentKey.MAX_TITLES - SegmentKey.MAX_TITLES / 8;

    /** @param held the titles that the home has now */
    GivenIds(Supplier<Catalog> held) {
        this.held = held;
    }

    /** A listed title as the application is to see it. */
    synchronized Title give(Title listed) {
        Meaning meaning = Meaning.of(listed);
        if (meanings.computeIfAbsent(listed.id(), _ -> meaning).equals(meaning)) {
            return listed;
        }
        int spare = spares.computeIfAbsent(meaning, _ -> {
            while (meanings.putIfAbsent(nextSpare, meaning) != null) {
                nextSpare = (nextSpare + 1) % SegmentKey.MAX_TITLES;
            }
            return nextSpare;
        });
        return new Title(
                spare,
                listed.name(),
                listed.tracks(),
                listed.live(),
                listed.popularity(),
                listed.announcedViewers(),
                listed.nonce(),
                listed.programme(),
                listed.parity());
    }

    /** The same object until the catalogue changes, which is how applications notice that. */
    synchronized Catalog give(Catalog listed) {
        if (shown == null || !shown.listed.equals(listed)) {
            shown = new Shown(this, listed);
        }
        return shown;
    }

    /** An application's key under the catalogue's id. */
    long listedKey(long key) {
        return under(listedId(SegmentKey.title(key)), key);
    }

    /** Whether another edition has taken the place of this key's. */
    boolean isSuperseded(long key) {
        Title listed = held.get().title(listedId(SegmentKey.title(key)));
        return listed != null && give(listed).id() != SegmentKey.title(key);
    }

    /** Fetches by the catalogue's key. The home verifies against what is listed then, so the edition is checked afterwards too. */
    CompletableFuture<Fetched> fetch(long key, LongFunction<CompletableFuture<Fetched>> byListedKey) {
        if (isSuperseded(key)) {
            return CompletableFuture.failedFuture(HomeHost.unknownTitle());
        }
        CompletableFuture<Fetched> outcome = new CompletableFuture<>();
        CompletableFuture<Fetched> fetch = byListedKey.apply(listedKey(key));
        var _ = fetch.whenComplete((got, failure) -> {
            if (failure != null || isSuperseded(key)) {
                outcome.completeExceptionally(failure != null ? failure : HomeHost.unknownTitle());
            } else {
                outcome.complete(new Fetched(
                        under(SegmentKey.title(key), got.segment()), got.content(), got.from(), got.centralBytes()));
            }
        });
        var _ = outcome.whenComplete((_, _) -> fetch.cancel(false));
        return outcome;
    }

    private synchronized int listedId(int given) {
        Meaning meaning = meanings.get(given);
        return meaning == null ? given : meaning.listedId;
    }

    /** Leaves a malformed key as malformed as it was. */
    private static long under(int title, long key) {
        return key ^ SegmentKey.of(title ^ SegmentKey.title(key), 0, 0);
    }

    private record Shown(GivenIds ids, Catalog listed) implements Catalog {
        @Override
        public @Nullable Title title(int id) {
            Title found = listed.title(ids.listedId(id));
            Title given = found == null ? null : ids.give(found);
            return given != null && given.id() == id ? given : null;
        }

        @Override
        public List<Title> titles() {
            return listed.titles().stream()
                    .map(ids::give)
                    .sorted(Comparator.comparingInt(Title::id))
                    .toList();
        }

        @Override
        public List<Title> editionsOf(String name) {
            return listed.editionsOf(name).stream().map(ids::give).toList();
        }
    }
}
