package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Holds the documentation and the systemd units to the real command tree. {@link ReleaseTest} runs examples. */
class ManualTest {
    private static final String PAGES = "hearthcast.app.cli.Manual#pages";
    private static final Pattern CALL = Pattern.compile(
            "(?:^ *(?:\\$ )?|[|&;(] *)(?:sudo (?:-u \\w+ )?)?(?:\\w+=\\S+ )*(?:\\S*/)?hearthcast +((?:'[^']*'|\"[^\"]*\"|[^\\n#|&;>)])*)",
            Pattern.MULTILINE);
    private static final Pattern WORD = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");
    private static final Pattern MENTION = Pattern.compile("`(?:\\./)?hearthcast ([^`]+)`");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]*))?\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)", Pattern.MULTILINE);

    @ParameterizedTest
    @MethodSource(PAGES)
    void everyExampleIsACommandThatParses(Path page) {
        Manual.blocks(page).stream()
                .filter(block -> block.kind().matches("|sh|sh run|console"))
                .flatMap(block -> all(CALL, block.text().replace("\\\n", " ")))
                .forEach(ManualTest::parse);
    }

    @ParameterizedTest
    @MethodSource(PAGES)
    void commandsAndOptionsNamedInPassingExist(Path page) {
        all(MENTION, Manual.prose(page)).forEach(mention -> {
            CommandLine command = Main.commandLine();
            for (String word : mention.split("[\\s\\[\\]]+", -1)) {
                if (command.getSubcommands().containsKey(word)) {
                    command = command.getSubcommands().get(word);
                } else if (word.startsWith("--") || command.getParent() == null) {
                    assertThat(command.getCommandSpec().optionsMap().keySet())
                            .as(mention)
                            .contains(word);
                }
            }
        });
    }

    @ParameterizedTest
    @MethodSource(PAGES)
    void linksLeadSomewhere(Path page) {
        assertThatLinksLeadSomewhere(page);
    }

    static void assertThatLinksLeadSomewhere(Path page) {
        LINK.matcher(Manual.prose(page)).results().forEach(link -> {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            assertThat(target).exists();
            if (link.group(2) != null) {
                assertThat(anchors(target)).as(link.group()).contains(link.group(2));
            }
        });
    }

    @Test
    void thePilotFitsOnePage() {
        assertThat(Manual.read(Path.of("docs/pilot.md")).split("\\s+", -1)).hasSizeLessThan(1_500);
    }

    @Test
    void everyAlertIsInTheRunbook() {
        String rules = Manual.read(Path.of("packaging/prometheus/alerts.yml"));
        Path runbook = Path.of("docs/operations.md");

        assertThat(all(Pattern.compile("runbook: docs/operations.md#(.*)"), rules))
                .isNotEmpty()
                .isSubsetOf(anchors(runbook));
        assertThat(Manual.read(runbook))
                .contains(all(Pattern.compile("alert: Hearthcast(\\w+)"), rules).toList());
    }

    @Test
    void everyUnitStartsACommandThatParses() throws IOException {
        String environment = Manual.read(Path.of("packaging/etc/hearthcast/environment"));
        List<String> commands = new ArrayList<>();
        try (Stream<Path> units = Files.list(Path.of("packaging/etc/systemd/system"))) {
            units.filter(Files::isRegularFile)
                    .forEach(unit -> all(Pattern.compile("ExecStart=\\S+ (.*)"), Manual.read(unit))
                            .forEach(commands::add));
        }

        assertThat(commands)
                .hasSize(6)
                .allSatisfy(command -> parse(Pattern.compile("\\$\\{?(\\w+)}?")
                        .matcher(command.replace("%i", "0"))
                        .replaceAll(name -> all(Pattern.compile("\\n" + name.group(1) + "=\"?([^\"\\n]*)"), environment)
                                .findFirst()
                                .orElseThrow())));
    }

    private static void parse(String call) {
        String[] words = WORD.matcher(call)
                .results()
                .map(word -> word.group().replaceAll("^['\"]|['\"]$", ""))
                .toArray(String[]::new);
        assertThatCode(() -> Main.commandLine().parseArgs(words)).as(call).doesNotThrowAnyException();
        Stream.of(words)
                .filter(word -> word.startsWith("scenarios/"))
                .forEach(file -> assertThat(Path.of(file)).exists());
    }

    private static List<String> anchors(Path page) {
        return all(HEADING, Manual.prose(page))
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static Stream<String> all(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(found -> found.group(1));
    }
}
