package hearthcast.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Home;
import hearthcast.core.cap.Floors;
import hearthcast.core.cap.Reservations;
import hearthcast.core.catalog.Directory;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.transfer.Transport;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("virtual-time")
class RandomTrialTest {
    private static final PrintWriter QUIET = new PrintWriter(Writer.nullWriter());

    @Test
    @Timeout(value = 1, unit = TimeUnit.HOURS) // It takes about half an hour of processor time.
    void randomFaultsBreakNoPromiseAndServiceReturns() {
        List<RandomTrial> trials = RandomTrial.runAll(1, 300, ProductPolicy.DEFAULT, QUIET);

        assertThat(complaints(trials)).isEmpty();
        assertThat(trials).allMatch(trial -> trial.requests() > 0);
    }

    @Test
    void norDoTheyOnAutomaticStreams() {
        List<RandomTrial> trials = RandomTrial.runAll(-30, 30, ProductPolicy.DEFAULT, QUIET);

        assertThat(RandomScenario.draw(-1).viewers().player()).isEqualTo(Scenario.Player.GATEWAY);
        assertThat(complaints(trials)).isEmpty();
        assertThat(trials).allMatch(trial -> trial.requests() > 0);
    }

    @Test
    void anOriginThatExceedsItsCapIsCaught() {
        Policy lavish = new Sabotaged() {
            @Override
            public OriginCore origin(
                    Env env, Directory directory, Keyring keys, EgressLimiter limiter, Reservations reservations) {
                // Its lease keeps it to its share, of which it leaves nothing for placement.
                long share = limiter.bytesPerS();
                return super.origin(
                        env,
                        directory,
                        keys,
                        limiter,
                        new Reservations(env::nowUs, 0, new Reservations.Fixed(share, Floors.NONE, _ -> {})));
            }
        };

        assertThat(complaints(RandomTrial.runAll(1, 8, lavish, QUIET)))
                .anyMatch(complaint -> complaint.contains("cap:") && complaint.contains("sim --random 1 --seed"));
    }

    @Test
    void schedulersThatNeverComeBackAreCaught() {
        Policy quitting = new Sabotaged() {
            @Override
            public ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys) {
                ShardCore sound = super.shard(env, region, index, directory, keys);
                Node deafAfterTheHealing = new Node() {
                    @Override
                    public void onDatagram(DirectBuffer datagram, int length, long from) {
                        if (env.wallMs() < Incarnation.WALL_START_S * 1_000 + RandomScenario.HEALED_US / 1_000) {
                            sound.node().onDatagram(datagram, length, from);
                        }
                    }

                    @Override
                    public void onWake() {
                        sound.node().onWake();
                    }
                };
                return new ShardCore(deafAfterTheHealing, sound.counters());
            }
        };

        assertThat(complaints(RandomTrial.runAll(1, 3, quitting, QUIET)))
                .hasSize(3)
                .allMatch(complaint -> complaint.contains("service did not return"));
    }

    private static List<String> complaints(List<RandomTrial> trials) {
        return trials.stream()
                .filter(trial -> !trial.passed())
                .map(RandomTrial::complaint)
                .toList();
    }

    /** The product, for a test to spoil one part of. */
    static class Sabotaged implements Policy {
        @Override
        public String name() {
            return "sabotaged";
        }

        @Override
        public boolean leased() {
            return true;
        }

        @Override
        public HomeCore home(
                Env env, Credentials me, Directory directory, Transport transport, Witness witness, Home.Box box) {
            return ProductPolicy.DEFAULT.home(env, me, directory, transport, witness, box);
        }

        @Override
        public ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys) {
            return ProductPolicy.DEFAULT.shard(env, region, index, directory, keys);
        }

        @Override
        public OriginCore origin(
                Env env, Directory directory, Keyring keys, EgressLimiter limiter, Reservations reservations) {
            return ProductPolicy.DEFAULT.origin(env, directory, keys, limiter, reservations);
        }
    }
}
