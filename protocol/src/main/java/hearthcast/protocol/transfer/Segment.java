package hearthcast.protocol.transfer;

/** A whole verified segment with the signed manifest that travels with it. Nobody changes the arrays. */
public record Segment(byte[] manifest, byte[] content) {}
