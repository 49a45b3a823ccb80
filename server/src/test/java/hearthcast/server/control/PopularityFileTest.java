package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PopularityFileTest {
    @TempDir
    Path temp;

    @Test
    void aSpreadsheetsExportIsRead() throws IOException {
        assertThat(read("\uFEFFday,Requests,Title\r\n1,1.2E+03,\"a, b\"\r\n,,\r\n1,5.0,film\r\n2,7,film\r\n\r\n"))
                .isEqualTo(Map.of("a, b", 1_200.0, "film", 12.0));
    }

    @Test
    void soIsOneWithSemicolonsOrTabsBelowATitle() throws IOException {
        assertThat(read("sep=;\ntitle;requests\ntv;1200\n")).isEqualTo(Map.of("tv", 1_200.0));
        assertThat(read("Last week\n\ntitle\trequests\ntv\t1200\n")).isEqualTo(Map.of("tv", 1_200.0));
    }

    @Test
    void whatCouldBeMisreadIsRefusedByRow() {
        assertThatThrownBy(() -> read("title,requests\nfilm,1.200\n"))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("row 2: requests must be a number");
        assertThatThrownBy(() -> read("title,requests\nfilm,1,200\n")).hasMessageContaining("row 2: it has 3 fields");
        assertThatThrownBy(() -> read("title;requests\nfilm;1,200\n")).hasMessageContaining("row 2: requests must be");
        assertThatThrownBy(() -> read("title,views\n")).hasMessageContaining("row 1: the header");
    }

    private Map<String, Double> read(String text) throws IOException {
        return PopularityFile.read(Files.writeString(temp.resolve("popularity.csv"), text));
    }
}
