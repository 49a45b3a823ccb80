package hearthcast.transport.media;

/**
 * Some of the bytes that an upload sends: first the signed manifest, then the chunks. Nobody changes the array.
 *
 * @param position how many bytes of the upload come before these
 */
public record Slice(int position, byte[] bytes, int offset, int length) {
    public boolean isManifest() {
        return position < Manifest.BYTES;
    }

    public int endPosition() {
        return position + length;
    }
}
