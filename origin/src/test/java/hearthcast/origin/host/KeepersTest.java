package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.server.directory.Keepers;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeepersTest {
    @ParameterizedTest
    @CsvSource({"a, 1", "ab, 2", "abc, 3", "abababababababababac, 2"})
    void channelsAreInSeveralSitesAndNoOriginHasTwiceItsShare(String sites, int leastSites) {
        for (int first = 0; first < 20_000; first += 1_000) {
            List<List<Server>> keepers = IntStream.range(first, first + 200)
                    .mapToObj(title -> Keepers.of(title, origins(40, sites)))
                    .toList();

            assertThat(keepers).allMatch(some -> Sites.count(some) >= leastSites);
            assertThat(keepers.stream()
                            .flatMap(List::stream)
                            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                            .values())
                    .allMatch(kept -> kept <= 2 * 200 * Keepers.COUNT / 40);
        }
    }

    @Test
    void aNewOriginMovesOnlyTheChannelsThatItTakes() {
        List<Server> grown = origins(41, "abc");
        for (int title = 0; title < 500; title++) {
            List<Server> before = Keepers.of(title, grown.subList(0, 40));
            assertThat(Keepers.of(title, grown)).allMatch(keeper -> before.contains(keeper) || keeper.index() == 40);
        }
    }

    /** Dealt round the sites, which have a letter each. */
    static List<Server> origins(int count, String sites) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Server(Role.ORIGIN, "", index, "127.0.0.1", 7000 + index, 0, 0, 0)
                        .inSite("" + sites.charAt(index % sites.length())))
                .toList();
    }
}
