package hearthcast.server.isp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.core.isp.IspTable;
import hearthcast.server.csv.CsvLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IspFileTest {
    private static final String TABLE = """
            prefix,isp,lends,crosses
            10.0.0.0/8,"Télé, Inc.",yes,yes
            10.1.0.0/16,"Télé, Inc.",no,yes
            2001:db8::/32,Blue,yes,no
            """;

    @TempDir
    Path temp;

    @ParameterizedTest
    @ValueSource(
            strings = {
                TABLE,
                "\uFEFFOur prefixes;;\r\n;;\r\nISP;Note;Prefix;Crosses;Lends;Region;\r\nBlue;\"a;\nb\";2001:0DB8:0::/32;FALSE;TRUE;North;\r\n;;\r\n"
                        + "Télé, Inc.;;10.1.0.0/16\u00A0;1;0;south;\r\nTÉLÉ, INC.;;10.0.0.0/8\r\nBlue;;2001:db8::/32;no;;north",
                "prefix\tisp\tlends\tcrosses\n10.0.0.0/8\tTélé, Inc.\n10.1.0.0/16\tTélé, Inc.\tno\n2001:db8::/32\tBlue\t\tno\n"
            })
    void readsATableHoweverItWasSaved(String text) throws IOException {
        assertThat(write(read(text))).isEqualTo(TABLE);
    }

    @Test
    void accentsInEitherFormMakeOneIsp() throws IOException {
        assertThat(write(read(TABLE.replaceFirst("Télé", "Te\u0301le\u0301")))).isEqualTo(TABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"@Valley", "+Link", "- Rivernet", "=1+1"})
    void aNameLikeAFormulaLoadsAndIsExportedAsText(String name) throws IOException {
        String exported = write(read(TABLE.replace("Blue", name)));

        assertThat(exported).isEqualTo(TABLE.replace("Blue", "'" + name));
        assertThat(read(exported).locality(2).isp()).isEqualTo(name);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            10.2.0.1/16,Blue | bits set beyond the first 16
            10.2.0.0/33,Blue | from 0 to 32
            10.2/16,Blue | is not a prefix
            010.2.0.0/16,Blue | is not a prefix
            10.256.0.0/16,Blue | is not a prefix
            ::ffff:10.2.0.0/112,Blue | write it as IPv4
            10.2.0.0/16 | needs a name
            10.2.0.0/16,Blue,perhaps | must be yes, no or empty
            10.2.0.0/16,Blue,,,no | 5 fields
            10.1.0.0/16,Blue | row 3 says something else
            """)
    void namesABadRow(String row, String complaint) {
        assertThatThrownBy(() -> read(TABLE + row))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll("row 5: ", complaint);
    }

    @Test
    void refusesWhatWouldSilentlyLoseMarks() {
        assertThatThrownBy(() -> read(TABLE.replace("lends", "never_lends"))).hasMessageContaining("'never_lends'");
        assertThatThrownBy(() -> read("prefix,isp\n")).hasMessageContaining("isps clear");
    }

    @Test
    void aDamagedFileIsRefusedOrElseSurvivesPackingAndExport() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        int taken = 0;
        for (int round = 0; round < 500; round++) {
            StringBuilder text = new StringBuilder(TABLE);
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                text.setCharAt(random.nextInt(text.length()), "019f:./,;\"\n\0 %".charAt(random.nextInt(14)));
            }
            IspTable table;
            try {
                table = read(text.toString());
            } catch (BadInput _) {
                continue;
            }
            taken++;
            assertThat(write(read(write(IspPieces.unpack(IspPieces.pack(table))))))
                    .isEqualTo(write(table));
        }
        assertThat(taken).isBetween(10, 490);
    }

    private IspTable read(String text) throws IOException {
        return IspFile.read(Files.writeString(temp.resolve("isps.csv"), text));
    }

    private static String write(IspTable table) {
        return IntStream.range(0, table.size())
                .mapToObj(row -> CsvLine.of(IspFile.values(table.prefix(row), table.locality(row))))
                .collect(Collectors.joining("", CsvLine.of(IspFile.COLUMNS), ""));
    }
}
