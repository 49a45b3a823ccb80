package hearthcast.transport.media;

import static hearthcast.transport.media.TestSegments.STRANGER;
import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.transfer.Transfer.End;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class AssemblyTest {
    private static final long KEY = SegmentKey.of(5, 2, 77);
    private static final Segment GOOD = segment(KEY, 3_200);

    private static final Nonce FIRST = new Nonce(7, 1);
    private static final Nonce SECOND = new Nonce(7, 2);

    private Nonce listed = Nonce.NONE;
    private Dialer.Receiver dialled;
    private final Dialer dialer = (_, _, _, _, receiver) -> {
        dialled = receiver;
        return _ -> {};
    };

    private record Peer(Transfer transfer, Dialer.Receiver wire, List<End> ends) {
        void send(byte[] body, int from, int until) {
            wire.onBytes(ByteBuffer.wrap(body, from, until - from));
        }

        Peer send(byte[] body) {
            send(body, 0, body.length);
            return this;
        }
    }

    @Property(seed = "1", tries = 200)
    void anySizeArrivesWholeInAnyPieces(
            @ForAll @IntRange(max = 5_000) int size, @ForAll @IntRange(min = 1, max = 900) int piece) {
        Assembly assembly = assembly();
        Segment segment = segment(KEY, size);
        Peer peer = fetch(assembly, 0, 32);
        byte[] body = body(segment, 0, 32);
        for (int at = 0; at < body.length; at += piece) {
            peer.send(body, at, Math.min(body.length, at + piece));
        }
        assertThat(peer.ends).containsExactly(End.COMPLETE);
        assertThat(peer.transfer.verifiedBytes()).isEqualTo(size);
        assertThat(assembly.segment().content()).isEqualTo(segment.content());
        assertThat(assembly.segment().manifest()).isEqualTo(segment.manifest());
    }

    @Property(seed = "2", tries = 600)
    void anyFlippedBitIsCaughtAndEarlierChunksAreKept(
            @ForAll @IntRange(max = Manifest.BYTES + 3_199) int at, @ForAll @IntRange(max = 7) int bit) {
        Assembly assembly = assembly();
        byte[] body = body(GOOD, 0, 32);
        body[at] ^= (byte) (1 << bit);
        Peer liar = fetch(assembly, 0, 32).send(body);

        int kept = Math.max(0, at - Manifest.BYTES) / 100;
        assertThat(liar.ends).containsExactly(End.CORRUPT);
        assertThat(liar.transfer.verifiedChunks()).isEqualTo(kept);
        assertThatThrownBy(assembly::segment).isInstanceOf(IllegalStateException.class);

        fetch(assembly, kept, 32).send(body(GOOD, kept, 32));
        assertThat(assembly.segment().content()).isEqualTo(GOOD.content());
    }

    @Property(seed = "3", tries = 500)
    void noiseIsNeverAManifestOrAnUpload(
            @ForAll @Size(max = 1_500) byte[] noise, @ForAll @IntRange(max = 16) int genuinePrefix) {
        byte[] bytes = noise.clone();
        System.arraycopy(GOOD.manifest(), 0, bytes, 0, Math.min(genuinePrefix, bytes.length));
        assertThat(VERIFIER.verify(Arrays.copyOf(bytes, Manifest.BYTES), KEY)).isNull();
        assertThat(VERIFIER.verify(bytes, KEY)).isNull();
        List<Segment> decoded = SegmentCodec.decode(bytes);
        assertThat(decoded == null ? List.<Segment>of() : decoded).noneMatch(one -> VERIFIER.isGenuine(KEY, one));
    }

    @Example
    void aGenuineManifestOfAnotherSegmentOrPublisherIsCorrupt() {
        for (Segment wrong : List.of(
                segment(SegmentKey.of(5, 2, 78), 3_200),
                segment(SegmentKey.of(5, 3, 77), 3_200),
                segment(SegmentKey.of(4, 2, 77), 3_200),
                STRANGER.sign(KEY, GOOD.content()))) {
            assertThat(fetch(assembly(), 0, 32).send(body(wrong, 0, 32)).ends).containsExactly(End.CORRUPT);
        }
    }

    @Example
    void onlyTheListedEditionVerifiesAndTheSourceOfAnotherIsNotBlamed() {
        List<Nonce> editions = List.of(Nonce.NONE, FIRST, SECOND);
        for (Nonce inCatalogue : editions) {
            listed = inCatalogue;
            for (Nonce held : editions) {
                Peer peer = fetch(assembly(), 0, 32).send(body(segment(KEY, held, 3_200), 0, 32));
                assertThat(peer.ends).containsExactly(held.equals(listed) ? End.COMPLETE : End.MISSING);
            }
        }
    }

    @Example
    void twoEditionsAreNotMixedWhenTheCatalogueChangesInMidSegment() {
        listed = FIRST;
        Assembly assembly = assembly();
        fetch(assembly, 0, 16).send(body(segment(KEY, FIRST, 3_200), 0, 16));
        listed = SECOND;

        assertThat(fetch(assembly, 16, 32).send(body(segment(KEY, SECOND, 3_200), 16, 32)).ends)
                .containsExactly(End.MISSING);
    }

    @Example
    void everyBitOfAManifestWithANonceIsSigned() {
        listed = FIRST;
        byte[] signed = segment(KEY, FIRST, 100).manifest();
        for (int bit = 0; bit < 8 * Manifest.BYTES; bit += 3) {
            byte[] flipped = signed.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            assertThat(fetch(assembly(), 0, 32).send(flipped).ends).containsExactly(End.CORRUPT);
        }
    }

    @Property(seed = "4", tries = 300)
    void whateverParsesIsWrittenBackTheSame(
            @ForAll @Size(Manifest.BYTES) byte[] noise, @ForAll @IntRange(max = 4) int kind, @ForAll boolean isBlank) {
        ByteBuffer head = ByteBuffer.wrap(noise.clone()).put(new byte[] {'H', 'C', 'M', (byte) kind});
        head.put(12, (byte) 0).put(32, new byte[isBlank ? Nonce.BYTES : 0]);
        Manifest parsed = Manifest.parse(head.array());

        assertThat(parsed != null)
                .isEqualTo(kind == 1 || ((kind == 2 || kind == 3) && (head.getLong(32) | head.getLong(40)) != 0));
        assertThat(parsed == null || Manifest.stateTheSame(parsed.unsigned(), head.array()))
                .isTrue();
    }

    @Example
    void aLiarRacingOverTheSameChunksSpoilsNothing() {
        Assembly assembly = assembly();
        Peer honest = fetch(assembly, 0, 32);
        byte[] good = body(GOOD, 0, 32);
        honest.send(good, 0, Manifest.BYTES + 150);
        Peer liar = fetch(assembly, 0, 32).send(Arrays.copyOf(GOOD.manifest(), good.length));
        honest.send(good, Manifest.BYTES + 150, good.length);

        assertThat(liar.ends).containsExactly(End.CORRUPT);
        assertThat(assembly.segment().content()).isEqualTo(GOOD.content());
    }

    @Example
    void aShortenedTransferCompletesEarlyAndIgnoresTheRest() {
        Peer peer = fetch(assembly(), 4, 32);
        peer.transfer.shorten(10);
        peer.send(body(GOOD, 4, 32)).wire.onBroken();

        assertThat(peer.ends).containsExactly(End.COMPLETE);
        assertThat(peer.transfer.verifiedChunks()).isEqualTo(6);
        assertThat(peer.transfer.verifiedBytes()).isEqualTo(600);
    }

    @Example
    void aClosedTransferReportsNothing() {
        Peer peer = fetch(assembly(), 0, 32);
        peer.transfer.close(Proof.NONE);
        assertThat(peer.send(body(GOOD, 0, 32)).ends).isEmpty();
    }

    @Example
    void aSegmentOverTheLimitIsNeitherSignedNorParsed() {
        assertThatThrownBy(() -> STRANGER.sign(KEY, new byte[Manifest.MAX_SEGMENT_BYTES + 1]))
                .isInstanceOf(BadInput.class);
        Manifest huge =
                new Manifest(KEY, Nonce.NONE, Manifest.MAX_SEGMENT_BYTES + 1, new byte[32], new byte[512], false);
        assertThat(Manifest.parse(huge.unsigned())).isNull();
    }

    @Property(seed = "4", tries = 150)
    void anyEightSliversGiveTheSegmentAndEveryOtherSliver(@ForAll @IntRange(max = 5_000) int size, @ForAll long seed) {
        Segment segment = coded(size);
        List<Integer> firsts =
                IntStream.range(0, 16).mapToObj(sliver -> 4 * sliver).collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(firsts, new Random(seed));
        Assembly assembly = assembly();

        for (int first : firsts.subList(0, 8)) {
            assertThatThrownBy(assembly::segment).isInstanceOf(IllegalStateException.class);
            assertThat(fetch(assembly, first, first + 4).send(body(segment, first, first + 4)).ends)
                    .containsExactly(End.COMPLETE);
            assertThat(assembly.part(first, first + 4).content()).isEqualTo(pieces(segment, first, first + 4));
        }

        assertThat(assembly.segment().content()).isEqualTo(segment.content());
        int other = firsts.getLast();
        assertThat(assembly.part(other, other + 4).content()).isEqualTo(pieces(segment, other, other + 4));
    }

    @Property(seed = "5", tries = 300)
    void aFlippedBitInParityOrItsProofIsCaughtInThatPiece(
            @ForAll @IntRange(max = 719) int at, @ForAll @IntRange(max = 7) int bit) {
        byte[] body = body(coded(3_200), 40, 44);
        body[Manifest.BYTES + at] ^= (byte) (1 << bit);

        Peer liar = fetch(assembly(), 40, 44).send(body);

        assertThat(liar.ends).containsExactly(End.CORRUPT);
        assertThat(liar.transfer.verifiedChunks()).isEqualTo(at / Pieces.parityBytes(3_200));
    }

    @Example
    void parityPassesOnlyInItsOwnPlaceAndUnderAManifestThatVouchesForIt() {
        Segment segment = coded(3_200);

        assertThat(fetch(assembly(), 36, 40).send(body(segment, 40, 44)).ends).containsExactly(End.CORRUPT);
        assertThat(fetch(assembly(), 40, 44).send(body(segment(KEY, FIRST, 3_200), 40, 44)).ends)
                .containsExactly(End.CORRUPT);
    }

    @Example
    void whatIsDecodedMustMatchTheManifestEvenIfTheParityWasSigned() {
        Segment segment = coded(3_200);
        byte[] other = new byte[3_200];
        Manifest mixed = Objects.requireNonNull(Manifest.parse(segment.manifest()));
        System.arraycopy(ParityTree.root(other), 0, mixed.chunkHashes(), 480, 32);
        byte[] signed = TestSegments.SIGNER.sign(mixed);
        Assembly assembly = assembly();

        fetch(assembly, 0, 28).send(body(new Segment(signed, segment.content()), 0, 28));
        Peer last = fetch(assembly, 32, 36).send(body(new Segment(signed, other), 32, 36));

        assertThat(last.ends).containsExactly(End.CORRUPT);
        assertThatThrownBy(assembly::segment).isInstanceOf(IllegalStateException.class);
    }

    /** Signed manifests outlive the library's version. These are 1/8 and 1/9 in GF(256) under the polynomial 0x11d. */
    @Example
    void theCodeIsPinned() {
        byte[] content = new byte[32];
        content[0] = 1;

        assertThat(ParityTree.pieces(content, 32, 33)).startsWith(0xad);
        assertThat(ParityTree.pieces(content, 36, 37)).startsWith(0x9d);
    }

    private Segment coded(int size) {
        listed = FIRST;
        return TestSegments.SIGNER.sign(KEY, FIRST, segment(KEY, FIRST, size).content(), true);
    }

    private static byte[] pieces(Segment segment, int first, int end) {
        byte[] content = segment.content();
        return first >= Chunks.COUNT
                ? ParityTree.pieces(content, first, end)
                : Arrays.copyOfRange(content, Chunks.offset(content.length, first), Chunks.offset(content.length, end));
    }

    private Assembly assembly() {
        return new VerifyingTransport(
                        dialer, VERIFIER.within(claim -> claim.nonce().equals(listed)))
                .assemble(KEY);
    }

    private Peer fetch(Assembly assembly, int first, int end) {
        List<End> ends = new ArrayList<>();
        Transfer transfer = assembly.fetch(1, TestSegments.ticket(KEY), first, end, ends::add);
        return new Peer(transfer, dialled, ends);
    }

    private static byte[] body(Segment segment, int first, int end) {
        return SegmentCodec.encode(List.of(new Segment(segment.manifest(), pieces(segment, first, end))));
    }
}
