package hearthcast.publisher.parts;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.Uris;
import hearthcast.common.process.Ambient;
import hearthcast.origin.format.Containers;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.parts.ListedParts.Named;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the parts of one live media playlist as a low-latency player would: with blocking reloads where its
 * server offers them, and else by looking again and again. Thread-safe.
 */
public final class HlsParts {
    private final PackageFiles files;
    private final Runnable onSegmentListed;
    private volatile @Nullable Read last;

    /** The playlist as it once was, with its session's URL. */
    private record Read(Reference playlist, Content content, String text, Map<String, String> variables) {
        Read with(Content newer) {
            String all = new String(newer.bytes(), UTF_8);
            // A local playlist may be half written.
            int end = newer.url() != null ? all.length() : Math.max(all.lastIndexOf('\n'), all.lastIndexOf('\r')) + 1;
            return new Read(playlist, newer, all.substring(0, end), variables);
        }
    }

    /** Runs {@code onSegmentListed} whenever the playlist is seen to have a new segment. */
    public HlsParts(PackageFiles files, Runnable onSegmentListed) {
        this.files = files;
        this.onSegmentListed = onSegmentListed;
    }

    /** The publisher has read the playlist. */
    public void onRead(Reference playlist, Content content, Map<String, String> variables) {
        URI session = content.url();
        last = new Read(session == null ? playlist : playlist.at(session), content, "", variables).with(content);
    }

    /** The segment of this media sequence number, or null if the playlist has no parts. */
    public @Nullable PartSource segment(long number) {
        Read read = last;
        int targetUs = read == null ? 0 : ListedParts.targetUs(read.text);
        return targetUs == 0 ? null : new Coming(number, targetUs);
    }

    /** How long the parts are that it lists after its last segment. */
    public long growingMs() {
        Read read = last;
        return read == null ? 0 : ListedParts.growingUs(read.text) / 1_000;
    }

    private final class Coming implements PartSource {
        private final long number;
        private final int targetUs;

        Coming(long number, int targetUs) {
            this.number = number;
            this.targetUs = targetUs;
        }

        @Override
        public String name() {
            return Long.toString(number);
        }

        @Override
        public int targetUs() {
            return targetUs;
        }

        @Override
        public boolean isTargetBinding() {
            return true;
        }

        @Override
        public @Nullable PartSource next(long length) {
            return segment(number + 1);
        }

        @Override
        public long read(Sink sink) throws IOException, InterruptedException {
            new Reading(number, targetUs).run(sink);
            onSegmentListed.run();
            return 1;
        }
    }

    /** One pass over a segment's parts. */
    private final class Reading {
        private final long number;
        private final int targetUs;
        private final Lull lull;

        private Read read = Objects.requireNonNull(last);
        private boolean blocks = read.playlist.url() != null && ListedParts.canBlock(read.text);
        private String previous = "";
        private int place;

        Reading(long number, int targetUs) {
            this.number = number;
            this.targetUs = targetUs;
            this.lull = new Lull(targetUs);
        }

        void run(PartSource.Sink sink) throws IOException, InterruptedException {
            for (boolean isFirst = true; ; isFirst = false) {
                ListedParts listed = ListedParts.of(read.text, number);
                checkRun(listed);
                int before = place;
                while (place < listed.parts().size() && give(listed, sink)) {
                    lull.onNews();
                }
                if (listed.isComplete() && place == listed.parts().size()) {
                    if (place == before) {
                        sink.accept(new PartSource.Made(new byte[0], 0, false, true));
                    }
                    // It may have the next segment's first part.
                    last = Objects.requireNonNull(last).with(read.content);
                    return;
                }
                boolean isFetched = read.playlist.url() != null;
                if (place == before && !isFirst) {
                    lull.pause(isFetched);
                } else if (place > before && isFetched && !blocks) {
                    Ambient.here().sleep(TimeUnit.MICROSECONDS.toNanos(targetUs / 2));
                }

                reload();
            }
        }

        /**
         * An encoder that has restarted may reach the same number. A local playlist that has gone back shows it at once, while a
         * fetched one may only be a cache's old copy. Any folder or query may hold a token, so names alone are compared.
         */
        private void checkRun(ListedParts listed) throws IOException {
            String name = Uris.path(listed.previous()).replaceFirst("(?s).*/", "");
            boolean mayLag = name.isEmpty() && (read.playlist.url() != null || !read.text.contains("#EXT-X-PART:"));
            if (!previous.isEmpty() && !name.equals(previous) && !mayLag) {
                throw new IOException("its encoder has restarted");
            }
            previous = name.isEmpty() ? previous : name;
        }

        /** False if the next part cannot be had just now. */
        private boolean give(ListedParts listed, PartSource.Sink sink) throws IOException, InterruptedException {
            Named part = listed.parts().get(place);
            Reference file = locate(part);
            byte[] media;
            try {
                media = files.read(file, PartSource.MOST_BYTES).bytes();
            } catch (BadInput | UncheckedIOException e) {
                lull.pause(file.url() != null, String.valueOf(e.getMessage()));
                return false;
            }
            if (media.length == 0 || (file.isWhole() && Containers.isCutShort(media))) {
                return false;
            }
            files.checkPart(file, media);
            boolean isLast = ++place == listed.parts().size() && listed.isComplete();
            sink.accept(new PartSource.Made(media, part.durationUs(), part.isIndependent(), isLast));
            return true;
        }

        private void reload() {
            URI url = read.playlist.url();
            try {
                if (url != null && blocks) {
                    String directives = "_HLS_msn=" + number + "&_HLS_part=" + place;
                    URI held = URI.create(Uris.withQuery(url.toString(), directives));
                    read = read.with(files.read(read.playlist.at(held), PackageFiles.MAX_MANIFEST_BYTES));
                } else if (url != null || !files.stat(read.playlist).equals(read.content.stat())) {
                    read = read.with(files.read(read.playlist, PackageFiles.MAX_MANIFEST_BYTES));
                }
            } catch (BadInput | UncheckedIOException _) {
                blocks = false; // A URL's signature may cover its query.
            }
        }

        private Reference locate(Named part) {
            boolean isRange = part.length() >= 0;
            Found found = files.locator(read.playlist, read.content)
                    .locate(PlaylistReader.filledForSource(part.uri(), read.variables), Kind.SEGMENT, isRange);
            Reference whole =
                    Reference.whole(Kind.SEGMENT, found.path(), found.url(), "").as(FileRole.SEGMENT);
            return isRange ? whole.narrow(part.offset(), part.length(), "") : whole;
        }
    }
}
