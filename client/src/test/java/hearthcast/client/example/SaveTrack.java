package hearthcast.client.example;

import hearthcast.client.RefusedException;
import hearthcast.client.ViewerClient;
import hearthcast.client.hls.Initialization;
import hearthcast.client.hls.PlayingOrder;
import hearthcast.core.catalog.Title;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Saves a title's last rendition as a playable file. Arguments: JOIN_FILE DATA_DIR TITLE OUTPUT. */
public final class SaveTrack {
    public static void main(String[] args) throws Exception {
        try (ViewerClient viewer = ViewerClient.connect(Path.of(args[0]), Path.of(args[1]), null);
                OutputStream out = Files.newOutputStream(Path.of(args[3]))) {
            Title title = viewer.findTitle(args[2]);
            if (title == null) {
                throw new IllegalArgumentException("no such title: " + args[2]);
            }
            int track = title.tracks().size() - 1;
            while (title.tracks().get(track).segments() == 0 && track > 0) {
                track--;
            }
            out.write(Initialization.of(title, track, segment -> fetch(viewer, segment)));
            for (long segment : PlayingOrder.of(title, track, key -> fetch(viewer, key))) {
                out.write(fetch(viewer, segment));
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
