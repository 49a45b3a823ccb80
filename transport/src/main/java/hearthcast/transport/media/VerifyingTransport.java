package hearthcast.transport.media;

import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Transport;

/** Gives a home only bytes that match a signed manifest, whatever the dialer brings. */
public record VerifyingTransport(Dialer dialer, Verifier verifier) implements Transport {
    @Override
    public Assembly assemble(long segment) {
        return new VerifyingAssembly(segment, dialer, verifier);
    }
}
