package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Players that tune in to a channel two segments behind its edge, while its crowd grows. */
class JoinersTest {
    private static final int LOWEST = 1;
    private static final int JOINERS_PER_SEGMENT = 16;

    private final Stage stage = new Stage(SHARD_A);
    private final Origin origin;
    private final List<Player> players = new ArrayList<>();
    private final List<Ending> endings = new ArrayList<>();
    private int edge = 100;

    JoinersTest() {
        stage.shard(SHARD_A);
        origin = stage.origin(4_000_000);
        stage.catalog = Stage.ladder(1);
        stage.transport.script = Scripted::flow;
        for (int serial = 1; serial <= 300; serial++) {
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), MemoryCache.full(stage.catalog));
        }
        stage.runMs(20_000);
        play(2, 0);
    }

    @Test
    void laterJoinersStartOnTheTopRungThoughNobodyWatchesAnythingElse() {
        play(9, JOINERS_PER_SEGMENT);
        play(1, 0);
        stage.runMs(4_000);

        List<Player> later = players.subList(6 * JOINERS_PER_SEGMENT, players.size());
        assertThat(later).filteredOn(player -> player.tracks.contains(LOWEST)).hasSizeLessThan(later.size() / 10);
        assertThat(endings).allMatch(ending -> ending.played >= 0);
    }

    private void play(int segments, int joiners) {
        for (int left = segments; left > 0; left--) {
            origin.onPublished(LIVE + ++edge);
            origin.onPublished(SegmentKey.onTrack(LIVE + edge, LOWEST));
            for (int nth = 0; nth < joiners; nth++) {
                players.add(new Player(stage.viewer(1_000 + players.size()), 200_000L * (nth + 1)));
            }
            players.forEach(player -> player.ask(LIVE + edge - 2));
            stage.runMs(4_000);
        }
    }

    /** It asks on the rung that was advised at its last request. */
    private final class Player {
        final List<Integer> tracks = new ArrayList<>();
        private final Home home;
        private final long phaseUs;

        Player(Home home, long phaseUs) {
            this.home = home;
            this.phaseUs = phaseUs;
            home.readAhead(24_000_000);
            stage.after(phaseUs - 100_000, () -> home.prepare(LIVE));
        }

        void ask(long top) {
            stage.after(phaseUs, () -> {
                boolean starts = tracks.isEmpty();
                if (starts) {
                    tracks.add(home.outlook(top));
                }
                endings.add(new Ending());
                home.request(SegmentKey.onTrack(top, tracks.getLast()), 4_000_000, starts, false, endings.getLast());
                tracks.add(home.outlook(top + 1));
            });
        }
    }
}
