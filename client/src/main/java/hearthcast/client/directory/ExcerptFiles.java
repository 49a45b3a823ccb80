package hearthcast.client.directory;

import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.DirectoryRoot.LatelyRevoked;
import hearthcast.client.directory.DirectoryRoot.Whereabouts;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Sha256;
import hearthcast.protocol.auth.Keyring;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A home's directory on disk: a {@link CacheFile}, and its titles beside that, which are written only when they change. */
final class ExcerptFiles {
    private final Path dataDir;
    private final Path titles;

    /** Releases up to 0.4.0 kept a head and every page, here or in the cache file. */
    private final Path earlierPages;

    private @Nullable TitleTree storedTree;
    private byte[] storedRoot = {};

    ExcerptFiles(Path dataDir) {
        this.dataDir = dataDir;
        titles = dataDir.resolve("directory-titles");
        earlierPages = dataDir.resolve("directory-pages");
    }

    @Nullable
    Excerpt read(Trust trust) {
        return CacheFile.read(
                dataDir, file -> Head.isHead(file.head()) ? fromPages(file, trust) : fromTitles(file, trust));
    }

    /** One thread at a time. After a crash between the two files, the titles are merely taken for stale. */
    void write(Excerpt excerpt) throws IOException {
        if (Head.isHead(excerpt.signed())) {
            return;
        }
        if (excerpt.titles.tree != storedTree) {
            Packer out = new Packer().number(excerpt.levelIn);
            TreeCodec.write(excerpt.titles.tree, (_, _) -> true, out);
            byte[] content = out.toBytes();
            DurableFiles.write(
                    titles,
                    new Packer()
                            .sized(Sha256.of(content))
                            .number(content.length)
                            .toBytes(),
                    content);
            storedTree = excerpt.titles.tree;
        }
        if (!Arrays.equals(excerpt.signed(), storedRoot)) {
            new CacheFile(excerpt.signed(), excerpt.frame.parts()).write(dataDir);
            storedRoot = excerpt.signed();
            if (Files.exists(earlierPages)) {
                DurableFiles.deleteTree(earlierPages);
            }
        }
    }

    private Excerpt fromTitles(CacheFile file, Trust trust) throws IOException {
        var frame = Excerpt.Frame.assemble(file.head(), DirectoryRoot.verify(file.head(), trust), file, null);
        Unpacker stored = new Unpacker(Files.readAllBytes(titles));
        byte[] checksum = stored.sized();
        byte[] content = stored.sized();
        if (!Arrays.equals(checksum, Sha256.of(content))) {
            throw new Rejected("its titles do not match their checksum");
        }
        Unpacker in = new Unpacker(content);
        long levelIn = in.number();
        return Excerpt.of(frame, TreeCodec.readStored(in), levelIn);
    }

    /** Works out the root that control would have signed, a page at a time. */
    private Excerpt fromPages(CacheFile file, Trust trust) throws IOException {
        Head head = Head.verify(file.head(), trust);
        Part.Source stored = hash ->
                file.parts().containsKey(hash) ? file.fetch(hash) : Files.readAllBytes(earlierPages.resolve(hash));
        Map<String, List<Integer>> replaced = new HashMap<>();
        IntFunction<CatalogPage> pages = number -> {
            try {
                CatalogPage page = Part.fetch(head.pages().getOrDefault(number, ""), stored, CatalogPage.class)
                        .value();
                WholeTree.addReplaced(page, replaced);
                return page;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        TitleTree tree = new WholeTree.Growth(new TreeSet<>(head.pages().keySet()), pages, replaced, 0)
                .from(TitleTree.Bare.RANGE);
        DirectoryRoot root = DirectoryRoot.of(head, 0, tree, 0, Keyring.EPOCHS);
        Part.Source parts =
                hash -> hash.equals(root.servers()) ? Whereabouts.jsonOf(head) : LatelyRevoked.jsonOf(head, 0);
        return Excerpt.of(Excerpt.Frame.assemble(file.head(), root, parts, null), tree, 0);
    }
}
