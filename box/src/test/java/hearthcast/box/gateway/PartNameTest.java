package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PartNameTest {
    @Test
    void aDamagedUrlIsReadAsWhatItSaysOrNotAtAll() {
        Random random = new Random(1);
        for (int turn = 0; turn < 5_000; turn++) {
            PartName name = new PartName(
                    random.nextInt(128), random.nextBoolean(), random.nextInt(1_000_000_000), random.nextInt(99));
            String query = "?_HLS_msn=" + name.segment() + "&_HLS_part=" + name.place();
            assertThat(PartName.parse("a/" + name.uri(".ts"))).isEqualTo(name);
            assertThat(Directives.of(query)).isEqualTo(new Directives(name.segment(), name.place()));

            String damaged = damage(name.uri(""), random);
            PartName named = PartName.parse(damaged);
            if (named != null) {
                assertThat(damaged).containsSubsequence(named.track() + "-", named.segment() + "-", "" + named.place());
            }
            damaged = damage(query, random);
            Directives read = Directives.of(damaged);
            assertThat(damaged).containsPattern(read.blocks() ? "_HLS_msn=0*" + read.number() + "(&|$)" : ".");
        }
    }

    private static String damage(String text, Random random) {
        String noise = String.valueOf("09-.&=/%é".charAt(random.nextInt(9))).repeat(1 + random.nextInt(20));
        return new StringBuilder(text)
                .insert(random.nextInt(text.length()), noise)
                .toString();
    }
}
