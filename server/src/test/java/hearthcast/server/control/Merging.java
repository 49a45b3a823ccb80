package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.server.control.ControlState.View;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;

/** What the leader does with the copies that servers give it, less the network. */
final class Merging {
    private Merging() {}

    static void resume(
            Function<Command, Outcome> log,
            ControlState state,
            List<View> answering,
            List<Server> unheard,
            long nowMs,
            int nextTitle,
            Random random) {
        View left = state.restored().view();
        long heard = answering.stream().mapToLong(View::version).reduce(left.version(), Math::max);
        Skips skips = new Skips(state.restored(), state.losses(), nowMs, false, random);
        long version = skips.version(heard);
        try {
            ServerSettings settings = merge(log, state).resume(left, answering, version, nowMs);
            var _ = log.apply(new Command.Resume(
                    heard,
                    settings,
                    version,
                    nextTitle,
                    skips.nextSerial(settings),
                    unheard,
                    Set.of(),
                    false,
                    Optional.empty()));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    static void takeIn(Function<Command, Outcome> log, ControlState state, View theirs) {
        try {
            merge(log, state).takeIn(theirs);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static CopyMerge merge(Function<Command, Outcome> log, ControlState state) {
        return new CopyMerge(
                state, command -> assertThat(log.apply(command).refusal()).isEmpty());
    }
}
