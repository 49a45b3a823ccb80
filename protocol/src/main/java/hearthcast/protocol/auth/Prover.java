package hearthcast.protocol.auth;

/** Makes a holder's proofs for one grant, whose leases it must prove in their order. */
public final class Prover {
    private long totalBytes;

    /** Call it once for each lease, with a {@code mac} that uses the holder's key. */
    public Proof prove(Mac mac, Ticket lease, int verifiedBytes) {
        if (verifiedBytes <= 0) {
            return Proof.NONE;
        }
        totalBytes += verifiedBytes;
        long proof = mac.proof(lease.mint(), lease.number(), verifiedBytes);
        return totalBytes > Integer.MAX_VALUE
                ? new Proof(verifiedBytes, proof)
                : new Proof(verifiedBytes, proof, (int) totalBytes, mac.totalProof(lease.mint(), lease.number(), (int)
                        totalBytes));
    }
}
