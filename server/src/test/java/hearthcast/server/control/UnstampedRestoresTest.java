package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import hearthcast.server.control.ControlState.Image;
import hearthcast.server.control.ControlState.View;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** What 0.6.0 left, which has no stamps, through an upgrade and the restores after it. */
class UnstampedRestoresTest {
    private static final String CDN = "https://cdn.example/a/";

    private final Random random = new Random(1);
    private ControlState state = new ControlState(() -> {});
    private int format = ControlEntry.UNSTAMPED_FORMAT;
    private long nowMs = 1_800_000_000_000L;
    private int nextTitle;
    private final long first;
    private final long second;

    UnstampedRestoresTest() {
        run(new Command.Found(ControlHistory.SPEC, new Key(0, 0), "token"));
        first = run(new Command.Enrol("")).value();
        second = run(new Command.Enrol("")).value();
    }

    /** 0.6.0 lived through {@link ControlHistory} to make these: a snapshot, the entries after it, and the snapshot of those. */
    @Test
    void itsLogsOfRestoresReplayToTheSameBytes() throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("restores-0.6.0.zip"))) {
            zip.getNextEntry();
            String[] logs = new String(zip.readAllBytes(), UTF_8).split("\n\f\n");
            assertThat(logs).hasSize(125);
            for (String log : logs) {
                List<String> lines = log.lines().toList();
                state.restore(new ByteArrayInputStream(lines.getFirst().getBytes(UTF_8)));
                lines.subList(1, lines.size() - 1)
                        .forEach(entry -> state.apply(ByteBuffer.wrap(entry.getBytes(UTF_8))));

                ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
                state.capture().writeTo(snapshot);
                assertThat(snapshot.toString(UTF_8)).isEqualTo(lines.getLast());
            }
        }
    }

    @Test
    void itsBackupGivesWayToAllThatTheServersKnowFromBeforeTheUpgrade() {
        publish("gone");
        publish("purged");
        publish("film");
        run(new Command.Revoke(first, true));
        run(new Command.SetFallbacks(Map.of("film", CDN)));
        Image backup = state.toBackup(nowMs);
        changeEverything();

        for (boolean isUpgraded : new boolean[] {false, true}) {
            if (isUpgraded) {
                run(new Command.Barrier());
            }
            View servers = state.view();
            restore(backup, servers);
            assertThat(shown(state.view())).isEqualTo(shown(servers));
        }
    }

    @Test
    void itsBackupsMayBeRestoredInEitherOrderThoughEveryDiskIsLost() {
        publish("gone");
        publish("purged");
        publish("film");
        run(new Command.Revoke(first, true));
        Image older = state.toBackup(nowMs);
        changeEverything();
        Image newer = state.toBackup(nowMs);

        for (List<Image> order : List.of(List.of(older, newer, older), List.of(newer, older))) {
            restore(order.getFirst());
            order.stream().skip(1).forEach(backup -> restore(backup, state.view()));
            assertThat(shown(state.view())).isEqualTo(shown(newer.view()));
        }
    }

    @Test
    void aKeyThatItsNewerBackupHadDroppedStaysOutBesideALaterEpoch() {
        Image older = state.toBackup(nowMs);
        rotate(new Key(1, 1));
        run(new Command.RetireEpochs());
        Image newer = state.toBackup(nowMs);
        restore(older);
        rotate(new Key(2, 2));

        restore(newer, state.view());

        assertThat(state.view().settings().keys().masters()).isEqualTo(Map.of(1, new Key(2, 2)));
    }

    @Test
    void aServerThatMissedItsRestoreAndTheUpgradeBringsItsOwnChangesAndUndoesNone() {
        publish("purged");
        publish("film");
        run(new Command.Revoke(second, true));
        Image backup = state.toBackup(nowMs);
        publish("purged");
        publish("late");
        run(new Command.Revoke(first, true));
        run(new Command.LeaveOut(5));
        run(new Command.SetCap(7));
        run(new Command.SetFallbacks(Map.of("film", CDN)));
        View late = state.view();
        state = ControlState.fromBackup(backup);
        run(new Command.Resume(
                backup.view().version(),
                backup.view().settings(),
                nowMs + 1_000,
                1_000,
                1L << 33,
                ControlHistory.SPEC.origins(),
                Set.of(),
                false,
                Optional.empty()));
        run(new Command.Purge("purged"));
        run(new Command.Revoke(second, false));
        run(new Command.SetCap(9));
        run(new Command.SetFallbacks(Map.of("film", "")));

        format = ControlEntry.FORMAT;
        run(new Command.Barrier());
        Merging.takeIn(this::run, state, late);

        View view = state.view();
        assertThat(view.pages().get(0).titles().values()).map(Title::name).containsExactly("film", "late");
        assertThat(view.pages().get(0).purged()).containsExactly(0, 2);
        assertThat(view.pages().get(0).fallbacks()).isEmpty();
        assertThat(view.settings().keys().revoked()).containsExactly(first);
        assertThat(view.settings().leftOutPpm()).isEqualTo(5);
        assertThat(view.settings().cap().bytesPerS()).isEqualTo(9);
    }

    @Test
    void nothingThatItCannotApplyTakesEffectBeforeTheUpgrade() {
        assertThat(run(new Command.SetDefaultFallback(CDN + "{title}/")).refusal())
                .contains("upgrade");
        assertThat(state.image().format()).isOne();
    }

    private void changeEverything() {
        run(new Command.Unpublish("gone"));
        run(new Command.Purge("purged"));
        publish("film");
        publish("a");
        run(new Command.SetFallbacks(Map.of("film", "", "a", CDN)));
        run(new Command.SetPopularity(Map.of("a", 0.5)));
        run(new Command.Revoke(first, false));
        run(new Command.Revoke(second, true));
        run(new Command.Drain("scheduler-north-0", true));
        run(new Command.SetCap(7));
        run(new Command.SetPeerUpload(false));
        rotate(new Key(1, 1));
        run(new Command.RetireEpochs());
    }

    private List<Object> shown(View view) {
        return List.of(
                LastCommands.shown(view, List.of(first, second)),
                view.pages().get(0).titles(),
                view.pages().get(0).withdrawn(),
                view.pages().get(0).fallbacks());
    }

    private void publish(String name) {
        run(new Command.Publish(
                TestCluster.title((int) run(new Command.Begin(name, "", false)).value(), name)));
    }

    private void rotate(Key key) {
        run(new Command.PrepareEpoch(key));
        run(new Command.UseEpoch(state.view().settings().keys().nextEpoch(), 0, Optional.empty()));
    }

    private void restore(Image backup, View... servers) {
        format = ControlEntry.FORMAT;
        state = ControlState.fromBackup(backup);
        nextTitle += 1_000;
        Merging.resume(this::run, state, List.of(servers), List.of(), nowMs, nextTitle, random);
    }

    private Outcome run(Command command) {
        nowMs += 1_000;
        return state.apply(new ControlEntry(format, ControlEntry.REPEATABLE, nowMs, command), true);
    }
}
