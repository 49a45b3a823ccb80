package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TitleNamesTest {
    private static final String COMPOSED = "Amélie";
    private static final String DECOMPOSED = "Ame\u0301lie";

    @ParameterizedTest
    @ValueSource(strings = {COMPOSED, DECOMPOSED})
    void aNameLeadsToTheTitleThatIsThereAndANewOneIsComposed(String given) throws IOException {
        assertThat(TitleNames.among(COMPOSED::equals, given)).isEqualTo(COMPOSED);
        assertThat(TitleNames.among(DECOMPOSED::equals, given)).isEqualTo(DECOMPOSED);
        assertThat(TitleNames.among(_ -> true, given)).isEqualTo(given);
        assertThat(TitleNames.among(_ -> false, given)).isEqualTo(COMPOSED);
    }
}
