package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Key;
import hearthcast.server.control.Command.MergeMarks.NamedMark;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevocationsTest {
    private final ControlState state = new ControlState(() -> {});

    @Test
    void oneCanBeUndoneThoughAMergeHasLeftTooMany() {
        run(ControlEntry.STAMPED_FORMAT, new Command.Found(ControlHistory.SPEC, new Key(1, 2), ""));
        run(
                ControlEntry.STAMPED_FORMAT,
                new Command.MergeMarks(LongStream.rangeClosed(1, SettingsRules.MAX_REVOKED + 2)
                        .mapToObj(home -> new NamedMark(Revocations.markOf(home), Revocations.mark(true, 1)))
                        .toList()));

        assertThat(run(ControlEntry.STAMPED_FORMAT, new Command.Revoke(1, false)))
                .as("as in 0.7.0")
                .isNotEmpty();
        assertThat(run(ControlEntry.FORMAT, new Command.Revoke(1, false))).isEmpty();
        assertThat(state.view().settings().keys().revoked()).hasSize(SettingsRules.MAX_REVOKED + 1);
    }

    private String run(int format, Command command) {
        return state.apply(new ControlEntry(format, ControlEntry.REPEATABLE, 1, command), true)
                .refusal();
    }
}
