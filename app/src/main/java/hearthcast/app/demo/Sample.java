package hearthcast.app.demo;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The bundled video, which {@code scripts/make-sample.sh} generates. */
final class Sample {
    static final String TITLE = "sample";
    static final String PLAYLIST = "master.m3u8";

    private Sample() {}

    /** Unpacks it into the cluster's folder and publishes it, unless the cluster has it from an earlier run. */
    static Title publish(ClusterDir cluster) throws IOException, InterruptedException {
        try (ControlClient control = new ControlClient(cluster);
                ClusterDestination destination = new ClusterDestination(cluster, control)) {
            Title published = control.listing().titleNamed(TITLE);
            if (published != null) {
                return published;
            }
            Path folder = cluster.path().resolve(TITLE);
            unpack(folder);
            return new EditionUpload(destination, (_, _) -> {}).publish(new Edition(folder.resolve(PLAYLIST)), TITLE);
        }
    }

    static void unpack(Path folder) throws IOException {
        try (var zip = new ZipInputStream(Objects.requireNonNull(Sample.class.getResourceAsStream("sample.zip")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                if (!entry.isDirectory()) {
                    byte[] bytes = zip.readAllBytes();
                    if (!Files.exists(file)) {
                        DurableFiles.write(file, bytes);
                    } else if (!Arrays.equals(Files.readAllBytes(file), bytes)) {
                        throw new BadInput(
                                file + " is in the way of the demo's sample; move it, or choose another --dir");
                    }
                }
            }
        }
    }
}
