package hearthcast.client.example;

import hearthcast.client.RefusedException;
import hearthcast.client.ViewerClient;
import hearthcast.client.hls.Initialization;
import hearthcast.core.catalog.Title;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/**
 * Saves a title's last rendition as a playable file. Arguments: JOIN_FILE DATA_DIR TITLE OUTPUT. A file can have only one
 * initialisation and timeline, so where either changes it goes on in OUTPUT.2, OUTPUT.3 and so on.
 */
public final class SaveTrack {
    public static void main(String[] args) throws Exception {
        try (ViewerClient viewer = ViewerClient.connect(Paths.get(args[0]), Paths.get(args[1]), null)) {
            Title title = viewer.findTitle(args[2]);
            if (title == null) {
                throw new IllegalArgumentException("no such title: " + args[2]);
            }
            int track = title.tracks().size() - 1;
            while (title.tracks().get(track).segments() == 0 && track > 0) {
                track--;
            }
            int files = 0;
            for (var stretch : Initialization.stretches(title, track, key -> fetch(viewer, key))) {
                files++;
                Path file = Paths.get(files == 1 ? args[3] : args[3] + "." + files);
                try (OutputStream out = Files.newOutputStream(file)) {
                    out.write(stretch.initialization());
                    for (long segment : stretch.segments()) {
                        out.write(fetch(viewer, segment));
                    }
                }
                System.out.println("Saved " + file);
            }
        }
    }

    private static byte[] fetch(ViewerClient viewer, long segment) throws Exception {
        for (int attempt = 1; ; attempt++) {
            try {
                return viewer.fetch(segment, Duration.ofSeconds(4), false, false)
                        .get()
                        .content();
            } catch (ExecutionException e) {
                if (attempt == 5 || !(e.getCause() instanceof RefusedException refused)) {
                    throw e;
                }
                Thread.sleep(refused.retryAfterMs());
            }
        }
    }

    private SaveTrack() {}
}
