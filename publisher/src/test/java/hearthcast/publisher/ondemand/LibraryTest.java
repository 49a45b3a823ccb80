package hearthcast.publisher.ondemand;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LibraryTest {
    private static final String MEDIA = "#EXTM3U\n#EXTINF:2,\na.ts\n";

    @TempDir
    Path folder;

    @Test
    void eachFolderWithAManifestIsATitleOfThoseThatNoOtherLists() throws IOException {
        String master = write(
                "film/master.m3u8",
                "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhigh/index.m3u8\n");
        String mpd = write("film/film.mpd", "<MPD/>");
        write("film/low.m3u8", MEDIA);
        write("film/._master.m3u8", "\0");
        write("film/high/index.m3u8", MEDIA);
        String episode = write("series/1/Index.M3U8", MEDIA);
        String trailer = write("trailer.m3u8", MEDIA);
        write("posters/film.jpg", "");

        assertThat(Library.read(folder, _ -> {}))
                .containsExactly(
                        entry("film", List.of(master, mpd)),
                        entry("series-1", List.of(episode)),
                        entry("trailer", List.of(trailer)));

        write("series-1/index.m3u8", MEDIA);
        assertThatThrownBy(() -> Library.read(folder, _ -> {}))
                .hasMessageEndingWith("would both be the title 'series-1'");
    }

    @Test
    void aListNamesUrlsAndPathsBesideIt() throws IOException {
        Path list = Path.of(
                write(
                        "titles.csv",
                        "\uFEFFPlaylist,Year,Title\r\nhttps://cdn.invalid/a.m3u8?t=1,1999,\"A, again\"\r\n\r\nb/b.mpd,2001,b\r\n"));

        assertThat(Library.read(list, _ -> {}))
                .containsExactly(
                        entry("A, again", List.of("https://cdn.invalid/a.m3u8?t=1")),
                        entry("b", List.of(folder.resolve("b/b.mpd").toString())));
    }

    @Test
    void aTitleIsOneHoweverItsAccentsAreSpelt() throws IOException {
        Path list = Path.of(write("titles.csv", "title,playlist\nAme\u0301lie,a.m3u8\nAmélie,a.mpd\n"));

        assertThat(Library.read(list, _ -> {})).containsOnlyKeys("Amélie");
    }

    @Test
    void foldersBelowATitleAreTitlesUnlessItUsesThem() throws IOException {
        write("series/trailer.m3u8", MEDIA + "#EXT-X-DATERANGE:ID=\"a\",X-ASSET-URI=\"ad/ad.m3u8\"\n");
        write("series/ad/ad.m3u8", MEDIA);
        write("series/1/index.m3u8", MEDIA);
        write("a/b/c/d/e/f/g/h/i/index.m3u8", MEDIA);
        Files.createSymbolicLink(folder.resolve("series/1/all"), folder.resolve("series"));
        write("film.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nfilm/low.m3u8\n");
        write("film/low.m3u8", MEDIA);
        write("broken/master.m3u8", "#EXTM3U\nlow/index.m3u8\n");
        write("broken/low/index.m3u8", MEDIA);

        assertThat(Library.read(folder, _ -> {}))
                .containsOnlyKeys("series", "series-1", "a-b-c-d-e-f-g-h-i", "film", "broken");
    }

    @Test
    void aTopPlaylistThatCannotBeReadHidesNoPackageBelowIt() throws IOException {
        write("series/trailer.m3u8", "");
        write("series/1/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow/index.m3u8\n");
        write("series/1/low/index.m3u8", MEDIA);
        write("series/more/2/film.mpd", "<MPD/>");
        write("series/more/low/index.m3u8", MEDIA);
        List<String> notices = new ArrayList<>();

        assertThat(Library.read(folder, notices::add)).containsOnlyKeys("series", "series-1", "series-more-2");
        assertThat(notices).singleElement().asString().contains("series/more/low", "series/trailer.m3u8");
    }

    @Test
    void theTopPlaylistIsFoundWhateverOptionsItsPackageNeeds() throws IOException {
        String top = write("film/film.m3u8", """
                #EXTM3U
                #EXT-X-DEFINE:NAME="ad",VALUE="ad.m3u8"
                #EXT-X-SESSION-KEY:METHOD=AES-128,URI="key"
                #EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="en",URI="https://cdn.invalid/en.m3u8"
                #EXT-X-STREAM-INF:BANDWIDTH=1
                a.m3u8
                """);
        write("film/a.m3u8", MEDIA + "#EXT-X-DEFINE:IMPORT=\"ad\"\n#EXT-X-DATERANGE:ID=\"a\",X-ASSET-URI=\"{$ad}\"\n");
        write("film/ad.m3u8", MEDIA);

        assertThat(Library.read(folder, _ -> {})).containsExactly(entry("film", List.of(top)));
    }

    @Test
    void aPackageIsATitleThoughAnotherListsOneOfItsRungs() throws IOException {
        String master = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n%s\n";
        write("mobile.m3u8", master.formatted("film/low.m3u8"));
        write("film/master.m3u8", master.formatted("low.m3u8"));
        write("film/low.m3u8", MEDIA);
        write("show/master.m3u8", master.formatted("low/index.m3u8"));
        write("show/low/index.m3u8", MEDIA);
        write("show/low/iframes.m3u8", MEDIA);

        assertThat(Library.read(folder, _ -> {})).containsOnlyKeys("mobile", "film", "show");
    }

    @Test
    void aPlaylistOfKeyFramesIsNeverTheEntry() throws IOException {
        String frames = write("film/iframe_index.m3u8", MEDIA + "#EXT-X-I-FRAMES-ONLY\n");
        String film = write("film/prog_index.m3u8", MEDIA);

        assertThat(Library.read(folder, _ -> {})).containsExactly(entry("film", List.of(film, frames)));
    }

    @Test
    void aPlaylistMayEndInM3uAndAFolderBeginWithThreeDots() throws IOException {
        write("film/index.m3u", MEDIA + "#EXT-X-ENDLIST\n");
        write("music/songs.m3u", "#EXTM3U\nsong.mp3\n");
        write("...And Justice/index.m3u8", MEDIA);
        write(".trash/index.m3u8", MEDIA);

        assertThat(Library.read(folder, _ -> {})).containsOnlyKeys("film", "...And Justice");
    }

    private String write(String path, String text) throws IOException {
        Files.createDirectories(folder.resolve(path).getParent());
        return Files.writeString(folder.resolve(path), text).toString();
    }
}
