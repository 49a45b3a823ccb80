package hearthcast.publisher.read;

import hearthcast.client.index.PlaylistLine;
import hearthcast.origin.format.Aes128;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Ties a playlist's AES-128 keys to their segments. Any 16 bytes look like a key, and only a segment can show that they are. */
public final class Locks {
    /** A segment and what decrypts it. */
    public record Lock(Reference key, BigInteger iv, Reference segment) {
        /** {@code isWhole} is false if the content is only the segment's beginning. */
        public void check(byte[] keyFile, byte[] content, boolean isWhole) {
            Aes128.Proof proof = Aes128.tryKey(keyFile, iv, content, isWhole);
            if (proof == Aes128.Proof.DOES_NOT_FIT
                    || (proof == Aes128.Proof.NONE && !FileRole.UNPROVEN_KEY.accepts(keyFile, true))) {
                throw PackageFiles.bad(
                        segment.where(),
                        key.shown() + " does not decrypt " + segment.shown()
                                + ", so it is an error message or another key;"
                                + " if players make their own key of it, --any-format publishes it unchecked",
                        null);
            }
        }
    }

    private Locks() {}

    /** Gives each segment under a key that is published its lock, and the key that of its newest segment. */
    static List<Item> tie(Playlist playlist) {
        List<Item> items = sealed(playlist.items());
        if (playlist.has("EXT-X-I-FRAMES-ONLY")) {
            return items; // Its ranges are not encrypted one by one.
        }
        long number = playlist.number("EXT-X-MEDIA-SEQUENCE");
        int keyAt = -1;
        for (int at = 0; at < items.size(); at++) {
            Item item = items.get(at);
            Reference file = item.reference();
            if (item.line().tag().equals("EXT-X-KEY")
                    && Playlist.role(item.line()).equals("identity")) {
                keyAt = file != null && file.role() == FileRole.KEY ? at : -1;
            } else if (keyAt >= 0 && file != null && file.kind() == Kind.SEGMENT && !item.gap()) {
                Item key = items.get(keyAt);
                Lock lock = new Lock(
                        Objects.requireNonNull(playlist.items().get(keyAt).reference()), iv(key.line(), number), file);
                items.set(at, locked(item, lock));
                items.set(keyAt, locked(key, lock));
            }
            number += item.line().isUri() ? 1 : 0;
        }
        return items;
    }

    /** Marks the segments and maps that are encrypted whole, and not sample by sample. */
    private static List<Item> sealed(List<Item> written) {
        List<Item> items = new ArrayList<>();
        boolean isSealed = false;
        for (Item item : written) {
            PlaylistLine line = item.line();
            Reference file = item.reference();
            if (line.tag().equals("EXT-X-KEY")) {
                isSealed = !String.valueOf(line.attribute("METHOD")).matches("NONE|SAMPLE-.*");
            }
            items.add(
                    isSealed && file != null && (line.isUri() || line.tag().equals("EXT-X-MAP"))
                            ? new Item(line, file.sealed(), item.described(), item.gap())
                            : item);
        }
        return items;
    }

    private static BigInteger iv(PlaylistLine key, long number) {
        String iv = Objects.requireNonNullElse(key.attribute("IV"), "");
        return iv.matches("0[xX]\\p{XDigit}{1,32}") ? new BigInteger(iv.substring(2), 16) : BigInteger.valueOf(number);
    }

    private static Item locked(Item item, Lock lock) {
        return new Item(item.line(), Objects.requireNonNull(item.reference()).with(lock), item.described(), item.gap());
    }
}
