package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.directory.Mark;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Key;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalsTest extends ControlFixture {
    /** It gets control's first answer only after the removal, so that has to be told by its date. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPublisherThatBeganBeforeARemovalCannotListTheName(boolean isPurge) throws IOException {
        long beganNs = System.nanoTime();
        control.commit(begin("tv"));
        var _ = isPurge ? control.purge("tv") : control.unpublish("tv");
        long since = control.stampAt(beganNs, control.listing());

        assertThatThrownBy(() -> control.commit(begin("tv"), null, since, List.of()))
                .hasMessage(Removals.refusal("tv"));
        assertThatThrownBy(() -> control.commit(begin("tv"), Predecessor.NONE, since, List.of()))
                .hasMessage(Removals.refusal("tv"));
        assertThat(Removals.isRemoved(control.listing(), "tv", since)).isTrue();
        control.commit(begin("radio"), null, since, List.of());
        assertThat(control.listing().titles()).extracting(Title::name).containsExactly("radio");
    }

    @Test
    void onlyThoseFromItsOwnTimeCount() {
        List<Mark> tombstones =
                List.of(new Mark(3), Removals.dated(5, 9_000), Removals.dated(7, 1_000), Removals.dated(9, 2_000));

        assertThat(Removals.stampBefore(tombstones, 0, 2_001, 3_000)).isEqualTo(9);
        assertThat(Removals.stampBefore(tombstones, 0, 1_500, 3_000)).isEqualTo(8);
        assertThat(Removals.stampBefore(tombstones, 100, 2_001, 3_000))
                .as("a restore may yet learn of earlier ones")
                .isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {ControlEntry.STAMPED_FORMAT, ControlEntry.FORMAT})
    void aLogThatAnOlderReplicaAppliesComesToTheSame(int format) {
        ControlState state = new ControlState(() -> {});
        List.of(
                        new Command.Found(dir.spec(), new Key(1, 2), "hash"),
                        new Command.Allocate(2),
                        new Command.Publish(title(0, "tv")),
                        new Command.Unpublish("tv"),
                        new Command.Publish(title(1, "tv"), Optional.empty(), Optional.of(0L)))
                .forEach(command -> state.apply(new ControlEntry(format, ControlEntry.REPEATABLE, 5, command), true));

        boolean isOlder = format == ControlEntry.STAMPED_FORMAT;
        assertThat(state.view().pages().get(0).titles()).hasSize(isOlder ? 1 : 0);
        assertThat(state.view().pages().values().stream().flatMap(page -> page.marks().values().stream()))
                .extracting(Mark::value)
                .containsExactly(isOlder ? "" : "5");
    }

    private Title begin(String name) throws IOException {
        return title(control.begin(name, "", false), name);
    }

    private static Title title(int id, String name) {
        return new Title(id, name, List.of(new Track(1000, 1000, 2000, 1, Track.NONE)), true, 0, 0);
    }
}
