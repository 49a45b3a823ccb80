package hearthcast.lab.scenario;

import static hearthcast.lab.scenario.Scenarios.SMALL;
import static hearthcast.lab.scenario.Scenarios.edited;
import static hearthcast.lab.scenario.Scenarios.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.lab.scenario.Event.Role;
import hearthcast.lab.scenario.Event.Side;
import hearthcast.lab.scenario.Event.Target;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    @Test
    void convertsUnitsAndFillsInDefaults() {
        Scenario scenario = parse(SMALL);

        assertThat(scenario.capBytesPerS()).isEqualTo(5_000_000);
        assertThat(scenario.catalog().segmentBytes(0)).isEqualTo(4000 * 4 * 125);
        assertThat(scenario.viewers())
                .isEqualTo(
                        new Scenario.Audience(4_000_000, 600_000_000, List.of(6_250_000L), 0, Scenario.Player.LIBRARY));
        assertThat(scenario.network())
                .isEqualTo(new Scenario.Network(
                        20_000,
                        8_000,
                        40_000,
                        0,
                        Long.MAX_VALUE,
                        0,
                        0,
                        0,
                        0,
                        Scenario.Routers.NONE,
                        Scenario.Isps.NONE));
        assertThat(scenario.classes().getLast())
                .isEqualTo(new Scenario.BoxClass(
                        "slow", 0.25, 1_000_000, 1, 2_000_000_000, 8e8, 1, 2, 1, 0, 0, 0, 0, 0, 0));
    }

    @Test
    void readsEveryKindOfEvent() {
        Scenario scenario = parse(
                SMALL,
                "at_s=1;kind='boxes_offline';region='west';share=0.5;over_s=2;class='slow';habit=0.25",
                "at_s=2;kind='boxes_slow';region='east';share=0.5;uplink_share=0.1;for_s=3",
                "at_s=3;kind='boxes_paused';region='east';share=1;for_s=0.5",
                "at_s=4;kind='live_event';joins=9;over_s=1;for_s=2;behind_live_s=3;announced_s=4",
                "at_s=5;kind='title_surge';rank=20;joins=7;over_s=1;region='west'",
                "at_s=6;kind='kill';role='ledger';index='leader';disk='unsynced_lost'",
                "at_s=7;kind='pause';role='scheduler';region='east';index=2;for_s=1",
                "at_s=8;kind='partition';role='origin';index='all';from=['boxes','servers'];for_s=1");

        assertThat(scenario.events())
                .containsExactly(
                        new Event.BoxesOffline(1_000_000, 1, 0.5, 2_000_000, 1, Event.NEVER, 0.25),
                        new Event.BoxesSlow(2_000_000, 0, 0.5, 0.1, 3_000_000),
                        new Event.BoxesPaused(3_000_000, 0, 1, 500_000),
                        new Event.Live(4_000_000, Event.ANY, 9, 1_000_000, 2_000_000, 3_000_000, 4_000_000, 0),
                        new Event.TitleSurge(5_000_000, 1, 7, 1_000_000, 20),
                        new Event.Kill(
                                6_000_000,
                                new Target(Role.LEDGER, Event.ANY, Target.LEADER),
                                Event.NEVER,
                                Event.Disk.UNSYNCED_LOST),
                        new Event.Pause(7_000_000, new Target(Role.SCHEDULER, 0, 2), 1_000_000),
                        new Event.Partition(
                                8_000_000,
                                new Target(Role.ORIGIN, Event.ANY, Target.ALL),
                                1_000_000,
                                Set.of(Side.BOXES, Side.SERVERS)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            zipf = 1           | zipff = 1           | unknown key catalog.zipff
            zipf = 1           | zipf = nan          | catalog.zipf must be a number
            zipf = 1           | zipf = inf          | catalog.zipf must be a number
            zipf = 1           | zipf = '1'          | catalog.zipf must be a number
            zipf = 1           | zipf =              | not valid TOML at line 14
            zipf = 1           | # none              | catalog.zipf is missing
            boxes = 100        | boxes = -1          | region[1].boxes must be a whole number
            boxes = 100        | boxes = 1.5         | region[1].boxes must be a whole number
            boxes = 100        | boxes = 99999999999 | region[1].boxes must be a whole number
            "west"             | 'east'              | region[1].name repeats
            "west"             | 'a,b'               | region[1].name must be free of commas
            share = 0.25       | share = 0.5         | box_class share values add up to 1.25
            [4000, 1000]       | [1000, 4000]        | catalog.ladder_kbps must be in falling order
            [4000, 1000]       | []                  | catalog.ladder_kbps must be a list
            warmup_s = 4       | warmup_s = 40       | warmup_s must be less than duration_s
            "warm"             | 'hot'               | catalog.cache must be one of warm, cold
            [central]          | [[central]]         | central must be a table
            """)
    void namesTheKeyAtFault(String from, String to, String message) {
        assertThatThrownBy(() -> parse(edited(from, to)))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(message)
                .hasMessageNotContaining("\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            kind='flood'                                           | event[0].kind must be one of
            kind='kill';role='ledger';index=3                      | event[0].index must be a whole number from 0 to 2
            kind='kill';role='scheduler';index=0                   | event[0].region is missing
            kind='kill';role='scheduler';region='west';index=2     | event[0].index must be a whole number from 0 to 1
            kind='kill';role='origin';index=0;for_s=1              | unknown key event[0].for_s
            kind='boxes_paused';region='north';share=1;for_s=1     | event[0].region must be one of east, west
            kind='title_surge';rank=21;joins=1;over_s=1            | event[0].rank
            kind='partition';role='origin';index=0;from=[];for_s=1 | event[0].from
            """)
    void namesTheEventsKeyAtFault(String event, String message) {
        assertThatThrownBy(() -> parse(SMALL, "at_s=1;" + event))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(message);
    }

    @Test
    void readsAFileAsWindowsSavesItOrSaysWhyNot(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("a.toml"), "\uFEFF" + SMALL.replace("\n", "\r\n") + "\r\n\r\n");
        assertThat(Scenario.read(file)).isEqualTo(parse(SMALL));

        Files.writeString(file, SMALL, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> Scenario.read(file)).hasMessageContaining("not UTF-8");
        assertThatThrownBy(() -> Scenario.read(folder.resolve("b.toml"))).hasMessageContaining("no such file");
    }

    @Test
    void everyShippedScenarioReadsAndIsNamedAfterItsFile() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("scenarios"))) {
            assertThat(files.filter(Files::isRegularFile).toList())
                    .isNotEmpty()
                    .allSatisfy(file ->
                            assertThat(file).hasFileName(Scenario.read(file).name() + ".toml"));
        }
    }
}
