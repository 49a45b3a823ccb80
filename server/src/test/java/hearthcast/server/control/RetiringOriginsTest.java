package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.protocol.auth.Key;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetiringOriginsTest {
    private final ClusterSpec three = TestCluster.builder().origins(3).build();
    private final String second = "\nport = " + three.origins().get(1).port() + "\n";
    private final ClusterSpec two = edited(second, second + "retired = true\n");
    private long version = 1;
    private ServerSettings settings = SettingsRules.found(new Command.Found(three, new Key(1, 2), ""), version);

    @Test
    void laterOriginsKeepTheirNumbers() {
        assertThat(two.origins()).map(Server::name).containsExactly("origin-0", "origin-2");
        assertThat(ClusterFile.parse("again", ClusterFile.write(two))).isEqualTo(two);
        assertThat(two.server(Role.ORIGIN, "", 2)).isEqualTo(three.origins().getLast());
        assertThatThrownBy(() -> two.server(Role.ORIGIN, "", 1)).hasMessageContaining("it is retired");
        assertThatThrownBy(() -> edited("[[origin]]", "[[origin]]\nretired = true"))
                .hasMessageContaining("not retired");
        assertThatThrownBy(() -> edited(second, second + "retired = 1\n")).hasMessageContaining("true or false");
    }

    @Test
    void theShareMovesOnlyOnceItIsConfirmedAndTheNumberIsNotFreeBefore() {
        long all = settings.cap().ofOrigins();
        run(new Command.Apply(two));
        assertThat(settings.cap().shares()).map(CapSplit.Share::held).allMatch(held -> held >= all / 3);
        assertThat(settings.unconfirmed()).containsExactly("the retired origin-1");
        assertThat(settings.shareNotes()).singleElement().asString().startsWith("origin-1 is retired, but");
        Command.Apply reuse = new Command.Apply(edited(second, "\nport = 9\n"));
        assertThatThrownBy(() -> run(reuse)).hasMessageContaining("may still be sending");

        run(new Command.ConfirmShare(1, version));
        assertThat(settings.cap().shares()).map(CapSplit.Share::granted).containsExactly(all / 2, 0L, all / 2);
        run(reuse);
        assertThat(settings.unconfirmed()).containsExactly("origin-0", "origin-2");
    }

    @Test
    void aRestoredControlLeavesRoomForSilentOriginsThatWereAddedAfterItsBackup() {
        List<Server> added = three.origins().subList(1, 3);
        long all = backupOfOne().cap().ofOrigins();

        assertThat(grantedToFirst(added.subList(0, 1), three.ledgers())).isCloseTo(all / 2, within(1L));
        assertThat(grantedToFirst(added, List.of())).isCloseTo(all / 3, within(2L));
        assertThat(grantedToFirst(added, three.ledgers())).isZero();
        assertThat(grantedToFirst(List.of(), three.ledgers())).isEqualTo(all);
    }

    @Test
    void andForOneThatItsOwnFileLacksTooWhileMostWitnessesAreSilent() {
        long all = backupOfOne().cap().ofOrigins();
        settings = resumed(List.of(), three.ledgers(), false);
        run(new Command.ConfirmShare(0, 100));
        assertThat(settings.cap().shares().getFirst().granted()).isZero();
        assertThat(settings.shareNotes()).singleElement().asString().contains("any origin", "apply --stopped");

        ServerSettings held = settings;
        run(new Command.SetCap(2 * three.capBytesPerS()));
        assertThat(settings.cap().shares().getFirst().granted()).isZero();
        for (Command.OfSettings word : List.of(SettingsRules.NO_UNKNOWN_ORIGIN, new Command.ApplyMoving(held.spec()))) {
            settings = held;
            version = 100;
            run(word);
            assertThat(settings.cap().shares().getFirst().granted()).isEqualTo(all);
        }
        assertThat(resumed(List.of(), three.ledgers().subList(0, 2), false)
                        .cap()
                        .shares()
                        .getFirst()
                        .granted())
                .isEqualTo(all);
    }

    @Test
    void aRestoredControlGrantsNothingWhileSharesMayHaveMovedToSilentOrigins() {
        run(new Command.PledgeShare(0, version));
        List<Server> origins = three.origins().subList(1, 3);
        List<Server> withWitnesses =
                Stream.concat(origins.stream(), three.ledgers().stream()).toList();

        assertThat(settings.resumedWithout(origins, 100)).isEqualTo(settings);
        assertThat(settings.resumedWithout(withWitnesses, 100)
                        .cap()
                        .confirm(0, 100)
                        .shares())
                .map(CapSplit.Share::granted)
                .containsOnly(0L);
    }

    private ServerSettings backupOfOne() {
        ClusterSpec one = new ClusterSpec(
                three.capBytesPerS(),
                three.regions(),
                three.origins().subList(0, 1),
                three.ledgers(),
                three.controls());
        return SettingsRules.found(new Command.Found(one, new Key(1, 2), ""), version);
    }

    /** On the operator's word that there are no others. */
    private long grantedToFirst(List<Server> silentOrigins, List<Server> silentWitnesses) {
        return resumed(silentOrigins, silentWitnesses, true)
                .cap()
                .confirm(0, 100)
                .shares()
                .getFirst()
                .granted();
    }

    private ServerSettings resumed(List<Server> silentOrigins, List<Server> silentWitnesses, boolean othersAreStopped) {
        List<Server> unheard =
                Stream.concat(silentOrigins.stream(), silentWitnesses.stream()).toList();
        RestoreMerge.Word word = new RestoreMerge.Word(three.capBytesPerS(), othersAreStopped);
        return RestoreMerge.under(word, backupOfOne().with(DirectoryStamps.after(version)), unheard, unheard, 100);
    }

    private ClusterSpec edited(String text, String replacement) {
        return ClusterFile.parse("cluster.toml", ClusterFile.write(three).replace(text, replacement));
    }

    private void run(Command.OfSettings command) {
        ServerSettings next = SettingsRules.apply(settings, command, ++version);
        settings = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(next), ServerSettings.class);
        assertThat(settings).isEqualTo(next);
    }
}
