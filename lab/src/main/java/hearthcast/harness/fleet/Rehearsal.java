package hearthcast.harness.fleet;

import hearthcast.cluster.Sha256;
import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transfer;
import hearthcast.media.SegmentStore;
import hearthcast.media.Signer;
import hearthcast.media.Verifier;
import hearthcast.media.VerifyingTransport;
import hearthcast.net.Addresses;
import hearthcast.net.Endpoint;
import hearthcast.net.HttpDialer;
import hearthcast.net.Loop;
import hearthcast.net.Pacer;
import hearthcast.net.Rate;
import hearthcast.net.Uploader;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs the transport until the JVM has compiled it, with a throwaway key and on a socket of its own. A real home makes
 * one request at a time; a fleet goes from none to thousands a second at time 0, which interpreted code cannot carry.
 */
final class Rehearsal {
    private static final int TRANSFERS = 6_000;
    private static final int SEGMENT_BYTES = 16 << 10;
    private static final int TICK_US = 1_000;
    private static final int AT_ONCE = 16;
    private static final long UPLINK_BYTES_PER_S = 1_000L * SEGMENT_BYTES;

    private final Signer signer = new Signer(Signer.newSeed());
    private final Loop loop;
    private final VerifyingTransport transport;

    private Rehearsal(Loop loop) {
        this.loop = loop;
        transport = new VerifyingTransport(new HttpDialer(loop), Verifier.of(signer.publicKey()));
    }

    static void run(BooleanSupplier hasTime) {
        try (Loop loop = new Loop("rehearsal")) {
            new Rehearsal(loop).repeat(hasTime);
        }
    }

    private void repeat(BooleanSupplier hasTime) {
        SegmentStore store = (segment, done) -> done.accept(signer.sign(segment, new byte[SEGMENT_BYTES]));
        Pacer pacer = Pacer.shared(loop, new Rate(UPLINK_BYTES_PER_S), TICK_US);
        Uploader uploader = new Uploader(loop, (_, _, _, _) -> (_, _) -> {}, store, pacer);
        try (Endpoint source = Endpoint.bind(loop, Addresses.LOOPBACK, 4 * AT_ONCE, uploader)) {
            for (int done = 0; done < TRANSFERS && hasTime.getAsBoolean(); done += AT_ONCE) {
                CompletableFuture<?>[] round = new CompletableFuture<?>[AT_ONCE];
                for (int i = 0; i < AT_ONCE; i++) {
                    long segment = (long) done + i;
                    round[i] = loop.call(() -> fetch(source.address(), segment));
                }
                CompletableFuture.allOf(round).join();
            }
        }
    }

    private CompletableFuture<?> fetch(long address, long segment) {
        Assembly assembly = transport.assemble(segment);
        CompletableFuture<Transfer.End> ended = new CompletableFuture<>();
        Ticket ticket = new Ticket(1, 1, 0, 2, segment, 0, Chunks.COUNT, 0, 0, 0);
        Transfer transfer = assembly.fetch(address, ticket, 0, Chunks.COUNT, ended::complete);
        return ended.thenAccept(end -> {
            if (end == Transfer.End.COMPLETE) {
                Sha256.of(assembly.segment().content());
            }
            transfer.close(transfer.verifiedBytes(), 1);
        });
    }
}
