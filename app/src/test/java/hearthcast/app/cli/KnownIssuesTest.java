package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the README's known issues to the tests that are expected to fail. */
class KnownIssuesTest {
    private static final Pattern TEST = Pattern.compile("\\[test]\\(([^)]+)\\)");
    private static final Pattern MARK = Pattern.compile("^ *@ExpectedToFail\\b", Pattern.MULTILINE);

    @Test
    void everyIssueLinksToATest() {
        assertThat(section("Known issues").lines().filter(line -> line.startsWith("- ")))
                .allMatch(TEST.asPredicate());
    }

    @Test
    void theTestsListedAreThoseExpectedToFail() throws IOException {
        List<Path> expectedToFail = new ArrayList<>(files(Path.of("tools/known-issues/cases"), ".py"));
        try (Stream<Path> modules = Files.list(Path.of(""))) {
            for (Path module : modules.toList()) {
                files(module.resolve("src/test/java"), ".java").stream()
                        .filter(file -> MARK.matcher(Manual.read(file)).find())
                        .forEach(expectedToFail::add);
            }
        }

        assertThat(TEST.matcher(section("What cannot be fixed") + section("Known issues"))
                        .results()
                        .map(link -> Path.of(link.group(1)))
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(expectedToFail);
    }

    private static String section(String heading) {
        return Pattern.compile("\n## " + heading + "\n(.*?)\n## ", Pattern.DOTALL)
                .matcher(Manual.read(Path.of("README.md")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static List<Path> files(Path folder, String ending) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(file -> file.toString().endsWith(ending)).toList();
        }
    }
}
