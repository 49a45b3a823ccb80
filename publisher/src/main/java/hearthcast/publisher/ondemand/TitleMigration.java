package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.ManifestLinks;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.Superseded;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Publishes a title again from the origins' copy, if its index states no order of play and the viewer library cannot work that
 * out. The package is written out as gateways serve it, and read as any other.
 */
public final class TitleMigration {
    private final Destination destination;
    private final EditionUpload upload;
    private final Path scratch;

    /** Each title lies in a folder of its own in {@code scratch} meanwhile. */
    public TitleMigration(Destination destination, EditionUpload upload, Path scratch) {
        this.destination = destination;
        this.upload = upload;
        this.scratch = scratch;
    }

    /** Tells whether the title has a new edition. One that has been replaced or unpublished meanwhile stays so. */
    public boolean run(Title title) throws IOException, InterruptedException {
        if (title.live()) {
            return false;
        }
        TitleIndex index = TitleIndex.fromBytes(read(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0), "index"));
        if (PlayingOrder.isKnown(title, index)) {
            return false;
        }
        if (destination.catalogue().isInPlace(title.id())) {
            throw new BadInput("its segments are in your own store, so publish it again from there");
        }
        Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "title");
        try {
            Edition edition = new Edition(writeOut(title, index, folder));
            if (!edition.files().containsAll(index.files().keySet())
                    || !edition.manifests().containsAll(index.manifests().keySet())) {
                throw new BadInput(
                        "its manifests do not lead to all of its files, so publish it again from its source");
            }
            upload.publish(edition, title.name(), new Predecessor(title.id()));
            return true;
        } catch (Superseded _) {
            return false;
        } finally {
            DurableFiles.deleteTree(folder);
        }
    }

    private Input writeOut(Title title, TitleIndex index, Path folder) throws IOException {
        for (var file : index.files().entrySet()) {
            try (OutputStream out = Files.newOutputStream(place(folder, file.getKey()))) {
                for (Piece piece : file.getValue()) {
                    out.write(read(piece.key(title.id()), file.getKey()));
                }
            }
        }
        List<Path> manifests = new ArrayList<>();
        for (var text : index.manifests().entrySet()) {
            manifests.add(Files.writeString(place(folder, text.getKey()), text.getValue()));
        }
        List<String> tops = Stream.concat(
                        Stream.of(folder.resolve(index.entry())),
                        new ManifestLinks(manifests, true).tops().stream().sorted())
                .map(Path::toString)
                .toList();
        return new Input(tops, SourceAccess.NONE);
    }

    private static Path place(Path folder, String path) throws IOException {
        Path file = folder.resolve(path).normalize();
        if (!file.startsWith(folder)) {
            throw new BadInput(path + " is no path within a folder, so publish it again from its source");
        }
        Files.createDirectories(file.getParent());
        return file;
    }

    private byte[] read(long key, String name) throws IOException {
        byte[] content = destination.store().read(key);
        if (content == null) {
            throw new BadInput("no origin in reach has all of its " + name);
        }
        return content;
    }
}
