package hearthcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GivenIdsTest {
    private final Map<Integer, Title> listed = new HashMap<>();
    private Catalog catalog = Catalog.of(List.of());
    private final GivenIds ids = new GivenIds(() -> catalog);

    @Test
    void throughAnyRestoresAKeptTitlePlaysWhileItIsListedAndIsOtherwiseRefused() {
        SplittableRandom random = new SplittableRandom(1);
        List<Title> kept = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            kept.add(ids.give(list(random.nextInt(4), random.nextInt(6))));
            for (Title title : kept) {
                long key = SegmentKey.of(title.id(), 0, 7);
                CompletableFuture<Fetched> got =
                        ids.fetch(key, asked -> CompletableFuture.completedFuture(serve(asked)));
                if (listed.values().stream().anyMatch(now -> now.nonce().equals(title.nonce()))) {
                    assertThat(got.join().content())
                            .asString(UTF_8)
                            .isEqualTo(title.nonce().toString());
                    assertThat(got.join().segment()).isEqualTo(key);
                    assertThat(ids.give(catalog).title(title.id()))
                            .isEqualTo(title)
                            .isIn(ids.give(catalog).titles());
                } else {
                    assertThat(got.exceptionNow()).isInstanceOf(RefusedException.class);
                    assertThat(ids.give(catalog).title(title.id())).isNull();
                }
            }
        }
    }

    @Test
    void aFetchThatIsOpenWhileItsIdChangesHandsIsRefused() {
        long key = SegmentKey.of(ids.give(list(3, 1)).id(), 0, 0);
        CompletableFuture<Fetched> slow = new CompletableFuture<>();
        CompletableFuture<Fetched> got = ids.fetch(key, _ -> slow);
        list(3, 2);
        slow.complete(serve(key));

        assertThat(got.exceptionNow()).isInstanceOf(RefusedException.class);
    }

    private Title list(int id, int edition) {
        Title title = new Title(id, "film", List.of(new Track(8, 1_000, 1_000, 9, Track.NONE)), false, 0, 0)
                .withNonce(new Nonce(id + 1, edition));
        listed.put(id, title);
        catalog = Catalog.of(listed.values());
        return title;
    }

    private Fetched serve(long key) {
        return new Fetched(
                key, listed.get(SegmentKey.title(key)).nonce().toString().getBytes(UTF_8), Fetched.From.PEER);
    }
}
