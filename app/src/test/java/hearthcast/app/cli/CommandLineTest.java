package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class CommandLineTest {
    @TempDir
    static Path folder;

    @BeforeAll
    static void makeAClusterAndAFile() throws IOException {
        run("init --cluster @/c").output();
        Files.writeString(folder.resolve("file"), "words\n");
    }

    static Stream<String> commands() {
        return below(Main.commandLine()).map(command -> command.getCommandSpec().qualifiedName());
    }

    @ParameterizedTest
    @MethodSource("commands")
    void everyCommandHasHelp(String command) {
        Program help = run((command + " --help").substring("hearthcast ".length()));

        assertThat(help.output()).startsWith("Usage: " + command).doesNotContain("${", "%n");
        assertThat(help.err()).isEmpty();
    }

    @Test
    void everyCommandAndArgumentIsDescribed() {
        assertThat(below(Main.commandLine())
                        .map(CommandLine::getCommandSpec)
                        .filter(spec -> !spec.usageMessage().hidden()))
                .allSatisfy(spec -> {
                    assertThat(spec.usageMessage().description())
                            .as(spec.name())
                            .isNotEmpty();
                    assertThat(spec.args())
                            .allMatch(argument -> argument.hidden() || argument.description().length > 0);
                });
    }

    @Test
    void initNeverReplacesAClusterFileThatItWasNotGiven() throws IOException {
        String typed = "# Ours.\n" + Files.readString(folder.resolve("c/cluster.toml"));
        Path file = Files.createDirectory(folder.resolve("typed")).resolve("cluster.toml");
        Files.writeString(file, typed);

        Program refused = run("init --cluster @/typed");
        assertThat(refused.status()).isEqualTo(2);
        assertThat(refused.err()).contains("--config " + file);
        assertThat(file).hasContent(typed);

        run("init --cluster @/typed --config @/typed/cluster.toml").output();
        assertThat(file).hasContent(typed);
    }

    @Test
    void theVersionIsTheChangelogsNewest() {
        String version = run("--version").output().strip().substring("hearthcast ".length());

        assertThat(Manual.read(Path.of("CHANGELOG.md"))
                        .lines()
                        .filter(line -> line.startsWith("## ") && !line.equals("## Unreleased"))
                        .findFirst())
                .hasValue("## " + version);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            stauts                                                    | unknown command 'stauts' (perhaps status)
            status --clutser @/c                                      | unknown option '--clutser' (perhaps --cluster)
            status --cluster @/c more                                 | unexpected argument 'more'
            status                                                    | --cluster
            bench                                                     | a command is missing
            test                                                      | in a checkout
            status --cluster @/none                                   | none is not a cluster folder
            targets --cluster @/file                                  | file is not a cluster folder
            init --cluster @/file/c                                   | not a directory
            init --cluster @/new --config @/file                      | not valid TOML at line 1
            dashboard --cluster @/c --listen 7800                     | --listen: '7800' is not host:port
            dashboard --cluster @/c --homes 127.0.0.1:1,2             | --homes: '2' is not host:port
            control --cluster @/c --index 3                           | indexes run from 0 to 2
            control --cluster @/c --index 0 --data @/file             | a file of that name is in the way
            ledger --cluster @/c --index 0 --data @/file/d            | as a data folder
            scheduler --cluster @/c --region local --index 0 --data @/file | as a data folder
            origin --cluster @/c --index 99999999999                  | is not a whole number, or is too large
            box --join @/file --data @/new                            | file is not a join file
            box --join @/c/join.json --data @/new --gateway 8080      | --gateway: '8080' is not host:port
            set --cluster @/c --fill-mbps 0.0000001                   | --fill-mbps must be 0 or at least 0.000008
            set --cluster @/c --cap-mbps 0.0000001                    | --cap-mbps must be 0 or at least 0.000008
            control resume --cluster @/c --cap-mbps 1e-7              | --cap-mbps must be 0 or at least 0.000008
            ledger export --cluster @/c --wait-s -1                   | --wait-s must be from 0
            control --cluster @/c --index 0 --data @/new --raft-peers 127.0.0.1:1 | --raft-peers takes 3
            control --cluster @/c                                     | control needs --cluster DIR --index I
            control backup @/file --cluster @/c                       | exists already
            control restore @/file --cluster @/c                      | not a backup of control
            box --join @/c/join.json --data @/new --slots 99          | --slots must be from 0 to 16
            box --join @/c/join.json --data @/new --hours 22-7        | --hours:
            ledger --index 1 restore @/file --cluster @/c             | --index cannot stand before restore
            ledger balance 4611686018427387904 --cluster @/c          | not the id of a box
            origin --cluster @/c --index 0 --raft-peers 127.0.0.1:1   | unknown option '--raft-peers'
            recover --cluster @/c --role ledger --index 0 --data @/new | no replica is waiting
            rotate-keys --cluster @/c --retire --over-s 60            | go only with a new epoch
            rotate-keys --cluster @/c --stolen                        | only with --retire
            popularity @/c --cluster @/c                              | is not a file
            init --cluster=                                           | the path is empty
            sim --random 2147483647                                   | --random must be from 1
            set --cluster @/c --cap-mbps NaN                          | 'NaN' is not a number
            publish @/none.m3u8 --title t --cluster @/c               | none.m3u8: no such file
            publish @/file --title \uFFFD\uFFFD --cluster @/c          | could not be read as text
            ledger restore @/file --cluster @/c                       | not a usable ledger backup
            demo --dir @/file                                         | not a folder
            sim @/none.toml --out @/new                               | none.toml: no such file
            drill scenarios/village.toml --out @/file                 | not a folder
            check @/none                                              | no such folder
            availability @/file --horizon-s 0 --every-s 1             | --horizon-s must be above 0
            bench placement --threads 0                               | --threads must be from 1
            """)
    void badInputGetsOneLineAndLeavesNothingBehind(String command, String cause) {
        Program outcome = run(command);

        assertThat(outcome.err())
                .hasLineCount(1)
                .startsWith("hearthcast: ")
                .contains(cause)
                .doesNotContain("Exception");
        assertThat(outcome.status()).isEqualTo(2);
        assertThat(outcome.out()).isEmpty();
        assertThat(folder.resolve("new")).doesNotExist();
    }

    @Test
    void aLedgerOutOfReachIsAFailureAndNotBadInput() {
        Program outcome = run("ledger export --cluster @/c --wait-s 0");

        assertThat(outcome.status()).isOne();
        assertThat(outcome.err()).hasLineCount(1);
        assertThat(outcome.out()).isEmpty();
    }

    @Test
    void aNameCannotBreakTheLineOrColourTheTerminal() {
        assertThat(run("check @/a\nb\033[31m").err()).hasLineCount(1).contains("a\\x0ab\\x1b[31m");
    }

    private static Stream<CommandLine> below(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(CommandLineTest::below));
    }

    /** An @ stands for the test's folder. */
    private static Program run(String line) {
        return Program.hearthcast(Stream.of(line.split(" "))
                .map(word -> word.replace("@", folder.toString()))
                .toArray(String[]::new));
    }

    @Test
    void aCommandWhoseOutputIsCutShortFails(@TempDir Path folder) throws IOException {
        NewCluster.init(folder, TestCluster.builder().build());
        PrintWriter full = new PrintWriter(Writer.nullWriter());
        full.close();
        StringWriter err = new StringWriter();

        int status = Main.commandLine()
                .setOut(full)
                .setErr(new PrintWriter(err))
                .execute("targets", "--cluster", folder.toString());

        assertThat(status).isNotZero();
        assertThat(err.toString()).contains("cannot write all of the result");
    }
}
