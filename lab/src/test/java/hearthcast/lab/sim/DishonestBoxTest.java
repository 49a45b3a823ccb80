package hearthcast.lab.sim;

import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Home;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Directory;
import hearthcast.lab.record.Measure;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Report;
import hearthcast.protocol.Env;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transport;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Boxes whose own record is in order, and which do more than the scenario gave them. */
@Tag("virtual-time")
class DishonestBoxTest {
    private static final String CROWDED = edited("viewers = 60", "viewers = 400", "slots = 2", "slots = 1");
    private static final String COLD_AND_SMALL =
            edited("\"warm\"", "\"cold\"", "cache_gb = 4", "cache_gb = 0.01", "cache_gb = 2", "cache_gb = 0.01");

    @Test
    void honestBoxesStayWithinTheirSlotsAndCaches() {
        assertThat(run(CROWDED, offer -> offer, source -> source).violations()).isEmpty();
        assertThat(run(COLD_AND_SMALL, offer -> offer, source -> source).score().total(Measure.COPIES_OVER_CACHE))
                .isZero();
    }

    @Test
    void aBoxThatClaimsAnExtraSlotIsCaught() {
        assertCaught(run(
                CROWDED, offer -> new Offer(offer.slots() + 1, offer.uplinkBytesPerS(), offer.cacheBytes()), s -> s));
    }

    @Test
    void aBoxThatReportsALeaseSpentAndGoesOnSendingIsCaught() {
        assertCaught(run(CROWDED, offer -> offer, sound -> new Source() {
            @Override
            public @Nullable Secret secret(Ticket presented) {
                return sound.secret(presented);
            }

            @Override
            public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
                Upload upload = sound.open(ticket, first, end, () -> {});
                if (upload == null) {
                    return null;
                }
                upload.end(Proof.NONE);
                return _ -> {};
            }
        }));
    }

    @Test
    void aCacheTakesNoMoreThanTheScenarioGaveIt() {
        Report report =
                run(COLD_AND_SMALL, offer -> new Offer(offer.slots(), offer.uplinkBytesPerS(), 1L << 32), s -> s);
        assertThat(report.summary()).contains("copies over cache");
    }

    private static void assertCaught(Report report) {
        assertThat(report.kept(Promise.SLOTS)).isFalse();
        assertThat(report.violations().stream().filter(line -> line.startsWith("slots")))
                .singleElement()
                .asString()
                .contains("uploads began to move");
    }

    private static Report run(String toml, UnaryOperator<Offer> claim, UnaryOperator<Source> serve) {
        Policy policy = new RandomTrialTest.Sabotaged() {
            @Override
            public HomeCore home(
                    Env env,
                    Credentials me,
                    Directory directory,
                    Transport transport,
                    Witness witness,
                    Home.@Nullable Box box) {
                Home.Box claimed = box == null
                        ? null
                        : new Home.Box(claim.apply(box.offer()), box.cache(), box.history(), box.receipts());
                HomeCore core = super.home(env, me, directory, transport, witness, claimed);
                return new HomeCore(core.node(), core.viewer(), serve.apply(core.source()), core.counters());
            }
        };
        return new Simulator(parse(toml), policy, new PrintWriter(Writer.nullWriter()), false).runUnrecorded();
    }
}
