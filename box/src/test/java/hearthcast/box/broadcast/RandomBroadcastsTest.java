package hearthcast.box.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The live path's main test. {@code tools/broadcasts} plays more seeds, and journal/random-broadcasts.md has the design. */
@Tag("virtual-time")
@Execution(ExecutionMode.CONCURRENT)
class RandomBroadcastsTest {
    @ParameterizedTest
    @MethodSource("hearthcast.box.broadcast.KeptStories#holding")
    void breaksNoRule(String story) {
        assertThat(Broadcast.play(Story.parse(story)).breaches)
                .as("tools/broadcasts play '%s'", story)
                .isEmpty();
    }

    @Test
    void aStoryPlaysTheSameEachTime() {
        Story story = Story.parse("moments=12 dash=2 rungs=1 parts=1 start@0 start@1000/standby/spare"
                + " join@3000/page/auto kill@9300/2 outage@12000+5000/first/crashed reboot@15000");

        assertThat(Broadcast.play(story).fingerprint())
                .isEqualTo(Broadcast.play(story).fingerprint())
                .isNotEqualTo(Broadcast.play(story.with(Trait.FROM, 1)).fingerprint());
    }

    @Test
    void aStorysTextHasAllOfIt() {
        assertThat(LongStream.range(0, 500).mapToObj(StoryDice::draw))
                .allSatisfy(story -> assertThat(Story.parse(story.toString())).isEqualTo(story));
    }

    @Test
    void shrinkingKeepsOnlyWhatTheFailureNeeds() {
        Story story = Story.parse("moments=40 event=1 subs=2 start@0 lag@3000+900 restart@50700+4000/appending/ending");

        Story small = StoryShrinker.shrink(
                story,
                one -> one.has(Trait.SUBS)
                        && one.all(Incident.Kind.RESTART).anyMatch(it -> it.is(Incident.How.ENDING)));

        assertThat(small.toString()).matches("moments=4 subs=1 restart@[0-9]+/ending");
    }
}
