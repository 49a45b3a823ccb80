package hearthcast.origin.host;

import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.ReadBuffers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin's store when a restore of control has given a title's id to another edition. */
class ReusedIdTest implements OriginStore.Ids {
    private static final int ID = 1;
    private static final long KEY = SegmentKey.of(ID, 2, 0);
    private static final Nonce OLD = new Nonce(1, 1);
    private static final Nonce NEW = new Nonce(1, 2);

    @TempDir
    Path folder;

    private OriginStore store;
    private @Nullable Nonce listed;
    private @Nullable Nonce draft;

    @Override
    public boolean isPurged(int title) {
        return false;
    }

    @Override
    public @Nullable Nonce nonce(int title) {
        return listed != null ? listed : draft;
    }

    @BeforeEach
    void storeTheOldEdition() throws IOException {
        store = new OriginStore(
                folder,
                VERIFIER.within(claim -> listed == null || listed.equals(claim.nonce())),
                () -> List.of(new byte[1]),
                this);
        store.put(List.of(segment(KEY, OLD, 100), segment(KEY + 1, OLD, 100)));
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void itsChecksumsVouchForNothingOnceAnotherEditionIsListed() {
        ReadBuffers buffers = new ReadBuffers();
        assertThat(store.cursor(KEY, 0, 32, buffers).get()).isNotNull();
        listed = NEW;

        assertThat(store.cursor(KEY, 0, 32, buffers).get()).isNull();
        assertThat(store.sizeIfUnchanged(KEY, buffers)).isNegative();
        assertThat(store.read(KEY)).isNull();
    }

    @Test
    void aDraftEmptiesItOnlyOnceTheDirectoryNamesThatDraft() throws IOException {
        List<Segment> upload = List.of(segment(KEY, NEW, 200));
        assertThatThrownBy(() -> store.put(upload))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("another edition");
        assertThat(store.stock(ID)).containsExactly(KEY, KEY + 1);

        draft = NEW;
        store.put(upload);
        assertThat(store.stock(ID)).containsExactly(KEY);
        assertThat(store.read(KEY).content()).hasSize(200);
        assertThatThrownBy(() -> store.put(List.of(segment(KEY + 1, OLD, 100))))
                .hasMessageContaining("another edition");
    }

    @Test
    void aListingEmptiesItOfFilesAndLinks() throws IOException {
        Location far = new Location(URI.create("http://store.example/a.ts"), 0);
        SourceLink link = new SourceLink(segment(KEY + 2, OLD, 100).manifest(), far);
        store.put(new Links(ID, new Links.Permit(SourceAccess.NONE, 1, List.of()), List.of(link)));
        listed = NEW;
        store.keepOnly(ID, NEW);

        assertThat(store.files(ID)).isEmpty();
        assertThat(store.allLinks(ID)).isEmpty();
        assertThat(store.summary(ID).permit()).isEqualTo(Links.Permit.NONE);
    }

    @Test
    void theOldEditionsTermAndTrimmingDoNotBindTheNew() throws IOException {
        Fence fence = new Fence(store);
        fence.claim(ID, 3);
        store.trim(ID, 2, 1);
        draft = NEW;

        assertThat(fence.put(List.of(segment(KEY, NEW, 200)), 0)).containsExactly(KEY);
        assertThat(store.isTrimmed(KEY)).isFalse();
    }

    @Test
    void aPurgeOfTheOldEditionDoesNotBarTheNew() throws IOException {
        store.purge(_ -> true);
        draft = NEW;
        store.put(List.of(segment(KEY, NEW, 200)));

        assertThatThrownBy(() -> store.put(List.of(segment(KEY + 1, 100)))).hasMessageContaining("another edition");
        assertThat(store.stock(ID)).containsExactly(KEY);
    }

    @Test
    void rotInANonceEmptiesNothing() throws IOException {
        Path file = folder.resolve(SegmentKey.format(KEY));
        byte[] bytes = Files.readAllBytes(file);
        bytes[40] ^= 1;
        Files.write(file, bytes);
        assertThat(Manifest.parse(Arrays.copyOf(bytes, Manifest.BYTES)).nonce()).isNotEqualTo(OLD);
        listed = OLD;
        store.keepOnly(ID, OLD);

        assertThat(store.files(ID)).containsExactly(KEY, KEY + 1);
        assertThat(store.takeEmptied()).isEmpty();
    }
}
