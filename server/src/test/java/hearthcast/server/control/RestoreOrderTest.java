package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.server.control.ControlHistory.Calendar;
import hearthcast.server.control.ControlState.View;
import java.lang.reflect.RecordComponent;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order and number of restores cannot matter. */
class RestoreOrderTest {
    private static final int STEPS = 60;

    /** Each seed has a history without the commands for subscribers, and one with them. */
    private static final List<Integer> MIXES = List.of(20, ControlHistory.KINDS);

    @Property(seed = "1", tries = 30, shrinking = ShrinkingMode.OFF)
    void theLastCommandOnEachThingIsInForceOnceEveryCopyIsMerged(@ForAll long seed) {
        MIXES.forEach(kinds -> assertLastCommandsStand(seed, Calendar.RIGHT, kinds));
    }

    @Property(seed = "2", tries = 30, shrinking = ShrinkingMode.OFF)
    void alsoIfTheCalendarLeapsBothWays(@ForAll long seed) {
        MIXES.forEach(kinds -> assertLastCommandsStand(seed, Calendar.WRONG, kinds));
    }

    @Property(seed = "3", tries = 30, shrinking = ShrinkingMode.OFF)
    void anyOrderOfMergesGivesTheSameDirectoryWhateverTheCalendar(@ForAll long seed, @ForAll Calendar calendar) {
        MIXES.forEach(kinds -> assertOrdersAgree(seed, calendar, kinds, seed));
    }

    @Property(seed = "4", tries = 30, shrinking = ShrinkingMode.OFF)
    void noLateServerOverrulesARunningControlThoughItsCalendarWasAhead(@ForAll long seed) {
        for (int kinds : MIXES) {
            ControlHistory history = new ControlHistory(seed, Calendar.WRONG_AND_BLIND, kinds);
            history.live(STEPS);
            history.restore();
            IntStream.range(0, 15).forEach(_ -> history.command());

            history.comeAllBack();

            history.all.assertInForceSinceRestore(history.view(), history.homes);
        }
    }

    /** Two lines of restores each begin an epoch after the first key, and a third retires stolen keys in between. */
    @ParameterizedTest
    @ValueSource(longs = {207, 467})
    void alsoWhereATheftCoversAKeyThatAnotherLineStillAccepts(long seed) {
        assertOrdersAgree(seed, Calendar.WRONG_AND_BLIND, 20, 0);
    }

    /** It fails for a new setting, until that has its line in {@link Setting#ALL}. */
    @Test
    void everySettingHasAStampOrARuleOfItsOwn() {
        List<String> withOwnRules = List.of("drained", "lookups", "rotations", "gaps", "stamps");

        assertThat(ServerSettings.class.getRecordComponents())
                .extracting(RecordComponent::getName)
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                withOwnRules.stream(), Setting.ALL.stream().map(Setting::name))
                        .toList());
    }

    @Test
    void homesGetNoTombstone() throws Exception {
        ControlHistory history = new ControlHistory(1, Calendar.RIGHT);
        history.live(10 * STEPS);
        View view = history.view();
        Map<Integer, CatalogPage> ofTitles = new HashMap<>(view.pages());
        assertThat(ofTitles.values().removeIf(page -> !page.marks().isEmpty())).isTrue();
        PrivateKey key =
                KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate();

        // The root names by hash all that a home can ask for.
        assertThat(Listing.sign(1, view.settings(), view.pages(), key, null)
                        .head()
                        .root())
                .isEqualTo(Listing.sign(1, view.settings(), ofTitles, key, null)
                        .head()
                        .root());
    }

    private static void assertOrdersAgree(long seed, Calendar calendar, int kinds, long orders) {
        ControlHistory one = new ControlHistory(seed, calendar, kinds);
        ControlHistory other = new ControlHistory(seed, calendar, kinds);
        one.live(STEPS);
        other.live(STEPS);
        // A running control knows that it is the latest. Once it too is only a copy, a blind restore goes by the
        // calendar.
        one.restore();
        other.restore();

        one.mergeAll(new Random(orders + 1));
        other.mergeAll(new Random(orders + 2));

        assertThat(LastCommands.shown(one.view(), one.homes)).isEqualTo(LastCommands.shown(other.view(), other.homes));
    }

    private static void assertLastCommandsStand(long seed, Calendar calendar, int kinds) {
        ControlHistory history = new ControlHistory(seed, calendar, kinds);
        history.live(STEPS);

        history.mergeAll(new Random(seed));

        history.all.assertInForce(history.view(), history.homes);
    }
}
